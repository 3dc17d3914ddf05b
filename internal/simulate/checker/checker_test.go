package checker

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
)

func TestCorrectHistoryPassesEveryCheck(t *testing.T) {
	report, err := Check(newFixture(t).write(t))
	failOnError(t, err)
	failOnError(t, report.Print(t.Output()))
	failOnError(t, report.Err(nil))
}

// findRecord returns the first record of the load process that isMatch accepts.
func (f *fixture) findRecord(isMatch func(history.Record) bool) *history.Record {
	return &f.load[slices.IndexFunc(f.load, isMatch)]
}

// removeExchanges removes the exchanges of meter 0 whose path has the suffix.
func (f *fixture) removeExchanges(suffix string) {
	f.load = slices.DeleteFunc(f.load, func(r history.Record) bool {
		return r.MeterID == 0 && r.Exchange != nil && strings.HasSuffix(r.Exchange.Path, suffix)
	})
}

func (f *fixture) leakSeed(path string) {
	f.files[path] += hex.EncodeToString(f.findRecord(func(r history.Record) bool { return r.Secrets != nil }).Secrets.KeyHolderSeed)
}

// presentFirstReceipt calls presentFirstReceiptOnRoute with a poll of the announcement.
func (f *fixture) presentFirstReceipt(senderID identity.MeterID, capturedCount int) {
	f.presentFirstReceiptOnRoute(senderID, capturedCount, protocol.RouteAnnouncement, fixtureRound+1, protocol.PhaseIdle)
}

// presentFirstReceiptOnRoute adds one exchange of the meter senderID with the receipt of meter 0, and capturedCount such requests to the traffic.
func (f *fixture) presentFirstReceiptOnRoute(senderID identity.MeterID, capturedCount int, route protocol.Route, arguments ...any) {
	value := base64.StdEncoding.EncodeToString(f.findRecord(func(r history.Record) bool { return r.Outcome != nil }).Outcome.Receipt)
	f.addExchange(senderID, route, arguments, nil, nil)
	exchange := f.load[len(f.load)-1].Exchange
	exchange.Receipt = value
	f.files["traffic/shard-0.1/99.public.in"] = strings.Repeat("GET "+exchange.Path+" HTTP/1.1\r\nReceipt: "+value+"\r\n\r\n", capturedCount)
}

func TestMeterMayPresentItsOwnReceipt(t *testing.T) {
	pollFixture, keyFixture := newFixture(t), newFixture(t)
	pollFixture.presentFirstReceipt(0, 1)
	keyFixture.presentFirstReceiptOnRoute(0, 1, protocol.RouteRoundKey, fixtureRound+1)
	for _, f := range []*fixture{pollFixture, keyFixture} {
		report, err := Check(f.write(t))
		failOnError(t, err)
		failOnError(t, report.Err(nil))
	}
}

