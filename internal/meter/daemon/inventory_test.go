package daemon

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/keyholder"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/tests/releasedtest"
)

// runStartup starts the meter, and stops it before its first request.
func runStartup(t *testing.T, options *Options) error {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return Run(ctx, options)
}

func expectMissingFile(t *testing.T, options *Options, name string) {
	t.Helper()
	_, statusErr := LoadStatus(options.StateDirectory, time.Now())
	for _, err := range []error{runStartup(t, options), statusErr} {
		if err == nil || !strings.Contains(err.Error(), name+" is missing. Put the file back") {
			t.Errorf("error is %v, expected one for the missing %s", err, name)
		}
	}
}

func TestReleasedDirectoryRequiresItsFilesAfterUpgrade(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		directory, movedDirectory := release.CopyDirectory(t, "meter"), t.TempDir()
		options, names := newSilentOptions(t, release, directory), []string{"ledger", "key-holder", "bundle", "task"}
		before, err := LoadStatus(directory, time.Now())
		releasedtest.Check(t, errors.Join(err, runStartup(t, options)))
		for _, name := range names {
			releasedtest.Check(t, os.Rename(filepath.Join(directory, name), filepath.Join(movedDirectory, name)))
			expectMissingFile(t, options, name)
		}
		releasedtest.Check(t, os.CopyFS(directory, os.DirFS(movedDirectory)))
		releasedtest.Check(t, runStartup(t, options))
		if after, err := LoadStatus(directory, time.Now()); err != nil || after.SpentEpsilon != before.SpentEpsilon || after.MeterID != before.MeterID {
			t.Errorf("status is %+v with error %v, expected the meter and the budget of %+v", after, err, before)
		}
	})
}

func TestReleasedDirectoryThatLostFileBeforeUpgradeIsRefused(t *testing.T) {
	for _, name := range []string{"ledger", "bundle", "task"} {
		directory := releasedtest.First.CopyDirectory(t, "meter")
		releasedtest.Check(t, os.Remove(filepath.Join(directory, name)))
		if name == "ledger" {
			releasedtest.Check(t, os.Mkdir(filepath.Join(directory, "receipts"), 0o700))
		}
		expectMissingFile(t, newSilentOptions(t, releasedtest.First, directory), name)
	}
}

// By the virtual clock, the sample's secrets have expired.
func TestMeterThatCannotStartErasesExpiredSecrets(t *testing.T) {
	directory := releasedtest.Second.CopyDirectory(t, "meter")
	options := newSilentOptions(t, releasedtest.Second, directory)
	options.TrustPath += ".missing"
	synctest.Test(t, func(t *testing.T) {
		if runStartup(t, options) == nil {
			t.Fatal("the meter has started without its trust file")
		}
	})
	state, stateErr := keyholder.LoadState(store.Directory(directory))
	summary, err := meter.LoadSummary(store.Directory(directory))
	releasedtest.Check(t, errors.Join(stateErr, err))
	if _, keyShare := state.GetSecrets(); len(keyShare) > 0 || summary.Ledger.Pending.Witness != nil {
		t.Errorf("the key share has %d bytes, and the witness is stored: %v", len(keyShare), summary.Ledger.Pending.Witness != nil)
	}
}

// A start that replaces no file also succeeds on a full disk.
func TestSecondStartReplacesNoStateFile(t *testing.T) {
	options := newSilentOptions(t, releasedtest.First, releasedtest.First.CopyDirectory(t, "meter"))
	options.CredentialsPath = releasedtest.First.GetPath("credentials.csv")
	releasedtest.Check(t, runStartup(t, options))
	paths, _ := filepath.Glob(filepath.Join(options.StateDirectory, "*"))
	for _, path := range paths {
		releasedtest.Check(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	}
	releasedtest.Check(t, runStartup(t, options))
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || info.ModTime().Unix() != 1 {
			t.Errorf("%s was written, or has error %v", path, err)
		}
	}
}

func TestInitializeWorksWhileMeterRuns(t *testing.T) {
	directory := t.TempDir()
	expected, err := Initialize(directory, 7)
	releasedtest.Check(t, err)
	lock, err := vfs.OS.Lock(directory)
	releasedtest.Check(t, err)
	defer lock.Close()
	if actual, err := Initialize(directory, 7); err != nil || actual != expected {
		t.Errorf("keys are %v with error %v, expected %v", actual, err, expected)
	}
}

func TestFileIsRequiredOnceItIsSaved(t *testing.T) {
	directory := t.TempDir()
	_, err := Initialize(directory, 7)
	releasedtest.Check(t, err)
	storage, err := openState(store.Directory(directory))
	releasedtest.Check(t, err)
	releasedtest.Check(t, errors.Join(storage.Save("ledger", []byte{1}), os.Remove(filepath.Join(directory, "ledger"))))
	expectMissingFile(t, newSilentOptions(t, releasedtest.First, directory), "ledger")
}
