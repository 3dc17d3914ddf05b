package faults

import (
	"math/rand/v2"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/simulate/scenario"
)

var (
	allPhases = []scenario.Phase{
		scenario.PhaseModelFetch, scenario.PhaseKeyRotation, scenario.PhaseUpload, scenario.PhaseUpload,
		scenario.PhaseClose, scenario.PhaseDecrypt, scenario.PhasePublish,
	}
	serverActions = []scenario.Action{
		scenario.ActionKill, scenario.ActionPause, scenario.ActionPartition, scenario.ActionPowerLoss, scenario.ActionSlowDisk,
	}
	keyHolderActions = []scenario.Action{
		scenario.ActionCommitteeLoss, scenario.ActionPause, scenario.ActionPartition, scenario.ActionPowerLoss,
	}
	singleTargets = []scenario.TargetKind{scenario.TargetLeader, scenario.TargetBusiest, scenario.TargetRandom}
	serverTargets = append([]scenario.TargetKind{scenario.TargetLeader, scenario.TargetMinority, scenario.TargetAllServers}, singleTargets...)
)

// DrawRandom returns faults for every round, as a function of seed: one or two of servers, in half of
// the rounds one of key holders, and in two thirds of those without a lost disk a cut link. All of them end, so
// every round must still be published. A round in which a server loses its disk has no other server fault, since
// a second loss in the same group could destroy a majority.
func DrawRandom(seed uint64, roundCount int) []scenario.Fault {
	const stream = 2
	random := rand.New(rand.NewPCG(seed, stream))
	var faults []scenario.Fault
	for round := 1; round <= roundCount; round++ {
		if random.IntN(4) == 0 {
			fault := drawFault(random, round, []scenario.Action{scenario.ActionEmptyDisk, scenario.ActionStaleDisk})
			fault.Target.Kind, fault.SnapshotRound = drawElement(random, singleTargets), max(round-random.IntN(3), 1)
			faults = append(faults, fault)
		} else {
			first := drawFault(random, round, serverActions)
			first.Target.Kind = drawElement(random, serverTargets)
			// replica:N exists even while every server has a fault.
			second := drawFault(random, round, serverActions)
			second.Target = scenario.Target{Kind: scenario.TargetReplica, ReplicaIndex: random.IntN(3)}
			faults = append(faults, []scenario.Fault{first, second}[:1+random.IntN(2)]...)
		}
		if random.IntN(2) == 0 {
			fault := drawFault(random, round, keyHolderActions)
			fault.Target = scenario.Target{Kind: scenario.TargetKeyHolders, Fraction: drawElement(random, []float64{0.1, 0.3, 0.4, 0.7, 1})}
			faults = append(faults, fault)
		}
	}
	return append(faults, drawLinkFaults(seed, faults, roundCount)...)
}

// drawLinkFaults cuts links in the rounds in which no server loses its disk. Most start at the coordinator's
// leader, which alone talks to other groups.
func drawLinkFaults(seed uint64, others []scenario.Fault, roundCount int) (faults []scenario.Fault) {
	const stream = 3
	var (
		random            = rand.New(rand.NewPCG(seed, stream))
		coordinatorLeader = scenario.Target{Kind: scenario.TargetGroupLeader, Group: control.CoordinatorGroup}
		hasLostDisk       = map[int]bool{}
	)
	for _, other := range others {
		hasLostDisk[other.Round] = hasLostDisk[other.Round] || LosesDisk(other)
	}
	for round := 1; round <= roundCount; round++ {
		if hasLostDisk[round] || random.IntN(3) == 0 {
			continue
		}
		fault := drawFault(random, round, []scenario.Action{scenario.ActionCutLink})
		fault.Duration *= 4 // beyond the timeouts after which a server looks for another path
		fault.Target = drawElement(random, []scenario.Target{coordinatorLeader, coordinatorLeader, {Kind: scenario.TargetReplica, ReplicaIndex: random.IntN(3)}})
		fault.LinkPeer = scenario.Target{Kind: scenario.TargetReplica}
		if random.IntN(2) == 0 {
			fault.Target, fault.LinkPeer = fault.LinkPeer, fault.Target
		}
		fault.OneWay, fault.IsBetweenMachines = random.IntN(2) == 0, random.IntN(2) == 0
		faults = append(faults, fault)
	}
	return faults
}

func drawFault(random *rand.Rand, round int, actions []scenario.Action) scenario.Fault {
	fault := scenario.Fault{
		Round:    round,
		Phase:    drawElement(random, allPhases),
		Progress: 0.7 * random.Float64(),
		Duration: time.Duration(100+random.IntN(2400)) * time.Millisecond,
		Action:   drawElement(random, actions),
	}
	switch fault.Action {
	case scenario.ActionPartition:
		fault.Peer = drawElement(random, []scenario.Peer{scenario.PeerServers, scenario.PeerMeters, scenario.PeerAll})
		fault.OneWay = random.IntN(3) == 0
	case scenario.ActionSlowDisk:
		fault.Latency = time.Duration(10+random.IntN(290)) * time.Millisecond
	default:
	}
	return fault
}

func drawElement[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }
