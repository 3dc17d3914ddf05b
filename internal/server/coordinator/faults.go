package coordinator

import (
	"context"
	"slices"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// recordFaults adds the faults that a shard's replica has observed to the coordinator's list.
type recordFaults struct{ Faults control.MeterFaults }

func (r *recordFaults) Code(c *wire.Codec) { r.Faults.Code(c) }

func (r *recordFaults) Apply(s *State, _ []byte) error {
	s.faults, _ = s.mergeFaults(r.Faults...)
	return nil
}

// mergeFaults returns the list with further faults and without revoked meters, and whether it has an
// entry that is new.
func (s *State) mergeFaults(faults ...control.MeterFault) (merged control.MeterFaults, isChanged bool) {
	return s.omitRevoked(s.faults).Merge(s.omitRevoked(faults)...)
}

func (s *State) omitRevoked(faults control.MeterFaults) control.MeterFaults {
	return slices.DeleteFunc(slices.Clone(faults), func(fault control.MeterFault) bool {
		return s.task != nil && s.task.Revocations.Contains(fault.MeterID)
	})
}

// listFaults returns the proven faults and the suspicions of all meters that the published task does not revoke.
func (s *State) listFaults() control.MeterFaults {
	return s.omitRevoked(s.faults)
}

// collectFaults stores the faults that the replicas of a shard report, until ctx is done.
func (d *driver) collectFaults(ctx context.Context, shardIndex int) {
	storedRevisions := map[uint64]uint64{} // by member ID
	for ctx.Err() == nil {
		for _, member := range d.monitor.getGroup(control.FormatShardGroup(shardIndex)).Replicas {
			// After a failure the revision still differs, so the next pass tries again.
			if member.FaultRevision != 0 && member.FaultRevision != storedRevisions[member.ID] && d.storeFaults(ctx, &member) == nil {
				storedRevisions[member.ID] = member.FaultRevision
			}
		}
		waitForChange(ctx, nil, 4*pollInterval)
	}
}

func (d *driver) storeFaults(ctx context.Context, member *control.MemberStatus) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	faults, err := callReplica(ctx, d.monitor, member.Group, member.PeerAddress, func(ctx context.Context, path control.Group) (*control.MeterFaults, error) {
		return path.GetFaults(ctx)
	})
	if err != nil {
		return err
	}
	if _, isChanged := d.getState().mergeFaults(*faults...); !isChanged {
		return nil
	}
	return d.propose(ctx, &recordFaults{*faults}, nil)
}
