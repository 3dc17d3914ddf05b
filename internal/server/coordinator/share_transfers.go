package coordinator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// Uplinks differ by an order of magnitude, and the key waits for the twentieth dealer. The replicas therefore estimate
// when each transfer of shares will end, and the planner asks further members in place of those that are far behind.

const (
	// transferChunkSize is the unit in which a transfer's progress is measured.
	transferChunkSize = 64 << 10
	// minMeasuredTime is the age from which a transfer has an estimate.
	minMeasuredTime = 500 * time.Millisecond
	// dealerStartTime allows for a further dealer's proof, and for the estimate of its transfer.
	dealerStartTime = 1500 * time.Millisecond
)

// transferTable holds each dealer's first transfer of shares to this replica, in the latest round that had one. A stolen key
// could otherwise repeat transfers that look timely and never end, so that no further member is asked.
type transferTable struct {
	mutex     sync.Mutex
	round     protocol.RoundID
	transfers [lattice.CommitteeSize]*shareTransfer // by dealer index
}

type shareTransfer struct {
	startTime    time.Time
	size         int
	receivedSize atomic.Int64
	duration     atomic.Int64 // zero until it is complete
	hasFailed    atomic.Bool
}

// readTransfer fills body from the request, and records the progress.
func (t *transferTable) readTransfer(ctx context.Context, r *memberRequest, body []byte) error {
	transfer := &shareTransfer{startTime: time.Now(), size: len(body)}
	t.addTransfer(r.fromMember, transfer)
	for chunk := range slices.Chunk(body, transferChunkSize) {
		if _, err := r.call.ReadBody(ctx, chunk); err != nil {
			transfer.hasFailed.Store(true)
			return err
		}
		transfer.receivedSize.Add(int64(len(chunk)))
	}
	transfer.duration.Store(int64(max(time.Since(transfer.startTime), 1)))
	return nil
}

func (t *transferTable) addTransfer(sender fromMember, transfer *shareTransfer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if sender.Round > t.round {
		t.round, t.transfers = sender.Round, [lattice.CommitteeSize]*shareTransfer{}
	}
	if sender.Round == t.round && t.transfers[sender.MemberIndex] == nil {
		t.transfers[sender.MemberIndex] = transfer
	}
}

// estimateTransfers returns [control.ReplicaStatus.ShareTransfers].
func (t *transferTable) estimateTransfers(cursor protocol.Cursor) (estimates []control.TransferEstimate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cursor.Round != t.round || cursor.Phase > protocol.PhaseDeal {
		return nil
	}
	for _, transfer := range &t.transfers {
		if transfer == nil || transfer.hasFailed.Load() {
			continue
		}
		if duration, age := transfer.duration.Load(), time.Since(transfer.startTime); duration > 0 {
			estimates = append(estimates, control.TransferEstimate{Duration: time.Duration(duration)})
		} else if age >= minMeasuredTime {
			total := time.Duration(float64(age) * float64(transfer.size) / float64(transfer.receivedSize.Load()+transferChunkSize))
			estimates = append(estimates, control.TransferEstimate{Duration: total, Remainder: max(total-age, 1)})
		}
	}
	return estimates
}

// classifyTransfers counts the open transfers that will end before a new one at the rate of the first quartile, and the others.
// None is slow if all share one bottleneck, or have equal links.
func classifyTransfers(estimates []control.TransferEstimate) (timelyCount, slowCount int) {
	if len(estimates) == 0 {
		return 0, 0
	}
	var durations []time.Duration
	for _, estimate := range estimates {
		durations = append(durations, estimate.Duration)
	}
	slices.Sort(durations)
	limit := durations[len(durations)/4] + dealerStartTime
	for _, estimate := range estimates {
		switch {
		case estimate.Remainder == 0:
		// A transfer that trickles its last bytes has a small remainder for a long time.
		case estimate.Remainder <= limit && estimate.Duration <= 2*limit:
			timelyCount++
		default:
			slowCount++
		}
	}
	return timelyCount, slowCount
}
