package cli

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/identity"
)

func TestOutputThatNamesAnInputIsRefused(t *testing.T) {
	scenarioText, err := os.ReadFile("../../scenarios/learned.toml")
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	t.Chdir(directory)
	if err := errors.Join(os.WriteFile("input", scenarioText, 0o600), os.Symlink("input", "symbolic"), os.Link("input", "hard"), os.Symlink(".", "alias")); err != nil {
		t.Fatal(err)
	}
	commandLines := []string{"evaluate --readings input --report out.json --html alias/out.json"}
	for _, path := range []string{filepath.Join(directory, "input"), "symbolic", "hard", "alias/input"} {
		for _, prefix := range []string{
			"evaluate --readings input --report", "evaluate --readings input --report out.json --html", "evaluate --readings pilot.csv --weather input --report",
			"meter --trust trust.pem --server 127.0.0.1:1 --readings input --forecast", "simulate input --cluster missing --report",
		} {
			commandLines = append(commandLines, prefix+" "+path)
		}
	}
	if err := errors.Join(os.Mkdir("links", 0o700), os.Symlink("../dangling", "links/chain"), os.Symlink(filepath.Join(directory, "future"), "dangling")); err != nil {
		t.Fatal(err)
	}
	for _, flags := range []string{"dangling --forecast future", "links/chain --forecast future", "links/chain --forecast dangling"} {
		commandLines = append(commandLines, "meter --trust trust.pem --server 127.0.0.1:1 --readings "+flags)
	}
	if err := os.Symlink("future", "sibling"); err != nil {
		t.Fatal(err)
	}
	commandLines = append(commandLines, "evaluate --readings input --report future --html dangling", "evaluate --readings input --report sibling --html dangling")
	for _, flags := range []string{"alias/ledger", "secret", "key-holder", "home.json", "trust.pem", "input --credentials input"} {
		commandLines = append(commandLines, "meter --state . --trust trust.pem --server 127.0.0.1:1 --readings home.csv --forecast "+flags)
	}
	for _, commandLine := range commandLines {
		root := NewRootCommand()
		root.SetErr(io.Discard)
		root.SetArgs(strings.Fields(commandLine))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		if err := root.ExecuteContext(ctx); err == nil || !strings.Contains(err.Error(), "expected different files") {
			t.Errorf("%s: error is %.100v, expected a refusal of the paths", commandLine, err)
		}
		cancel()
	}
}

func TestOutputThatNamesAPrivateKeyOrReceiptIsRefused(t *testing.T) {
	scenarioText, err := os.ReadFile("../../scenarios/learned.toml")
	t.Chdir(t.TempDir())
	if err := errors.Join(err, os.WriteFile("input", scenarioText, 0o600), os.MkdirAll("state/receipts", 0o700), os.Symlink("state/receipts", "alias")); err != nil {
		t.Fatal(err)
	}
	const meter = "meter --state state --trust trust.pem --server 127.0.0.1:1 --readings input --forecast"
	content := pem.EncodeToMemory(&pem.Block{Type: identity.PrivateKeyBlockType, Bytes: []byte{1}})
	for _, c := range []struct{ prefix, path, expected string }{
		{"evaluate --readings input --report", "operator.pem", "holds a private key"},
		{"evaluate --readings input --report out.json --html", "operator.pem", "holds a private key"},
		{"simulate input --cluster missing --report", "operator.pem", "holds a private key"},
		{meter, "operator.pem", "holds a private key"},
		{meter, "state/receipts/1.1.receipt", "expected different files"},
		{meter, "alias/1.1.receipt", "expected different files"},
	} {
		if err := os.WriteFile(c.path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		root := NewRootCommand()
		root.SetErr(io.Discard)
		root.SetArgs(append(strings.Fields(c.prefix), c.path))
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("%s %s: error is %.100v, expected %q", c.prefix, c.path, err, c.expected)
		}
		if actual, err := os.ReadFile(c.path); err != nil || !bytes.Equal(actual, content) {
			t.Errorf("%s %s: content is %q with error %v, expected no change", c.prefix, c.path, actual, err)
		}
	}
}

// Opening the FIFO would block, because it has no writer.
func TestPrivateKeyCheckAcceptsOtherOutputs(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(syscall.Mkfifo("fifo", 0o600), os.WriteFile("report.json", []byte("{}"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"", "missing", "report.json", "fifo", os.DevNull} {
		if err := checkNoPrivateKey(pathArgument{"--report", path}); err != nil {
			t.Errorf("path %q: error is %v, expected none", path, err)
		}
	}
}

func TestKnownIssueReportOverwritesAMeterSecret(t *testing.T) {
	stateDirectory := t.TempDir()
	secretPath := filepath.Join(stateDirectory, "secret")
	readSecretAfter := func(arguments ...string) []byte {
		root := NewRootCommand()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs(arguments)
		commandErr := root.ExecuteContext(t.Context())
		content, err := os.ReadFile(secretPath)
		if err != nil {
			t.Fatal(errors.Join(commandErr, err))
		}
		return content
	}
	before := readSecretAfter("meter", "init", "--meter-id", "17", "--state", stateDirectory)
	after := readSecretAfter("simulate", "../../scenarios/learned.toml", "--cluster", "missing", "--report", secretPath)
	if len(before) == 0 || len(after) != 0 {
		t.Errorf("the secret had %d bytes and has %d, expected the known issue's truncation", len(before), len(after))
	}
}
