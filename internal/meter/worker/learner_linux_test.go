package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol"
)

// learnerScriptName is the shell script in the directory of a worker in the mode "learner".
const learnerScriptName = "learner.sh"

func newOwnPublication(t *testing.T) *Publication {
	r, err := recipe.New(recipe.Model{Name: "own", WeightCount: 1}, 1, 1)
	requireNoError(t, err)
	return &Publication{r, protocol.Bundle{Version: protocol.NewRoundID(2, 1), Step: 1, Models: optimizer.NewState(r, [32]byte{}, []float32{0.5}).EncodeModels()}}
}

// waitForState returns once the process with the ID in the file at path is in one of states. Z includes a process that is gone.
func waitForState(t *testing.T, path, states string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		id, _ := os.ReadFile(path) // empty until the learner has written it
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%s/stat", strings.TrimSpace(string(id))))
		if _, state, _ := strings.Cut(string(stat), ") "); len(id) > 0 && (err != nil && states == "Z" || state != "" && strings.Contains(states, state[:1])) {
			return
		} else if time.Now().After(deadline) {
			t.Errorf("process %q has the status %q, expected a state in %s", id, stat, states)
			return
		}
	}
}

func TestHungLearnerRunsOnlyInItsWindow(t *testing.T) {
	directory, publication := t.TempDir(), newOwnPublication(t)
	writeReadings(t, directory, time.Now().Truncate(time.Hour), 2)
	process, scriptPath, idPath := startProcess(t, directory, "learner"), filepath.Join(directory, learnerScriptName), filepath.Join(directory, "id")
	// timeout would start a process group of its own.
	hangingScript := fmt.Sprintf(`timeout 1000 sh -c 'echo $$ >%s; exec sleep 1000'; true`, idPath)
	trainUntilHung := func() {
		requireNoError(t, errors.Join(os.RemoveAll(idPath), os.WriteFile(scriptPath, []byte(hangingScript), 0o600)))
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			waitForState(t, idPath, "S")
			cancel()
		}()
		if _, err := process.Train(ctx, publication); !errors.Is(err, ErrUnfinished) {
			t.Fatalf("error is %v, expected %v", err, ErrUnfinished)
		}
		waitForState(t, idPath, "T")
	}

	trainUntilHung()
	first := process.child
	requireNoError(t, os.WriteFile(scriptPath, []byte(`echo '{"slot_index": 0, "gradient": [0.25], "loss": 0.5}'`), 0o600))
	if trained, err := process.Train(t.Context(), publication); err != nil || !slices.Equal(trained.Values, []float32{0.25, 0}) || process.child != first {
		t.Errorf("the next update is %v with error %v, expected the new learner's from the same worker", trained, err)
	}
	requireNoError(t, process.Refresh(t.Context(), publication, Training{})) // a stopped process exits only when it continues
	waitForState(t, idPath, "Z")

	trainUntilHung()
	process.Close()
	waitForState(t, idPath, "Z")
}

func TestOwnModelReplacesTheForecast(t *testing.T) {
	f := newHomeFixture(t)
	builtIn := f.message.publication
	f.expectProblems()
	f.message.publication = newOwnPublication(t)
	report := f.expectProblems()
	content, err := os.ReadFile(filepath.Join(f.StateDirectory, modelsName))
	if _, forecastErr := os.Stat(f.ForecastPath); err != nil || forecastErr == nil || report.Forecast != nil || !strings.Contains(string(content), `"models":[[0.5`) {
		t.Errorf("the models are %s with error %v, and the forecast is %+v; expected only the models", content, err, report.Forecast)
	}
	f.message.publication = builtIn
	f.expectProblems()
	f.expectForecast(midnight, 48)
}
