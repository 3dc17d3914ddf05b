package control

import (
	"math"
	"time"
)

// MaxClockError is the offset from [Status.Time] above which a server's clock counts as wrong.
const MaxClockError = 10 * time.Second

// HasWrongClock reports whether the replica's clock differs from [Status.Time] by more than [MaxClockError].
func (s *MemberStatus) HasWrongClock() bool {
	return math.Abs(s.ClockOffsetSeconds) > MaxClockError.Seconds()
}

// DrawStatus describes the task's draws, of which every round needs one.
type DrawStatus struct {
	// ElapsedCount is the number of draws that have become available. It bounds the task's rounds so far.
	ElapsedCount int `json:"elapsed_count"`
	// RemainingCount is the most rounds that can still open. At 0, further rounds need a new task.
	RemainingCount int `json:"remaining_count"`
	// NextTime is zero unless the next round must wait for its draw.
	NextTime time.Time `json:"next_time,omitzero"`
}
