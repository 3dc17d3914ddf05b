package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/spool"
	"blindcohort/internal/meter/store"
)

func startTestSpooler(t *testing.T, options *Options, script string) (s *spooler, source *os.File) {
	input, source, err := os.Pipe()
	if err == nil {
		options.Logger, options.SpoolerCommand = slog.New(slog.DiscardHandler), []string{"sh", "-c", script, options.StateDirectory}
		s, err = startSpooler(t.Context(), options, input)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		s.stopProcess()
		_ = source.Close()
	})
	return s, source
}

func TestKilledSpoolerIsReplacedAndGetsTheRestOfTheInput(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	s, source := startTestSpooler(t, &Options{StateDirectory: directory}, `read -r line; echo "$line" >>"$0/lines"; kill -9 $$`)
	for _, line := range []string{"first\n", "second\n"} {
		s.replaceCrashedProcess()
		if _, err := source.WriteString(line); err != nil {
			t.Fatal(err)
		}
		s.crashes <- <-s.crashes
	}
	if content, err := os.ReadFile(filepath.Join(directory, "lines")); string(content) != "first\nsecond\n" {
		t.Errorf("the spoolers have read %q with error %v, expected both lines", content, err)
	}
}

func TestStoppedSpoolerIsContinued(t *testing.T) {
	t.Parallel()
	s, _ := startTestSpooler(t, &Options{StateDirectory: t.TempDir()}, `kill -STOP $$; kill -9 $$`)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		first := s.process
		if s.replaceCrashedProcess(); s.process != first {
			return
		}
	}
	t.Error("the spooler is still stopped after a minute, expected it to run to its end")
}

func TestStoppingMeterStoresTheBacklogOrReportsIt(t *testing.T) {
	t.Parallel()
	for _, isStored := range []bool{true, false} {
		script := "cat"
		if isStored {
			script += " && : >/dev/fd/3"
		}
		options, log := &Options{StateDirectory: t.TempDir()}, new(strings.Builder)
		s, _ := startTestSpooler(t, options, script)
		if err := s.checkpoint.Truncate(1 << 20); err != nil {
			t.Fatal(err)
		}
		options.Logger = slog.New(slog.NewTextHandler(log, nil))
		if s.stopProcess(); strings.Contains(log.String(), "not stored") == isStored {
			t.Errorf("after the spooler %q, the log is %q", script, log)
		}
	}
}

func TestSourceNoticesThatTheSpoolerRefusesItsInput(t *testing.T) {
	t.Parallel()
	_, source := startTestSpooler(t, &Options{StateDirectory: t.TempDir()}, "exit 1")
	if _, err := source.Write(make([]byte, 4<<20)); err == nil {
		t.Error("the write succeeds, expected a broken pipe")
	}
}

func TestSpoolWithoutALabelKeepsTheSettingsThatPassedLast(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := spool.GetPath(directory)
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("timestamp,value\n"), 0o600),
		store.SaveJSON(filepath.Join(directory, settingsName), &Settings{SettingsID: "earlier"})); err != nil {
		t.Fatal(err)
	}
	startTestSpooler(t, &Options{StateDirectory: directory, Settings: Settings{SettingsID: "later"}}, "exit 0")
	view, err := spool.New(directory).OpenView(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer view.Close()
	if runs, err := view.ListRuns(new(readings.Options)); err != nil || runs[0].Settings.ID != "earlier" {
		t.Errorf("the runs are %+v with error %v, expected the earlier settings", runs, err)
	}
}
