package meter

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/meter/worker"
	"blindcohort/internal/tests/releasedtest"
)

// The sample has models and a credential, so the forecast needs no server.
func TestForecastIsWrittenWhileTheLogIsStalled(t *testing.T) {
	m := newMeter(t)
	m.config.StateDirectory, m.config.TrustPath = releasedtest.Fifth.CopyDirectory(t, "meter"), releasedtest.Fifth.GetPath("authority/trust.pem")
	m.config.TimeZone, m.zone, m.config.RefreshInterval = "UTC", time.UTC, time.Second
	var batch []Reading
	for start, hour := time.Now().Truncate(time.Hour), 1; hour <= 72; hour++ {
		batch = append(batch, Reading{start.Add(-time.Duration(hour) * time.Hour), 1})
	}
	requireNoError(t, m.AddReadings(t.Context(), batch...))

	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	requireNoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	if _, err := writer.WriteString(strings.Repeat("x", 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("error is %v, expected a full pipe", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	daemon := exec.CommandContext(ctx, os.Args[0], m.listArguments()...)
	daemon.Stderr = writer
	requireNoError(t, daemon.Start())
	defer func() { // a closed log no longer blocks the exit
		requireNoError(t, errors.Join(reader.Close(), writer.Close(), daemon.Process.Signal(syscall.SIGTERM), daemon.Wait()))
	}()
	for index := range 2 { // the worker logs each forecast after it has written that
		for os.Remove(filepath.Join(m.config.StateDirectory, worker.DefaultForecastName)) != nil {
			if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
				t.Fatalf("the worker has written %d forecasts, expected 2", index)
			}
		}
	}
}
