package worker

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/spool"
)

func TestRowsOnBothSidesOfATornRowAndAWiderHeaderAreRead(t *testing.T) {
	t.Parallel()
	for _, tornEnd := range []string{"", ",", ",unav", ",1."} {
		f, input := newSpoolFixture(t, readings.Options{}), readingsHeader
		for index, r := range listReadings(midnight.AddDate(0, 0, -1), midnight, time.Hour) {
			timestamp := r.Start.Format(time.RFC3339)
			if index == 12 {
				input += timestamp + tornEnd + "time,voltage_l1,kwh\n"
			}
			if index < 12 {
				input += timestamp + ",1\n"
			} else {
				input += timestamp + ",230,1\n"
			}
		}
		checkpoint, err := os.Create(filepath.Join(t.TempDir(), "checkpoint"))
		requireNoError(t, err)
		requireNoError(t, f.spool.CopyStream(t.Context(), spool.Stream{
			Input: strings.NewReader(input), Settings: spool.Settings{ID: ComputeSettingsID(f.Readings), Options: &f.Readings},
			Checkpoint: checkpoint, LoadErasureID: func() int64 { return 0 }, Logger: slog.New(slog.DiscardHandler),
		}))
		requireNoError(t, checkpoint.Close())
		f.expectHours(24)
	}
}
