package coordinator

import (
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// This file detects a shard that the other servers reach and its meters do not. Meters poll their shard until the result, and verifiers
// follow its records, so a working link shows as requests at some replica. journal/bugs/shard-link-outlasted-the-window.md has the options.

// maxRequestGap is the longest time between two polls of one meter.
const maxRequestGap = protocol.MaxWait + protocol.SilenceTimeout

// shardLink holds the leader's observations of one shard in the uploads.
type shardLink struct {
	requestCounts map[uint64]uint64 // by replica ID
	requestTime   time.Time         // of the last new request, or of the first observation
}

func (l *shardLink) observeReplicas(replicas []control.MemberStatus, now time.Time) {
	for index := range replicas {
		member := &replicas[index]
		if member.Error != "" {
			continue
		}
		if lastCount, isKnown := l.requestCounts[member.ID]; isKnown && member.RequestCount != lastCount && member.RequestCount > 0 {
			l.requestTime = now
		}
		l.requestCounts[member.ID] = member.RequestCount
	}
}

// shardLinkTracker finds the shard that lacks uploads and has had no request for the longest time.
type shardLinkTracker struct {
	links      map[string]*shardLink // by group name
	silentName string
	silentTime time.Duration // zero without such a shard
}

func (t *shardLinkTracker) observeShards(observed *observations) {
	if t.silentTime = 0; t.links == nil {
		t.links = map[string]*shardLink{}
	}
	for _, group := range observed.shards.available {
		link := t.links[group.Name]
		if link == nil {
			link = &shardLink{requestCounts: map[uint64]uint64{}, requestTime: observed.now}
			t.links[group.Name] = link
		}
		link.observeReplicas(group.Replicas, observed.now)
		lacksUploads := slices.ContainsFunc(group.Replicas, func(member control.MemberStatus) bool {
			return member.IsLeader && member.ReceiptCount < member.RosterCount
		})
		if silentTime := observed.now.Sub(link.requestTime); lacksUploads && silentTime > t.silentTime {
			t.silentName, t.silentTime = group.Name, silentTime
		}
	}
}
