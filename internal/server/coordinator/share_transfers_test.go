package coordinator

import (
	"bytes"
	"io"
	"math"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// runDealers returns when the twentieth set arrives, and how many members were asked. Member i needs getDuration(i).
func runDealers(t *testing.T, getDuration func(memberIndex int) time.Duration) (age time.Duration, dealerCount int) {
	s, timer, start := newCheckInState(t, 0), new(dealerTimer), time.Now()
	var startAges []time.Duration
	for ; s.round.countShareSets() < lattice.Threshold; age += pollInterval {
		startAges = append(startAges, slices.Repeat([]time.Duration{age}, s.round.dealerCount-len(startAges))...)
		observed := &observations{now: start.Add(age)}
		for index, startAge := range startAges {
			estimate := control.TransferEstimate{Duration: getDuration(index), Remainder: max(startAge+getDuration(index)-age, 0)}
			if estimate.Remainder == 0 {
				_ = (&addShareSet{s.newSender(index), shareReference{SetID: 1}, nil}).Apply(s, nil) // the last ones may be too many
			} else {
				observed.members.openRequestCount++
			}
			if estimate.Remainder == 0 || age-startAge >= minMeasuredTime {
				observed.members.shareTransfers = append(observed.members.shareTransfers, estimate)
			}
		}
		if next := timer.askIfStalled(s, observed); next != nil {
			expectVerdict(t, s, next, 0)
		}
	}
	return age, len(startAges)
}

// The sets keep arriving, so that no timeout expires.
func TestFurtherDealersReplaceThoseOnSlowUplinks(t *testing.T) {
	const medianDuration = 4 * time.Second
	age, _ := runDealers(t, func(memberIndex int) time.Duration {
		quantile := (float64(memberIndex*37%lattice.CommitteeSize) + 0.5) / lattice.CommitteeSize
		return time.Duration(float64(medianDuration) * math.Exp(0.7*math.Sqrt2*math.Erfinv(2*quantile-1))) // lognormal
	})
	if age > medianDuration {
		t.Errorf("the shares take %v, expected at most the median transfer's %v", age, medianDuration)
	}
}

func TestNoFurtherDealerIsAskedWithoutAGain(t *testing.T) {
	for name, getDuration := range map[string]func(int) time.Duration{
		"equal links": func(int) time.Duration { return 10 * sharesTimeout },
		"fast links":  func(index int) time.Duration { return time.Duration(index+1) * 100 * time.Millisecond },
		"slow spare dealers": func(index int) time.Duration {
			return time.Duration(1+1000*(index/lattice.Threshold)) * 2 * time.Second
		},
	} {
		if _, dealerCount := runDealers(t, getDuration); dealerCount != initialDealerCount {
			t.Errorf("%s: %d members were asked, expected %d", name, dealerCount, initialDealerCount)
		}
	}
}

func TestTransfersThatTrickleTheirLastBytesAreReplaced(t *testing.T) {
	const storedCount = lattice.Threshold - 1
	s, timer, start := newCheckInState(t, storedCount), new(dealerTimer), time.Now()
	for age := time.Second; age < 2*sharesTimeout; age += pollInterval {
		estimates := append(slices.Repeat([]control.TransferEstimate{{Duration: time.Second}}, storedCount), control.TransferEstimate{Duration: age, Remainder: 1})
		if timer.askIfStalled(s, &observations{now: start.Add(age), members: memberActivity{openRequestCount: 1, shareTransfers: estimates}}) != nil {
			return
		}
	}
	t.Errorf("no further dealer is asked within %v", 2*sharesTimeout)
}

func TestReplicaEstimatesATransferOfShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRelayFixture(t)
		f.state.round.phase, f.state.round.dealings = protocol.PhaseCheckIn, nil
		f.publishState()
		startTransfer := func() *io.PipeWriter {
			request, size := f.newRequest(protocol.KindShares, nil), f.state.round.membership.GetSharesSize()
			reader, writer := io.Pipe()
			request.Body, request.ContentLength = io.NopCloser(io.MultiReader(request.Body, reader)), request.ContentLength+int64(size)
			go f.mux.ServeHTTP(interruptingWriter{httptest.NewRecorder(), writer}, request)
			_, _ = io.Copy(writer, bytes.NewReader(make([]byte, size/4))) // the pipe is open
			time.Sleep(time.Second)
			return writer
		}
		writer := startTransfer()
		estimates := f.service.shareTransfers.estimateTransfers(f.state.getCursor())
		if len(estimates) != 1 || estimates[0].Duration.Round(time.Second) != 4*time.Second || estimates[0].Remainder.Round(time.Second) != 3*time.Second {
			t.Errorf("the estimates are %v, expected 3 s of 4 s to remain", estimates)
		}
		_ = writer.Close()
		if synctest.Wait(); f.service.shareTransfers.estimateTransfers(f.state.getCursor()) != nil {
			t.Error("a failed transfer still has an estimate")
		}
		writer = startTransfer()
		if estimates := f.service.shareTransfers.estimateTransfers(f.state.getCursor()); estimates != nil {
			t.Errorf("a repeated transfer has the estimates %v, with which a stolen key could keep further dealers from being asked", estimates)
		}
		_ = writer.Close()
	})
}
