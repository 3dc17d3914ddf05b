package httpapi

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// modelReplica has the real return times, and counts its meters instead of serving them.
type modelReplica struct {
	*DirectivePublisher
	admission       *Admission
	rate, heldCount int
}

const (
	modelTick                    = 100 * time.Millisecond
	modelParkedCount, modelLimit = 14_000, 17_000
)

// runUploadModel returns the time for which the live replicas are idle, weighted by their rates, and the deferrals per meter. The
// first replica is down for 30 s from half of the uploads on. 3% of the roster never upload, and the coordinator keeps the replicas in balance.
func runUploadModel(rosterSize int, rates []int) (idleTime time.Duration, meanDeferralCount float64) {
	var (
		replicas                        []*modelReplica
		returnCounts, random            = map[int]int{}, rand.New(rand.NewPCG(1, 2))
		onlineCount                     = rosterSize * 97 / 100
		doneCount, deferralCount        int
		totalRate, unusedCount, endTick int
	)
	for _, rate := range rates {
		r := &modelReplica{NewDirectivePublisher(), NewAdmission(modelLimit), rate, modelParkedCount}
		r.admission.publisher.Store(r.DirectivePublisher)
		r.SetMissingUploadCount(rosterSize)
		r.Publish(&control.Directive{Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: testRound, Phase: protocol.PhaseUpload}}})
		current, _ := r.watch.Get()
		for range onlineCount/len(rates) - modelParkedCount {
			returnCounts[int(current.keyQueue.ScheduleReturn(7*time.Second)/modelTick)]++
		}
		replicas, totalRate = append(replicas, r), totalRate+rate
	}
	for tick := 0; doneCount < onlineCount-len(rates); tick++ {
		live := replicas
		if endTick == 0 && doneCount >= rosterSize/2 {
			endTick, returnCounts[tick], replicas[0].heldCount = tick+int(30*time.Second/modelTick), returnCounts[tick]+replicas[0].heldCount, 0
		}
		if tick < endTick {
			live = replicas[1:]
		}
		for range returnCounts[tick] {
			if r := live[random.IntN(len(live))]; r.heldCount < modelLimit {
				r.heldCount++
			} else {
				deferralCount++
				returnCounts[tick+1+int(r.admission.scheduleReturn()/modelTick)]++
			}
		}
		for _, r := range live {
			capacity := r.rate / int(time.Second/modelTick)
			for _, other := range live {
				if movedCount := min(capacity-r.heldCount, other.heldCount-capacity); movedCount > 0 {
					r.heldCount, other.heldCount = r.heldCount+movedCount, other.heldCount-movedCount
				}
			}
			count := min(r.heldCount, capacity)
			r.heldCount, doneCount, unusedCount = r.heldCount-count, doneCount+count, unusedCount+capacity-count
			for range count {
				r.admission.pacer.RecordCompletion()
			}
			r.SetMissingUploadCount(rosterSize - doneCount)
		}
		time.Sleep(modelTick)
	}
	return time.Duration(unusedCount) * time.Second / time.Duration(totalRate), float64(deferralCount) / float64(onlineCount)
}

func TestDeferredMetersReturnBeforeTheReplicasAreIdle(t *testing.T) {
	for _, test := range []struct {
		rates            []int
		maxDeferralCount float64
	}{{[]int{1400, 600, 1300}, 0.8}, {[]int{1300, 1300, 1300}, 0.5}, {[]int{1800, 1800, 1800}, 0.25}, {[]int{300, 300, 300}, 2}} {
		synctest.Test(t, func(t *testing.T) {
			idleTime, deferralCount := runUploadModel(300_000, test.rates)
			t.Logf("rates %v: idle for %v, with %.2f deferrals per meter", test.rates, idleTime, deferralCount)
			if idleTime > 2*time.Second || deferralCount > test.maxDeferralCount {
				t.Errorf("rates %v: expected at most 2s and %g", test.rates, test.maxDeferralCount)
			}
		})
	}
}

// A roster of 1,000 has 100,000 other meters at its listener.
func TestMetersOutsideTheRosterDoNotReturnAtOnce(t *testing.T) {
	uploads := remainingUploads{count: 1000}
	if limit := uploads.computeReturnLimit(100_000); limit < 10*time.Second {
		t.Errorf("the limit is %v, expected at least 10s", limit)
	}
}
