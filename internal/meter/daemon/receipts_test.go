package daemon

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol"
	"blindcohort/internal/tests/releasedtest"
)

// newSilentOptions returns the options of a meter of release whose server never answers.
func newSilentOptions(t *testing.T, release releasedtest.Release, directory string) *Options {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	releasedtest.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return &Options{
		StateDirectory: directory, TrustPath: release.GetPath("authority/trust.pem"), Servers: []string{listener.Addr().String()}, Logger: slog.New(slog.DiscardHandler),
		WorkerCommand: []string{filepath.Join(directory, "no-worker")},
	}
}

// The samples have a receipt in the ledger only, like a meter that was killed between the two writes.
func TestStartSavesReceiptOfLedger(t *testing.T) {
	options := newSilentOptions(t, releasedtest.First, releasedtest.First.CopyDirectory(t, "meter"))
	summary, err := meter.LoadSummary(store.Directory(options.StateDirectory))
	releasedtest.Check(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := Run(t.Context(), options); err != nil {
			t.Error(err)
		}
	})
	path := filepath.Join(options.StateDirectory, "receipts", summary.Ledger.Receipt.Round.String()+".receipt")
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if content, err := os.ReadFile(path); bytes.Equal(content, protocol.MarshalReceiptFile(summary.Ledger.Receipt)) {
			return
		} else if time.Since(start) > time.Minute {
			t.Fatalf("the receipt file has %d bytes with error %v, expected the ledger's receipt", len(content), err)
		}
	}
}

func TestEveryChargedRoundIsListedOnce(t *testing.T) {
	var log bytes.Buffer
	options := &Options{StateDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(&log, nil))}
	first := protocol.NewRoundID(1, 9)
	for _, ledger := range []meter.Ledger{
		{LastRound: first, Receipt: &protocol.Receipt{Round: first}},
		{LastRound: first + 81, Receipt: &protocol.Receipt{Round: first}},
		{LastRound: first + 991, Receipt: &protocol.Receipt{Round: first + 991}},
	} {
		for range 2 { // as after a restart
			releasedtest.Check(t, (&daemon{Options: options, windows: new(windows)}).recordUpload(ledger))
		}
	}
	outcomes, err := loadOutcomes(options.StateDirectory)
	releasedtest.Check(t, err)
	var listed string
	for _, outcome := range outcomes {
		listed += fmt.Sprintf("%s %s;", outcome.Round, outcome.Outcome)
	}
	receipts, _ := os.ReadDir(filepath.Join(options.StateDirectory, receiptsName))
	if listed != "1.9 receipted;1.90 not_received;1.1000 receipted;" || len(receipts) != 2 || strings.Count(log.String(), "round done") != 3 {
		t.Errorf("outcomes are %q with receipts %v, expected three rounds and two receipts; the log:\n%s", listed, receipts, &log)
	}
}

// The ledger keeps a receipt until its file is saved, so a restarted meter repeats the interrupted write.
func TestSavingAReceiptRemovesItsInterruptedWrite(t *testing.T) {
	d := &daemon{Options: &Options{StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	receipt, directory := &protocol.Receipt{Round: protocol.NewRoundID(1, 9)}, filepath.Join(d.StateDirectory, receiptsName)
	releasedtest.Check(t, os.Mkdir(directory, 0o700))
	releasedtest.Check(t, os.WriteFile(vfs.NewTemporaryPath(filepath.Join(directory, "1.9.receipt")), nil, 0o600))
	_, err := d.saveReceipt(receipt)
	releasedtest.Check(t, err)
	if entries, err := os.ReadDir(directory); len(entries) != 1 || entries[0].Name() != "1.9.receipt" {
		t.Errorf("the directory has %v with error %v, expected only the receipt", entries, err)
	}
}

// No participation returns, as in a round that fails after its upload. The meter then restarts.
func TestReceiptIsLoggedOnceWithItsStep(t *testing.T) {
	var log bytes.Buffer
	options, round := &Options{StateDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(&log, nil))}, protocol.NewRoundID(1, 4801)
	(&daemon{Options: options}).saveTraining(worker.Training{Round: round, RoundPurpose: worker.RoundPurpose{Step: 3}})
	for range 2 {
		d := &daemon{Options: options, windows: new(windows)}
		for range 2 {
			releasedtest.Check(t, d.recordUpload(meter.Ledger{LastRound: round, Receipt: &protocol.Receipt{Round: round}}))
			if strings.Count(log.String(), `"round done" round=1.4801 outcome=receipted step=3`) != 1 {
				t.Fatalf("the log is %q, expected one `round done`", &log)
			}
		}
		releasedtest.Check(t, os.Remove(filepath.Join(options.StateDirectory, outcomesName)))
	}
}

// failingSyncFS fails the next sync of directory.
type failingSyncFS struct {
	vfs.FS
	directory string
}

func (f *failingSyncFS) SyncDirectory(path string) error {
	if path == f.directory {
		f.directory = ""
		return syscall.EIO
	}
	return f.FS.SyncDirectory(path)
}

// The sync follows the rename, so the next call finds the record.
func TestOutcomeIsLoggedOnceAfterAFailedDirectorySync(t *testing.T) {
	round, original := protocol.NewRoundID(1, 9), vfs.OS
	t.Cleanup(func() { vfs.OS = original })
	for directory, receipt := range map[string]*protocol.Receipt{receiptsName: {Round: round}, ".": nil} {
		var log bytes.Buffer
		d := &daemon{Options: &Options{StateDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(&log, nil))}, windows: new(windows)}
		vfs.OS = &failingSyncFS{original, filepath.Join(d.StateDirectory, directory)}
		ledger := meter.Ledger{LastRound: round, Receipt: receipt}
		if err := d.recordUpload(ledger); !errors.Is(err, syscall.EIO) {
			t.Fatalf("recordUpload returned %v, expected the error of the sync of %q", err, directory)
		}
		for range 2 {
			releasedtest.Check(t, d.recordUpload(ledger))
		}
		if outcomes, err := loadOutcomes(d.StateDirectory); len(outcomes) != 1 || strings.Count(log.String(), "round done") != 1 {
			t.Errorf("after a failed sync of %q, outcomes are %v with error %v and the log is %q; expected one outcome and one `round done`", directory, outcomes, err, &log)
		}
	}
}
