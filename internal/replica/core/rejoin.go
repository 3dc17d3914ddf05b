package core

import (
	"slices"

	"blindcohort/internal/protocol/wire"
)

// The rejoin rule keeps a replica with an old or empty disk from contradicting what it acknowledged
// or voted before. An old disk looks like any other, so the rule runs at every start that the
// witness does not cover:
//
//  1. Drop Raft messages and refuse requests; only answer queries.
//  2. Query every other member for its incarnation, term and last log position. Query them all
//     again, and start over if an incarnation has changed. If none has recovered, see starts.go.
//  3. Store the highest term plus one, and start Raft. That term is later than all forgotten votes,
//     and the election that it forces erases the leader's record of forgotten acknowledgements.
//  4. The highest position is the recovery position. Drop vote and pre-vote requests, sent or
//     received, from logs that end before it: they may lack an entry that this replica acknowledged.
//  5. Serve once the log has reached that position and a ReadIndex is applied. While behind and
//     without a leader, repeat step 2: the position may have been that of an entry since lost.
//
// A removed member is not queried, since it may be gone for good. But it may also still act as a
// leader or candidate, and count a forgotten acknowledgement or vote. So a report is valid only if
// its sender has durably fenced the removed members: it gives them no further acknowledgement or vote.

const queryRetryTicks = 2

// Report is a member's answer to a query.
type Report struct {
	Incarnation uint64
	Term        uint64
	// Last includes entries that are not durable yet: a leader can still commit them with the help of
	// an acknowledgement that the querying replica has forgotten.
	Last        Position
	HasPosition bool // step 2 is complete
	IsRecovered bool
	Membership  Membership // the last one known to be committed
	// LoggedVersion is the version of the last membership in the log, committed or not.
	LoggedVersion uint64
	// PromotionVersion is that of the last joint membership in the log that is not known to be committed, or 0.
	PromotionVersion uint64
	FencedCount      int  // the length of the durable HardState.FencedIDs
	HasLostState     bool // see DiskState
	IsBootstrapped   bool // the durable term is bootstrapTerm
	// HasStoredHistoryID is true if the querying replica's incarnation is durable as a history ID.
	HasStoredHistoryID bool
	// Contacts are the members of the newest membership that the sender knows, also from the reports of others.
	Contacts []Member
	Starts   Starts // the durable ones

	// These are not encoded: they are those of the Message.
	history History
	lineage Lineage
}

// Code implements [wire.Message].
func (r *Report) Code(c *wire.Codec) {
	wire.Uint64(c, &r.Incarnation)
	wire.Uint64(c, &r.Term)
	r.Last.Code(c)
	c.Bool(&r.HasPosition)
	c.Bool(&r.IsRecovered)
	r.Membership.Code(c)
	wire.Uint64(c, &r.LoggedVersion)
	wire.Uint64(c, &r.PromotionVersion)
	c.Int(&r.FencedCount)
	c.Bool(&r.HasLostState)
	c.Bool(&r.IsBootstrapped)
	c.Bool(&r.HasStoredHistoryID)
	wire.List(c, &r.Contacts)
	r.Starts.Code(c)
}

type rejoinState struct {
	query           RequestID          // of the current pass of step 2; zero if there is none
	reports         map[uint64]*Report // of the current pass, by member ID
	previousReports map[uint64]*Report
	membership      Membership // the newest one reported
	fencedCount     int        // the length of the durable HardState.FencedIDs

	hasPosition bool
	position    Position // the recovery position
	isRecovered bool     // an entry at or after position is committed and durable here
	isCurrent   bool     // the ReadIndex of step 5 is applied
}

func (c *Core) startRejoin(isWitnessed bool) {
	if !isWitnessed {
		c.startQueryPass()
		return
	}
	c.rejoin.hasPosition, c.rejoin.isRecovered = true, true
	c.startRaft()
	c.addRead(true)
}

