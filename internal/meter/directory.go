package meter

import (
	"bytes"
	"context"
	"slices"
	"time"

	"blindcohort/internal/client"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

// getLease returns the lease of the meter's task, which is empty if there is none. An expired lease
// still allows its addresses, since the meter needs them to fetch the next one.
func (m *Meter) getLease() *policy.Lease {
	if m.view.task == nil {
		return new(policy.Lease)
	}
	return &m.view.task.Lease
}

// setDirectory is the only writer of view.directory, from which every session of the meter takes the
// addresses that are not in Config.Servers. A server could otherwise probe the home's network, by
// naming a host in it and timing the meter's return.
func (m *Meter) setDirectory(announced *protocol.Directory) {
	m.view.directory, _ = announced.Restrict(m.getLease(), m.config.Servers)
	m.view.directoryErr = announced.CheckAllowed(m.getLease(), m.config.Servers)
}

// updateDirectory saves the allowed part of the announced directory, and moves to the meter's shard.
func (m *Meter) updateDirectory() error {
	previous := wire.Marshal(&m.view.directory)
	m.setDirectory(&m.announcement.Directory)
	m.shard.SetAddresses(m.listShardAddresses())
	m.updatePresenter()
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
	session := m.device.Client.NewSession(addresses)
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
