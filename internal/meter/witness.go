package meter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/meter/keyholder"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/secret"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

const (
	witnessName = "witness"
	// maxWitnessAge is the meter's own deadline for the proof, in case no server tells it of the seal. The
	// announced upload time cannot serve: it is not signed, and an outage extends the phase.
	maxWitnessAge = time.Hour
)

// storedWitness is stored apart from the ledger, so that a truncation can erase it on a full disk. Earlier
// releases stored it in the ledger.
type storedWitness struct {
	ciphertextHash wire.Digest
	witness        *prover.Witness
}

func (w *storedWitness) Code(c *wire.Codec) {
	w.ciphertextHash.Code(c)
	wire.Optional(c, &w.witness)
}

// witnessDeadline is when the witness of round expires by the monotonic clock.
type witnessDeadline struct {
	round protocol.RoundID
	time  time.Time
}

// EraseExpiredSecrets erases the expired secrets in storage, for a meter that cannot start.
func EraseExpiredSecrets(storage store.Store) error {
	keyHolder, err := keyholder.LoadState(storage)
	if err == nil {
		err = keyHolder.EraseIfExpired()
	}
	m := &Meter{config: Config{Store: storage}}
	m.ledger, m.witnessLocation, _ = loadLedger(storage) // without a ledger, the witness has expired
	if m.computeWitnessLifetime() > 0 {
		return err
	}
	return errors.Join(err, m.eraseProof())
}

// limitWitnessAge calls work. If the witness reaches maxWitnessAge meanwhile, it interrupts work, erases
// the secrets of the proof, and calls work again.
func (m *Meter) limitWitnessAge(ctx context.Context, work func(context.Context) error) error {
	if lifetime := m.computeWitnessLifetime(); lifetime > 0 {
		limited, cancel := context.WithTimeout(ctx, lifetime)
		defer cancel()
		if err := work(limited); err == nil || limited.Err() == nil || ctx.Err() != nil {
			return err
		}
	}
	if err := m.eraseProof(); err != nil {
		return err
	}
	return work(ctx)
}

// computeWitnessLifetime returns the time that remains for the secrets of the proof, or zero if there are none.
// No step of the wall clock extends it.
func (m *Meter) computeWitnessLifetime() time.Duration {
	if m.ledger.getWitness() == nil && len(m.proof.attempts) == 0 && m.proof.newProver == nil {
		return 0
	}
	age := time.Since(time.Unix(m.ledger.Pending.EncryptionUnix, 0))
	if m.witnessDeadline.round != m.ledger.LastRound {
		if age < 0 {
			return 0 // the clock was set back before the boot, so the age is unknown
		}
		m.witnessDeadline = witnessDeadline{m.ledger.LastRound, time.Now().Add(maxWitnessAge - age)}
	}
	return min(maxWitnessAge-age, time.Until(m.witnessDeadline.time))
}

// eraseProof erases the attempts and the witness, and keeps the upload pending.
func (m *Meter) eraseProof() error {
	m.proof.erase()
	if m.witnessLocation == ledgerName {
		return m.saveLedger(m.ledger.removeWitness())
	}
	return m.dropWitness()
}

// dropWitness erases the witness from memory and from its own stored value.
func (m *Meter) dropWitness() error {
	if witness := m.ledger.getWitness(); witness != nil {
		m.ledger = m.ledger.removeWitness()
		witness.Erase()
		secret.EraseFreedMemory()
	}
	if m.witnessLocation == witnessName {
		if err := m.config.Store.Truncate(witnessName); err != nil {
			return fmt.Errorf("erase meter state %q: %w", witnessName, err)
		}
		m.witnessLocation = ""
	}
	return nil
}
