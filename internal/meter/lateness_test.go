package meter

import (
	"testing"
	"time"

	"blindcohort/internal/client"
	"blindcohort/internal/protocol"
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
	)
	for name, test := range map[string]struct {
		uploads  []upload
		staysOut bool // after the last upload, and never before
	}{
		"late twice":           {[]upload{late, late}, true},
		"a receipt in between": {[]upload{late, receipted, late}, false},
		"an outage and late":   {[]upload{silent, late}, false},
		"four short outages":   {[]upload{silent, silent, silent, silent}, true},
		"four deferrals":       {[]upload{deferred, deferred, deferred, deferred}, true},
		"other failures":       {[]upload{late, overdue, overdue, rebooted, rebooted, lost, lost}, false},
	} {
		m := &Meter{shard: client.New(client.Options{}).NewSession([]string{"replica.invalid:1"})}
		for index, upload := range test.uploads {
			ledger := Ledger{LastRound: protocol.NewRoundID(1, uint32(index+1))}
			m.view.version, m.proof.timing = ledger.LastRound, upload.timing
			m.recordLateness(&ledger, upload.err)
			expected := test.staysOut && index == len(test.uploads)-1
			if actual := ledger.isUplinkTooSlow(ledger.LastRound+1, testUploadSize, time.Hour); actual != expected {
				t.Errorf("%s: the meter stays out after upload %d: %v, expected %v", name, index, actual, expected)
			}
		}
	}
}
