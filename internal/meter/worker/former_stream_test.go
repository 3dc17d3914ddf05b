package worker

import (
	"path/filepath"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
)

func TestUnreadRowsOfAStreamCountAfterAChangeToAFile(t *testing.T) {
	t.Parallel()
	f, rows := newSpoolFixture(t, readings.Options{}), listRows(3, 15*time.Minute, formatQuarterHour)
	f.streamRows(readingsHeader, rows[:96])
	f.expectHours(24)
	f.streamRows(readingsHeader, rows[96:194])
	f.ReadingsPath = filepath.Join(f.StateDirectory, "home.csv")
	f.restartWorker()
	f.replaceRows(readingsHeader, rows[194:])
	f.expectHours(72)

	rows[100] = formatRow(midnight.Add(-47*time.Hour), 1.25)
	f.replaceRows(readingsHeader, rows)
	f.replaceRows(readingsHeader, rows[200:])
	f.restartWorker()
	f.expectHours(72, 2) // The stream's rows do not undo the file's correction.
}
