package httpapi

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// While no round can open, a meter that sends [protocol.IdleHeader] is spared its polls:
//
//   - Before a scheduled opening it sleeps, without a connection, until shortly before that time.
//   - During a pause the server holds its request for as long as it has waited so far, and answers at once when the
//     pause ends. An overloaded server has it sleep for a quarter of that time instead.
//
// journal/idle-traffic.md has the byte counts.
const (
	// A meter returns minOpeningLead to maxOpeningLead before a scheduled opening, which also covers the next-round schedule's time in transit.
	minOpeningLead = 5 * time.Second
	maxOpeningLead = 55 * time.Second
)

// ServeNextRoundSchedule is the handler of [control.RouteNextRoundSchedule].
func (b *DirectivePublisher) ServeNextRoundSchedule(ctx context.Context, call *Call) error {
	var nextRound control.NextRoundSchedule
	if err := call.ReadMessage(ctx, 64, &nextRound); err != nil {
		return err
	}
	b.updatePublication(func(p *publication) {
		if p.nextRound = (control.StoredNextRoundSchedule{NextRoundSchedule: nextRound, Time: time.Now()}); p.directive.Announcement.Phase == protocol.PhaseIdle {
			p.phaseStart = time.Now() // the time waited so far says nothing about the time to come
		}
	})
	return nil
}

// getNextRoundSchedule returns the zero value if the next-round schedule is of another round, or its round has opened.
func (p *publication) getNextRoundSchedule() control.NextRoundSchedule {
	if p.nextRound.NextRoundSchedule.UploadTime > 0 || p.directive.Announcement.Cursor != (protocol.Cursor{Round: p.nextRound.NextRoundSchedule.Round, Phase: protocol.PhaseIdle}) {
		return control.NextRoundSchedule{}
	}
	return p.nextRound.GetCurrent()
}

// awaitsTask reports whether the meter takes no part in the published task, and waits for the next.
func (a announcementPoll) awaitsTask(p *publication) bool {
	return a.target.Round.GetNumber() == 0 && a.target.Round.GetSequence() > p.directive.Announcement.Round.GetSequence()
}

func (a announcementPoll) isPaused(p *publication) bool {
	return a.awaitsTask(p) || p.getNextRoundSchedule().IsPaused
}

// getSequence returns the first task whose rounds need the meter.
func (a announcementPoll) getSequence(p *publication) uint32 {
	sequence := p.directive.Announcement.Round.GetSequence()
	if a.awaitsTask(p) {
		return sequence + 1
	}
	return sequence
}

// computeSleepTime returns how long the meter should stay away, or zero.
func (a announcementPoll) computeSleepTime(p *publication, isOverloaded bool) time.Duration {
	// The jitter keeps a fleet that began to wait together from returning together.
	addJitter := func(limit time.Duration) time.Duration { return limit - rand.N(limit/4) }
	switch openingDelay := p.getNextRoundSchedule().OpeningDelay; {
	case a.idleTime == 0:
	case isOverloaded && (a.awaitsTask(p) || a.isPaused(p) && a.idleTime/4 > protocol.BaseReturnLimit):
		return addJitter(min(max(a.idleTime/4, protocol.BaseReturnLimit), protocol.MaxIdleDelay))
	case !a.isPaused(p) && openingDelay > protocol.MinSleepTime:
		// A fleet that is too large for that time returns partly after the opening.
		return min(openingDelay-maxOpeningLead+rand.N(max(maxOpeningLead-minOpeningLead, p.rosterSpread)), addJitter(protocol.MaxIdleDelay))
	}
	return 0
}

// holdDuringPause holds the poll for as long as the meter has waited, or until the pause ends or the task file changes. The meter counts as
// sleeping until it sends a request or disconnects: a router on its path may have dropped so silent a connection.
func (b *DirectivePublisher) holdDuringPause(call *Call, poll announcementPoll, current *publication) error {
	conn, holdTime := getMeterConn(call.request), min(poll.idleTime, protocol.MaxIdleDelay)
	call.writer.Header().Set(protocol.WaitHeader, strconv.FormatInt(holdTime.Milliseconds(), 10))
	call.writer.WriteHeader(http.StatusProcessing)
	availability, forget := call.availability, b.sleeping.add(poll.getSequence(current), holdTime)
	onEnd := func(isClosed bool) {
		if isClosed || availability.Err() != nil {
			forget()
		} else {
			conn.onNextRequest = forget
			conn.onDisconnect.Store(&forget)
		}
	}
	taskDigest := current.directive.Announcement.TaskDigest
	return b.parkUntil(call, parkingOptions{duration: holdTime, interval: protocol.MaxWait, onEnd: onEnd}, func(p *publication) bool {
		return poll.isReached(p) || !poll.isPaused(p) || p.directive.Announcement.TaskDigest != taskDigest
	})
}

// sleepingMeters counts the meters that may miss the opening of a round, by the first task that needs them.
type sleepingMeters struct {
	mutex    sync.Mutex
	counters map[uint32]*returnCounter
}

// add counts a meter until delay has passed or forget is called.
func (s *sleepingMeters) add(sequence uint32, delay time.Duration) (forget func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.counters == nil {
		s.counters = map[uint32]*returnCounter{}
	}
	if s.counters[sequence] == nil {
		s.counters[sequence] = new(returnCounter)
	}
	counter, now := s.counters[sequence], time.Now()
	counter.add(now, delay)
	return sync.OnceFunc(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		counter.remove(now.Add(delay))
	})
}

// fillStatus adds the sleeping meters that the task with the given sequence needs, and the others, to status.
func (s *sleepingMeters) fillStatus(status *control.ReplicaStatus, sequence uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for firstSequence, counter := range s.counters {
		switch count := counter.count(now); {
		case count == 0:
			delete(s.counters, firstSequence)
		case firstSequence <= sequence:
			status.SleepingCount += count
			status.SleepTime = max(status.SleepTime, counter.getEnd().Sub(now))
		default:
			status.NextTaskSleepingCount += count
			status.NextTaskSleepTime = max(status.NextTaskSleepTime, counter.getEnd().Sub(now))
		}
	}
}
