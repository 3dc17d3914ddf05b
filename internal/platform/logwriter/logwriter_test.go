package logwriter

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const logWriteTimeout = 100 * time.Millisecond

// delayedOutput blocks every write until readyTime.
type delayedOutput struct {
	readyTime time.Time
	lines     []string
}

func (o *delayedOutput) Write(line []byte) (int, error) {
	time.Sleep(time.Until(o.readyTime))
	o.lines = append(o.lines, string(line))
	return len(line), nil
}

func TestLogWriterIsSynchronousWhileItsOutputResponds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := new(delayedOutput)
		logger := slog.New(slog.NewJSONHandler(New(output, logWriteTimeout, slog.New(slog.NewJSONHandler(output, nil))), nil))
		for index := range 3 {
			output.readyTime = time.Now().Add(logWriteTimeout / 2)
			logger.Error("the disk has failed")
			if len(output.lines) != index+1 {
				t.Fatalf("the output has %d lines after %d log calls", len(output.lines), index+1)
			}
		}
	})
}

func TestLogWriterKeepsTheNewestLinesForABlockedOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineSize, droppedCount = 1024, 7
		startTime := time.Now()
		output := &delayedOutput{readyTime: startTime.Add(time.Hour)}
		writer := New(output, logWriteTimeout, slog.New(slog.NewJSONHandler(output, nil)))
		var lines []string
		for index := range 1 + droppedCount + maxQueuedLogSize/lineSize {
			lines = append(lines, fmt.Sprintf("%*d", lineSize, index))
			_, _ = fmt.Fprint(writer, lines[index]) // reuses its buffer, as a log handler does
		}
		if elapsed := time.Since(startTime); elapsed != logWriteTimeout {
			t.Errorf("the writes took %v, expected %v", elapsed, logWriteTimeout)
		}
		time.Sleep(time.Hour - flushTimeout/2)
		writer.Flush()
		if len(output.lines) < 2 || output.lines[0] != lines[0] || !slices.Equal(output.lines[2:], lines[1+droppedCount:]) {
			t.Fatalf("the output has %d lines, expected the first, a warning and the last %d in order", len(output.lines), maxQueuedLogSize/lineSize)
		}
		if expected := fmt.Sprintf(`"line_count":%d}`, droppedCount); !strings.Contains(output.lines[1], expected) {
			t.Errorf("the warning is %q, expected %s", output.lines[1], expected)
		}
	})
}

func TestLogWriterWithoutTimeoutNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		output := &delayedOutput{readyTime: startTime.Add(time.Hour)}
		writer := New(output, 0, nil)
		_, _ = fmt.Fprint(writer, "line") // never fails
		if elapsed := time.Since(startTime); elapsed != 0 {
			t.Errorf("the write took %v, expected no time", elapsed)
		}
		time.Sleep(time.Hour - flushTimeout/2)
		if writer.Flush(); !slices.Equal(output.lines, []string{"line"}) {
			t.Errorf("the output is %q, expected the line", output.lines)
		}
	})
}

func TestFlushOfABlockedOutputTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		writer := New(&delayedOutput{readyTime: startTime.Add(time.Hour)}, 0, nil)
		_, _ = fmt.Fprint(writer, "line") // never fails
		if writer.Flush(); time.Since(startTime) != flushTimeout {
			t.Errorf("Flush took %v, expected %v", time.Since(startTime), flushTimeout)
		}
		time.Sleep(time.Hour) // for the blocked write
	})
}
