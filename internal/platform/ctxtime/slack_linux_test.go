package ctxtime

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"
)

const workTimeVariable = "CTXTIME_TEST_WORK_TIME"

// readRunQueueTime returns how long the threads of a process have waited for a core, or zero if the kernel does not say.
func readRunQueueTime(processID int) (total time.Duration) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", processID))
	for _, path := range paths {
		var runTime, waitTime time.Duration
		content, _ := os.ReadFile(path)
		_, _ = fmt.Sscan(string(content), &runTime, &waitTime)
		total += waitTime
	}
	return total
}

// measureChildWindow runs one window in a child process. queueTime is the child's wait for a core near the end of the window.
func measureChildWindow(t *testing.T, workTime time.Duration) (excess, queueTime time.Duration, err error) {
	command := exec.CommandContext(t.Context(), "nice", "-n", "1", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), "GOMAXPROCS=1", workTimeVariable+"="+workTime.String())
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return 0, 0, err
	}
	var endNanoseconds int64
	_, endErr := fmt.Fscan(output, &endNanoseconds)
	end := time.Unix(0, endNanoseconds)
	time.Sleep(time.Until(end) - 10*preciseSleepTime)
	initialQueueTime := readRunQueueTime(command.Process.Pid)
	if time.Until(end) < preciseSleepTime {
		initialQueueTime = 0 // it may include the wait that matters
	}
	_, resultErr := fmt.Fscan(output, &excess, &queueTime)
	return excess, queueTime - initialQueueTime, errors.Join(endErr, resultErr, command.Wait())
}

// Linux may end epoll_wait late by 0.1% of its timeout, or by 0.5% in a process with a positive nice value.
// A window of 8 s under nice thus stands for one of 40 s. Each sample has a process of its own, because
// another timer would split the wait. The nice value is 1, since a higher one starves it on a busy machine.
// A window that ends with a wait for a core measures other processes and not the timer, so it is repeated, whatever its excess.
func TestSleepUntilHidesWorkTimeInLongWindow(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for windows of 8 s")
	}
	const windowLength, sampleCount, maxDifference = 8 * time.Second, 9, 5 * time.Millisecond
	const maxAttemptCount, maxQueueTime = 15, 2 * time.Millisecond
	if workTime, err := time.ParseDuration(os.Getenv(workTimeVariable)); err == nil {
		end := time.Now().Add(windowLength)
		fmt.Println(end.UnixNano())
		time.Sleep(workTime)
		_ = SleepUntil(t.Context(), end)
		fmt.Println(int64(time.Since(end)), int64(readRunQueueTime(os.Getpid())))
		return
	}
	workTimes := [2]time.Duration{100 * time.Millisecond, 5 * time.Second}
	var excesses [2][sampleCount]time.Duration
	var group sync.WaitGroup
	for index := range sampleCount {
		for class, workTime := range workTimes {
			group.Go(func() {
				time.Sleep(time.Duration(2*index+class) * 100 * time.Millisecond) // the windows must not end together
				minQueueTime := time.Duration(math.MaxInt64)
				for attempt := 0; attempt < maxAttemptCount && minQueueTime > maxQueueTime; attempt++ {
					if excess, queueTime, err := measureChildWindow(t, workTime); err != nil {
						t.Errorf("measure a window after %v of work: %v", workTime, err)
						return
					} else if queueTime < minQueueTime {
						excesses[class][index], minQueueTime = excess, queueTime
					}
				}
			})
		}
	}
	group.Wait()
	slices.Sort(excesses[0][:])
	slices.Sort(excesses[1][:])
	t.Log(excesses)
	if first, second := excesses[0][sampleCount/2], excesses[1][sampleCount/2]; (first - second).Abs() > maxDifference {
		t.Errorf("the median excess is %v after %v of work and %v after %v, expected a difference of at most %v", first, workTimes[0], second, workTimes[1], maxDifference)
	}
}
