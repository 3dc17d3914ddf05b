package meter

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"blindcohort/internal/client"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

// Names of the stored values. The key holder's state has its own.
const (
	ledgerName    = "ledger"
	directoryName = "directory"
	taskName      = "task"
	bundleName    = "bundle"
)

const (
	maxTaskSize   = 1 << 20
	maxBundleSize = 4 << 20
)

// view is the meter's durable copy of public data. The task and the version never move backward.
type view struct {
	directory protocol.Directory
	task      *policy.Task
	version   protocol.RoundID // of the newest bundle saved
	bundle    *verifiedBundle  // nil if that bundle belongs to an earlier task
}

// encodedValue is a value that the meter stores as it received it.
type encodedValue []byte

func (v *encodedValue) Code(c *wire.Codec) { c.Bytes((*[]byte)(v)) }

func (m *Meter) loadView() error {
	var task, bundle encodedValue
	_, directoryErr := store.Load(m.config.Store, directoryName, &m.view.directory)
	hasTask, taskErr := store.Load(m.config.Store, taskName, &task)
	hasBundle, bundleErr := store.Load(m.config.Store, bundleName, &bundle)
	err := errors.Join(directoryErr, taskErr, bundleErr)
	if err == nil && hasTask {
		m.view.task, err = m.config.Cache.verifyTask(task, m.config.Trust.Key())
	}
	if err == nil && hasBundle {
		_, err = wire.UnmarshalPrefix(bundle, &m.view.version)
	}
	if err == nil && hasTask && hasBundle && m.view.version.Sequence() == m.view.task.Policy.Sequence {
		m.view.bundle, err = m.config.Cache.verifyBundle(&m.view.task.Policy, bundle)
	}
	return err
}

func (m *Meter) findShardIndex() int {
	return protocol.AssignPartition(m.config.Credential.MeterID, len(m.view.directory.Shards))
}

// listShardAddresses returns the meter's shard, or the configured servers if it has no directory.
func (m *Meter) listShardAddresses() []string {
	if !m.view.directory.IsComplete() {
		return m.config.Servers
	}
	return m.view.directory.Shards[m.findShardIndex()]
}

// waitForCursor waits until a replica announces target or a later cursor. It never accepts a cursor
// before the last one, so a stale replica cannot move the meter backward.
func (m *Meter) waitForCursor(ctx context.Context, target protocol.Cursor) error {
	for _, floor := range []protocol.Cursor{m.announcement.Cursor, {Round: m.view.version}} {
		if target.IsBefore(floor) {
			target = floor
		}
	}
	var announcement protocol.Announcement
	request := client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{target.Round, target.Phase}}
	if err := m.shard.Poll(ctx, request, &announcement, func() bool { return !announcement.IsBefore(target) }); err != nil {
		return err
	}
	if !announcement.Directory.IsComplete() {
		return errors.New("the announced directory has a group without addresses")
	}
	m.announcement = announcement
	return nil
}

// synchronize waits for target and brings the view to the announced round.
func (m *Meter) synchronize(ctx context.Context, target protocol.Cursor) error {
	for {
		if err := m.waitForCursor(ctx, target); err != nil {
			return err
		}
		err := errors.Join(m.updateDirectory(), m.updateTask(ctx))
		if err == nil {
			err = m.updateBundle(ctx)
		}
		if err != nil {
			// The announcement is not signed. Forget it, so that a false one has no lasting effect.
			m.announcement = protocol.Announcement{}
			m.shard.SwitchReplica()
			return err
		}
		if m.view.version == m.announcement.Round {
			if m.view.bundle == nil || m.view.task.Digest() != m.announcement.TaskDigest {
				return fmt.Errorf("the task announced for round %v is not the newest that the meter has seen", m.announcement.Round)
			}
			return nil
		}
	}
}

func (m *Meter) updateDirectory() error {
	directory := m.announcement.Directory
	if !bytes.Equal(wire.Marshal(&directory), wire.Marshal(&m.view.directory)) {
		if err := store.Save(m.config.Store, directoryName, &directory); err != nil {
			return err
		}
		m.view.directory = directory
	}
	m.shard.SetAddresses(m.listShardAddresses())
	return nil
}

func (m *Meter) updateTask(ctx context.Context) error {
	current := m.view.task
	if current != nil && current.Digest() == m.announcement.TaskDigest {
		return nil
	}
	encoded, err := m.shard.Send(ctx, client.Request{Route: protocol.RouteTask, Arguments: []any{m.announcement.Round}, MaxResponseSize: maxTaskSize})
	if err != nil {
		return err
	}
	task, err := m.config.Cache.verifyTask(encoded, m.config.Trust.Key())
	if err != nil {
		return err
	}
	if current != nil {
		if err := protocol.CheckTaskSuccession(current, task); err != nil {
			return fmt.Errorf("refusing the task: %w", err)
		}
	}
	if err := store.Save(m.config.Store, taskName, (*encodedValue)(&encoded)); err != nil {
		return err
	}
	if m.view.task = task; m.view.version.Sequence() != task.Policy.Sequence {
		m.view.bundle = nil
	}
	return nil
}

// updateBundle fetches a newer bundle if one is announced, and saves it before anything uses it.
func (m *Meter) updateBundle(ctx context.Context) error {
	if m.view.version >= m.announcement.Round {
		return nil
	}
	request := client.Request{Route: protocol.RouteBundle, Arguments: []any{m.announcement.Round - 1}, MaxResponseSize: maxBundleSize}
	encoded, err := m.shard.Send(ctx, request)
	if err != nil {
		return err
	}
	bundle, err := m.config.Cache.verifyBundle(&m.view.task.Policy, encoded)
	if err != nil {
		return err
	}
	if bundle.Version <= m.view.version {
		return fmt.Errorf("refusing bundle version %v: the meter already has %v", bundle.Version, m.view.version)
	}
	if err := store.Save(m.config.Store, bundleName, (*encodedValue)(&encoded)); err != nil {
		return err
	}
	m.view.version, m.view.bundle = bundle.Version, bundle
	if m.config.OnBundle != nil {
		m.config.OnBundle(m.view.task, &bundle.Bundle)
	}
	return nil
}
