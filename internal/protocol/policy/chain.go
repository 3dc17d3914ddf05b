package policy

import (
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// MaxAncestorCount limits [Chain.Ancestors] to 320 KiB, which one task file a day reaches after 22 years.
const MaxAncestorCount = 8192

// RecentAncestorCount is the most ancestors that [Task.OmitOlderAncestors] keeps.
const RecentAncestorCount = 16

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
	// OmittedUnixNano bounds the signing times of the ancestors whose IDs an earlier release did not record, or is 0.
	OmittedUnixNano int64
	// Ancestors lists every ancestor that has a chain, unless the override covers it.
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
// Above [MaxAncestorCount] it drops only overridden ancestors, so the result may fail [Chain.Validate].
func NewChain(now time.Time, parents ...*Task) Chain {
	chain := Chain{SigningUnixNano: now.UnixNano()}
	isListed := make(map[wire.Digest]bool)
	for _, parent := range parents {
		chain.OverrideUnixNano = max(chain.OverrideUnixNano, parent.Chain.OverrideUnixNano)
		chain.OmittedUnixNano = max(chain.OmittedUnixNano, parent.Chain.OmittedUnixNano)
		for _, ancestor := range parent.listWithAncestors() {
			if !isListed[ancestor.ID] {
				isListed[ancestor.ID] = true
				chain.Ancestors = append(chain.Ancestors, ancestor)
			}
		}
	}
	// A clock that was once ahead must not exempt future tasks from the chain.
	chain.OverrideUnixNano = min(chain.OverrideUnixNano, chain.SigningUnixNano)
	chain.OmittedUnixNano = min(chain.OmittedUnixNano, chain.SigningUnixNano)
	chain.trimAncestors()
	return chain
}

// OverrideEarlierTasks makes the chain replace every task that was signed before it.
func (h *Chain) OverrideEarlierTasks() {
	h.OverrideUnixNano = h.SigningUnixNano
	h.trimAncestors()
}

// trimAncestors deletes the overridden ancestors from a list that exceeds [MaxAncestorCount].
func (h *Chain) trimAncestors() {
	if len(h.Ancestors) > MaxAncestorCount {
		h.Ancestors = slices.DeleteFunc(h.Ancestors, func(ancestor Ancestor) bool { return ancestor.SigningUnixNano < h.OverrideUnixNano })
	}
}

// Validate checks the number of ancestors.
func (h *Chain) Validate() error {
	if len(h.Ancestors) > MaxAncestorCount {
		return fmt.Errorf("the task would list %d earlier task files, above the limit %d: in the newest copy of the authority's directory, "+
			"start a new list with `blindcohort authority task` and --override-lost-tasks", len(h.Ancestors), MaxAncestorCount)
	}
	return nil
}

// HasAncestor reports whether Ancestors lists the task with id.
func (h *Chain) HasAncestor(id wire.Digest) bool {
	return slices.ContainsFunc(h.Ancestors, func(ancestor Ancestor) bool { return ancestor.ID == id })
}

// OverridesTask reports whether the chain has an override that is later than task.
func (h *Chain) OverridesTask(task *Task) bool { return task.GetSigningUnixNano() < h.OverrideUnixNano }

// MayOmitTask reports whether task may be an ancestor whose ID an earlier release did not record. A task with a chain never is.
func (h *Chain) MayOmitTask(task *Task) bool {
	return !task.HasChain() && task.GetSigningUnixNano() <= h.OmittedUnixNano
}

// ComputeID returns the digest of the task without its keyring, which has its own order of succession. Authorities
// have recorded that digest since policy version 4, so their tasks of that version can be ancestors.
func (t *Task) ComputeID() wire.Digest {
	withoutKeyring := *t
	withoutKeyring.Keyring = identity.Keyring{}
	return withoutKeyring.ComputeDigest()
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

// OmitOlderAncestors returns t with only its last [RecentAncestorCount] ancestors. If it had more, its signature
// is invalid until [Task.RestoreOlderAncestors].
func (t *Task) OmitOlderAncestors() *Task {
	recent := *t
	recent.Chain.Ancestors = t.Chain.Ancestors[max(len(t.Chain.Ancestors)-RecentAncestorCount, 0):]
	return &recent
}

// RestoreOlderAncestors prepends the part of the chain of earlier, itself included, that precedes the ancestors of t. That
// is right if [NewChain] has only appended since earlier, and t still lists it or its child. The caller must check the digest.
func (t *Task) RestoreOlderAncestors(earlier *Task) {
	older := earlier.listWithAncestors()
	if index := slices.IndexFunc(older, func(ancestor Ancestor) bool { return t.Chain.HasAncestor(ancestor.ID) }); index >= 0 {
		older = older[:index]
	}
	t.Chain.Ancestors = append(older, t.Chain.Ancestors...)
}

// listWithAncestors returns a new list of the ancestors of t, followed by t.
func (t *Task) listWithAncestors() []Ancestor {
	return slices.Concat(t.Chain.Ancestors, []Ancestor{{t.ComputeID(), t.GetSigningUnixNano()}})
}