// getNewestMembership returns the newest membership that this replica or a reporting one has committed.
func (c *Core) getNewestMembership() *Membership {
	if c.rejoin.membership.Version > c.membership.Version {
		return &c.rejoin.membership
	}
	return &c.membership
}

func (c *Core) getLoggedVersion() uint64 {
	if membership := c.log.findMembership(c.stableIndex, c.log.getLast().Index); membership != nil {
		return membership.Version
	}
	return c.membership.Version
}

func (c *Core) getPromotionVersion() uint64 {
	for index := c.log.getLast().Index; index > c.stableIndex; index-- {
		if membership := c.log.getEntry(index).Membership; membership != nil && membership.Phase == PhaseJoint {
			return membership.Version
		}
	}
	return 0
}

func (c *Core) handleQuery(query *Message) {
	if c.isStateDigestPending() {
		return // the sender repeats it
	}
	from, request := query.From, query.Request
	if c.isQueryTrusted(query) {
		c.fenceMembers(query.RetiredIDs)
		c.adoptStateLoss(query.StateLoss)
		c.storeStart(query.Start, func() { c.sendReport(from, request) })
		if query.RecipientIncarnation == c.config.Incarnation {
			c.storeHistoryID(request.Incarnation, func() { c.sendReport(from, request) })
		}
	}
	c.sendReport(from, request)
}

func (c *Core) sendReport(to uint64, query RequestID) {
	report := c.newReport()
	report.Contacts = c.getNewestMembership().Members
	report.HasStoredHistoryID = slices.Contains(c.history.durableIDs, query.Incarnation)
	c.send(Message{Kind: KindReport, To: to, Request: query, Report: report})
}

func (c *Core) newReport() *Report {
	return &Report{
		Incarnation: c.config.Incarnation, Term: c.hardState.Term, Last: c.log.getLast(),
		IsRecovered: c.rejoin.isRecovered, Membership: c.membership, LoggedVersion: c.getLoggedVersion(),
		FencedCount: c.rejoin.fencedCount, HasLostState: c.loss.hasLostState, IsBootstrapped: c.loss.isBootstrapped,
		PromotionVersion: c.getPromotionVersion(), HasPosition: c.rejoin.hasPosition, history: c.hardState.History, lineage: c.lineage,
		Starts: c.starts.durable,
	}
}

// fenceMembers adopts retiredIDs, a list that only grows, if it is longer than the current one.
func (c *Core) fenceMembers(retiredIDs []uint64) {
	if len(retiredIDs) > len(c.hardState.FencedIDs) {
		c.hardState.FencedIDs = retiredIDs
		c.queueWrite(Write{}, func() { c.rejoin.fencedCount = len(retiredIDs) })
	}
}

// isFenced reports whether message is a fenced member's attempt to lead. That member may still vote.
func (c *Core) isFenced(message *Message) bool {
	return slices.Contains(c.hardState.FencedIDs, message.From) && (message.isFromLeader() || message.isVoteRequest())
}

func (c *Core) startQueryPass() {
	c.rejoin.query = c.newRequestID()
	c.rejoin.previousReports, c.rejoin.reports = c.rejoin.reports, map[uint64]*Report{}
	c.history.earlierConfirmedIDs = c.history.comparison.confirmedIDs
	c.sendQueries()
	c.evaluateReports()
}

// sendQueries also asks members that have answered, since the membership may change meanwhile.
func (c *Core) sendQueries() {
	if c.isStateDigestPending() {
		return // the answers must cover the position of that digest
	}
	membership := c.getNewestMembership()
	ids := membership.listIDsExcept(c.config.ID)
	for _, contact := range c.config.Contacts {
		if contact.ID != c.config.ID && (!membership.isRetired(contact.ID) || c.needsContacts()) {
			ids = append(ids, contact.ID)
		}
	}
	for _, id := range mergeIDs(ids, c.history.comparison.foreignIDs) {
		c.send(Message{
			Kind: KindQuery, To: id, Request: c.rejoin.query, RetiredIDs: membership.RetiredIDs, StateLoss: c.loss.pending,
			RecipientIncarnation: c.getProposalRecipient(id),
		})
	}
}

