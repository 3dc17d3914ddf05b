package coordinator

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

func TestRestoredTaskStartsLikeOneOnTheIntactCluster(t *testing.T) {
	f, _ := newTrainedFixture(t)
	intact, backup := f.service.getState(), new(control.Backup)
	requireNoError(wire.Unmarshal(wire.Marshal(intact.newBackup()), backup))
	change := control.TaskChange{Task: f.signTask(intact.task.Policy.Sequence + 1)}
	expected, err := intact.prepareOptimizer(&change)
	requireNoError(err)
	change.Backup = backup
	actual, err := newState(intact.authority).prepareOptimizer(&change)
	if requireNoError(err); !bytes.Equal(wire.Marshal(actual), wire.Marshal(expected)) {
		t.Error("the restored optimizer differs from the one with which the intact cluster starts the task")
	}
}

// Signatures depend on the weather, so a round without it would move homes between the restored groups.
func TestRestoreAddsTheWeatherThatTheClusterLacks(t *testing.T) {
	t.Parallel()
	original, _ := newTrainedFixture(t)
	requireNoError(original.MergeWeather(t.Context(), encodeWeatherDays(1, 30)))
	backup := original.publishChanges()
	forecast := weather.NewSeriesFromHourly(time.Date(2026, 1, 30, 0, 0, 0, 0, time.UTC), slices.Repeat([]float32{9}, 48), nil).Encode()
	requireNoError(original.MergeWeather(t.Context(), forecast))
	original.publishChanges()

	for name, test := range map[string]struct{ queued, expected []byte }{
		"no weather":       {nil, backup.PublicData},
		"a newer forecast": {forecast, original.service.getState().bundle.PublicData},
		"much later days":  {encodeWeatherDays(900, 2), encodeWeatherDays(900, 2)},
		"unrelated days":   {encodeWeatherDays(-900, 2), backup.PublicData},
	} {
		rebuilt, _ := newTrainedFixture(t)
		if test.queued != nil {
			requireNoError(rebuilt.MergeWeather(t.Context(), test.queued))
		}
		rebuilt.publishChanges(control.TaskChange{Task: rebuilt.signTask(backup.Version.GetSequence() + 1), Backup: backup})
		actual, expected := control.NewWeatherStatus(rebuilt.service.getState().bundle.PublicData), control.NewWeatherStatus(test.expected)
		if actual == nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("with %s, the restored weather is %+v, expected %+v", name, actual, expected)
		}
	}

	intact := original.service.getState().bundle.PublicData
	original.publishChanges(control.TaskChange{Task: original.signTask(backup.Version.GetSequence() + 1), Backup: backup})
	if !bytes.Equal(original.service.getState().bundle.PublicData, intact) {
		t.Error("the restore has changed the weather of a cluster that had all of the backup's days")
	}
}

func TestWeatherThatPrecedesTheFirstTaskCanBeRead(t *testing.T) {
	t.Parallel()
	f := newOperatorFixture(t)
	requireNoError(f.MergeWeather(t.Context(), encodeWeatherDays(1, 30)))
	if actual, err := f.GetPublicData(t.Context()); err != nil || !bytes.Equal(actual, encodeWeatherDays(1, 30)) {
		t.Errorf("the weather has %d bytes and the error %v, expected the queued days", len(actual), err)
	}
}

// A restore that was refused for lack of weather follows `operator weather` at once, or while a round is open.
func TestQueuedWeatherOfARunningTaskCanBeRead(t *testing.T) {
	t.Parallel()
	f, _ := newTrainedFixture(t)
	requireNoError(f.MergeWeather(t.Context(), encodeWeatherDays(1, 30)))
	if actual, err := f.GetPublicData(t.Context()); err != nil || !bytes.Equal(actual, encodeWeatherDays(1, 30)) {
		t.Errorf("the weather has %d bytes and the error %v, expected the queued days", len(actual), err)
	}
}
