// Package load runs simulated meters in a load process, and lets the simulator's driver control it.
//
// A load process calls [Serve], and the driver holds a [Client] for it. Each meter runs the real
// client code with its own keys, TLS connections and emulated link. The process takes two shortcuts,
// which [Shortcuts] names. It reports facts and judges almost nothing: the driver has the whole round.
package load

import (
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/scenario"
)

// Shortcuts lists what simulated meters do differently from real ones.
var Shortcuts = []string{
	"a load process verifies identical public bytes (the task, the bundle and the round certificate) once for all its meters",
	"meter state is kept in memory, behind the client's storage interface",
	"a meter starts its first round with the signed task and the directory, as after any earlier contact",
}

// Setup is the first message to a load process.
type Setup struct {
	ScenarioText []byte
	// The process runs the meters for which population.SelectProcess returns Index.
	Index, ProcessCount int
	Directory           protocol.Directory
}

// RoundPlan describes the next round.
type RoundPlan struct {
	Number int    // in the scenario
	Step   uint32 // of the training recipe; it determines the rotation
	Policy policy.Policy
	Task   []byte // encoded
	// Under a sampled policy, only the meters of Sample take part. It is ascending, and belongs to Draw.
	Draw   uint32
	Sample []identity.MeterID
	// Elapsed is the time since the first opening of a round that is reopened under a new ID. Arrivals count from then.
	Elapsed time.Duration
	// ReportsCommittee makes each step of a key holder an [Event].
	ReportsCommittee bool
	// CopiesDisks keeps every meter's disk, as it is now, for a later stale_disk fault.
	CopiesDisks bool
	// HoldsUploads makes meters wait after encryption, until [Client.ReleaseUploads].
	HoldsUploads bool
}

// Progress is the answer to a poll.
type Progress struct {
	Elapsed time.Duration // on the process's clock of the round
	// The counts are of this process's meters, since the round opened.
	BundleCount, HeldCount, ReceiptCount int
	// FinishedBadDealerCount counts the bad dealers for which honest deals need not wait any longer.
	FinishedBadDealerCount int
	// Events are new since the last poll. Their meters wait until the next one, so that the driver can
	// start a fault at an exact step.
	Events []Event
}

// EventKind names a step of the committee.
type EventKind uint8

// The kinds of event.
const (
	EventCommittee     EventKind = iota // a meter has fetched the committee
	EventMessage                        // a key holder is about to send a message
	EventReleaseStored                  // the coordinator has confirmed a key holder's release
	EventAttestation                    // a verifier is about to send its attestation, so uploads have stopped
)

// Event is a step of a key holder or a verifier.
type Event struct {
	Kind        EventKind
	MeterID     identity.MeterID
	MessageKind protocol.MessageKind // of EventMessage
	Committee   []identity.MeterID   // of EventCommittee
}

// Fault is a fault of meters. A process ignores the meters of other processes.
type Fault struct {
	Index    int // identifies the fault within the run
	Spec     scenario.Fault
	MeterIDs []identity.MeterID
}

// MeterResult is what became of one online meter.
type MeterResult struct {
	MeterID      identity.MeterID
	HasCheckedIn bool // a replica accepted its check-in
	HasEncrypted bool
	HasReceipt   bool
	Slot, Weight int // of the encrypted contribution; a changed upload has weight 0
	// Outcome is the meter's own, or empty if the round ended before its participation did.
	Outcome meter.Outcome

	Dishonesty       scenario.Behavior // empty if the meter is honest
	HasInvalidUpload bool              // no replica may issue a receipt for it
	HasStoredDeal    bool

	HasRebootedEarly      bool // before it encrypted
	IsDisconnectedAtClose bool // by its dropout or a fault, when uploads stopped
	IsKeyHolder           bool
	HasSentRelease        bool
	RepeatsRequests       bool // it is in a hot range that multiplies its traffic

	// ReceiptWait is the time from the last byte of the first complete upload to the receipt. It is zero
	// if the meter was disconnected, paused or rebooted in between.
	ReceiptWait time.Duration
	// Arrival, UploadStart and ReceiptTime are when the meter was due to send its first request, when it began to
	// send its record, and when its receipt arrived, since the round opened. ReceiptTime is zero if none arrived
	// during the round.
	Arrival, UploadStart, ReceiptTime time.Duration
	// CheckInTime is likewise when its check-in was first accepted.
	CheckInTime time.Duration
	// LoadWait is how long the meter waited for its process's cores and memory before its receipt arrived.
	LoadWait time.Duration

	ByteCount  int64 // both directions, TLS included
	UploadSize int   // the ciphertext and its record
	// These count the attempts of the meter's own code, in all of its roles.
	RequestCount, ConnectionCount int
}

// shiftTimes adds delay to the times that count from the round's opening. Those of events that did not occur stay zero.
func (m *MeterResult) shiftTimes(delay time.Duration) {
	m.Arrival += delay
	for _, eventTime := range []*time.Duration{&m.CheckInTime, &m.UploadStart, &m.ReceiptTime} {
		if *eventTime != 0 {
			*eventTime += delay
		}
	}
}

// SlotSum is the sum of the receipted plaintexts of one slot.
type SlotSum struct {
	Noised []int64
	Count  int64   // noised
	Noise  []int64 // the privacy noise of the honest meters, without the rounding errors of the body
}

// Add adds other to s. An empty sum is zero.
func (s *SlotSum) Add(other SlotSum) {
	s.Noised, s.Noise = addVector(s.Noised, other.Noised), addVector(s.Noise, other.Noise)
	s.Count += other.Count
}

// addVector adds values to sum, which is allocated if it is empty.
func addVector[T int8 | int64](sum []int64, values []T) []int64 {
	if len(sum) == 0 {
		sum = make([]int64, len(values))
	}
	target := sum[:len(values)]
	for index, value := range values {
		target[index] += int64(value)
	}
	return sum
}

// Usage is the CPU time of one activity.
type Usage struct {
	Time       time.Duration
	MeterCount int // the meters that spent Time
}

// RoundResult is one process's part of a round.
type RoundResult struct {
	Meters        []MeterResult
	Sums          []SlotSum // by slot
	BundleDigests map[protocol.RoundID]wire.Digest
	Usage         map[device.Activity]Usage
	CPUTime       time.Duration // of the whole process
	// ResultCount meters have fetched the next bundle, the last of them ResultTime after the round.
	ResultCount int
	ResultTime  time.Duration
	// UnsampledContactCount is the number of refreshes and wake-ups of the meters outside the sample.
	UnsampledContactCount int
	MemoryBytes           int64 // that the process has obtained from the system so far
	// Violations are broken promises that one meter can see. Warnings are meters' other errors.
	Violations, Warnings []string
}
