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

// This test passes only while its bug shows.
func TestKnownIssueLearnerThatAlwaysFailsPassesTheCheck(t *testing.T) {
	for _, command := range [][]string{{"sh", "/no/such/script"}, {"sh", "-c", "read -r request; echo unknown model >&2; exit 1"}} {
		if err := CheckStart(command); err != nil {
			t.Errorf("the command %q has the error %v", command, err)
		}
	}
}
