package meter

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// getLease returns the lease of the newest task, accepted or not, which is empty if there is none. An expired lease
// still allows its addresses, since the meter needs them to fetch the next one.
func (m *Meter) getLease() *policy.Lease {
	if task := m.getNewestTask(); task != nil {
		return &task.Lease
	}
	return new(policy.Lease)
}

func (m *Meter) getNewestTask() *policy.Task {
	return selectNewestTask(m.view.task, m.view.newestRefusedTask)
}

// selectNewestTask returns the refused task if it succeeds the accepted one, or else the latter, which may be nil.
func selectNewestTask(accepted, refused *policy.Task) *policy.Task {
	if accepted == nil || refused != nil && protocol.CheckTaskSuccession(accepted, refused) == nil {
		return refused
	}
	return accepted
}

// saveRefusedTask adopts the lease of a verified task that excludes the meter, unless the meter knows of a newer
// lease or keyring, from another task or from its credential.
func (m *Meter) saveRefusedTask(task *policy.Task, encoded encodedValue) error {
	newest := m.getNewestTask()
	if task.Revocations.Sequence < m.config.Credential.MinRevocationSequence || m.checkKeyring(task) != nil ||
		newest != nil && (newest.ComputeDigest() == task.ComputeDigest() || cmp.Or(protocol.CheckTaskReplacement(newest, task), protocol.CheckTaskDescentAtMeter(newest, task)) != nil) {
		return nil //nolint:nilerr // the caller reports the refusal
	}
	if err := store.Save(m.config.Store, refusedTaskName, &encoded); err != nil {
		return err
	}
	m.view.newestRefusedTask = task
	return nil
}

func (m *Meter) loadRefusedTask() error {
	var encoded encodedValue
	isStored, err := store.Load(m.config.Store, refusedTaskName, &encoded)
	if errors.Is(err, store.ErrDamaged) {
		return nil // The configured servers announce it again.
	} else if err == nil && isStored {
		m.view.newestRefusedTask, err = m.config.Cache.verifyTask(encoded, m.config.Trust.GetKey())
	}
	return err
}

// hasOtherDirectory reports whether [Meter.saveDirectory] would change the meter's addresses for announcement.
func (m *Meter) hasOtherDirectory(announcement *protocol.Announcement) bool {
	allowed, _ := announcement.Directory.Restrict(m.getLease(), m.config.Servers)
	return !bytes.Equal(wire.Marshal(&allowed), wire.Marshal(&m.view.directory))
}

// setDirectory is the only writer of view.directory, from which every session of the meter takes the
// addresses that are not in Config.Servers. A server could otherwise probe the home's network, by
// naming a host in it and timing the meter's return.
func (m *Meter) setDirectory(announced *protocol.Directory) {
	m.view.directory, _ = announced.Restrict(m.getLease(), m.config.Servers)
	m.view.directoryErr = announced.CheckAllowed(m.getLease(), m.config.Servers)
}

// saveDirectory saves the allowed part of the announced directory, and moves to the meter's shard.
func (m *Meter) saveDirectory(announced *protocol.Directory) error {
	previous := wire.Marshal(&m.view.directory)
	m.setDirectory(announced)
	m.shard.SetAddresses(m.listRequestAddresses())
	if bytes.Equal(previous, wire.Marshal(&m.view.directory)) {
		return nil
	}
	return store.Save(m.config.Store, directoryName, &m.view.directory)
}

func (m *Meter) findShardIndex() int {
	return protocol.AssignPartition(m.config.Credential.MeterID, len(m.view.directory.Shards))
}

// listShardAddresses returns the meter's shard, or the configured servers if it has no usable directory.
func (m *Meter) listShardAddresses() []string {
	if !m.view.directory.IsComplete() {
		return m.config.Servers
	}
	return m.view.directory.Shards[m.findShardIndex()]
}

// alternateAddresses moves a meter that reaches none of its addresses from its shard to the other servers, or back. The
// directory is not signed, and may be false or outdated; or the shard may return while the other servers are gone.
// Every second fallback adds the lease's remaining addresses, which may be the only live ones, or silent ones that delay the others.
func (m *Meter) alternateAddresses() {
	shard, fallback := m.listShardAddresses(), slices.Concat(m.config.Servers, m.view.directory.Coordinator)
	extended := slices.Concat(fallback, slices.DeleteFunc(slices.Clone(m.getLease().Addresses), func(address string) bool {
		return slices.Contains(fallback, address) || slices.Contains(shard, address)
	}))
	current := m.shard.GetAddresses()
	// Without a directory, the first two lists can be equal.
	if slices.Equal(current, extended) || slices.Equal(current, fallback) && !slices.Equal(current, shard) {
		m.shard.SetAddresses(shard)
	} else if m.fallbackCount++; m.fallbackCount%2 == 0 {
		m.shard.SetAddresses(extended)
	} else {
		m.shard.SetAddresses(fallback)
	}
}

// directoryTimeout leaves time for a silent replica of the coordinator.
const directoryTimeout = 15 * time.Second

// hasShardMoved reports whether the coordinator answers, and lists none of addresses as a shard's. A meter whose
// shard is only down keeps waiting, and so stays in its round.
func (m *Meter) hasShardMoved(ctx context.Context, addresses []string) bool {
	if !m.view.directory.IsComplete() {
		return false
	}
	announcement := m.probeAnnouncement(ctx, m.view.directory.Coordinator)
	return announcement != nil && !hasShardAddress(&announcement.Directory, addresses)
}

// probeAnnouncement returns the announcement of one of addresses, or nil if none sends a complete one within directoryTimeout.
func (m *Meter) probeAnnouncement(ctx context.Context, addresses []string) *protocol.Announcement {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	session := m.shard.NewProbeSession(addresses)
	defer session.Close()
	var announcement protocol.Announcement
	request := client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{m.view.version, protocol.PhaseIdle}, OnIdle: m.getIdleHandler()}
	if session.Fetch(ctx, request, &announcement) != nil || !announcement.Directory.IsComplete() {
		return nil
	}
	return &announcement
}

// hasShardAddress reports whether directory lists any of addresses as a shard's.
func hasShardAddress(directory *protocol.Directory, addresses []string) bool {
	return slices.ContainsFunc(slices.Concat(directory.Shards...), func(address string) bool { return slices.Contains(addresses, address) })
}
