package scenario

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"blindcohort/internal/protocol/control"
)

// Fault is an action on a target. It starts Delay after Phase of Round
// reaches Progress.
type Fault struct {
	Round     int
	Phase     Phase
	Progress  float64
	Delay     time.Duration
	Permanent bool          // duration_s is absent
	Duration  time.Duration // 0 if Permanent
	Action    Action
	Target    Target

	Peer              Peer          // only with ActionPartition
	LinkPeer          Target        // only with ActionCutLink: the other end
	IsBetweenMachines bool          // only with ActionCutLink: each end is the replica with its ID in every group
	OneWay            bool          // with ActionPartition or ActionCutLink: drops only what the target sends
	SnapshotRound     int           // only with ActionStaleDisk; at most Round
	Latency           time.Duration // only with ActionSlowDisk: per fsync
	BytesPerS         float64       // only with ActionSlowLink: in each direction
}

// BytesPerKbit converts the unit of the rate keys.
const BytesPerKbit = 1000.0 / 8

// Phase is the part of a round that triggers a fault.
type Phase string

// The values of the phase key.
const (
	PhaseKeyRotation Phase = "key_rotation"
	PhaseModelFetch  Phase = "model_fetch"
	PhaseUpload      Phase = "upload"
	PhaseClose       Phase = "close"
	PhaseDecrypt     Phase = "decrypt"
	PhasePublish     Phase = "publish"
)

// Action is what a fault does to its target.
type Action string

// The values of the action key.
const (
	ActionKill          Action = "kill"
	ActionPause         Action = "pause"
	ActionPartition     Action = "partition"
	ActionCutLink       Action = "cut_link"
	ActionPowerLoss     Action = "power_loss"
	ActionEmptyDisk     Action = "empty_disk"
	ActionStaleDisk     Action = "stale_disk"
	ActionSlowDisk      Action = "slow_disk"
	ActionSlowLink      Action = "slow_link"
	ActionCommitteeLoss Action = "committee_loss"
)

// Peer is the other side of a partition.
type Peer string

// The values of the peer key.
const (
	PeerServers Peer = "servers"
	PeerMeters  Peer = "meters"
	PeerAll     Peer = "all"
)

// TargetKind is the value of the target key, with placeholders for its index, group and ID.
type TargetKind string

// The kinds of target.
const (
	TargetLeader      TargetKind = "server:leader"
	TargetBusiest     TargetKind = "server:busiest"
	TargetRandom      TargetKind = "server:random"
	TargetMinority    TargetKind = "server:minority"
	TargetAllServers  TargetKind = "server:all"
	TargetReplica     TargetKind = "replica:N"
	TargetGroupLeader TargetKind = "leader:GROUP"
	TargetMember      TargetKind = "member:GROUP.ID"
	TargetKeyHolders  TargetKind = "key_holders"
	TargetMeters      TargetKind = "meters"
)

// Target selects the servers or meters that a fault affects.
type Target struct {
	Kind TargetKind
	// ReplicaIndex is the N of TargetReplica; 0 is the leader.
	ReplicaIndex int
	// Group applies to TargetGroupLeader and TargetMember, and MemberID to the latter.
	Group    string
	MemberID uint64
	// Fraction applies to TargetMeters, and to TargetKeyHolders unless
	// QuorumMinusOne is true.
	Fraction float64
	// QuorumMinusOne selects key holders until one fewer than a quorum remains.
	QuorumMinusOne bool
	// IDRange applies to TargetMeters.
	IDRange IDRange
}

// IsServer reports whether the target consists of servers.
func (t Target) IsServer() bool { return t.Kind != TargetKeyHolders && t.Kind != TargetMeters }

func (t Target) isOneServer() bool {
	return t.IsServer() && t.Kind != TargetMinority && t.Kind != TargetAllServers
}

// CountKeyHolders returns how many members a TargetKeyHolders selects from a
// committee of committeeSize, in a phase that requires quorum members.
func (t Target) CountKeyHolders(committeeSize, quorum int) int {
	if t.QuorumMinusOne {
		return committeeSize - (quorum - 1)
	}
	const roundingError = 1e-9 // 0.29 * 100 is 28.999999999999996
	return int(t.Fraction*float64(committeeSize) + roundingError)
}

// String returns the value of the target key.
func (t Target) String() string {
	return strings.NewReplacer("N", strconv.Itoa(t.ReplicaIndex), "GROUP", t.Group, "ID", strconv.FormatUint(t.MemberID, 10)).Replace(string(t.Kind))
}

var (
	rateType   = newNumberType(0.001, maxNumber)
	phaseType  = newEnumType(PhaseKeyRotation, PhaseModelFetch, PhaseUpload, PhaseClose, PhaseDecrypt, PhasePublish)
	actionType = newEnumType(ActionKill, ActionPause, ActionPartition, ActionCutLink, ActionPowerLoss,
		ActionEmptyDisk, ActionStaleDisk, ActionSlowDisk, ActionSlowLink, ActionCommitteeLoss)
	targetKindType = newEnumType(TargetLeader, TargetBusiest, TargetRandom, TargetMinority,
		TargetAllServers, TargetReplica, TargetGroupLeader, TargetMember, TargetKeyHolders, TargetMeters)
	targetType = valueType[Target]{targetKindType.description, convertTarget}
)

