package meter

import (
	"fmt"

	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

// Ledger is a meter's durable account of what it has disclosed. The charge for an upload and its
// ciphertext are saved in one atomic write, before the first byte is sent.
type Ledger struct {
	BudgetEpoch uint32
	SpentRho    float64 // zCDP cost within BudgetEpoch
	LifetimeRho float64 // zCDP cost over all epochs

	LastRound protocol.RoundID  // the last round in which the meter encrypted
	Pending   *PendingUpload    // the upload of LastRound, until its outcome is known
	Receipt   *protocol.Receipt // the most recent receipt
}

// PendingUpload is an upload whose outcome is unknown. The meter resends exactly these bytes.
type PendingUpload struct {
	ShardIndex int
	Record     protocol.Record
	Ciphertext []byte
}

// Code implements [wire.Message].
func (l *Ledger) Code(c *wire.Codec) {
	wire.Uint32(c, &l.BudgetEpoch)
	c.Float64(&l.SpentRho)
	c.Float64(&l.LifetimeRho)
	l.LastRound.Code(c)
	wire.Optional(c, &l.Pending)
	wire.Optional(c, &l.Receipt)
}

// Code implements [wire.Message].
func (u *PendingUpload) Code(c *wire.Codec) {
	c.Int(&u.ShardIndex)
	u.Record.Code(c)
	c.Bytes(&u.Ciphertext)
}

// budgetTolerance absorbs the rounding error of adding equal costs.
const budgetTolerance = 1e-9

// charge returns the ledger after one participation in round, or an error if the meter must not
// take part. Only a policy with a higher budget epoch starts a new budget.
func (l Ledger) charge(round protocol.RoundID, terms *policy.Policy) (Ledger, error) {
	if round <= l.LastRound {
		return l, fmt.Errorf("the meter has already encrypted in round %v", l.LastRound)
	}
	if terms.BudgetEpoch > l.BudgetEpoch {
		l.BudgetEpoch, l.SpentRho = terms.BudgetEpoch, 0
	}
	cost := terms.ParticipationCost()
	if l.SpentRho+cost > terms.Budget()*(1+budgetTolerance) {
		return l, fmt.Errorf("privacy budget is spent: rho %.4g of %.4g, and a round costs %.4g", l.SpentRho, terms.Budget(), cost)
	}
	l.SpentRho += cost
	l.LifetimeRho += cost
	l.LastRound = round
	return l, nil
}
