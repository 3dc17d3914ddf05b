package load

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"blindcohort/internal/meter/device"
)

// priority orders computations, the most urgent first. Real meters each have a processor, so a shared one
// must first do the work that others wait for.
type priority int

const (
	priorityCommittee priority = iota // key holders and verifiers, for which every meter waits
	priorityProof                     // a server waits for each step, and finished uploads free memory
	priorityCheckIn                   // key generation waits for the roster
	priorityTraining                  // fills the time of key generation
	priorityEncryption
	priorityCount
)

// choosePriority returns the priority of a meter's activity. A key holder starts only after it has trained.
func choosePriority(activity device.Activity, hasTicket bool) priority {
	switch {
	case activity == device.HoldKey || activity == device.VerifyRange || activity == device.Train && hasTicket:
		return priorityCommittee
	case activity == device.HashHeader:
		return priorityCheckIn
	case activity == device.Train:
		return priorityTraining
	case activity == device.Encrypt:
		return priorityEncryption
	}
	return priorityProof
}

// scheduler runs computations on one goroutine per core, by priority and then in order. A worker goes from one
// to the next without sleeping, so the kernel need not wake a core for it, and only workers grow large stacks.
type scheduler struct {
	mutex            sync.Mutex
	freeCount        int
	queues           [priorityCount][]func()
	hasCheckInWorker bool // see runCheckIns

	turn sync.Mutex // see waitForTurn
}

func newScheduler(coreCount int) *scheduler { return &scheduler{freeCount: coreCount} }

// run calls work once a core is free, unless ctx is done by then. It returns the time until work started,
// and its CPU time.
func (s *scheduler) run(ctx context.Context, level priority, work func() error) (queueTime, cpuTime time.Duration, err error) {
	done, submitTime := make(chan struct{}), time.Now()
	s.submitJob(level, func() {
		defer close(done)
		if queueTime, err = time.Since(submitTime), context.Cause(ctx); err == nil {
			cpuTime = measureCPUTime(func() { err = work() })
		}
	})
	<-done
	return queueTime, cpuTime, err
}

func (s *scheduler) submitJob(level priority, job func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeCount == 0 {
		if s.queues[level] = append(s.queues[level], job); level == priorityCheckIn && !s.hasCheckInWorker {
			s.hasCheckInWorker = true
			go s.runCheckIns()
		}
		return
	}
	s.freeCount--
	go func() {
		for ; job != nil; job = s.takeJob() {
			job()
		}
	}()
}

// takeJob returns the next job, or else frees the caller's core and returns nil.
func (s *scheduler) takeJob() func() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for level := range priorityCount {
		if job := s.popJobLocked(level); job != nil {
			return job
		}
	}
	s.freeCount++
	return nil
}

func (s *scheduler) popJobLocked(level priority) (job func()) {
	if queue := s.queues[level]; len(queue) > 0 {
		job, queue[0], s.queues[level] = queue[0], nil, queue[1:]
	}
	return job
}

// runCheckIns is one further worker, until no check-in is queued. Dealers can occupy every core for many seconds
// on a busy machine, and the servers would take the meters behind them for dropouts.
func (s *scheduler) runCheckIns() {
	for {
		s.mutex.Lock()
		job := s.popJobLocked(priorityCheckIn)
		s.hasCheckInWorker = job != nil
		s.mutex.Unlock()
		if job == nil {
			return
		}
		job()
	}
}

// waitForTurn lets callers pass one at a time, each behind the goroutines that are ready to run, and returns
// how long that took. Meters that wake together then start their requests only as fast as the process serves
// the open ones, so few time out for lack of a core. A process with an idle core delays nobody.
func (s *scheduler) waitForTurn() time.Duration {
	start := time.Now()
	s.turn.Lock()
	defer s.turn.Unlock()
	runtime.Gosched()
	return time.Since(start)
}

// measureCPUTime returns the CPU time of work, without any goroutines that it starts.
func measureCPUTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := readClock(unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	return readClock(unix.CLOCK_THREAD_CPUTIME_ID) - start
}

func readClock(id int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(id, &now) // fails only for an unknown clock
	return time.Duration(now.Nano())
}
