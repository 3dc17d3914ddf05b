// Package faults starts and ends a scenario's faults as its rounds make progress.
package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/history"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/population"
	"blindcohort/internal/simulate/scenario"
	"blindcohort/internal/simulate/servers"
)

// Config is what an [Injector] acts on.
type Config struct {
	Scenario   *scenario.Scenario
	Population *population.Population
	Cluster    *servers.Cluster
	// IsExternal means that the simulator did not start the servers. Their faults are only logged when due.
	IsExternal bool
	Loads      []*load.Client
	History    *history.Writer
	Logf       func(format string, arguments ...any)
}

type state int

const (
	stateWaiting state = iota // for its phase and progress
	stateDelayed              // for its delay
	stateDue                  // for the committee to be drawn
	stateBlocked              // for another fault to end, because no server can take it
	stateActive
	stateEnded
	stateExternal
)

type fault struct {
	scenario.Fault
	index     int
	state     state
	servers   []*servers.Server
	linkPeers []*servers.Server // the other end of a cut link
	meterIDs  []identity.MeterID
}

// Injector applies faults. It is safe for concurrent use. A method that starts a fault returns only
// when the fault is in effect, and no other method proceeds meanwhile.
type Injector struct {
	Config
	ctx     context.Context
	delayed sync.WaitGroup

	mutex    sync.Mutex
	faults   []*fault
	random   *rand.Rand
	round    roundState
	err      error
	isClosed bool

	hasLostMajority bool // see [Injector.MayHaveLostMajority]
}

// NewInjector returns an injector whose calls to the load processes end with ctx.
func NewInjector(ctx context.Context, config Config) *Injector {
	const stream = 1
	i := &Injector{Config: config, ctx: ctx, random: rand.New(rand.NewPCG(config.Scenario.Seed, stream))}
	for index, spec := range config.Scenario.Faults {
		// What a lost disk held is gone for good in any case. Without a duration, the target restarts at once.
		spec.Permanent = spec.Permanent && !LosesDisk(spec)
		i.faults = append(i.faults, &fault{Fault: spec, index: index})
	}
	return i
}

// LosesDisk reports whether fault replaces its target's disk.
func LosesDisk(fault scenario.Fault) bool {
	return fault.Action == scenario.ActionEmptyDisk || fault.Action == scenario.ActionStaleDisk
}

// StartRound must precede each opening of a round. The faults of an earlier opening continue.
func (i *Injector) StartRound(number int, id protocol.RoundID) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.round = newRoundState(number, id, i.Cluster)
}

// ObserveProgress starts the faults of the current round that are due at this progress of phase.
func (i *Injector) ObserveProgress(phase scenario.Phase, progress float64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.triggerFaults(phase, progress)
}

func (i *Injector) triggerFaults(phase scenario.Phase, progress float64) {
	for _, f := range i.faults {
		if f.state != stateWaiting || f.Round != i.round.number || f.Phase != phase || f.Progress > progress {
			continue
		}
		if f.Delay == 0 {
			i.startFault(f)
			continue
		}
		f.state = stateDelayed
		i.delayed.Add(1)
		i.runLater(f.Delay, func() { defer i.delayed.Done(); i.startFault(f) })
	}
}

// runLater calls action under the mutex.
func (i *Injector) runLater(delay time.Duration, action func()) {
	time.AfterFunc(delay, func() {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		action()
	})
}

func (i *Injector) startFault(f *fault) {
	switch {
	case i.isClosed:
		return
	case f.Action == scenario.ActionCutLink:
		f.servers, f.linkPeers = i.selectLink(f)
	case f.Target.IsServer():
		f.servers = i.selectServers(f.Target, f.Phase)
	case f.Target.Kind == scenario.TargetMeters:
		f.meterIDs = i.Population.SelectFaultMeters(f.index)
	case f.Round != i.round.number:
		return // its committee has been dissolved
	case i.round.committee == nil:
		f.state = stateDue
		return
	default:
		f.meterIDs = i.selectKeyHolders(f)
	}
	if f.Target.IsServer() && i.IsExternal {
		f.state = stateExternal
		i.Logf("faults[%d] is due and must be injected from outside: %s of %v, now %s", f.index, f.Action, f.Target, f.describeSubject())
		return
	}
	if f.Target.IsServer() && len(f.servers) == 0 {
		f.state = stateBlocked
		return
	}
	f.state = stateActive
	i.recordMajorityLoss()
	i.applyFault(f, (*servers.Server).StartFault, func(client *load.Client) error {
		return client.StartFault(i.ctx, load.Fault{Index: f.index, Spec: f.Fault, MeterIDs: f.meterIDs})
	})
	i.recordFault(f)
	i.Logf("faults[%d] started in %s: %s of %v %s", f.index, f.Phase, f.Action, f.Target, f.describeSubject())
	if !f.Permanent {
		i.runLater(f.Duration, func() { i.endFault(f) })
	}
}

