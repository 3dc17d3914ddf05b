package coordinator

import (
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// releasedSchedule is the schedule of an empty state. It must never change: a replica that replays a stored
// log would then differ from one that loads a snapshot. The leader replaces it with [chooseSchedule].
var releasedSchedule = control.Schedule{
	RoundInterval:  10 * time.Second,
	CheckInMinimum: 10 * time.Second,
	CheckInWindow:  2 * time.Minute,
	UploadWindow:   5 * time.Minute,
	StallTimeout:   5 * time.Second,
	RoundTimeout:   time.Hour,
}

// hasReleasedDefaults reports whether the schedule is due to become [control.DefaultSchedule].
func (s *State) hasReleasedDefaults() bool {
	return !s.isScheduleChosen && s.schedule == releasedSchedule
}

// getSchedule returns the schedule under which the next step is chosen.
func (s *State) getSchedule() control.Schedule {
	if s.hasReleasedDefaults() {
		return control.DefaultSchedule
	}
	return s.schedule
}

// chooseSchedule replaces the schedule. A default never replaces an operator's choice.
type chooseSchedule struct {
	Schedule  control.Schedule
	IsDefault bool
}

func (m *chooseSchedule) Code(c *wire.Codec) {
	m.Schedule.Code(c)
	c.Bool(&m.IsDefault)
}

func (m *chooseSchedule) Apply(s *State, _ []byte) error {
	if m.IsDefault && !s.hasReleasedDefaults() {
		return nil
	}
	s.isScheduleChosen = true
	return (&setSchedule{m.Schedule}).Apply(s, nil)
}

// changeSchedule replaces only the durations that an operator has given, so that it undoes no other change.
type changeSchedule struct{ control.ScheduleChange }

func (m *changeSchedule) Apply(s *State, _ []byte) error {
	schedule := m.MergeInto(s.getSchedule())
	if err := schedule.Validate(); err != nil {
		return protocol.Errorf(protocol.Conflict, "%v", err)
	}
	return (&chooseSchedule{Schedule: schedule}).Apply(s, nil)
}