func TestEachViolationIsReported(t *testing.T) {
	for _, test := range []struct {
		check, message string
		tamper         func(*fixture)
	}{
		{"totals", "slot 0 has projection", func(f *fixture) { f.result.Totals[0].Values[7]++ }},
		{"totals", "slot 0 has projection", func(f *fixture) { f.result.Totals[0].Count++ }},
		{"totals", "451 contributors", func(f *fixture) { f.result.Summary.ReceiptCount++ }},
		{"receipts", "two different receipts", func(f *fixture) { f.addUpload(0, "second") }},
		{"receipts", "no server sent", func(f *fixture) { f.removeExchanges("records") }},
		{"receipts", "answered 410", func(f *fixture) {
			f.addUpload(0, "first")
			f.load[len(f.load)-1].Exchange.Status = http.StatusGone
		}},
		{"receipts", "holds none", func(f *fixture) {
			f.findRecord(func(r history.Record) bool { return r.Outcome != nil }).Outcome.Receipt = nil
		}},
		{"receipts", "invalid signature", func(f *fixture) {
			f.receiptSigner = identity.NewSigner([32]byte{2})
			f.addContributor(fixtureMeterCount)
		}},
		{"inclusion", "not the 451 meters", func(f *fixture) { f.addContributor(fixtureMeterCount) }},
		{"thin-slots", "from 150 contributors", func(f *fixture) { f.addRelease(50, 0, true, true) }},
		{"thin-slots", "from 150 contributors", func(f *fixture) { f.result.Totals[1].Values = []int32{1} }},
		{"thin-slots", "from 150 contributors", func(f *fixture) { f.result.Totals[1].Count = 1 }},
		{"thin-slots", "from 150 contributors", func(f *fixture) { f.result.Summary.Slots[1].Size = 150 }},
		{"thin-slots", "from 150 contributors", func(f *fixture) { f.result.Summary.Slots[1].Loss = 1 }},
		{"totals", "outcome is refused", func(f *fixture) { f.result.Summary.Outcome = control.Refused }},
		{"totals", "noised_size 250", func(f *fixture) { f.result.Summary.Slots[0].Size = 250 }},
		{"totals", "roster_count is 0", func(f *fixture) { f.result.Summary.RosterCount = 0 }},
		{"gate", "passed is false", func(f *fixture) { f.addRelease(50, 0, false, false) }},
		{"gate", "sent a share of", func(f *fixture) { f.addRelease(50, f.parameters.GetMaxReleaseShareSize(), true, false) }},
		{"one-set", "2 different tallies", func(f *fixture) { f.addMessage(70, protocol.KindFetchTally, nil, []byte("other")) }},
		{"one-set", "two different endorse", func(f *fixture) { f.addMessage(0, protocol.KindEndorse, []byte("other"), nil) }},
		{"disks", "key holder seed of meter 0", func(f *fixture) { f.leakSeed("disks/shard-0.1/log") }},
		{"logs", "key holder seed of meter 0", func(f *fixture) { f.leakSeed("cluster/shard-0/1/server.log") }},
		{"metrics", "key holder seed of meter 0", func(f *fixture) { f.leakSeed("metrics/shard-0.1") }},
		{"traffic", "key holder seed of meter 0", func(f *fixture) { f.leakSeed("traffic/shard-0.1/1.peer.out") }},
		{"requests", "meter 1 presented a receipt that is not its own", func(f *fixture) { f.presentFirstReceipt(1, 1) }},
		{"requests", "by the meter that got that receipt", func(f *fixture) { f.presentFirstReceipt(0, 2) }},
		{"requests", "but is not a poll", func(f *fixture) { f.presentFirstReceiptOnRoute(0, 1, protocol.RouteMembers, fixtureRound) }},
		{"independence", "body byte 1", func(f *fixture) {
			for id := range identity.MeterID(fixtureMeterCount) {
				f.addExchange(id, protocol.RouteCheckIn, []any{fixtureRound}, []byte{0, byte(id % 3 / 2)}, nil)
			}
		}},
		{"versions", "received version 1.1", func(f *fixture) {
			f.addExchange(0, protocol.RouteBundle, []any{fixtureRound}, nil, wire.Marshal(new(fixtureRound-1)))
		}},
		{"versions", "accepted version 1.2 after", func(f *fixture) {
			f.addRecord(0, history.Record{Bundle: &history.Bundle{Version: fixtureRound, Hash: []byte{2}}})
		}},
		{"versions", "accepted content", func(f *fixture) {
			f.findRecord(func(r history.Record) bool { return r.Bundle != nil }).Bundle.Hash = []byte{3}
		}},
		{"quorum", "19 confirm", func(f *fixture) { f.removeExchanges("confirm") }},
		{"quorum", "59 endorse", func(f *fixture) { f.removeExchanges("endorse") }},
		{"quorum", "38 release", func(f *fixture) { f.removeExchanges("release") }},
		{"quorum", "17 attestations", func(f *fixture) { f.removeExchanges("attestations") }},
		{"outage", "below quorum", func(f *fixture) { f.driver[2].Time = fixtureTime.Add(time.Hour) }},
		{"completion", "ended 2 times", func(f *fixture) { f.driver = append(f.driver, f.driver[3]) }},
		{"completion", "ended 0 times", func(f *fixture) { f.driver = f.driver[:3] }},
		{"completion", "although no disk was replaced", func(f *fixture) {
			f.result.Summary.Outcome, f.result.Summary.Reason, f.result.Totals = control.Refused, "shard-0 lost committed state: it lacks 9 receipted updates", nil
		}},
		{"completion", "was abandoned", func(f *fixture) { f.result.Summary.Outcome, f.result.Totals = control.Abandoned, nil }},
		{"completion", "replaced after a meter had encrypted", func(f *fixture) {
			f.result.Summary.Outcome, f.result.Summary.Reason, f.result.Totals = control.Abandoned, control.ReplacementReason, nil
		}},
		{"budget", "above the budget", func(f *fixture) {
			f.addRecord(0, *f.findRecord(func(r history.Record) bool { return r.Contribution != nil }))
		}},
		{"noise", "0.0 on its values", func(f *fixture) {
			for _, record := range f.load {
				if record.Contribution != nil {
					record.Contribution.Unrounded[1] = history.Projection{}
				}
			}
		}},
	} {
		t.Run(test.check+"/"+test.message, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			test.tamper(f)
			report, err := Check(f.write(t))
			failOnError(t, err)
			examples := report.Findings[slices.Index(ListCheckNames(), test.check)].Examples
			if !strings.Contains(strings.Join(examples, "\n"), test.message) || report.Err(ListCheckNames()) == nil {
				t.Errorf("violations = %q", examples)
			}
		})
	}
}

