package clustertest

import (
	"context"
	"crypto/rand"
	"runtime"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/testhooks"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/learner"
)

// Home is an enrolled meter. A test may edit its Config between runs.
type Home struct {
	Config meter.Config
	// Result and Err are those of the last run.
	Result meter.Result
	Err    error
}

// fleet holds the plaintext of every upload, from which tests compute the expected totals.
type fleet struct {
	mutex  sync.Mutex
	noised map[uploadKey]*encrypt.Noised
}

type uploadKey struct {
	round   protocol.RoundID
	meterID identity.MeterID
}

// ConstantLearner trains the slot with its value, and returns the same update every time.
type ConstantLearner int

// ComputeUpdate implements [learner.Learner].
func (l ConstantLearner) ComputeUpdate(_ context.Context, input learner.Input) (learner.Update, error) {
	return learner.Update{SlotIndex: int(l), Values: slices.Repeat([]float32{0.01}, input.Spec.Dimension)}, nil
}

// thinGroupSize is the number of homes in slot 1, which is always refused. All others are in slot 0.
const thinGroupSize = 50

func (c *Cluster) enrollHomes() {
	c.fleet.noised = map[uploadKey]*encrypt.Noised{}
	cache, processors := meter.NewCache(), make(chan struct{}, runtime.GOMAXPROCS(0))
	for index := range c.options.MeterCount {
		var seed [32]byte
		_, _ = rand.Read(seed[:])
		meterID, keys := identity.MeterID(index), identity.NewMeterKeys(seed)
		slot := 0
		if index < thinGroupSize {
			slot = 1
		}
		c.Homes = append(c.Homes, &Home{Config: meter.Config{
			Keys:         keys,
			Credential:   c.Authority.Enroll(meterID, keys.GetPublicKeys(), true),
			Trust:        c.Trust,
			Servers:      c.Layout.ListPublicAddresses(),
			Store:        new(store.Memory),
			Learner:      ConstantLearner(slot),
			TrainingTime: time.Second,
			Cache:        cache,
			Compute: func(_ context.Context, _ device.Activity, work func() error) error {
				processors <- struct{}{}
				defer func() { <-processors }()
				return work()
			},
			Hooks: &testhooks.Functions{OnEncrypt: func(round protocol.RoundID, _ encrypt.Contribution, noised *encrypt.Noised) {
				c.fleet.mutex.Lock()
				defer c.fleet.mutex.Unlock()
				c.fleet.noised[uploadKey{round, meterID}] = noised
			}},
		}})
	}
}

// Participate boots the home's meter from its store and runs it for one round.
func (h *Home) Participate(ctx context.Context) {
	var client *meter.Meter
	if client, h.Err = meter.New(h.Config); h.Err == nil {
		h.Result, h.Err = client.Participate(ctx)
	}
}

// StartHomes runs every home for one round, and returns a function that waits for them.
func (c *Cluster) StartHomes(ctx context.Context) (wait func()) {
	var homes sync.WaitGroup
	for _, home := range c.Homes {
		homes.Go(func() { home.Participate(ctx) })
	}
	return homes.Wait
}

// RunRound runs one round with every home, and checks its result with [Cluster.CheckTotals].
func (c *Cluster) RunRound(ctx context.Context) control.RoundSummary {
	c.t.Helper()
	round := c.OpenRound(ctx)
	wait := c.StartHomes(ctx)
	summary := c.WaitForSummary(ctx, round)
	wait()
	c.CheckTotals(ctx, summary)
	return summary
}

// CheckTotals checks that every released total is the sum of the noised contributions of exactly the
// homes that hold a receipt for the round, and of the external ones, which come from receipted meters
// outside [Cluster.Homes]. The homes must not be running.
func (c *Cluster) CheckTotals(ctx context.Context, summary control.RoundSummary, external ...*encrypt.Noised) {
	c.t.Helper()
	var totals *control.Totals
	c.Check(control.Retry(ctx, func() (err error) {
		totals, err = c.GetTotals(ctx, summary.Round)
		return err
	}))
	receipted := append(c.listReceipted(ctx, summary.Round), external...)
	if summary.Outcome != control.Abandoned && len(receipted) != summary.ReceiptCount {
		c.t.Errorf("%d homes hold a receipt, the round counts %d", len(receipted), summary.ReceiptCount)
	}
	for slot, total := range *totals {
		if total.Values == nil {
			continue
		}
		expected := control.Total{Values: make([]int32, len(total.Values))}
		for _, noised := range receipted {
			expected.Count += int64(noised.Counts[slot])
			for index, value := range noised.Values[slot] {
				expected.Values[index] += value
			}
		}
		if total.Count != expected.Count || !slices.Equal(total.Values, expected.Values) {
			c.t.Errorf("total of slot %d is not the sum of the %d receipted contributions", slot, len(receipted))
		}
	}
}

// listReceipted lets every home ask for a receipt that it may have missed, and returns the plaintexts
// of those that hold one.
func (c *Cluster) listReceipted(ctx context.Context, round protocol.RoundID) []*encrypt.Noised {
	c.t.Helper()
	var receipted []*encrypt.Noised
	for _, home := range c.Homes {
		client, err := meter.New(home.Config)
		c.Check(err)
		receipt, err := client.ResolveUpload(ctx)
		c.Check(err)
		if receipt != nil && receipt.Round == round {
			receipted = append(receipted, c.fleet.noised[uploadKey{round, receipt.MeterID}])
		}
	}
	return receipted
}
