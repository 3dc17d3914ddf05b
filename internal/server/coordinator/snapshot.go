package coordinator

import (
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// listOldSnapshotDecoders returns the decoders of the released snapshot format versions, from 1 on.
func listOldSnapshotDecoders() []func(*State, *wire.Codec) {
	return []func(*State, *wire.Codec){
		(*State).codeVersion1, (*State).codeVersion2, (*State).codeVersion3, (*State).codeVersion4, (*State).codeVersion5,
	}
}

// Code implements [wire.Message]. It codes snapshot format version 6.
func (s *State) Code(c *wire.Codec) {
	s.codeVersion5(c)
	c.Bool(&s.hasVersion6Rules)
	s.round.clock.codeArrivals(c)
	s.round.codeShareReferences(c)
	wire.Uint64(c, &s.round.trainingEndUnixNano)
}

// codeVersion5 codes the fields of snapshot format version 5, with which version 6 starts.
func (s *State) codeVersion5(c *wire.Codec) {
	s.codeVersion4(c)
	c.Bool(&s.hasVersion5Rules)
	c.Float64(&s.earlierBudgetRho)
	s.codeRoundTimes(c)
	s.codeReturnTimes(c)
	wire.ListFunc(c, &s.lossUnixNanos, wire.Uint64)
	s.lastOpenedRound.Code(c)
	s.losses.firstKnownRound.Code(c)
	s.round.chain.Code(c)
	s.round.clock.codeVersion5(c)
	s.measurement.Code(c)
	wire.Optional(c, &s.plots)
	s.window.Code(c)
	s.refreshStartVersion.Code(c)
	wire.ListFunc(c, &s.round.verifiers, wire.List)
}

// codeVersion4 codes the fields of snapshot format version 4, with which version 5 starts.
func (s *State) codeVersion4(c *wire.Codec) {
	s.codeVersion3(c)
	c.Bool(&s.hasVersion4Rules)
	wire.List(c, &s.ancestors)
	wire.Uint32(c, &s.minTaskSequence)
	wire.Uint64(c, &s.round.idleStartUnixNano)
	c.Bool(&s.round.isCounted)
	s.spending.Code(c)
	s.publication.Code(c)
	wire.Uint64(c, &s.lossUnixNano)
	s.round.sleeping.codeVersion4(c)
	s.sleepingForNextTask.codeVersion4(c)
}

// codeVersion3 codes the fields of snapshot format version 3, with which version 4 starts.
func (s *State) codeVersion3(c *wire.Codec) {
	s.codeVersion2(c)
	wire.Uint64(c, &s.round.openingUnixNano)
	c.Bool(&s.isScheduleChosen)
	s.round.codeShares(c)
	wire.List(c, &s.round.signatures)
}

// codeVersion2 codes the fields of snapshot format version 2, with which version 3 starts.
func (s *State) codeVersion2(c *wire.Codec) {
	s.codeVersion1(c)
	wire.List(c, &s.round.checkpoints)
	s.losses.Code(c)
	s.faults.Code(c)
	wire.ListFunc(c, &s.requestIDs, wire.Uint64)
	wire.List(c, &s.round.disputes)
}

// codeVersion1 codes the fields of snapshot format version 1, with which version 2 starts.
func (s *State) codeVersion1(c *wire.Codec) {
	wire.Uint64(c, &s.revision)
	s.schedule.Code(c)
	c.Int(&s.remainingRoundCount)
	c.Int(&s.failureCount)
	c.String(&s.haltReason)
	wire.List(c, &s.coordinator)
	wire.ListFunc(c, &s.shards, wire.List)
	wire.Optional(c, &s.task)
	wire.Optional(c, &s.optimizer)
	s.bundle.Code(c)
	s.pending.Code(c)
	s.round.Code(c)
	wire.List(c, &s.history)
	wire.ListFunc(c, &s.evidence, func(c *wire.Codec, entry *roundEvidence) {
		entry.round.Code(c)
		entry.evidence.Code(c)
	})
	s.totals.Code(c)
	if c.IsDecoding() && s.task != nil && s.round.phase != protocol.PhaseIdle {
		var err error
		if s.round.context, err = protocol.NewRound(s.bundle.Version, s.task, s.authority); err == nil && s.round.committee != nil {
			s.round.committeeContext, err = s.round.context.NewCommitteeContext(s.round.committee)
		}
		if err != nil {
			c.Failf("%w", err)
		}
	}
}

// Code implements [wire.Message].
func (p *pendingChanges) Code(c *wire.Codec) {
	wire.Uint64(c, &p.revision)
	wire.Optional(c, &p.task)
	c.Bool(&p.hasWeather)
	c.Bytes(&p.weather)
}

// Code implements [wire.Message].
func (r *roundState) Code(c *wire.Codec) {
	wire.Uint8(c, &r.phase)
	wire.Uint64(c, &r.progress)
	c.Int(&r.shardCount)
	c.Int(&r.rangeCount)
	wire.Optional(c, &r.committee)
	c.Int(&r.verifierCount)
	c.Int(&r.dealerCount)
	wire.List(c, &r.dealings)
	for index := range r.members {
		member := &r.members[index]
		c.Bool(&member.isDealDiscarded)
		c.Int(&member.complaintCount)
		c.Bool(&member.hasAccepted)
		member.gate.Code(c)
		wire.Optional(c, &member.release)
	}
	wire.Optional(c, &r.key)
	wire.Optional(c, &r.sum)
	wire.ListFunc(c, &r.attestations, wire.List)
	wire.Optional(c, &r.tally)
	r.endorsements.Code(c)
}
