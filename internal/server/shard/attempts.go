package shard

import (
	"sync"
	"time"

	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// attemptTable holds each meter's latest proof attempt on this replica. The proof is sound only if
//
//   - each seed is drawn after the message that it challenges is stored, and neither is replaced, and
//   - a meter gets at most [validity.MaxAttemptCount] first seeds.
//
// The table therefore evicts no meter whose upload is uncommitted. A restart loses it, and the new nonce
// then invalidates every earlier commitment. Callers verify the signatures of all messages.
type attemptTable struct {
	mutex    sync.Mutex
	cursor   protocol.Cursor
	nonce    wire.Digest
	attempts map[identity.MeterID]*attempt
}

// attempt is one run of the proof. A seed of its transcript is zero until it has been issued.
type attempt struct {
	index            int // among the meter's attempts
	record           protocol.Record
	signingKey       identity.PublicKey
	transcript       validity.Transcript
	startTime        time.Time
	proofTime        time.Duration // from startTime until the polynomial hash
	isResend         bool          // set only in a request's copy; see [protocol.ResendHeader]
	hasEnded         bool
	hasChangedRecord bool // since the meter's first attempt
	hasProjections   bool // in this attempt or an earlier one
}

func (a *attempt) getID() protocol.AttemptID {
	return protocol.AttemptID{MeterID: a.record.MeterID, ProjectionSeed: a.transcript.ProjectionSeed}
}

// reset drops all attempts if the shard has moved to another cursor. If that seals their round, it
// returns one summary per meter, and isSealed is true.
func (t *attemptTable) reset(cursor protocol.Cursor) (summaries []attemptSummary, isSealed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cursor == t.cursor {
		return nil, false
	}
	if isSealed = t.cursor == (protocol.Cursor{Round: cursor.Round, Phase: protocol.PhaseUpload}); isSealed {
		for _, latest := range t.attempts {
			summaries = append(summaries, attemptSummary{&latest.record, latest.index + 1, latest.hasChangedRecord, latest.hasProjections})
		}
	}
	t.cursor, t.nonce, t.attempts = cursor, wire.Digest(validity.GenerateSeed()), map[identity.MeterID]*attempt{}
	return summaries, isSealed
}

func (t *attemptTable) getNonce() wire.Digest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nonce
}

// getStatus returns what the meter's next commitment must name.
func (t *attemptTable) getStatus(cursor protocol.Cursor, meterID identity.MeterID) (*protocol.UploadStatus, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cursor != t.cursor {
		return nil, protocol.Errorf(protocol.Unavailable, "the replica has moved to %v", t.cursor)
	}
	return &protocol.UploadStatus{AttemptCount: t.countAttemptsLocked(meterID), ReplicaNonce: t.nonce}, nil
}

func (t *attemptTable) countAttemptsLocked(meterID identity.MeterID) int {
	if latest := t.attempts[meterID]; latest != nil {
		return latest.index + 1
	}
	return 0
}

// addCommitment starts the meter's next attempt, which ends the previous one, and returns the first
// seed. binding is the digest of the record.
func (t *attemptTable) addCommitment(cursor protocol.Cursor, message *protocol.Commitment, binding wire.Digest, signingKey identity.PublicKey) (validity.Seed, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	meterID := message.Record.MeterID
	latest, count := t.attempts[meterID], t.countAttemptsLocked(meterID)
	switch {
	case cursor != t.cursor || message.ReplicaNonce != t.nonce:
		return validity.Seed{}, protocol.Errorf(protocol.NoAttempt, "the commitment is for another replica, or from before a restart or the seal")
	case message.AttemptIndex == count-1 && !latest.hasEnded &&
		latest.transcript.Binding == binding && latest.transcript.Commitment == message.Commitment:
		return latest.transcript.ProjectionSeed, nil
	case message.AttemptIndex != count:
		return validity.Seed{}, protocol.Errorf(protocol.NoAttempt, "the commitment has attempt index %d, expected %d", message.AttemptIndex, count)
	case count >= validity.MaxAttemptCount:
		return validity.Seed{}, protocol.Errorf(protocol.NoAttempt, "meter %d has used all %d attempts on this replica", meterID, count)
	}
	started := &attempt{index: count, startTime: time.Now(), record: message.Record, signingKey: signingKey, transcript: validity.Transcript{
		Binding: binding, CiphertextHash: message.Record.CiphertextHash, Commitment: message.Commitment, ProjectionSeed: validity.GenerateSeed(),
	}}
	if latest != nil {
		started.hasChangedRecord = latest.hasChangedRecord || latest.transcript.Binding != binding
		started.hasProjections = latest.hasProjections
	}
	t.attempts[meterID] = started
	return started.transcript.ProjectionSeed, nil
}

// updateAttempt calls update on the running attempt with that ID, and returns a copy of the result.
func (t *attemptTable) updateAttempt(round protocol.RoundID, id protocol.AttemptID, update func(*attempt) error) (attempt, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest := t.attempts[id.MeterID]
	if t.cursor.Round != round || latest == nil || latest.hasEnded || latest.getID() != id {
		return attempt{}, protocol.Errorf(protocol.NoAttempt, "meter %d has no running attempt with this first seed", id.MeterID)
	}
	if err := update(latest); err != nil {
		return attempt{}, err
	}
	return *latest, nil
}

// getAttempt returns a copy of the running attempt with that ID.
func (t *attemptTable) getAttempt(round protocol.RoundID, id protocol.AttemptID) (attempt, error) {
	return t.updateAttempt(round, id, func(*attempt) error { return nil })
}

// endAttempt makes every further request of the attempt fail.
func (t *attemptTable) endAttempt(round protocol.RoundID, id protocol.AttemptID) {
	_, _ = t.updateAttempt(round, id, func(a *attempt) error { // fails only if it has already ended
		a.hasEnded = true
		return nil
	})
}

// forgetCommitted frees the attempt whose upload the shard has, unless the seal would find a fault in it. The
// meter's further attempts need no limit, since none can be committed.
func (t *attemptTable) forgetCommitted(round protocol.RoundID, committed *attempt) {
	_, _ = t.updateAttempt(round, committed.getID(), func(a *attempt) error { // fails if a later one has started
		if !a.hasChangedRecord {
			delete(t.attempts, a.record.MeterID)
		}
		return nil
	})
}

// addProjections returns the attempt with its second seed.
func (t *attemptTable) addProjections(round protocol.RoundID, message *protocol.Projections) (attempt, error) {
	return t.updateAttempt(round, message.Attempt, func(a *attempt) error {
		a.hasProjections = true
		return storeAnswer(a, message.Projections, &a.transcript.Projections, &a.transcript.WeightSeed)
	})
}

// addPolynomialHash returns the attempt with its third seed.
func (t *attemptTable) addPolynomialHash(round protocol.RoundID, message *protocol.PolynomialHash) (attempt, error) {
	return t.updateAttempt(round, message.Attempt, func(a *attempt) error {
		if a.transcript.WeightSeed == (validity.Seed{}) {
			return protocol.Errorf(protocol.NoAttempt, "the polynomial hash precedes the projections")
		}
		if a.proofTime == 0 {
			a.proofTime = time.Since(a.startTime)
		}
		return storeAnswer(a, message.Hash, &a.transcript.PolynomialHash, &a.transcript.ColumnSeed)
	})
}

// storeAnswer stores the first answer of a step and draws nextSeed. A different answer ends the attempt.
func storeAnswer[Answer comparable](a *attempt, answer Answer, stored *Answer, nextSeed *validity.Seed) error {
	if *nextSeed == (validity.Seed{}) {
		*stored, *nextSeed = answer, validity.GenerateSeed()
	} else if answer != *stored {
		a.hasEnded = true
		return protocol.Errorf(protocol.NoAttempt, "meter %d sent a second answer to one seed, which ends the attempt", a.record.MeterID)
	}
	return nil
}
