package external

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestCheckStartFailsOnlyIfNoRequestCanSucceed(t *testing.T) {
	for _, test := range []struct {
		content  string // empty if the file is missing
		mode     os.FileMode
		expected string
	}{
		{"", 0, "no such file"},
		{"#!/no/such/interpreter\n", 0o700, "or its interpreter: no such file"},
		{"no executable format\n", 0o700, "exec format error"},
		{"#!/bin/sh\n", 0o600, "permission denied"},
		{"#!/bin/sh\nexit 1\n", 0o700, "ends before it reads its input (exit status 1)"},
		{"#!/bin/sh\nexec sh /no/such/script\n", 0o700, "ends before it reads its input"},
		{"#!/bin/sh\nsleep 0.1; echo no such module >&2\n", 0o700, "(exit status 0): no such module"},
		{"#!/bin/sh\nkill -KILL $$\n", 0o700, ErrInconclusive.Error()},
		{"#!/bin/sh\nread -r request; exit 1\n", 0o700, "<nil>"},
		{"#!/bin/sh\nhead -c 1 >/dev/null; exit 1\n", 0o700, "<nil>"},
		{"#!/bin/sh\nexec timeout 100000 cat\n", 0o700, "<nil>"},
		{"#!/bin/sh\necho {}\n", 0o700, "<nil>"},
		{"#!/bin/sh\nexec 3<&0; (sleep 0.1; cat <&3) &\n", 0o700, "<nil>"},
	} {
		path := filepath.Join(t.TempDir(), "learner")
		if test.content != "" {
			syscall.ForkLock.RLock() // a child that inherits the descriptor would cause ETXTBSY
			err := os.WriteFile(path, []byte(test.content), test.mode)
			if syscall.ForkLock.RUnlock(); err != nil {
				t.Fatal(err)
			}
		}
		if err := CheckStart(t.Context(), []string{path}); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("the program %q with mode %o has the error %v, expected %q", test.content, test.mode, err, test.expected)
		}
	}
}

func TestCheckStartOfASlowLearnerIsInconclusive(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := CheckStart(ctx, []string{"sleep", "100000"}); !errors.Is(err, ErrInconclusive) {
		t.Errorf("the error is %v, expected %v", err, ErrInconclusive)
	}
}

// This test passes only while its bug shows. The learner fails for every home, as after a change of the task's model.
func TestKnownIssueLearnerThatRefusesEveryRequestPassesTheCheck(t *testing.T) {
	if err := CheckStart(t.Context(), []string{"sh", "-c", "read -r request; echo unknown model >&2; exit 1"}); err != nil {
		t.Error(err)
	}
}
