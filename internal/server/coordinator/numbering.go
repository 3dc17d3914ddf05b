package coordinator

import (
	"errors"
	"fmt"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// Every bundle version has a second of its own, which a majority of the coordinator's clocks has reached. The clocks do not roll
// back with the disks, so no version is published twice. The leader chooses the number, and the commands read no clock.

const (
	// maxVersionAge is the age above which a version is renumbered before its round opens. The rest of
	// [policy.MaxClockOffset] is for the check-in and for the errors of the meters' clocks.
	maxVersionAge = 10 * time.Minute

	// firstComparison is what a publication waits for while the coordinator may have forgotten steps.
	firstComparison = "every shard to confirm that the coordinator has not lost state"
)

// numberedCommand applies the log entry in its payload, and gives Version to the bundle that it publishes. Released logs have
// those commands without it, and then their versions are consecutive.
type numberedCommand struct{ Version protocol.RoundID }

func (n *numberedCommand) Code(c *wire.Codec) { n.Version.Code(c) }

func (n *numberedCommand) Apply(s *State, entry []byte) error {
	if n.Version <= s.bundle.Version {
		return protocol.Errorf(protocol.Conflict, "version %v does not follow %v", n.Version, s.bundle.Version)
	}
	publication, payload, err := new(newDefinition(s.authority)).Decode(entry)
	if err != nil || !isPublication(publication) {
		return protocol.Errorf(protocol.Malformed, "version %v is for the command %T: %v", n.Version, publication, err)
	}
	if n.Version.GetSequence() != getTaskSequence(s.getTaskAfter(publication)) {
		return protocol.Errorf(protocol.Conflict, "version %v is of another task", n.Version)
	}
	mayHaveSleepingSamples := s.hasSleepingSamples() || s.hasVersion6Rules && s.mayHaveForgottenSampledTask()
	isNewTask := n.Version.GetSequence() != getTaskSequence(s.task)
	if err := publication.Apply(s, payload); err != nil {
		return err
	}
	if isNewTask && mayHaveSleepingSamples {
		s.refreshStartVersion = n.Version
	}
	s.bundle.Version = n.Version
	return nil
}

// hasSleepingSamples reports whether meters follow a sampled task, or may not have learned of its successor yet.
func (s *State) hasSleepingSamples() bool {
	return s.task != nil && s.task.Policy.IsSampled() || s.refreshStartVersion > s.lastOpenedRound
}

// mayHaveForgottenSampledTask reports whether the queued task may follow a sampled one of which the coordinator has no record.
func (s *State) mayHaveForgottenSampledTask() bool {
	change := s.pending.task
	if change == nil || s.task != nil && s.mayPublishTask(s.task) {
		return false
	}
	return change.Backup != nil && change.Backup.HasSleepingSamples || change.Task.Policy.IsSampled() && change.Task.Policy.Sequence > 1
}

// isPublication reports whether next needs a [numberedCommand].
func isPublication(next command) bool {
	switch next.(type) {
	case roundEnding, *publishChanges, *renumberBundle:
		return true
	}
	return false
}

func (s *State) getTaskAfter(publication command) *policy.Task {
	if changes, ok := publication.(*publishChanges); ok {
		return &changes.Task
	}
	return s.task
}

// encodeNumbered returns the log entry of next, inside a [numberedCommand] unless version is 0.
func (s *Service) encodeNumbered(next command, version protocol.RoundID) []byte {
	if version == 0 {
		return s.machine.Encode(next)
	}
	return append(s.machine.Encode(&numberedCommand{version}), s.machine.Encode(next)...)
}

// renumberBundle publishes the bundle again, because no round may open under its version.
type renumberBundle struct{ inRound }

func (r *renumberBundle) Apply(s *State, _ []byte) error {
	if err := s.require(r.Round, protocol.PhaseIdle); err != nil {
		return err
	}
	s.bundle.Version++
	s.bundle.Measurement = s.measurement.encodeActive()
	s.revision++
	return nil
}

// needsRenumbering reports whether meters would refuse a round under the current version, or may have had one.
func (s *State) needsRenumbering(observed *observations) bool {
	taskPolicy, number := &s.task.Policy, s.bundle.Version.GetNumber()
	return observed.mayHaveForgottenSteps || s.hasOutdatedMeasurement() || taskPolicy.GetDraw(number) < getMinDraw(taskPolicy, s.lastOpenedRound) ||
		taskPolicy.IsSampled() && taskPolicy.GetDraw(number) < taskPolicy.GetDrawAt(observed.getMajorityTime()) || // that sample is asleep
		observed.getMajorityTime().Sub(taskPolicy.GetRoundTime(number)).Abs() > maxVersionAge
}

// getMinDraw returns the lowest draw of taskPolicy that is unused after lastOpenedRound.
func getMinDraw(taskPolicy *policy.Policy, lastOpenedRound protocol.RoundID) uint32 {
	if lastOpenedRound.GetSequence() != taskPolicy.Sequence {
		return 0
	}
	return taskPolicy.GetDraw(lastOpenedRound.GetNumber()) + 1
}

// computeDrawDelay returns the time until the next round has a draw, or [policy.ErrDrawsExhausted].
func (s *State) computeDrawDelay(now time.Time) (time.Duration, error) {
	if s.task == nil || !s.task.Policy.HasClockNumbers() {
		return 0, nil
	}
	taskPolicy := &s.task.Policy
	number, err := s.computeOpeningNumber(now)
	if err != nil {
		return 0, err
	}
	return max(taskPolicy.GetRoundTime(number).Sub(now), 0), nil
}

// computeOpeningNumber returns the lowest number under which a round can open from now on. The meters of a sampled task are
// asleep, so the first round of the next task waits for their refresh.
func (s *State) computeOpeningNumber(now time.Time) (uint32, error) {
	taskPolicy, earliest := &s.task.Policy, now
	if s.refreshStartVersion > s.lastOpenedRound {
		if refreshEnd := taskPolicy.GetRoundTime(s.refreshStartVersion.GetNumber()).Add(policy.MaxRefreshDelay); refreshEnd.After(now) {
			earliest = refreshEnd
		}
	}
	return taskPolicy.ComputeNumberForDraw(getMinDraw(taskPolicy, s.lastOpenedRound), earliest)
}

// numberTransition adds the version to a publication, or returns what that waits for.
func (s *State) numberTransition(next transition, observed *observations) transition {
	if isPublication(next.command) {
		var err error
		if next.version, err = chooseVersion(&s.getTaskAfter(next.command).Policy, s.bundle.Version, s.lastOpenedRound, observed); err != nil {
			return transition{waitingFor: err.Error()}
		}
	}
	return next
}

// chooseNextVersion is [chooseVersion] within the current task.
func (s *State) chooseNextVersion(observed *observations) (protocol.RoundID, error) {
	return chooseVersion(&s.task.Policy, s.bundle.Version, s.lastOpenedRound, observed)
}

// chooseVersion returns the version that follows lastVersion now, with the next draw if that is available. It returns
// 0 for a released task. An error names what the publication must wait for.
func chooseVersion(taskPolicy *policy.Policy, lastVersion, lastOpenedRound protocol.RoundID, observed *observations) (protocol.RoundID, error) {
	switch {
	case observed.clock.isUnknown:
		return 0, errors.New(unknownClockReason)
	case observed.mayHaveForgottenSteps && !observed.hasComparedShard:
		return 0, errors.New(firstComparison) // a higher version would hide the shards' evidence
	case !taskPolicy.HasClockNumbers():
		return 0, nil
	}
	now := observed.getMajorityTime()
	if minTime, reason := findMinPublicationTime(taskPolicy, lastVersion, observed); now.Before(minTime) {
		if minTime.Sub(now) <= time.Second {
			return 0, errors.New("the second of the next version")
		}
		return 0, errors.New(formatClockWait(now, minTime, reason))
	}
	number, err := taskPolicy.ComputeNumberForDraw(getMinDraw(taskPolicy, lastOpenedRound), now)
	if err != nil || taskPolicy.GetRoundTime(number).After(now) {
		if number, err = taskPolicy.ComputeNumber(now, 0); err != nil {
			return 0, fmt.Errorf("correct clocks or a new task: %w", err)
		}
	}
	return protocol.NewRoundID(taskPolicy.Sequence, number), nil
}

func formatClockWait(now, minTime time.Time, reason string) string {
	return fmt.Sprintf("a majority of the coordinator's clocks, now at %s, to reach %s, %s",
		now.UTC().Format(time.RFC3339), minTime.UTC().Format(time.RFC3339), reason)
}

// findDrawBlockingReason says why the next round's draw needs the operator, or returns "". A wait that follows from clocks
// that were ahead is no schedule, because meters would sleep through the new task that ends it.
func (s *State) findDrawBlockingReason(now time.Time) string {
	delay, err := s.computeDrawDelay(now)
	if err != nil {
		return fmt.Sprintf("a new task: %v; %s", err, control.FormatNewTaskRemedy(nil))
	}
	if delay > 0 {
		if minTime, reason := findMinPublicationTime(&s.task.Policy, s.bundle.Version, new(observations)); minTime.Sub(now) > control.MaxClockError {
			return formatClockWait(now, minTime, reason)
		}
	}
	return ""
}

// findMinPublicationTime returns the first second that no version of taskPolicy can have had, and the reason for it.
func findMinPublicationTime(taskPolicy *policy.Policy, lastVersion protocol.RoundID, observed *observations) (minTime time.Time, reason string) {
	minTime = taskPolicy.GetStartTime().Add(time.Second) // second 0 has no number with draw 0
	reason = fmt.Sprintf("when task %d was signed; if the authority's clock was ahead, correct it and sign a new task", taskPolicy.Sequence)
	if lastVersion.GetSequence() == taskPolicy.Sequence {
		minTime = taskPolicy.GetRoundTime(lastVersion.GetNumber()).Add(time.Second)
		reason = fmt.Sprintf("just after version %v; if they were ahead then, abandon any open round and publish a new task", lastVersion)
	}
	if unusedTime := observed.termStart.Add(observed.clock.maxOffset).Truncate(time.Second).Add(time.Second); observed.mayHaveForgottenSteps && unusedTime.After(minTime) {
		return unusedTime, "which another majority may have reached before the restart; synchronize the clocks, or start the missing replicas"
	}
	return minTime, reason
}

// fillNumbering adds what depends on the clocks to status.
func (s *State) fillNumbering(status *control.Status, observed *observations) {
	now := observed.getMajorityTime()
	if status.Time = now.UTC(); s.task == nil || !s.task.Policy.HasClockNumbers() {
		return
	}
	taskPolicy := &s.task.Policy
	status.NextVersion, _ = s.chooseNextVersion(observed) // 0 while a publication must wait
	if s.round.phase != protocol.PhaseIdle && observed.isFarFuture(taskPolicy, s.bundle.Version) {
		status.NextVersion = s.bundle.Version + 1 // the open round would otherwise hold up the next task
	}
	status.Draws = &control.DrawStatus{ElapsedCount: int(taskPolicy.CountDraws(now))}
	if number, err := s.computeOpeningNumber(now); err == nil {
		if status.Draws.RemainingCount = int(taskPolicy.MaxRound - taskPolicy.GetDraw(number)); taskPolicy.GetRoundTime(number).After(now) {
			status.Draws.NextTime = taskPolicy.GetRoundTime(number)
		}
	}
}

// isFarFuture reports whether a meter would refuse version, whichever majority of the coordinator's clocks is right.
func (o *observations) isFarFuture(taskPolicy *policy.Policy, version protocol.RoundID) bool {
	return !o.clock.isUnknown && taskPolicy.GetRoundTime(version.GetNumber()).After(o.now.Add(o.clock.maxOffset+policy.MaxClockOffset))
}