func (f *fault) describeSubject() string {
	switch {
	case !f.Target.IsServer():
		return fmt.Sprintf("(%d)", len(f.meterIDs))
	case f.Action != scenario.ActionCutLink:
		return fmt.Sprint(listNames(f.servers))
	case f.OneWay:
		return fmt.Sprint(listNames(f.servers), " -> ", listNames(f.linkPeers))
	}
	return fmt.Sprint(listNames(f.servers), " <-> ", listNames(f.linkPeers))
}

func (i *Injector) endFault(f *fault) {
	if f.state == stateActive && !i.isClosed {
		f.state = stateEnded
		i.recordFault(f)
		i.applyFault(f, (*servers.Server).EndFault, func(client *load.Client) error { return client.EndFault(i.ctx, f.index) })
		for _, next := range i.faults {
			if next.state == stateBlocked && next.Round == i.round.number {
				i.startFault(next)
			}
		}
		i.handleHeldMessages()
	}
}

// applyFault changes all of the fault's servers, or all load processes, at the same time.
func (i *Injector) applyFault(f *fault, changeServer func(*servers.Server, *scenario.Fault) error, changeLoad func(*load.Client) error) {
	var tasks errgroup.Group
	if f.Action == scenario.ActionCutLink {
		tasks.Go(func() error { return f.applyCut(f.state == stateActive) })
	} else {
		for _, s := range f.servers {
			tasks.Go(func() error { return changeServer(s, &f.Fault) })
		}
	}
	if len(f.meterIDs) > 0 {
		for _, client := range i.Loads {
			tasks.Go(func() error { return changeLoad(client) })
		}
	}
	if err := tasks.Wait(); err != nil {
		i.err = errors.Join(i.err, fmt.Errorf("faults[%d]: %w", f.index, err))
	}
}

func (i *Injector) recordFault(f *fault) {
	i.History.Write(history.Record{Round: i.round.id, Fault: &history.Fault{
		Index:       f.index,
		IsEnd:       f.state == stateEnded,
		Action:      string(f.Action),
		Target:      f.Target.String(),
		Phase:       string(f.Phase),
		Peer:        string(f.Peer),
		Servers:     listNames(f.servers),
		MeterIDs:    f.meterIDs,
		PeerServers: listNames(f.linkPeers),
		IsOneWay:    f.OneWay,
	}})
}

func listNames(targets []*servers.Server) (names []string) {
	for _, s := range targets {
		names = append(names, s.GetName())
	}
	return names
}

// EndRound starts the faults that wait for the publication, and ends the round's committee losses and
// cuts. It returns an error if any fault so far could not be applied.
func (i *Injector) EndRound() error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.triggerFaults(scenario.PhasePublish, 1)
	i.round.heldMessages = nil // the round has ended without them
	for _, f := range i.faults {
		if f.Action == scenario.ActionCommitteeLoss || f.Action == scenario.ActionCutLink {
			i.endFault(f)
		}
	}
	return i.err
}

// WaitForDelays waits until every fault whose delay is running has started.
func (i *Injector) WaitForDelays() {
	done := make(chan struct{})
	go func() { i.delayed.Wait(); close(done) }()
	select {
	case <-done:
	case <-i.ctx.Done():
	}
}

// Summary says what became of the faults.
type Summary struct {
	StartedCounts map[int]int // by round
	// NeverStarted and External hold indexes into the scenario's faults.
	NeverStarted, External []int
}

// Close stops starting and ending faults.
func (i *Injector) Close() Summary {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isClosed = true
	summary := Summary{StartedCounts: map[int]int{}}
	for _, f := range i.faults {
		switch f.state {
		case stateActive, stateEnded:
			summary.StartedCounts[f.Round]++
		case stateExternal:
			summary.External = append(summary.External, f.index)
		default:
			summary.NeverStarted = append(summary.NeverStarted, f.index)
		}
	}
	return summary
}
