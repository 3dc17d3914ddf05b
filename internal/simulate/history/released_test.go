package history

import (
	"strings"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedDriverPartOpens(t *testing.T) {
	var run *Run
	resultCount := 0
	err := Read(releasedtest.First.GetPath("history"), DriverPart, func(record *Record) error {
		if record.Run != nil {
			run = record.Run
		} else if record.Result != nil {
			resultCount++
		}
		return nil
	})
	if err != nil || run == nil || run.WireVersion != 1 || resultCount == 0 {
		t.Errorf("Read returned %v with run %+v and %d results", err, run, resultCount)
	}
}

func TestReleasedUploadsAreMigrated(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		receiptCount := 0
		err := Read(release.GetPath("complete-history"), "load-0", func(record *Record) error {
			exchange := record.Exchange
			if exchange == nil || exchange.Route != protocol.RouteCiphertext {
				return nil
			}
			if _, path := protocol.CutVersion(exchange.Path); strings.Count(path, "/") != strings.Count(string(exchange.Route), "/") {
				t.Fatalf("path %s does not fit route %s", exchange.Path, exchange.Route)
			}
			var status protocol.UploadStatus
			if wire.Unmarshal(exchange.Response.Data, &status) == nil && status.Receipt != nil {
				receiptCount++
			}
			return nil
		})
		if err != nil || receiptCount < 460 {
			t.Errorf("Read returned %v with %d receipts, expected at least 460", err, receiptCount)
		}
	})
}

func TestLaterVersionIsRefused(t *testing.T) {
	if err := decodeLines(strings.NewReader(`{"history_version":200}`), nil); err == nil || !strings.Contains(err.Error(), "history_version is 200") {
		t.Errorf("error = %v, expected a refusal of version 200", err)
	}
}
