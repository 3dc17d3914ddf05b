package adversarial

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/testhooks"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/clustertest"
	"blindcohort/learner"
)

// script controls the scripted server and the real meters that talk to it, inside a bubble.
type script struct {
	*fleet
	server
	t *testing.T

	round      *protocol.Round
	session    *protocol.CommitteeContext // from the fixing of the committee on
	disks      []*store.Memory            // by meter ID
	plaintexts map[identity.MeterID]plaintext

	learner learner.Learner // replaces the learner of every meter that boots, unless nil
	cache   *meter.Cache
	homes   map[identity.MeterID]*runningHome
}

// plaintext is what a meter encrypted. Only the test's assertions read it.
type plaintext struct {
	contribution encrypt.Contribution
	noised       *encrypt.Noised
}

type runningHome struct {
	clustertest.Home
	stop func()
}

// snapshot is the state of a script between two steps, without the meters' memory.
type snapshot struct {
	*fleet
	responses
	transcript
	round      *protocol.Round
	session    *protocol.CommitteeContext
	disks      []*store.Memory
	plaintexts map[identity.MeterID]plaintext
}

func cloneDisks(disks []*store.Memory) []*store.Memory {
	clones := make([]*store.Memory, len(disks))
	for index, disk := range disks {
		clones[index] = disk.Clone()
	}
	return clones
}

func (s *script) takeSnapshot() *snapshot {
	return &snapshot{s.fleet, s.responses, s.clone(), s.round, s.session, cloneDisks(s.disks), maps.Clone(s.plaintexts)}
}

// resume runs body in a new bubble, on a copy of the snapshot in which no meter is running.
func (from *snapshot) resume(t *testing.T, body func(s *script)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s := &script{
			fleet: from.fleet, t: t, round: from.round, session: from.session,
			disks: cloneDisks(from.disks), plaintexts: maps.Clone(from.plaintexts),
			cache: meter.NewCache(), homes: map[identity.MeterID]*runningHome{},
			server: server{
				responses: from.responses, transcript: from.clone(), receiptSigner: from.receiptSigner,
				start: time.Now(), changed: make(chan struct{}),
			},
		}
		s.committee, s.key, s.tally = cloneMessage(t, &s.committee), cloneMessage(t, &s.key), cloneMessage(t, &s.tally)
		s.dealings, s.endorsements = slices.Clone(s.dealings), slices.Clone(s.endorsements)
		defer func() { s.stopMeters(slices.Collect(maps.Keys(s.homes))...) }()
		body(s)
	})
}

// bootMeters starts the meters from their disks, after cutting the power of those that are running.
// They see the server's state as it is at the next call of waitUntilIdle.
func (s *script) bootMeters(meterIDs ...identity.MeterID) {
	s.stopMeters(meterIDs...)
	for _, meterID := range meterIDs {
		ctx, cancel := context.WithCancel(s.t.Context())
		var running sync.WaitGroup
		home, changed := &runningHome{Home: clustertest.Home{Config: s.newConfig(meterID)}}, s.changed
		home.stop = func() { cancel(); running.Wait() }
		running.Go(func() {
			select {
			case <-changed:
				home.Participate(ctx)
			case <-ctx.Done():
			}
		})
		s.homes[meterID] = home
	}
}

func (s *script) newConfig(meterID identity.MeterID) meter.Config {
	learner := s.learner
	if learner == nil {
		learner = clustertest.ConstantLearner(getSlot(meterID))
	}
	return meter.Config{
		Keys: s.meters[meterID].keys, Credential: s.meters[meterID].credential, Trust: s.authority.GetTrust(),
		Servers: []string{serverAddress}, Network: client.Options{Intercept: s.serve},
		Store: s.disks[meterID], Learner: learner, Cache: s.cache,
		Hooks: &testhooks.Functions{OnEncrypt: func(_ protocol.RoundID, contribution encrypt.Contribution, noised *encrypt.Noised) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.plaintexts[meterID] = plaintext{contribution, noised}
		}},
	}
}

func (s *script) stopMeters(meterIDs ...identity.MeterID) {
	for _, meterID := range meterIDs {
		if home := s.homes[meterID]; home != nil {
			home.stop()
			delete(s.homes, meterID)
		}
	}
}

// waitUntilIdle shows the meters the server's state and returns when they have nothing left to do.
func (s *script) waitUntilIdle() {
	s.wakeMeters()
	time.Sleep(time.Minute) // virtual; outlasts the training time and every backoff
	synctest.Wait()
}

// wakeMeters makes the held requests see the server's changes.
func (s *script) wakeMeters() {
	s.mutex.Lock()
	changed := s.changed
	s.changed = make(chan struct{})
	s.mutex.Unlock()
	close(changed)
}

// attack is one row of a table of attacks.
type attack struct {
	name string
	// edit makes the server deviate. The control has none.
	edit func(s *script)
	// refusal is part of the error with which the meter must refuse. The control has none.
	refusal string
}

// probe runs one real meter against the server. It returns whether the server obtained the message
// that it asked for, and the meter's error.
type probe func(s *script) (isObtained bool, err error)

// runAttacks runs the probe once without an edit, which must succeed, and once after each attack.
func (from *snapshot) runAttacks(t *testing.T, runProbe probe, attacks ...attack) {
	t.Helper()
	t.Run("control", func(t *testing.T) {
		from.resume(t, func(s *script) {
			if isObtained, err := runProbe(s); !isObtained || err != nil {
				s.t.Errorf("the honest server obtained the message: %v, error: %v; expected true and no error", isObtained, err)
			}
		})
	})
	for _, attack := range attacks {
		t.Run(attack.name, func(t *testing.T) {
			from.resume(t, func(s *script) {
				attack.edit(s)
				isObtained, err := runProbe(s)
				if isObtained {
					s.t.Error("the adversarial server obtained the message")
				}
				s.checkRefusal(err, attack.refusal)
			})
		})
	}
}

// checkRefusal makes sure that an attack failed for the expected reason, not by a fault of its script.
func (s *script) checkRefusal(err error, expected string) {
	s.t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		s.t.Errorf("the meter's error is %v, expected it to contain %q", err, expected)
	}
}