func TestOnlyAPartitionFromTheServersIsAnOutage(t *testing.T) {
	for peer, isOutage := range map[string]bool{"meters": false, "servers": true, "all": true, "": true} {
		f := newFixture(t)
		f.driver[1].Fault.Peer, f.driver[2].Time = peer, fixtureTime.Add(time.Hour)
		report, err := Check(f.write(t))
		failOnError(t, err)
		if err := report.Err([]string{"outage"}); (err != nil) != isOutage {
			t.Errorf("error = %v for a result during a partition from peer %q", err, peer)
		}
	}
}

func TestCheckWithoutEvidenceFailsUnlessOptional(t *testing.T) {
	f := newFixture(t)
	f.files["disks/shard-0.1/log"] = "a format in which the search finds no ciphertext"
	report, err := Check(f.write(t))
	failOnError(t, err)
	if err := report.Err(nil); err == nil || err.Error() != "no evidence for: disks" {
		t.Errorf("error = %v, expected one about disks", err)
	}
	failOnError(t, report.Err([]string{"disks"}))
}

func TestIncompleteHistoryIsRefused(t *testing.T) {
	directories := newFixture(t).write(t)
	for expected, arguments := range map[string][]string{
		"found 0 load parts": directories[:1],
		"found 2 load parts": append(directories[:2:2], directories[1]),
		"no driver part":     directories[1:],
		"holds no history":   {t.TempDir()},
	} {
		if _, err := Check(arguments); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

// FuzzAddRecord requires that no record makes the reduction of a part panic.
func FuzzAddRecord(f *testing.F) {
	records := newFixture(f).load
	for _, record := range slices.Concat(records[:6], records[6*fixtureMeterCount:][:6], records[len(records)-3:]) {
		line, err := json.Marshal(record)
		failOnError(f, err)
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		var record history.Record
		if json.Unmarshal(line, &record) == nil {
			part := newLoadPart()
			failOnError(t, part.addRecord(&history.Record{MeterID: record.MeterID, Session: new(history.Session)}))
			_ = part.addRecord(&record)
			newSecretScanner(&run{parts: []*loadPart{part}})
		}
	})
}