func (c *Core) tickRejoin() {
	// A learner never campaigns, so only a query can tell it that it has been superseded.
	needsReports := c.getNewestMembership().isLearner(c.config.ID) || !c.rejoin.isRecovered && c.log.getLast().IsBefore(c.rejoin.position)
	switch {
	case c.isReplaced():
	case c.rejoin.query != RequestID{}:
		if c.tickCount%queryRetryTicks == 0 {
			c.sendQueries()
		}
	case c.isMigrationDue():
		c.startQueryPass()
	case c.raft != nil && needsReports && c.tickCount-c.election.lastLeaderTick >= electionTicks && c.tickCount%electionTicks == 0:
		c.startQueryPass()
	}
}

func (c *Core) handleReport(from uint64, query RequestID, report *Report) {
	switch isQuerying := c.rejoin.query != (RequestID{}); {
	case isQuerying && query == c.rejoin.query:
		c.rejoin.reports[from], c.starts.reported[from] = report, report.Starts.Confirmed
		c.addContacts(report.Contacts)
		c.evaluateReports()
	case !c.hasHistory() || c.isForeign(from):
	case c.hardState.History.isCompatible(report.history):
		c.rejoin.membership.adoptIfNewer(&report.Membership)
	case !isQuerying && c.leaderID == 0:
		c.startQueryPass() // finds out which of the two is foreign
	}
}

// needsContacts is true until this replica knows an undisputed membership that includes it.
func (c *Core) needsContacts() bool {
	return !c.getNewestMembership().HasMember(c.config.ID) || c.isHistoryDisputed()
}

// isReplaced reports whether the group has removed this member. For a replica without a history, that takes the
// reports of a majority: a single one may be from a foreign disk.
func (c *Core) isReplaced() bool {
	return c.getNewestMembership().isRetired(c.config.ID) && !c.isHistoryDisputed() && (c.hasHistory() || c.history.comparison.hasMajority)
}

// addContacts extends Config.Contacts while needsContacts is true. All configured contacts may have lost their disks.
func (c *Core) addContacts(members []Member) {
	if !c.needsContacts() {
		return
	}
	for _, member := range members {
		if known := (Membership{Members: c.config.Contacts}); !known.HasMember(member.ID) {
			c.config.Contacts = append(slices.Clip(c.config.Contacts), member)
			c.output.Contacts = append(c.output.Contacts, member)
		}
	}
}

// listMissingReports returns the members that the current pass still waits for.
//
// A learner needs only a majority of recovered voters whose logs lack its promotion. That proves
// that it has never counted toward a quorum, and lets it replace a member that is down.
//
// A voter does not need the learner if no voter's log has its promotion, which proves the same unless a
// majority has lost state. The learner may never have started, and only a serving group can supersede it.
func (c *Core) listMissingReports() []uint64 {
	membership := c.getNewestMembership()
	otherIDs := membership.listIDsExcept(c.config.ID)
	var missingIDs []uint64
	confirmationCount := 0
	for _, id := range otherIDs {
		if report, _ := c.getReports(id); report == nil || report.FencedCount < len(membership.RetiredIDs) {
			missingIDs = append(missingIDs, id)
		} else if report.IsRecovered && report.LoggedVersion <= membership.Version {
			confirmationCount++
		}
	}
	if membership.isLearner(c.config.ID) && confirmationCount > len(otherIDs)/2 {
		return nil
	}
	if len(missingIDs) == 1 && membership.isLearner(missingIDs[0]) && !c.isPromotionLogged(membership) && c.findStateLoss(membership) == nil {
		return nil
	}
	return missingIDs
}

