package shard

import (
	"context"
	"math/rand/v2"
	"sync"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/httpapi"
)

// faultList holds the faults that this replica has observed. It is soft state: the coordinator fetches
// it whenever the revision in the replica's status has changed, and stores it durably.
type faultList struct {
	mutex    sync.Mutex
	faults   control.MeterFaults // replaced, never modified
	revision uint64              // random, so that a restart repeats none; zero while the list is empty
}

func (l *faultList) addFaults(faults ...control.MeterFault) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if merged, isChanged := l.faults.Merge(faults...); isChanged {
		l.faults, l.revision = merged, rand.Uint64()|1
	}
}

func (l *faultList) getFaults() (faults control.MeterFaults, revision uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.faults, l.revision
}

func (s *Service) serveFaults(_ context.Context, call *httpapi.Call) error {
	faults, _ := s.faults.getFaults()
	return call.WriteMessage(&faults)
}
