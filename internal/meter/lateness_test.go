package meter

import (
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/tests/releasedtest"
)

func TestOnlyRepeatedLatenessKeepsAMeterOut(t *testing.T) {
	type upload struct {
		timing uploadTiming
		err    error
	}
	var (
		closed, deadline = protocol.Errorf(protocol.Closed, "uploads have closed"), time.Now().Add(time.Hour)

		late      = upload{uploadTiming{deadline: deadline}, closed}
		silent    = upload{uploadTiming{deadline: deadline, initialSilentTime: -4 * time.Second}, closed}
		deferred  = upload{uploadTiming{deadline: deadline, failureCount: 5}, closed}
		overdue   = upload{uploadTiming{deadline: time.Now().Add(-time.Second)}, closed}
		rebooted  = upload{uploadTiming{}, closed}
		lost      = upload{late.timing, protocol.Errorf(protocol.NotFound, "the round is unknown")}
		receipted = upload{late.timing, nil}
		refused   = late
	)
	dial := func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	_, refusal := client.New(client.Options{Dial: dial}).NewSession([]string{"replica.invalid:1"}).Try(t.Context(), client.Request{})
	refused.timing.recordFailure(refusal)
	refused.timing.recordFailure(closed)
	for name, test := range map[string]struct {
		uploads  []upload
		staysOut bool // after the last upload, and never before
	}{
		"late twice":           {[]upload{late, late}, true},
		"a receipt in between": {[]upload{late, receipted, late}, false},
		"an outage and late":   {[]upload{silent, late}, false},
		"four short outages":   {[]upload{silent, silent, silent, silent}, true},
		"four deferrals":       {[]upload{deferred, deferred, deferred, deferred}, true},
		"killed replicas":      {[]upload{late, refused, refused, refused, refused}, false},
		"other failures":       {[]upload{late, overdue, overdue, rebooted, rebooted, lost, lost}, false},
	} {
		m := &Meter{shard: client.New(client.Options{}).NewSession([]string{"replica.invalid:1"})}
		for index, upload := range test.uploads {
			ledger := Ledger{LastRound: protocol.NewRoundID(1, uint32(index+1))}
			m.view.version, m.proof.timing = ledger.LastRound, upload.timing
			m.recordLateness(&ledger, upload.err)
			expected := test.staysOut && index == len(test.uploads)-1
			if actual := ledger.isUplinkTooSlow(ledger.LastRound+1, testUploadSize, time.Hour, false); actual != expected {
				t.Errorf("%s: the meter stays out after upload %d: %v, expected %v", name, index, actual, expected)
			}
		}
	}
}

func TestPhaseTimeOfARoundWithoutDecryptionIsIgnored(t *testing.T) {
	const window, transferTime = 5 * time.Minute, 14 * time.Second
	round := protocol.NewRoundID(1, 1)
	for name, test := range map[string]struct {
		uploadTime                        time.Duration
		hasDecrypted, isPending, staysOut bool // isPending: the next bundle arrives before the upload's outcome
	}{
		"abandoned":               {100 * time.Second, false, false, false},
		"abandoned while pending": {100 * time.Second, false, true, false},
		"slower than the window":  {2 * window, false, false, true},
		"slower, and pending":     {2 * window, false, true, true},
		"decrypted":               {100 * time.Second, true, false, true},
		"decrypted while pending": {100 * time.Second, true, true, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			uplink := &Uplink{StartUnix: time.Now().Add(-transferTime).Unix(), ByteTime: test.uploadTime / testUploadSize}
			m := &Meter{config: Config{Store: new(store.Memory)}, ledger: Ledger{LastRound: round, Uplink: uplink, Pending: new(PendingUpload)}}
			m.view.bundle = &verifiedBundle{Bundle: protocol.Bundle{Version: round, Step: 1}}
			next := protocol.Bundle{Version: round + 1, Step: 1}
			if test.hasDecrypted {
				next.Step++
			}
			if !test.isPending {
				m.ledger.endUpload(nil)
			}
			releasedtest.Check(t, m.discardFalseLateness(&next))
			if test.isPending {
				m.ledger.endUpload(nil)
			}
			if actual := m.ledger.isUplinkTooSlow(next.Version, testUploadSize, window, false); actual != test.staysOut {
				t.Errorf("%s: the meter stays out: %v, expected %v", name, actual, test.staysOut)
			}
		})
	}
}

// The link has been silent during four uploads, and may be fast again. An uncharged probe would show that.
func TestKnownIssueSilentFaultsKeepAMeterOutForADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, ledger := &Meter{shard: client.New(client.Options{}).NewSession([]string{"replica.invalid:1"})}, Ledger{}
		for range 4 {
			ledger.LastRound++
			m.view.version, m.proof.timing = ledger.LastRound, uploadTiming{deadline: time.Now().Add(time.Minute), initialSilentTime: -4 * time.Second}
			m.recordLateness(&ledger, protocol.Errorf(protocol.Closed, "uploads have closed"))
		}
		time.Sleep(23 * time.Hour)
		if !ledger.isUplinkTooSlow(ledger.LastRound+1, testUploadSize, time.Hour, false) {
			t.Error("the issue no longer shows: the meter joins after 23 hours")
		}
	})
}
