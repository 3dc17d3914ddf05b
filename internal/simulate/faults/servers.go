package faults

import (
	"cmp"
	"fmt"
	"slices"

	"blindcohort/internal/simulate/scenario"
	"blindcohort/internal/simulate/servers"
)

// selectServers resolves a fault's target. Targets of one server avoid those that already have a fault.
func (i *Injector) selectServers(target scenario.Target, phase scenario.Phase) []*servers.Server {
	healthy := listHealthy(i.Cluster.ListServers())
	switch target.Kind {
	case scenario.TargetAllServers:
		return i.Cluster.ListServers()
	case scenario.TargetMinority:
		var minority []*servers.Server
		for _, group := range i.Cluster.Groups {
			candidates := sortLeaderFirst(listHealthy(group))
			minority = append(minority, candidates[:max(len(candidates)-(len(group)/2+1), 0)]...)
		}
		return minority
	case scenario.TargetReplica:
		if i.round.replicas == nil {
			i.round.replicas = sortLeaderFirst(i.findBusiestShard())
		}
		return selectOne(i.round.replicas, target.ReplicaIndex)
	case scenario.TargetLeader:
		group := i.Cluster.Groups[0]
		if phase == scenario.PhaseModelFetch || phase == scenario.PhaseUpload || phase == scenario.PhaseClose {
			group = i.findBusiestShard()
		}
		return selectOne(sortLeaderFirst(listHealthy(group)), 0)
	case scenario.TargetGroupLeader, scenario.TargetMember:
		return selectNamed(i.Cluster, target)
	case scenario.TargetBusiest:
		slices.SortStableFunc(healthy, func(a, b *servers.Server) int { return cmp.Compare(i.countRequests(b), i.countRequests(a)) })
		return selectOne(healthy, 0)
	default:
		return selectOne(healthy, i.random.IntN(max(len(healthy), 1)))
	}
}

// selectNamed resolves a target that names its group. It returns nil if the cluster has no such server.
func selectNamed(cluster *servers.Cluster, target scenario.Target) []*servers.Server {
	group := cluster.FindGroup(target.Group)
	if target.Kind == scenario.TargetGroupLeader {
		return selectOne(sortLeaderFirst(group), 0)
	}
	return slices.DeleteFunc(slices.Clone(group), func(s *servers.Server) bool { return s.ID != target.MemberID })
}

// CheckTargets returns an error if a fault names a group or a server that the cluster lacks.
func CheckTargets(faults []scenario.Fault, cluster *servers.Cluster) error {
	for index, fault := range faults {
		for _, target := range []scenario.Target{fault.Target, fault.LinkPeer} {
			if target.Group != "" && len(selectNamed(cluster, target)) == 0 {
				return fmt.Errorf("faults[%d] names %v, but the cluster has %d shards of %d replicas", index, target, len(cluster.Groups)-1, len(cluster.Groups[0]))
			}
		}
	}
	return nil
}

func selectOne(candidates []*servers.Server, index int) []*servers.Server {
	if index >= len(candidates) {
		return nil
	}
	return candidates[index : index+1]
}

func listHealthy(candidates []*servers.Server) []*servers.Server {
	return slices.DeleteFunc(slices.Clone(candidates), func(s *servers.Server) bool {
		isFaulty, _ := s.DescribeFaults()
		return isFaulty
	})
}

// sortLeaderFirst returns the members by descending term in which they last claimed to lead.
func sortLeaderFirst(group []*servers.Server) []*servers.Server {
	terms := map[*servers.Server]uint64{}
	for _, s := range group {
		if observed := s.GetObservation(); observed.IsLeader {
			terms[s] = observed.Term
		}
	}
	return slices.SortedStableFunc(slices.Values(group), func(a, b *servers.Server) int { return cmp.Compare(terms[b], terms[a]) })
}

// countRequests returns how many requests of meters the servers have had in this round.
func (i *Injector) countRequests(group ...*servers.Server) (count uint64) {
	for _, s := range group {
		count += s.GetObservation().TotalRequestCount - i.round.requestCounts[s]
	}
	return count
}

func (i *Injector) findBusiestShard() []*servers.Server {
	return slices.MaxFunc(i.Cluster.Groups[1:], func(a, b []*servers.Server) int { return cmp.Compare(i.countRequests(a...), i.countRequests(b...)) })
}