func convertTarget(value any) (Target, bool) {
	name, _ := value.(string)
	switch prefix, suffix, _ := strings.Cut(name, ":"); prefix {
	case "replica":
		index, err := strconv.ParseUint(suffix, 10, 16)
		return Target{Kind: TargetReplica, ReplicaIndex: int(index)}, err == nil
	case "leader":
		return Target{Kind: TargetGroupLeader, Group: suffix}, isGroupName(suffix)
	case "member":
		group, digits, _ := strings.Cut(suffix, ".")
		id, err := strconv.ParseUint(digits, 10, 64)
		return Target{Kind: TargetMember, Group: group, MemberID: id}, err == nil && isGroupName(group)
	}
	kind, ok := targetKindType.convert(value)
	return Target{Kind: kind}, ok
}

func isGroupName(name string) bool {
	_, isShard := control.ParseShardGroup(name)
	return isShard || name == control.CoordinatorGroup
}

func (s *Scenario) readFault(t *table) Fault {
	t.requireKeys("round", "phase", "action")
	fault := Fault{
		Round:     readValue(t, "round", newIntegerType(1, s.RoundCount), 1),
		Phase:     readValue(t, "phase", phaseType, PhaseUpload),
		Progress:  readValue(t, "progress", fractionType, 0),
		Delay:     readValue(t, "delay_s", secondsType, 0),
		Permanent: !t.hasKey("duration_s"),
		Duration:  readValue(t, "duration_s", secondsType, 0),
		Action:    readValue(t, "action", actionType, ActionKill),
	}
	fault.Target = s.readTarget(t, fault.Action)

	t.restrictKeys(fault.Action == ActionPartition || fault.Action == ActionCutLink, `action = "partition" or "cut_link"`, "peer", "one_way")
	t.restrictKeys(fault.Action == ActionCutLink, `action = "cut_link"`, "between")
	t.restrictKeys(fault.Action == ActionStaleDisk, `action = "stale_disk"`, "snapshot_round")
	t.restrictKeys(fault.Action == ActionSlowDisk, `action = "slow_disk"`, "latency_ms")
	t.restrictKeys(fault.Action == ActionSlowLink, `action = "slow_link"`, "rate_kbit_s")
	switch fault.Action {
	case ActionPartition:
		fault.Peer = readValue(t, "peer", newEnumType(PeerServers, PeerMeters, PeerAll), PeerAll)
		fault.OneWay = readValue(t, "one_way", booleanType, false)
	case ActionCutLink:
		t.requireKeys("peer")
		fault.LinkPeer = s.readTargetValue(t, "peer", Target{Kind: TargetRandom})
		fault.IsBetweenMachines = readValue(t, "between", newEnumType("servers", "machines"), "servers") == "machines"
		fault.OneWay = readValue(t, "one_way", booleanType, false)
		if !fault.Target.isOneServer() {
			t.rejectKey("target", `action = "cut_link" requires one server`)
		} else if !fault.LinkPeer.isOneServer() {
			t.rejectKey("peer", `action = "cut_link" requires one server`)
		}
	case ActionStaleDisk:
		t.requireKeys("snapshot_round")
		fault.SnapshotRound = readValue(t, "snapshot_round", newIntegerType(1, fault.Round), 1)
	case ActionSlowDisk:
		t.requireKeys("latency_ms")
		fault.Latency = readValue(t, "latency_ms", millisecondsType, 0)
	case ActionSlowLink:
		t.requireKeys("rate_kbit_s")
		fault.BytesPerS = readValue(t, "rate_kbit_s", rateType, 0) * BytesPerKbit
		if !fault.Target.IsServer() {
			t.rejectKey("target", `action = "slow_link" requires a server; [[links]] sets the rates of meters`)
		}
	default: // the other actions have no keys of their own
	}
	return fault
}

func (s *Scenario) readTargetValue(t *table, key string, defaultValue Target) Target {
	target := readValue(t, key, targetType, defaultValue)
	if replicaCount := cmp.Or(s.ReplicaCount, maxReplicaCount); target.ReplicaIndex >= replicaCount {
		t.rejectKey(key, "expected a replica index from 0 (the leader) to %d", replicaCount-1)
	}
	return target
}

func (s *Scenario) readTarget(t *table, action Action) Target {
	target := s.readTargetValue(t, "target", Target{Kind: TargetKeyHolders})
	if action != ActionCommitteeLoss {
		t.requireKeys("target")
	} else if target.Kind != TargetKeyHolders {
		t.rejectKey("target", `action = "committee_loss" requires "key_holders"`)
	}

	t.restrictKeys(!target.IsServer(), `target = "key_holders" or "meters"`, "fraction")
	t.restrictKeys(target.Kind == TargetKeyHolders, `target = "key_holders"`, "remaining")
	t.restrictKeys(target.Kind == TargetMeters, `target = "meters"`, "id_range")
	target.IDRange = readValue(t, "id_range", newIDRangeType(s.CountMeters()), AllIDs)
	target.QuorumMinusOne = readValue(t, "remaining", newEnumType("quorum_minus_one"), "") != ""
	if target.QuorumMinusOne && t.hasKey("fraction") {
		t.rejectKey("remaining", "cannot be combined with fraction")
	}
	if !target.IsServer() && !target.QuorumMinusOne {
		target.Fraction = readValue(t, "fraction", fractionType, 1)
	}
	return target
}
