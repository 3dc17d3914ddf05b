package keyholder

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/secret"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

const stateName = "key-holder"

// Decision is a choice that a key holder makes once per round.
type Decision int

// The decisions, each of which fixes a digest.
const (
	DecisionCommittee   Decision = iota // the committee that it serves on, with the roster for which it reveals its piece
	DecisionCertificate                 // the certificate that it signs
	DecisionEndorsement                 // the manifest that it endorses
	DecisionDecryption                  // the manifest that it decrypts
	DecisionMembers                     // the members that it deals to, and whose shares it opens
	decisionCount
)

var decisionNames = [decisionCount]string{"committee", "signed certificate", "endorsed manifest", "decrypted manifest", "committee's members"}

// State is a key holder's durable state. Every change is saved before any message that depends on it
// is sent, so a reboot at any point loses nothing and repeats no decision.
//
// Copies of a State share its secrets, so that memory holds each of them once.
type State struct {
	store store.Store
	age   *ageTracker
	// isErasurePending says that the store still holds secrets that are erased from memory.
	isErasurePending bool

	round     protocol.RoundID
	isErased  bool           // the round is over for this holder; only the round ID remains
	seed      *keyshare.Seed // determines the HPKE key, the piece and the deal
	decisions [decisionCount]wire.Digest

	certificate wire.Digest // the certificate whose deals keyShare was combined from
	keyShare    []byte      // see [sharePair.marshal]
}

// LoadState reads the state of the last round in which the meter applied for the committee.
func LoadState(storage store.Store) (*State, error) {
	state := &State{store: storage, age: loadAgeTracker(storage), isErased: true, seed: new(keyshare.Seed)}
	_, err := store.LoadSecret(storage, stateName, (*storedState)(state))
	if round := state.age.record.round; round != 0 && errors.Is(err, store.ErrTruncated) {
		state.round = round // see [State.EraseThrough]
		return state, nil
	}
	if err != nil {
		state.eraseUnshared(new(State))
	}
	return state, err
}

// storedState keeps the encoding, which holds the secrets, out of the methods of [State].
type storedState State

// MarkVersioned implements [store.Versioned].
func (*storedState) MarkVersioned() {}

func (s *storedState) Code(c *wire.Codec) {
	var isVersion1 bool
	c.Version1Or2(&isVersion1)
	s.round.Code(c)
	c.Bool(&s.isErased)
	c.Fixed(s.seed[:])
	for decision := range decisionCount {
		if decision != DecisionMembers || !isVersion1 {
			s.decisions[decision].Code(c)
		}
	}
	s.certificate.Code(c)
	if c.Bytes(&s.keyShare); c.IsDecoding() {
		s.keyShare = bytes.Clone(s.keyShare)
	}
}

// replace saves next and then adopts it, so that memory never runs ahead of the disk. It erases the
// secrets of whichever of the two states it drops.
func (s *State) replace(next State) error {
	next.store, next.age = s.store, s.age
	if err := store.Save(s.store, stateName, (*storedState)(&next)); err != nil {
		next.eraseUnshared(s)
		return err
	}
	s.eraseUnshared(&next)
	*s = next
	return nil
}

// eraseUnshared clears the secrets of s that kept does not refer to.
func (s *State) eraseUnshared(kept *State) {
	if len(s.keyShare) > 0 && (len(kept.keyShare) == 0 || &s.keyShare[0] != &kept.keyShare[0]) {
		clear(s.keyShare)
	}
	if s.seed != kept.seed {
		clear(s.seed[:])
		secret.EraseFreedMemory()
	}
}

// IsActive reports whether the state holds secrets for round.
func (s *State) IsActive(round protocol.RoundID) bool { return s.round == round && !s.isErased }

// Begin replaces the state of an earlier round with seed, which expires after lifetime. It changes nothing
// if round has begun before, or if a later one has.
func (s *State) Begin(round protocol.RoundID, seed keyshare.Seed, lifetime time.Duration) error {
	if round <= s.round {
		clear(seed[:])
		return nil
	}
	err := s.age.start(round, lifetime)
	if err == nil {
		err = store.Save(s.store, checkpointName, &checkpointRecord{round: round})
	}
	if err != nil {
		clear(seed[:])
		return err
	}
	return s.replace(State{round: round, seed: &seed})
}

// Decide durably fixes digest as the decision, and fails if another digest was fixed before.
func (s *State) Decide(decision Decision, digest wire.Digest) error {
	switch previous := s.decisions[decision]; {
	case s.isErased:
		return fmt.Errorf("key material of round %v is erased", s.round)
	case previous == digest:
		return nil
	case previous != wire.Digest{}:
		return fmt.Errorf("refusing %v as the %s of round %v: it is already %v", digest, decisionNames[decision], s.round, previous)
	}
	next := *s
	next.decisions[decision] = digest
	return s.replace(next)
}

// SetKeyShare stores the share of the key that certificate describes. Once a certificate is signed,
// its share cannot be replaced. The state takes ownership of keyShare, also if it returns an error.
func (s *State) SetKeyShare(certificate wire.Digest, keyShare []byte) error {
	if signed := s.decisions[DecisionCertificate]; signed != (wire.Digest{}) && signed != certificate {
		clear(keyShare)
		return fmt.Errorf("refusing the deals of certificate %v: certificate %v is signed", certificate, signed)
	}
	next := *s
	next.certificate, next.keyShare = certificate, keyShare
	return s.replace(next)
}

// EraseThrough deletes the secrets if they belong to round or to an earlier one. After an error they are
// gone from memory, and every later call tries the store again.
func (s *State) EraseThrough(round protocol.RoundID) error {
	if !s.isErasurePending && (s.isErased || s.round > round) {
		return nil
	}
	erased := State{store: s.store, age: s.age, round: s.round, isErased: true, seed: new(keyshare.Seed)}
	s.eraseUnshared(&erased)
	*s = erased
	s.age.stop()
	err := store.Save(s.store, stateName, (*storedState)(s))
	// The disk may be full. Only the round has to remain, and the age record has it too.
	if err != nil && s.age.hasRound(s.round) && s.store.Truncate(stateName) == nil {
		err = nil
	}
	s.isErasurePending = err != nil
	return err
}
