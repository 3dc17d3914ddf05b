package shard

import (
	"cmp"
	"context"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/httpapi"
)

// Check-ins share their signature check and their log entry with those that arrive within maxCheckInBatchDelay. An answer
// within 40 ms carries the request's acknowledgment, which otherwise is a packet of its own.
const (
	maxCheckInBatchDelay = 20 * time.Millisecond
	maxCheckInBatchSize  = 256
)

// addCheckIns applies each verified check-in as an [addCheckIn]. The state then shows their verdicts.
type addCheckIns struct {
	Round    protocol.RoundID
	CheckIns []protocol.CheckIn
}

func (a *addCheckIns) Code(c *wire.Codec) {
	a.Round.Code(c)
	wire.List(c, &a.CheckIns)
}

func (a *addCheckIns) Apply(s *State, _ []byte) error {
	for _, checkIn := range a.CheckIns {
		_ = (&addCheckIn{a.Round, checkIn}).Apply(s, nil)
	}
	return nil
}

type pendingCheckIn struct {
	protocol.CheckIn
	verdict error
}

func (s *Service) serveCheckIn(ctx context.Context, call *httpapi.Call) error {
	round, pending := call.GetRound(), new(pendingCheckIn)
	if err := call.ReadMessage(ctx, maxSmallMessageSize, &pending.CheckIn); err != nil {
		return err
	}
	current, err := s.getRoundParameters(ctx, protocol.Cursor{Round: round, Phase: protocol.PhaseCheckIn})
	if err != nil {
		return err
	}
	if err := s.checkReceiptKey(current); err != nil {
		return err
	}
	if version := call.GetMeasurementVersion(); version < current.measurementVersion {
		return protocol.Errorf(protocol.Closed, "round %v has a measurement of version %d, and the meter knows only version %d: upgrade it", round, current.measurementVersion, version)
	}
	err = call.SignalDuring(protocol.QueueSignalInterval, func() error {
		err := s.checkInBatcher.addItem(round, pending, maxCheckInBatchSize, maxCheckInBatchDelay, func(batch []*pendingCheckIn) {
			_ = call.Compute(func() error { verifyCheckIns(current.round, batch); return nil })
			s.commitCheckIns(context.WithoutCancel(ctx), round, batch)
		})
		return cmp.Or(err, pending.verdict)
	})
	if s.recordVerdict(pending.Credential.MeterID, round, err); err == nil {
		call.MarkCheckedIn(round, pending.Credential.MeterID)
		call.SampleLink(round, int(pending.Credential.MeterID))
		if pending.Ticket != nil {
			s.training.extend(round, time.Now().Add(call.GetAllowance()))
		}
		s.publisher.DeferIfOverloaded(call, protocol.Cursor{Round: round, Phase: protocol.PhaseUpload})
	}
	return err
}

// verifyCheckIns sets the verdicts of the invalid check-ins.
func verifyCheckIns(round *protocol.Round, batch []*pendingCheckIn) {
	checkIns := make([]*protocol.CheckIn, len(batch))
	for index, pending := range batch {
		checkIns[index] = &pending.CheckIn
	}
	for index, err := range round.VerifyCheckIns(checkIns) {
		batch[index].verdict = err
	}
}

// commitCheckIns sets the verdicts of the valid check-ins.
func (s *Service) commitCheckIns(ctx context.Context, round protocol.RoundID, batch []*pendingCheckIn) {
	// listAbsent refuses the check-ins that the state refuses, and returns those that it could add.
	listAbsent := func(candidates []*pendingCheckIn) (absent []*pendingCheckIn) {
		_ = s.machine.Read(func(state *State) error {
			for _, pending := range candidates {
				isPresent, err := state.checkCheckIn(round, &pending.CheckIn)
				if pending.verdict = cmp.Or(pending.verdict, err); pending.verdict == nil && !isPresent {
					absent = append(absent, pending)
				}
			}
			return nil
		})
		return absent
	}
	command, proposed := &addCheckIns{Round: round}, listAbsent(batch)
	if len(proposed) == 0 {
		return
	}
	for _, pending := range proposed {
		command.CheckIns = append(command.CheckIns, pending.CheckIn)
	}
	err := s.propose(ctx, command, nil)
	for _, pending := range listAbsent(proposed) {
		pending.verdict = cmp.Or(err, protocol.Errorf(protocol.Unavailable, "the check-in was not committed"))
	}
}
