package core

import (
	"fmt"
	"slices"

	"blindcohort/internal/protocol/wire"
)

// A group whose majority has lost state at one time may have lost acknowledged commands. It recovers
// from the best remaining log, but first tells its state machine:
//
//  1. A replica that has proof of its own loss (DiskState.HasLostState) says so in its reports, also
//     after a restart, until it has recovered. The first member of a lost majority to finish step 2 of
//     the rejoin rule therefore sees all of that majority.
//  2. That member repeats step 2 with the StateLoss in its queries. So every member knows of the loss
//     before the group can commit again. It also starts a new history; see history.go.
//  3. A member that knows of a loss proposes it as a command, and does not serve until it is applied.
//
// A disk that was bootstrapped again holds no proof of its loss. But every member leaves bootstrapTerm
// before the group's first election, so that term on one member and an entry on another are proof.

// bootstrapTerm is the term of a disk that has never completed step 2 of the rejoin rule.
const bootstrapTerm = 1

// StateLoss says that a majority of a group had lost state at one time.
type StateLoss struct {
	MemberIDs    []uint64 // ascending
	Incarnations []uint64 // of those members when the loss was found
}

// Code implements [wire.Message].
func (l *StateLoss) Code(c *wire.Codec) {
	wire.ListFunc(c, &l.MemberIDs, wire.Uint64)
	wire.ListFunc(c, &l.Incarnations, wire.Uint64)
	if len(l.MemberIDs) == 0 || len(l.MemberIDs) != len(l.Incarnations) {
		c.Failf("state loss has %d members and %d incarnations", len(l.MemberIDs), len(l.Incarnations))
	}
}

// IsSameEvent reports whether other describes the same loss. Every member proposes its own description.
func (l *StateLoss) IsSameEvent(other StateLoss) bool {
	return slices.ContainsFunc(l.Incarnations, func(incarnation uint64) bool { return slices.Contains(other.Incarnations, incarnation) })
}

type lossState struct {
	hasLostState   bool       // this replica's disk
	isBootstrapped bool       // the durable term is bootstrapTerm
	pending        *StateLoss // not applied here yet
	sequence       uint64     // of the proposal of pending
}

// findStateLoss returns the loss that the reports of a complete pass prove, or nil.
func (c *Core) findStateLoss(membership *Membership) *StateLoss {
	// Only the previous pass, and the log from before Raft started, are sure to precede all reports of this one.
	reports, hadEntries := map[uint64]*Report{}, !c.rejoin.hasPosition && c.log.getLast().Index > BootstrapIndex
	for _, id := range membership.listIDsExcept(0) {
		report, previous := c.getReports(id)
		if id == c.config.ID {
			report = c.newReport()
		}
		reports[id], hadEntries = report, hadEntries || previous != nil && previous.Last.Index > BootstrapIndex
	}
	// During a replacement, the old and the new voters are two quorum systems.
	voterSets := [][]uint64{membership.listIDsExcept(membership.JoiningID)}
	if membership.Phase == PhaseJoint {
		voterSets = append(voterSets, membership.listIDsExcept(membership.LeavingID))
	}
	for _, voterIDs := range voterSets {
		var loss StateLoss
		for _, id := range voterIDs {
			if report := reports[id]; report != nil && (report.HasLostState || hadEntries && report.IsBootstrapped) {
				loss.MemberIDs, loss.Incarnations = append(loss.MemberIDs, id), append(loss.Incarnations, report.Incarnation)
			}
		}
		if len(loss.MemberIDs) > len(voterIDs)/2 {
			return &loss
		}
	}
	return nil
}

// leaveBootstrapTerm is called for a complete pass in which no member has entries. It reports whether
// every member has durably left bootstrapTerm, so that the group may hold its first election.
func (c *Core) leaveBootstrapTerm() bool {
	if c.hardState.Term == bootstrapTerm {
		c.hardState.Term++
		c.queueWrite(Write{}, func() {
			if c.loss.isBootstrapped = false; !c.rejoin.hasPosition {
				c.evaluateReports()
			}
		})
	}
	for _, report := range c.rejoin.reports {
		if report.IsBootstrapped {
			return false
		}
	}
	return !c.loss.isBootstrapped
}

// adoptStateLoss is steps 2 and 3. It reports whether loss is not nil and no other loss is pending.
func (c *Core) adoptStateLoss(loss *StateLoss) bool {
	if loss == nil || c.loss.pending != nil {
		return false
	}
	c.config.Logger.Error("a majority of the group has lost state; acknowledged commands may be lost", "members", loss.MemberIDs)
	c.loss.pending = loss
	if c.rejoin.isCurrent {
		c.failRequests(fmt.Errorf("%w: %s", ErrUnavailable, c.explainNotServing()))
		c.rejoin.isCurrent = false
		c.addRead(true)
	}
	c.proposeStateLoss()
	if c.rejoin.query != (RequestID{}) {
		c.startQueryPass()
	}
	return true
}

func (c *Core) proposeStateLoss() {
	command := c.config.EncodeStateLoss(*c.loss.pending)
	c.loss.sequence = c.addProposal(command, ChecksumCommand(command))
}

// takeStateLossResult removes the result of the pending loss's proposal from the output, and acts on it.
func (c *Core) takeStateLossResult() {
	if c.loss.pending == nil {
		return
	}
	index := slices.IndexFunc(c.output.Results, func(result Result) bool { return result.Sequence == c.loss.sequence })
	if index < 0 {
		return
	}
	isApplied := c.output.Results[index].IsApplied
	c.output.Results = slices.Delete(c.output.Results, index, index+1)
	if !isApplied {
		c.proposeStateLoss()
		return
	}
	c.loss.pending = nil
	c.queueWrite(Write{}, nil)
	c.RequestSnapshot() // stores the new history outside the log too
}

// isDiskComplete reports whether the disk may stop saying that it has lost state. Until the loss is
// applied, a restart must find it again.
func (c *Core) isDiskComplete() bool {
	return c.rejoin.isRecovered && (!c.loss.hasLostState || c.loss.pending == nil)
}
