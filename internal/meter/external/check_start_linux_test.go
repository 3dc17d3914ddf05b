package external

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestCheckStartFailsOnlyIfTheKernelRefusesTheProgram(t *testing.T) {
	for _, test := range []struct {
		content  string // empty if the file is missing
		mode     os.FileMode
		expected string
	}{
		{"", 0, "no such file"},
		{"#!/no/such/interpreter\n", 0o700, "or its interpreter: no such file"},
		{"no executable format\n", 0o700, "exec format error"},
		{"#!/bin/sh\n", 0o600, "permission denied"},
		{"#!/bin/sh\nexit 1\n", 0o700, "<nil>"},
		{"#!/bin/sh\nsleep 100000\n", 0o700, "<nil>"},
		// The servers see who stays out, and only some homes have this file.
		{"#!/bin/sh\ntest -s /no/such/charger.csv && cat\n", 0o700, "<nil>"},
	} {
		path := filepath.Join(t.TempDir(), "learner")
		if test.content != "" {
			syscall.ForkLock.RLock() // a child that inherits the descriptor would cause ETXTBSY
			err := os.WriteFile(path, []byte(test.content), test.mode)
			if syscall.ForkLock.RUnlock(); err != nil {
				t.Fatal(err)
			}
		}
		if err := CheckStart([]string{path}); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("the program %q with mode %o has the error %v, expected %q", test.content, test.mode, err, test.expected)
		}
	}
}

func TestCheckStartFailsIfTheInterpreterLacksItsScript(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"python3", "python3.13", "sh", "node", "wrapper"} {
		if err := os.Symlink("/bin/sh", name); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile("learner.py", []byte("open('charger.csv')\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile("python", []byte("#!/bin/sh\ncd /no/such/directory && exec python3 \"$@\"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	for text, expectsError := range map[string]bool{
		"python3 missing.py":               true,
		"python3.13 -u -I /no/such/path":   true,
		"python3 missing.py learner.py":    true,
		"sh -e ./missing.sh":               true,
		"sh /no/such/script":               true,
		"node --no-warnings missing.mjs":   true,
		"python3":                          false,
		"python3 -u":                       false,
		"python3 learner.py":               false,
		"python3 .":                        false, // may have __main__.py
		"python3 learner.py/package":       false, // may be in a ZIP archive
		"sh missing.sh":                    false, // may be in PATH
		"node missing":                     false, // may be missing.js
		"python3 learner.py charger.csv":   false, // The servers see who stays out, and only some homes have this file.
		"python3 -m learner charger.py":    false,
		"python3 -uc code charger.py":      false,
		"python3 -X charger.py learner.py": false,
		"sh -c ./charger.sh":               false,
		"wrapper ./charger.py":             false,
		"python elsewhere.py":              false, // A wrapper may change the directory, the user or the root.
	} {
		err := CheckStart(strings.Fields("./" + text))
		if (err != nil) != expectsError || expectsError && !strings.Contains(err.Error(), "cannot read the script") {
			t.Errorf("the command %q has the error %v, expected one for the script: %t", text, err, expectsError)
		}
	}
}

// This test passes only while its bug shows.
func TestKnownIssueLearnerThatAlwaysFailsPassesTheCheck(t *testing.T) {
	for _, command := range [][]string{{"sh", "-c", ". /no/such/module"}, {"sh", "-c", "read -r request; echo unknown model >&2; exit 1"}} {
		if err := CheckStart(command); err != nil {
			t.Errorf("the command %q has the error %v", command, err)
		}
	}
}
