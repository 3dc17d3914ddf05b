package meter

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"blindcohort/learner"
)

// unfinishedLearner returns only when its context ends.
type unfinishedLearner struct{}

func (unfinishedLearner) ComputeUpdate(ctx context.Context, _ learner.Input) (learner.Update, error) {
	<-ctx.Done()
	return learner.Update{}, ctx.Err()
}

// Under nice, Linux may end a wait late by 0.5% of its length, up to 100 ms. A learner that stopped so
// late would run past the window's end. Each sample has a process, because another timer would split the wait.
func TestLearnerStopsOnTimeInLongWindow(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a training time of 25 s")
	}
	const trainingTime, childVariable = 25 * time.Second, "METER_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		m, start := &Meter{config: Config{Learner: unfinishedLearner{}, TrainingTime: trainingTime}}, time.Now()
		m.runLearner(t.Context(), learner.Input{})
		fmt.Println(int64(time.Since(start) - trainingTime))
		return
	}
	var (
		excesses [9]time.Duration
		group    sync.WaitGroup
	)
	for index := range excesses {
		group.Go(func() {
			time.Sleep(time.Duration(index) * 2 * StopMargin) // the windows must not end together
			command := exec.CommandContext(t.Context(), "nice", "-n", "1", os.Args[0], "-test.run=^"+t.Name()+"$")
			command.Env = append(os.Environ(), "GOMAXPROCS=1", childVariable+"=1")
			output, err := command.Output()
			if _, scanErr := fmt.Sscan(string(output), &excesses[index]); err != nil || scanErr != nil {
				t.Errorf("the child printed %q and ended with %v", output, err)
			}
		})
	}
	group.Wait()
	slices.Sort(excesses[:])
	if median := excesses[len(excesses)/2]; median > StopMargin/2 {
		t.Errorf("the learner stops %v after the training time, expected a median of at most %v", excesses, StopMargin/2)
	}
}
