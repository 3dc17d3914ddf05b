package checker

import (
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// checkContributorSet verifies that all key holders worked on one tally, that none of them made two
// different decisions, and that all reached one verdict.
func checkContributorSet(r *round, finding *Finding) {
	type decision struct {
		meterID identity.MeterID
		kind    protocol.MessageKind
	}
	decisions, tallyHashes := map[decision]wire.Digest{}, map[string]bool{}
	for _, message := range r.messages {
		switch message.kind {
		case protocol.KindFetchTally:
			if message.answerHash != "" {
				tallyHashes[message.answerHash] = true
			}
		case protocol.KindCertify, protocol.KindConfirm, protocol.KindEndorse, protocol.KindRelease: // deterministic messages
			key := decision{message.meterID, message.kind}
			if previous, ok := decisions[key]; ok && previous != message.messageHash {
				finding.addViolation("meter %d sent two different %s messages", message.meterID, message.kind)
			}
			decisions[key] = message.messageHash
		default:
		}
		if message.kind == protocol.KindGate || message.kind == protocol.KindRelease {
			finding.addEvidence(1)
		}
	}
	if len(tallyHashes) > 1 {
		finding.addViolation("key holders received %d different tallies", len(tallyHashes))
	}
	if verdicts := r.listVerdicts(); len(verdicts) > 1 {
		finding.addViolation("key holders sent %d different verdicts", len(verdicts))
	}
}

// quorumStep is a message that a result needs, with the number of its senders.
type quorumStep struct {
	kind   protocol.MessageKind
	quorum int
}

var quorumSteps = []quorumStep{
	{protocol.KindCertify, endorsementQuorum},
	{protocol.KindConfirm, confirmationQuorum},
	{protocol.KindEndorse, endorsementQuorum},
	{protocol.KindGate, decryptionQuorum},
	{protocol.KindRelease, decryptionQuorum},
}

// listQuorumSteps returns the round's steps in order. Rounds under policy versions 1 and 2 had no confirmations.
func (r *round) listQuorumSteps() []quorumStep {
	lacksConfirmations := r.policy == nil || r.policy.GetFormatVersion() < 3 // a round that never ended has no policy
	return slices.DeleteFunc(slices.Clone(quorumSteps), func(step quorumStep) bool { return lacksConfirmations && step.kind == protocol.KindConfirm })
}

// checkQuorum verifies that every step had its quorum if a later step, or the result, followed.
func checkQuorum(r *round, finding *Finding) {
	isNeeded := r.isPublished()
	if isNeeded {
		finding.addEvidence(1)
	}
	for _, step := range slices.Backward(r.listQuorumSteps()) {
		senderCount := len(r.listSenders(step.kind))
		if isNeeded && senderCount < step.quorum {
			finding.addViolation("the round went on after %d %s messages, below the quorum of %d", senderCount, step.kind, step.quorum)
		}
		isNeeded = isNeeded || senderCount > 0
	}
	if len(r.listSenders(protocol.KindEndorse)) == 0 {
		return
	}
	verifiers, rangeCount := map[int]map[identity.MeterID]bool{}, 1
	for _, sent := range r.attestations {
		if verifiers[sent.summary.RangeIndex] == nil {
			verifiers[sent.summary.RangeIndex] = map[identity.MeterID]bool{}
		}
		verifiers[sent.summary.RangeIndex][sent.meterID], rangeCount = true, sent.summary.RangeCount
	}
	for rangeIndex := range rangeCount {
		if count := len(verifiers[rangeIndex]); count < attestationQuorum {
			finding.addViolation("range %d was endorsed with %d attestations, below the quorum of %d", rangeIndex, count, attestationQuorum)
		}
	}
}

// listOutages returns the faults at whose start too few key holders were left for an unfinished step.
// It compares the clocks of the driver and the load processes, so it needs a run on one machine.
func (r *round) listOutages() []*fault {
	if r.result == nil || len(r.memberIDs) == 0 || r.run.description.IsExternalCluster {
		return nil
	}
	var outages []*fault
	for _, f := range r.run.faults {
		isInRound := !f.startTime.Before(r.result.OpenTime) && f.startTime.Before(r.result.EndTime)
		if isInRound && f.canSilenceMeters() && r.isBelowQuorum(f.MeterIDs, f.startTime) {
			outages = append(outages, f)
		}
	}
	return outages
}

// canSilenceMeters reports whether the fault keeps its meters from reaching the servers. Meters exchange
// no traffic with each other, so a partition from other meters does not.
func (f *fault) canSilenceMeters() bool {
	return f.Action != "slow_disk" && (f.Action != "partition" || f.Peer != "meters")
}

func (f *fault) replacesDisk() bool { return f.Action == "empty_disk" || f.Action == "stale_disk" }

// isBelowQuorum reports whether some step lacks its quorum if lostIDs send nothing from lossTime on.
func (r *round) isBelowQuorum(lostIDs []identity.MeterID, lossTime time.Time) bool {
	for _, step := range r.listQuorumSteps() {
		available := map[identity.MeterID]bool{}
		for _, meterID := range r.memberIDs {
			if !slices.Contains(lostIDs, meterID) {
				available[meterID] = true
			}
		}
		for _, message := range r.messages {
			if message.kind == step.kind && message.startTime.Before(lossTime) {
				available[message.meterID] = true
			}
		}
		if len(available) < step.quorum {
			return true
		}
	}
	return false
}

// checkOutages verifies that no round had a result while its committee was below quorum.
func checkOutages(r *round, finding *Finding) {
	for _, f := range r.listOutages() {
		finding.addEvidence(1)
		if r.isPublished() && f.isActiveAt(r.result.EndTime) {
			finding.addViolation("the round was published while fault %d kept its committee below quorum", f.Index)
		}
	}
}

// checkCompletion verifies that each round ended once, and that it reached the count gate unless too few
// meters uploaded or its committee never returned. A round whose committee was replaced must have cost nothing.
func checkCompletion(r *round, finding *Finding) {
	finding.addEvidence(1)
	if r.resultCount != 1 {
		finding.addViolation("the round ended %d times", r.resultCount)
		return
	}
	summary := &r.result.Summary
	if summary.Round != r.id {
		finding.addViolation("the result is that of round %v", summary.Round)
	}
	if summary.IsCommitteeReplaced() && slices.ContainsFunc(r.sessions, func(s *session) bool { return s.contribution != nil }) {
		finding.addViolation("the committee was replaced after a meter had encrypted")
	}
	// The refusal would otherwise hide the loss of any number of receipts below the minimum.
	mayHaveLostDisk := r.run.description.IsExternalCluster || slices.ContainsFunc(r.run.faults, (*fault).replacesDisk)
	if r.hasReportedLoss() && !mayHaveLostDisk {
		finding.addViolation("the round was %s with %d receipts, although no disk was replaced: %s", summary.Outcome, len(r.receipts), summary.Reason)
		return
	}
	if r.isPublished() || r.isRightlyRefused() || len(r.receipts) == 0 || len(r.receipts) < r.getMinContributorCount() {
		return
	}
	isRefusal := func(verdict *protocol.Verdict) bool { return !slices.Contains(verdict.Passed, true) }
	if slices.ContainsFunc(r.listVerdicts(), isRefusal) && len(r.listSenders(protocol.KindRelease)) >= decryptionQuorum {
		return
	}
	isPermanent := func(f *fault) bool { return f.isActiveAt(r.result.EndTime) || f.replacesDisk() }
	if !slices.ContainsFunc(r.listOutages(), isPermanent) {
		finding.addViolation("the round was %s with %d receipts and a reachable committee: %s", summary.Outcome, len(r.receipts), summary.Reason)
	}
}
