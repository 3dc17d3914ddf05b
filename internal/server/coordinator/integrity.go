package coordinator

import (
	"fmt"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// The leader computes results from its own copy of the replicated state, which may have been in memory for weeks. Every replica
// therefore keeps a digest of those inputs. It compares the digest after it has computed a proposal or a snapshot, and before
// it builds a directive. On a mismatch it panics, and the next start rebuilds the state from the disk.

// guardedValues are the parts of a [State] that a result consists of or depends on. The key holders'
// verdicts and shares are not among them, because decoding tolerates wrong ones.
type guardedValues struct {
	task        *policy.Task
	optimizer   *optimizer.State
	bundle      protocol.Bundle
	pending     pendingChanges
	sum         *control.Sum
	totals      control.Totals
	measurement measurementState
}

func (s *State) getGuardedValues() guardedValues {
	return guardedValues{s.task, s.optimizer, s.bundle, s.pending, s.round.sum, s.totals, s.measurement}
}

func (v guardedValues) computeDigest() wire.Digest {
	return wire.Hash("coordinator state", wire.Func(func(c *wire.Codec) {
		wire.Optional(c, &v.task)
		wire.Optional(c, &v.optimizer)
		v.bundle.Code(c)
		v.pending.Code(c)
		wire.Optional(c, &v.sum)
		v.totals.Code(c)
		if len(v.measurement.records) > 0 { // other states keep the digest of earlier releases
			v.measurement.Code(c)
		}
	}))
}

// stateDigest is the digest of a state's guarded values. A command that changes them also changes one of the last three fields.
type stateDigest struct {
	values guardedValues
	digest wire.Digest

	cursor                    protocol.Cursor
	revision, pendingRevision uint64
}

func (d *stateDigest) requireMatch(values guardedValues) {
	if d != nil && values.computeDigest() != d.digest {
		panicOnCorruption(d.cursor)
	}
}

func panicOnCorruption(cursor protocol.Cursor) {
	panic(fmt.Sprintf("the coordinator's state at %v is corrupted in memory; check this machine's memory, "+
		"and restart the replica, which rebuilds its state from the log", cursor))
}

// runChange runs every command and restore. A digest cannot show a fault that precedes it, so a change that alters
// the digest is repeated on a copy of the earlier state, and must give the same guarded values.
func (s *State) runChange(change func(*State) error) error {
	repeated := *s
	err := change(s)
	if s.updateDigest() {
		_ = change(&repeated) // another verdict leaves other values
		s.digest.requireMatch(repeated.getGuardedValues())
	}
	return err
}

// updateDigest reports whether the guarded values differ from those of the previous digest.
func (s *State) updateDigest() (hasChanged bool) {
	previous := s.digest
	if previous != nil && previous.cursor == s.getCursor() && previous.revision == s.revision && previous.pendingRevision == s.pending.revision {
		return false
	}
	values := s.getGuardedValues()
	s.digest = &stateDigest{values, values.computeDigest(), s.getCursor(), s.revision, s.pending.revision}
	if previous != nil {
		if previous.digest == s.digest.digest {
			return false
		}
		previous.requireMatch(previous.values) // the new digest includes those that the command has kept
	}
	return true
}

// requireIntact panics if a guarded value has changed since the command that set it.
func (s *State) requireIntact() { s.digest.requireMatch(s.getGuardedValues()) }

// deriveParameters returns new parameters for the round's totals. Those of the committee context, with their tables, may have been in
// memory for weeks. It panics if their clip norm, which scales the models' step, differs.
func (r *roundState) deriveParameters() *lattice.Parameters {
	parameters, err := lattice.Derive(r.context.Task.Policy.GetLatticeSpec(r.committee.RosterSize))
	if err != nil || parameters.GetClipNorm() != r.committeeContext.Parameters.GetClipNorm() {
		panicOnCorruption(protocol.Cursor{Round: r.context.ID, Phase: r.phase})
	}
	return parameters
}

// newCheckedDirective is [State.newDirective] with the bundle's digest, which shards and meters check. The digest comes
// from a second encoding, and precedes the check of the state, so it is that of the committed bundle.
func (s *State) newCheckedDirective() *control.Directive {
	directive := s.newDirective()
	if directive.Bundle == nil {
		return directive
	}
	if directive.Announcement.BundleDigest = s.bundle.ComputeDigest(); !directive.HasAnnouncedBundle() {
		panicOnCorruption(s.getCursor())
	}
	s.requireIntact()
	return directive
}
