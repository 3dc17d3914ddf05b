package meter

import (
	"context"
	"net"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/protocoltest"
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

func TestMeterProbesItsLinkAfterInterruptedUploads(t *testing.T) {
	const fastProbeTime, slowProbeTime = 100 * time.Millisecond, 2 * time.Second // The latter is that of 32 kbit/s.
	for name, test := range map[string]struct {
		probeTime                                 time.Duration
		isClosed, isSilent, restarts              bool // isSilent: every further upload is interrupted too
		expectedCheckInHours, expectedChargeHours []int
	}{
		"a recovered link":          {probeTime: fastProbeTime, expectedCheckInHours: []int{1}, expectedChargeHours: []int{1}},
		"a restart":                 {probeTime: fastProbeTime, restarts: true, expectedCheckInHours: []int{1}, expectedChargeHours: []int{1}},
		"a slow link":               {probeTime: slowProbeTime, expectedCheckInHours: []int{1, 4, 16, 24}, expectedChargeHours: []int{24}},
		"a seal during every probe": {isClosed: true, expectedCheckInHours: []int{1, 4, 16, 24}, expectedChargeHours: []int{24}},
		"lasting faults":            {probeTime: fastProbeTime, isSilent: true, expectedCheckInHours: []int{1, 5, 21, 45, 69}, expectedChargeHours: []int{1, 5, 21, 45, 69}},
	} {
		synctest.Test(t, func(t *testing.T) {
			start, config := time.Now(), Config{Store: new(store.Memory)}
			m := &Meter{config: config}
			m.device.Client = client.New(client.Options{Intercept: func(context.Context, *client.Request, client.Sender) (client.Response, error) {
				if time.Sleep(test.probeTime); test.isClosed {
					return client.Response{Status: int(protocol.Closed)}, nil
				}
				return client.Response{Status: http.StatusOK, UploadDeadline: time.Now().Add(time.Minute)}, nil
			}})
			m.shard = m.device.Client.NewSession([]string{"replica.invalid:1"})
			loseUpload := func() {
				ledger := Ledger{LastRound: m.ledger.LastRound + 1}
				m.view.version, m.proof.timing = ledger.LastRound, uploadTiming{deadline: time.Now().Add(time.Minute), initialSilentTime: -4 * time.Second}
				m.recordLateness(&ledger, protocol.Errorf(protocol.Closed, "uploads have closed"))
				releasedtest.Check(t, m.saveLedger(ledger))
			}
			for range 4 {
				loseUpload()
			}
			if test.restarts {
				m = &Meter{config: config, device: m.device, shard: m.shard}
				_, err := store.Load(config.Store, ledgerName, &m.ledger)
				releasedtest.Check(t, err)
			}
			var checkInHours, chargeHours []int
			for time.Since(start) < 72*time.Hour && (test.isSilent || len(chargeHours) == 0) {
				time.Sleep(time.Minute)
				p := &participation{Meter: m, round: &protocol.Round{ID: m.ledger.LastRound + 1, Task: protocoltest.NewTask(1)}, checkIn: new(protocol.CheckIn)}
				if m.ledger.isUplinkTooSlow(p.round.ID, testUploadSize, time.Hour, false) {
					continue
				}
				hour := int(time.Since(start).Hours())
				fits, err := p.checkUploadFits(t.Context(), &keyOffer{deadline: time.Now().Add(time.Minute)}, 0, testUploadSize)
				releasedtest.Check(t, err)
				if checkInHours = append(checkInHours, hour); fits {
					chargeHours = append(chargeHours, hour)
					loseUpload()
				}
			}
			if !slices.Equal(checkInHours, test.expectedCheckInHours) || !slices.Equal(chargeHours, test.expectedChargeHours) {
				t.Errorf("%s: the meter checks in after %v hours and is charged after %v, expected %v and %v",
					name, checkInHours, chargeHours, test.expectedCheckInHours, test.expectedChargeHours)
			}
		})
	}
}
