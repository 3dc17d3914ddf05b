package policy

import (
	"cmp"
	"slices"
	"time"

	"blindcohort/internal/identity"
	"blindcohort/internal/wire"
)

// MaxAncestorCount limits [Chain.Ancestors] to 10 KiB.
const MaxAncestorCount = 256

// Ancestor identifies a task in a [Chain].
type Ancestor struct {
	ID              wire.Digest // see [Task.ComputeID]
	SigningUnixNano int64
}

// Code implements [wire.Message].
func (a *Ancestor) Code(c *wire.Codec) {
	a.ID.Code(c)
	wire.Uint64(c, &a.SigningUnixNano)
}

// Chain names the tasks that the authority knew when it signed a task. Sequence numbers cannot do that, because
// those of an older copy of the authority can overtake a task that the copy has never seen.
type Chain struct {
	// SigningUnixNano is the authority's time at the task's last change, which may be of the lease or a revocation.
	SigningUnixNano int64
	// OverrideUnixNano is the time at which an operator last declared that all earlier tasks are replaced, or 0.
	OverrideUnixNano int64
	// OmittedUnixNano is the latest signing time of an ancestor that Ancestors omits, or 0.
	OmittedUnixNano int64
	// Ancestors ends with the direct predecessors. A successor omits entries from the start.
	Ancestors []Ancestor
}

// Code implements [wire.Message].
func (h *Chain) Code(c *wire.Codec) {
	wire.Uint64(c, &h.SigningUnixNano)
	wire.Uint64(c, &h.OverrideUnixNano)
	wire.Uint64(c, &h.OmittedUnixNano)
	c.LimitList(MaxAncestorCount)
	wire.List(c, &h.Ancestors)
}

// NewChain returns the chain of a task that is signed at now and succeeds all of parents.
func NewChain(now time.Time, parents ...*Task) Chain {
	chain := Chain{SigningUnixNano: now.UnixNano()}
	var candidates []Ancestor
	for _, parent := range parents {
		chain.OverrideUnixNano = max(chain.OverrideUnixNano, parent.Chain.OverrideUnixNano)
		chain.OmittedUnixNano = max(chain.OmittedUnixNano, parent.Chain.OmittedUnixNano)
		candidates = append(candidates, parent.Chain.Ancestors...)
	}
	if len(parents) > 1 {
		slices.SortStableFunc(candidates, func(first, second Ancestor) int { return cmp.Compare(first.SigningUnixNano, second.SigningUnixNano) })
	}
	for _, parent := range parents {
		candidates = append(candidates, Ancestor{parent.ComputeID(), parent.GetSigningUnixNano()})
	}
	for _, ancestor := range slices.Backward(candidates) {
		switch {
		case chain.HasAncestor(ancestor.ID):
		case len(chain.Ancestors) < MaxAncestorCount:
			chain.Ancestors = append(chain.Ancestors, ancestor)
		default:
			chain.OmittedUnixNano = max(chain.OmittedUnixNano, ancestor.SigningUnixNano)
		}
	}
	slices.Reverse(chain.Ancestors)
	// A clock that was once ahead must not exempt future tasks from the chain.
	chain.OverrideUnixNano = min(chain.OverrideUnixNano, chain.SigningUnixNano)
	chain.OmittedUnixNano = min(chain.OmittedUnixNano, chain.SigningUnixNano)
	return chain
}

// HasAncestor reports whether Ancestors lists the task with id.
func (h *Chain) HasAncestor(id wire.Digest) bool {
	return slices.ContainsFunc(h.Ancestors, func(ancestor Ancestor) bool { return ancestor.ID == id })
}

// OverridesTask reports whether the chain has an override that is later than task.
func (h *Chain) OverridesTask(task *Task) bool { return task.GetSigningUnixNano() < h.OverrideUnixNano }

// MayOmitTask reports whether task is old enough to be an ancestor that the chain does not list. Only a full
// list omits tasks that have a chain; a shorter one lacks at most those that an earlier release did not record.
func (h *Chain) MayOmitTask(task *Task) bool {
	return task.GetSigningUnixNano() <= h.OmittedUnixNano && (!task.HasChain() || len(h.Ancestors) == MaxAncestorCount)
}

// ComputeID returns the digest of the task without its keyring, which has its own order of succession. Authorities
// have recorded that digest since policy version 4, so their tasks of that version can be ancestors.
func (t *Task) ComputeID() wire.Digest {
	withoutKeyring := *t
	withoutKeyring.Keyring = identity.Keyring{}
	return withoutKeyring.Digest()
}

// GetSigningUnixNano returns the signing time of the task, or that of its policy if its format has no chain.
func (t *Task) GetSigningUnixNano() int64 {
	if t.HasChain() {
		return t.Chain.SigningUnixNano
	}
	return t.Policy.SigningUnixNano
}

// HasChain reports whether the task's format includes Chain.
func (t *Task) HasChain() bool { return t.Policy.GetFormatVersion() >= 5 }
