package load

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// scheduler is a semaphore for the cores. It serves urgent waiters first, and each kind in order.
type scheduler struct {
	mutex          sync.Mutex
	freeCount      int
	urgent, normal []chan struct{}
}

func newScheduler(coreCount int) *scheduler { return &scheduler{freeCount: coreCount} }

// run calls work once a core is free, unless ctx is done by then, and returns its CPU time.
func (s *scheduler) run(ctx context.Context, isUrgent bool, work func() error) (cpuTime time.Duration, err error) {
	s.acquireCore(isUrgent)
	defer s.releaseCore()
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	return measureCPUTime(func() { err = work() }), err
}

func (s *scheduler) acquireCore(isUrgent bool) {
	s.mutex.Lock()
	if s.freeCount > 0 {
		s.freeCount--
		s.mutex.Unlock()
		return
	}
	granted := make(chan struct{})
	if isUrgent {
		s.urgent = append(s.urgent, granted)
	} else {
		s.normal = append(s.normal, granted)
	}
	s.mutex.Unlock()
	<-granted
}

func (s *scheduler) releaseCore() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, queue := range []*[]chan struct{}{&s.urgent, &s.normal} {
		if len(*queue) > 0 {
			close((*queue)[0])
			*queue = (*queue)[1:]
			return
		}
	}
	s.freeCount++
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
