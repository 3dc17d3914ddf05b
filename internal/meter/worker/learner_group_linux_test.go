package worker

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/platform/subprocess"
	"blindcohort/internal/protocol"
)

const validResponse = `echo '{"slot_index": 0, "gradient": [0.25], "loss": 0.5}'`

// prepareLearner returns the directory of a worker whose learner runs script there.
func prepareLearner(t *testing.T, script string) string {
	directory := t.TempDir()
	writeReadings(t, directory, time.Now().Truncate(time.Hour), 2)
	requireNoError(t, os.WriteFile(filepath.Join(directory, learnerScriptName), fmt.Appendf(nil, "cd '%s'\n%s", directory, script), 0o600))
	return directory
}

func runMeterProcess(directory string) {
	r, err := recipe.New(recipe.Model{Name: "own", WeightCount: 1}, 1, 1)
	if err == nil {
		process := NewProcess([]string{os.Args[0], directory, "learner"})
		process.HasLearner = true
		_, err = process.Train(context.Background(), &Publication{r, protocol.Bundle{Step: 1, Models: optimizer.NewState(r, [32]byte{}, nil).EncodeModels()}})
	}
	panic(fmt.Sprint("the training has ended with error ", err))
}

func TestRunningLearnerDiesWithTheMeter(t *testing.T) {
	directory := prepareLearner(t, `nohup sh -c 'echo $$ >id; exec sleep 1000'; true`)
	meter := exec.CommandContext(t.Context(), os.Args[0], directory, "meter")
	requireNoError(t, meter.Start())
	waitForState(t, filepath.Join(directory, "id"), "S")
	requireNoError(t, meter.Process.Kill())
	_ = meter.Wait() // reports the kill
	waitForState(t, filepath.Join(directory, "id"), "Z")
}

func TestDescendantThatIgnoresSignalsIsKilledAfterTheResponse(t *testing.T) {
	directory := prepareLearner(t, `trap '' HUP TERM; sleep 1000 & echo $! >id; `+validResponse)
	_, err := startProcess(t, directory, "learner").Train(t.Context(), newOwnPublication(t))
	requireNoError(t, err)
	waitForState(t, filepath.Join(directory, "id"), "Z")
}

func TestLearnerThatSignalsItsGroupSparesTheWorker(t *testing.T) {
	process := startProcess(t, prepareLearner(t, `trap '' TERM; kill 0; `+validResponse), "learner")
	for range 2 {
		if trained, err := process.Train(t.Context(), newOwnPublication(t)); err != nil || !slices.Equal(trained.Values, []float32{0.25, 0}) {
			t.Errorf("the update is %v with error %v, expected the learner's", trained, err)
		}
	}
}

func TestLearnerHasTheLowestPriorityOnlyAtTheEndOfItsWindow(t *testing.T) {
	group, err := subprocess.NewGroup([]string{"true"})
	requireNoError(t, err)
	defer group.Close()
	startLearner := func() int {
		command := exec.Command("sleep", "1000") // the group kills it
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group.GetID()}
		requireNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // reports the kill
		return command.Process.Pid
	}
	getNiceValue := func(id int) int {
		priority, err := unix.Getpriority(unix.PRIO_PROCESS, id)
		requireNoError(t, err)
		return 20 - priority
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		defer openLearnerWindow(ctx, group)()
		early := startLearner()
		time.Sleep(2*time.Second - time.Millisecond)
		if actual, expected := getNiceValue(early), getNiceValue(os.Getpid()); actual != expected {
			t.Errorf("the nice value before the last second is %d, expected the meter's %d", actual, expected)
		}
		time.Sleep(500 * time.Millisecond)
		late := startLearner()
		time.Sleep(priorityInterval)
		if getNiceValue(early) != 19 || getNiceValue(late) != 19 {
			t.Errorf("the nice values in the last second are %d and %d, expected 19", getNiceValue(early), getNiceValue(late))
		}
	})
}