// isPromotionLogged reports whether this log or a reported one has a joint membership after membership.
func (c *Core) isPromotionLogged(membership *Membership) bool {
	return c.getPromotionVersion() > membership.Version || slices.ContainsFunc(membership.Members, func(member Member) bool {
		report, _ := c.getReports(member.ID)
		return report != nil && report.PromotionVersion > membership.Version
	})
}

// evaluateReports ends the current pass of step 2 if it is complete.
func (c *Core) evaluateReports() {
	if c.rejoin.query == (RequestID{}) || c.isStateDigestPending() {
		return
	}
	c.compareHistories()
	membership := c.getNewestMembership()
	if c.history.comparison.conflict != nil || !membership.HasMember(c.config.ID) || len(c.listMissingReports()) > 0 {
		return
	}
	term, position := c.hardState.Term, c.log.getLast()
	for _, id := range membership.listIDsExcept(c.config.ID) {
		report, previous := c.getReports(id)
		if report == nil {
			continue // only for a learner
		}
		if previous == nil || previous.Incarnation != report.Incarnation || c.isComparisonOutdated() {
			c.startQueryPass()
			return
		}
		term = max(term, report.Term)
		// A learner cannot be elected. Its committed entries are also on a voter, unless a majority has lost state.
		if report.Membership.isVoter(id) && position.IsBefore(report.Last) {
			position = report.Last
		}
	}
	hasEntries := position.Index > BootstrapIndex
	if hasEntries && c.loss.isBootstrapped {
		c.loss.hasLostState = true // the term that proves it is about to be overwritten
	}
	loss := c.findStateLoss(membership)
	if c.adoptStateLoss(loss) {
		return
	}
	if hasEntries && !c.rejoin.hasPosition && !c.confirmStart() {
		return // the repeated queries update the reports
	}
	mayElect := hasEntries || c.rejoin.hasPosition || c.leaveBootstrapTerm()
	needsHistoryID := c.needsHistoryID(hasEntries, loss != nil)
	if needsHistoryID && !c.proposeHistoryID(hasEntries) || !mayElect || !c.mayAdoptHistory() {
		return // the repeated queries update the reports
	}
	c.adoptHistory(needsHistoryID)
	c.finishQueries(term, position)
}

// finishQueries ends step 2, in which term and position were the highest, and is step 3.
func (c *Core) finishQueries(term uint64, position Position) {
	c.stopQueries()
	if c.getNewestMembership().isLearner(c.config.ID) {
		c.loss.hasLostState = false // it has never counted toward a quorum
	}
	if !c.rejoin.hasPosition {
		c.config.Logger.Info("rejoining", "term", term+1, "recovery_position", position.String())
		c.rejoin.hasPosition, c.rejoin.position = true, position
		c.hardState.Term, c.hardState.Vote = term+1, 0
		c.queueWrite(Write{}, func() {
			c.loss.isBootstrapped = false
			c.startRaft()
		})
		return
	}
	if position.IsBefore(c.rejoin.position) {
		c.rejoin.position = position
	}
	c.queueWrite(Write{}, nil) // stores the history
}

func (c *Core) stopQueries() {
	c.rejoin.query, c.rejoin.reports, c.rejoin.previousReports = RequestID{}, nil, nil
	c.history.comparison, c.history.hasForeignLeader = comparison{}, false
}

// isVoteForbidden is step 4.
func (c *Core) isVoteForbidden(message *Message) bool {
	return message.isVoteRequest() && !c.rejoin.isRecovered && message.Position.IsBefore(c.rejoin.position)
}

// checkRecovery is step 5. The empty write creates the witness before the replica serves.
func (c *Core) checkRecovery() {
	if !c.rejoin.isRecovered && !c.log.getEntry(c.stableIndex).IsBefore(c.rejoin.position) {
		c.rejoin.isRecovered = true
		c.stopQueries()
		c.queueWrite(Write{}, func() { c.addRead(true) })
	}
}
