package load

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/link"
	"blindcohort/internal/simulate/population"
	"blindcohort/internal/simulate/scenario"
)

// home is the part of a meter that outlives a round: its keys, link and disk, and their faults.
type home struct {
	population.Meter
	link       *link.Link
	keys       *identity.MeterKeys // nil until enrolled
	credential identity.Credential

	outageCount      atomic.Int32 // faults that now keep the meter from the servers
	outageStartCount atomic.Int32 // such faults so far
	syncLatency      atomic.Int64 // nanoseconds

	// Only the running session uses these.
	lastVersion    protocol.RoundID // of the newest bundle that the meter has accepted
	mayRefetch     bool             // the disk was replaced since then
	previousUpload *upload          // kept if the scenario has stale uploads

	mutex      sync.Mutex
	disk       disk
	nextDisk   *store.Memory // replaces the disk at the next boot
	diskCopies map[int]*store.Memory
	crash      context.CancelFunc // ends the current boot
}

func newHome(attributes population.Meter, values *valueInterner, connection *link.Link) *home {
	h := &home{Meter: attributes, link: connection, crash: func() {}}
	h.disk = disk{new(store.Memory), h, values}
	return h
}

// DeriveKeys returns the keys of a simulated meter, which follow from its seed.
func DeriveKeys(meter population.Meter) *identity.MeterKeys {
	return identity.NewMeterKeys(wire.Hash("simulated-meter", &meter.ID, wire.Func(func(c *wire.Codec) { wire.Uint64(c, &meter.Seed) })))
}

// enroll has the authority sign the meter's keys.
func (h *home) enroll(issuer *authority.Authority) {
	h.keys = DeriveKeys(h.Meter)
	h.credential = issuer.Enroll(h.ID, h.keys.GetPublicKeys(), h.Eligible)
}

// boot returns a context that ends when the meter crashes, and the disk to start from.
func (h *home) boot(ctx context.Context) (_ context.Context, _ disk, isDiskReplaced bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.crash()
	ctx, h.crash = context.WithCancel(ctx)
	if isDiskReplaced = h.nextDisk != nil; isDiskReplaced {
		h.disk.Memory, h.nextDisk, h.mayRefetch = h.nextDisk, nil, true
	}
	return ctx, h.disk, isDiskReplaced
}

// reboot makes the meter lose its volatile state, and continue from replacement if that is not nil.
func (h *home) reboot(replacement *store.Memory) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if replacement != nil {
		h.nextDisk = replacement
	}
	h.crash()
}

func (h *home) copyDisk(round int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.diskCopies == nil {
		h.diskCopies = map[int]*store.Memory{}
	}
	h.diskCopies[round] = h.disk.Clone()
}

// getDiskCopy returns the disk as it was at the start of round: empty, if the meter had not been online.
func (h *home) getDiskCopy(round int) *store.Memory {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if copied := h.diskCopies[round]; copied != nil {
		return copied.Clone()
	}
	return new(store.Memory)
}

// startFault applies fault and returns a function that lifts it. A meter that is down reboots at once
// behind a disconnected link, which servers cannot tell from a reboot at the end of the outage.
func (h *home) startFault(fault *scenario.Fault) (lift func()) {
	var restore func()
	switch fault.Action {
	case scenario.ActionSlowDisk:
		h.syncLatency.Add(int64(fault.Latency))
		return func() { h.syncLatency.Add(-int64(fault.Latency)) }
	case scenario.ActionCommitteeLoss:
		restore = h.link.Disconnect()
	case scenario.ActionKill, scenario.ActionPowerLoss:
		restore = h.link.Disconnect()
		h.reboot(nil)
	case scenario.ActionEmptyDisk:
		restore = h.link.Disconnect()
		h.reboot(new(store.Memory))
	case scenario.ActionStaleDisk:
		restore = h.link.Disconnect()
		h.reboot(h.getDiskCopy(fault.SnapshotRound))
	default: // a pause or a partition
		switch {
		case fault.Peer == scenario.PeerMeters:
			return func() {} // meters exchange no traffic
		case fault.OneWay:
			restore = h.link.PartitionUplink()
		default:
			restore = h.link.Partition()
		}
	}
	h.outageCount.Add(1)
	h.outageStartCount.Add(1)
	return func() {
		restore()
		h.outageCount.Add(-1)
	}
}

// disk is a meter's storage.
type disk struct {
	*store.Memory
	home   *home
	values *valueInterner
}

// Save implements [store.Store].
func (d disk) Save(name string, value []byte) error {
	time.Sleep(time.Duration(d.home.syncLatency.Load()))
	if name == "bundle" || name == "task" {
		d.SaveShared(name, d.values.intern(name, value))
		return nil
	}
	return d.Memory.Save(name, value)
}

// valueInterner lets all disks share one copy of equal public values.
type valueInterner struct{ latest sync.Map }

func (v *valueInterner) intern(name string, value []byte) []byte {
	if latest, ok := v.latest.Load(name); ok && bytes.Equal(latest.([]byte), value) {
		return latest.([]byte)
	}
	value = bytes.Clone(value)
	v.latest.Store(name, value)
	return value
}
