package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/simulate/report"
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
	for _, flags := range []string{"alias/ledger", "secret", "key-holder", "home.json", "receipts/1.1.receipt", "alias/receipts/1.1.receipt", "trust.pem", "input --credentials input"} {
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

func executeQuietly(t *testing.T, commandLine string) error {
	root := NewRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(strings.Fields(commandLine))
	return root.ExecuteContext(t.Context())
}

func TestOutputKeepsFilesOfOtherFormats(t *testing.T) {
	scenarioText, err := os.ReadFile("../../scenarios/learned.toml")
	t.Chdir(t.TempDir())
	err = errors.Join(err, os.WriteFile("input", scenarioText, 0o600), os.WriteFile("other.json", []byte(`{"version": 1, "name": "a"}`), 0o600),
		executeQuietly(t, "meter init --meter-id 17 --state state"), executeQuietly(t, "authority init"))
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"state/secret", "authority/authority.pem", "other.json"} {
		expected, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, prefix := range []string{
			"evaluate --readings input --report", "evaluate --readings input --report out.json --html", "simulate input --cluster missing --report",
			"plan --fleet-size 300000 --online-count 40000 -o", "authority server a -o", "authority credentials -o",
		} {
			if err := executeQuietly(t, prefix+" "+path); err == nil || !strings.Contains(err.Error(), "it was not overwritten") {
				t.Errorf("%s %s: error is %.100v, expected a refusal of the path", prefix, path, err)
			}
			if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("%s %s: the file has %d bytes with error %v, expected no change", prefix, path, len(actual), err)
			}
		}
	}
}

func TestReportsReplaceEarlierReports(t *testing.T) {
	t.Chdir(t.TempDir())
	for range 2 {
		err := errors.Join(
			executeQuietly(t, "evaluate --synthetic --synthetic-training-homes 20 --synthetic-test-homes 5 --round-count 2 --seed-count 1 --report out.json"),
			writeJSONReport(simulationFormat, "simulation.json", &report.Report{Name: `a "quoted" name`}))
		if err != nil {
			t.Fatal(err)
		}
	}
}
