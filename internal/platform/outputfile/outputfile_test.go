package outputfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func newFormat(method Method) Format {
	return Format{Name: "a table", Matches: MatchPrefix(`^table`), Method: method}
}

func requireSuccess(t *testing.T, failures ...error) {
	t.Helper()
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestOutputReplacesOnlyAnEmptyFileOrItsOwnFormat(t *testing.T) {
	t.Parallel()
	for _, format := range []Format{newFormat(ReplaceTarget), newFormat(ReplaceEntry), newFormat(WriteInPlace), {}} {
		for _, previous := range []string{"", "table 1", "secret", "secret\ntable"} {
			for _, name := range []string{"file", "link"} {
				directory := t.TempDir()
				filePath, path := filepath.Join(directory, "file"), filepath.Join(directory, name)
				requireSuccess(t, os.WriteFile(filePath, []byte(previous), 0o600), os.Symlink("file", filepath.Join(directory, "link")))
				isAllowed := (previous == "" || previous == "table 1" && format.Matches != nil) && (name == "file" || format.Method != ReplaceEntry)
				expected := previous
				if isAllowed {
					expected = "table 2"
				}
				checkErr, writeErr := format.Check(path), format.Write(path, []byte("table 2"))
				actual, readErr := os.ReadFile(filePath)
				entries, listErr := os.ReadDir(directory)
				requireSuccess(t, readErr, listErr)
				if (checkErr == nil) != isAllowed || (writeErr == nil) != isAllowed || string(actual) != expected || len(entries) != 2 {
					t.Errorf("method %d, %s with %q: content is %q with errors %v and %v and entries %v, expected %q",
						format.Method, name, previous, actual, checkErr, writeErr, entries, expected)
				}
			}
		}
	}
}

func TestCheckOfPathsWithoutARegularFile(t *testing.T) {
	t.Chdir(t.TempDir())
	requireSuccess(t, syscall.Mkfifo("fifo", 0o600), os.Symlink("absent", "dangling"))
	for path, expected := range map[string]struct{ isReplaceable, isWritable bool }{
		"new": {true, true}, "fifo": {false, true}, os.DevNull: {false, true}, "dangling": {false, true}, ".": {}, "": {}, "missing/new": {},
	} {
		replaceErr, writeErr := newFormat(ReplaceTarget).Check(path), newFormat(WriteInPlace).Check(path)
		if (replaceErr == nil) != expected.isReplaceable || (writeErr == nil) != expected.isWritable {
			t.Errorf("path %q: the errors are %v and %v, expected %+v", path, replaceErr, writeErr, expected)
		}
	}
}

func TestOutputReachesAPipe(t *testing.T) {
	t.Parallel()
	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	requireSuccess(t, newFormat(WriteInPlace).Write(fmt.Sprintf("/dev/fd/%d", writer.Fd()), []byte("table")), writer.Close())
	content, err := io.ReadAll(reader)
	if requireSuccess(t, err, reader.Close()); string(content) != "table" {
		t.Errorf("the pipe has %q, expected the output", content)
	}
}

func TestStandardOutputKeepsTheLogToWhichItIsRedirected(t *testing.T) {
	const childVariable = "BLINDCOHORT_TEST_WRITES_STDOUT"
	if os.Getenv(childVariable) != "" {
		format := newFormat(WriteInPlace)
		requireSuccess(t, format.Check("/dev/stdout"), format.Write("/dev/stdout", []byte("table\n")))
		return
	}
	t.Setenv(childVariable, "1")
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireSuccess(t, err)
	_, err = logFile.WriteString("earlier\n")
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Stdout = logFile
	requireSuccess(t, err, child.Run(), logFile.Close())
	if content, err := os.ReadFile(logFile.Name()); err != nil || !strings.HasPrefix(string(content), "earlier\ntable\n") {
		t.Errorf("the log has %q with error %v, expected its earlier line and the output", content, err)
	}
}
