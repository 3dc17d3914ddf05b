package external

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
)

// interpreterSyntax describes the commands of which the interpreter can only fail if it cannot read the script.
type interpreterSyntax struct {
	program *regexp.Regexp
	option  *regexp.Regexp // takes no argument, and does not change the meaning of the first operand
	script  *regexp.Regexp // a path that the interpreter neither searches for nor completes
}

func listInterpreters() []interpreterSyntax {
	compile := regexp.MustCompile
	return []interpreterSyntax{
		{compile(`^(python|pypy)[\d.]*$`), compile(`^-[BEIOPSbsu]+$`), compile(`^[^-]`)},
		{compile(`^(sh|dash|bash)$`), compile(`^-[eux]+$`), compile(`^([^-+].*)?/`)},
		{compile(`^node(js)?$`), compile(`^--(no-warnings|max-old-space-size=\d+)$`), compile(`^[^-].*\.[cm]?[jt]s$`)},
	}
}

// findScript returns the path of the script that command passes to a known interpreter, or "". Any other argument may name a
// file of the home.
func findScript(command []string) string {
	for _, syntax := range listInterpreters() {
		index := 1 + slices.IndexFunc(command[1:], func(word string) bool { return !syntax.option.MatchString(word) })
		if syntax.program.MatchString(filepath.Base(command[0])) && index > 0 && syntax.script.MatchString(command[index]) {
			return command[index]
		}
	}
	return ""
}

// isWrapperScript reports whether program starts with "#!". It may then run its interpreter in another directory or a container.
func isWrapperScript(program string) bool {
	path, _ := exec.LookPath(program) // CheckStart reports a missing program.
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var magic [2]byte
	_, err = io.ReadFull(file, magic[:])
	return err == nil && string(magic[:]) == "#!"
}

// checkScript returns an error if the script of command is missing or unreadable. No code of the learner can run then, so the
// result is as independent of the home as the existence of the program.
func checkScript(command []string) error {
	path := findScript(command)
	if path == "" {
		return nil
	}
	script, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // A named pipe must not block the meter.
	if err == nil {
		_ = script.Close() // it was not written
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		if isWrapperScript(command[0]) {
			return nil
		}
		return fmt.Errorf("cannot read the script of --learner: %w", err)
	}
	return nil
}
