package faults

import (
	"errors"
	"slices"

	"blindcohort/internal/simulate/faultserver"
	"blindcohort/internal/simulate/servers"
)

// selectLink resolves the two ends of a cut_link fault. If both are one server or machine, the peer
// becomes the next replica of its group. It returns no servers if an end has none.
func (i *Injector) selectLink(f *fault) (targets, peers []*servers.Server) {
	targets, peers = i.selectServers(f.Target, f.Phase), i.selectServers(f.LinkPeer, f.Phase)
	if len(targets) == 0 || len(peers) == 0 {
		return nil, nil
	}
	target, peer := targets[0], peers[0]
	listEnd := func(s *servers.Server) []*servers.Server {
		for _, machine := range i.Cluster.ListMachines() {
			if f.IsBetweenMachines && slices.Contains(machine, s) {
				return machine
			}
		}
		return []*servers.Server{s}
	}
	if slices.Contains(listEnd(target), peer) {
		group := i.Cluster.FindGroup(peer.Group)
		peer = group[(slices.Index(group, peer)+1)%len(group)]
	}
	return listEnd(target), listEnd(peer)
}

// applyCut cuts or restores the fault's links. Each end filters the connections that it dials.
func (f *fault) applyCut(isStart bool) (err error) {
	targetOutage, peerOutage := faultserver.OutageBoth, faultserver.OutageBoth
	if !isStart {
		targetOutage, peerOutage = faultserver.OutageNone, faultserver.OutageNone
	} else if f.OneWay {
		targetOutage, peerOutage = faultserver.OutageOutbound, faultserver.OutageInbound
	}
	for _, s := range f.servers {
		err = errors.Join(err, s.SetCut(f.index, f.linkPeers, targetOutage))
	}
	for _, s := range f.linkPeers {
		err = errors.Join(err, s.SetCut(f.index, f.servers, peerOutage))
	}
	return err
}
