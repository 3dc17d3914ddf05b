package control

import (
	"fmt"
	"time"

	"blindcohort/internal/protocol/wire"
)

// Schedule holds the coordinator's timing. None of it affects privacy. The two windows count only
// time in which every shard is available.
type Schedule struct {
	RoundInterval  time.Duration `json:"round_interval_ns"`   // from the end of a round to the start of the next
	CheckInMinimum time.Duration `json:"check_in_minimum_ns"` // check-in stays open at least this long
	CheckInWindow  time.Duration `json:"check_in_window_ns"`  // and at most this long, once it has the minimum roster
	UploadWindow   time.Duration `json:"upload_window_ns"`    // after it, slow uploads no longer hold the phase open
	StallTimeout   time.Duration `json:"stall_timeout_ns"`    // a phase closes early after this long with almost no arrivals
	RoundTimeout   time.Duration `json:"round_timeout_ns"`    // an unfinished round is then abandoned
}

// DefaultSchedule suits meters on cellular links, and rounds of at most ten minutes.
var DefaultSchedule = Schedule{
	RoundInterval: 10 * time.Second,
	CheckInWindow: 4 * time.Minute,
	UploadWindow:  5 * time.Minute,
	StallTimeout:  time.Second,
	RoundTimeout:  time.Hour,
}

// ListFields returns the durations in the order of their declaration.
func (s *Schedule) ListFields() []*time.Duration {
	return []*time.Duration{&s.RoundInterval, &s.CheckInMinimum, &s.CheckInWindow, &s.UploadWindow, &s.StallTimeout, &s.RoundTimeout}
}

// Code implements [wire.Message].
func (s *Schedule) Code(c *wire.Codec) {
	for _, duration := range s.ListFields() {
		wire.Uint64(c, duration)
	}
}

// Validate returns an error if no round could finish under the schedule.
func (s *Schedule) Validate() error {
	switch {
	case s.RoundInterval < 0 || s.CheckInMinimum < 0:
		return fmt.Errorf("round interval %v and check-in minimum %v must not be negative", s.RoundInterval, s.CheckInMinimum)
	case s.CheckInWindow <= 0 || s.UploadWindow <= 0 || s.StallTimeout <= 0:
		return fmt.Errorf("check-in window %v, upload window %v and stall timeout %v must be positive", s.CheckInWindow, s.UploadWindow, s.StallTimeout)
	case s.CheckInMinimum > s.CheckInWindow:
		return fmt.Errorf("check-in minimum %v exceeds the check-in window %v", s.CheckInMinimum, s.CheckInWindow)
	case s.RoundTimeout-s.CheckInWindow <= s.UploadWindow:
		return fmt.Errorf("round timeout %v must exceed the check-in window %v plus the upload window %v", s.RoundTimeout, s.CheckInWindow, s.UploadWindow)
	}
	return nil
}

// ScheduleChange replaces some of a schedule's durations.
type ScheduleChange struct {
	Values Schedule
	// FieldMask has bit i set if the duration at index i of [Schedule.ListFields] is replaced.
	FieldMask uint8
}

// Code implements [wire.Message].
func (s *ScheduleChange) Code(c *wire.Codec) {
	s.Values.Code(c)
	wire.Uint8(c, &s.FieldMask)
}

// MergeInto returns schedule with the replaced durations.
func (s *ScheduleChange) MergeInto(schedule Schedule) Schedule {
	values := s.Values.ListFields()
	for index, field := range schedule.ListFields() {
		if s.FieldMask&(1<<index) != 0 {
			*field = *values[index]
		}
	}
	return schedule
}
