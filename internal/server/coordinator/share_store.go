package coordinator

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// shareStore holds the shares that are in this replica's memory, and not in the log. The zero value is empty.
type shareStore struct {
	mutex    sync.Mutex
	received map[uint64]*receivedSet // by set ID
	copies   map[control.ShareSelection]*shareCopy
}

// receivedSet is a whole set, from its dealer.
type receivedSet struct {
	shares      protocol.Sealed
	isProposing bool // the state may not refer to it yet
}

// shareCopy is a part of another replica's set.
type shareCopy struct {
	cancel context.CancelFunc
	done   chan struct{} // closed once the following are valid
	shares protocol.Sealed
	err    error
}

// addSet keeps shares at least until [shareStore.endProposal].
func (s *shareStore) addSet(shares protocol.Sealed) (setID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.received == nil {
		s.received = map[uint64]*receivedSet{}
	}
	setID = rand.Uint64() | 1
	s.received[setID] = &receivedSet{shares, true}
	return setID
}

func (s *shareStore) endProposal(setID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.received[setID].isProposing = false
}

// getSet returns nil unless this replica has received the set, and still has it.
func (s *shareStore) getSet(setID uint64) protocol.Sealed {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if set := s.received[setID]; set != nil {
		return set.shares
	}
	return nil
}

func (s *shareStore) listSetIDs() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.received))
}

// startCopy returns the copy of selection, and calls fetch in the background unless one is complete or in transit.
func (s *shareStore) startCopy(selection control.ShareSelection, fetch func(context.Context) (protocol.Sealed, error)) *shareCopy {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.copies[selection]; known != nil && known.err == nil {
		return known
	}
	if s.copies == nil {
		s.copies = map[control.ShareSelection]*shareCopy{}
	}
	ctx, cancel := context.WithCancel(context.Background())
	started := &shareCopy{cancel: cancel, done: make(chan struct{})}
	s.copies[selection] = started
	go func() {
		defer close(started.done)
		defer cancel()
		shares, err := fetch(ctx)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		started.shares, started.err = shares, err
	}()
	return started
}

// removeUnneeded frees the sets and copies that the round does not need. It calls getRound under the mutex, so that
// the state includes every proposal that has ended.
func (s *shareStore) removeUnneeded(getRound func() *roundState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.received)+len(s.copies) == 0 {
		return
	}
	isNeeded := map[uint64]bool{}
	for _, reference := range getRound().listShareReferences() {
		isNeeded[reference.SetID] = true
	}
	maps.DeleteFunc(s.received, func(setID uint64, set *receivedSet) bool { return !set.isProposing && !isNeeded[setID] })
	for selection, known := range s.copies {
		if !isNeeded[selection.SetID] {
			known.cancel()
			delete(s.copies, selection)
		}
	}
}
