package spool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// stalledFS blocks each write until resumed has an element or is closed, and fails it once its context is done.
type stalledFS struct {
	FS
	resumed chan struct{}
}

func (f stalledFS) WaitForLock(ctx context.Context, directory string) (io.Closer, error) {
	select {
	case <-f.resumed:
		return f.FS.WaitForLock(ctx, directory)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// stalledStream is a running [Spool.CopyStream] on a stalledFS.
type stalledStream struct {
	*Spool
	Stream
	t           *testing.T
	directory   string
	source      *io.PipeWriter
	resumed     chan struct{}
	result      chan error
	cancel      context.CancelFunc
	erasureTime atomic.Int64
	log         strings.Builder
}

func startStalledStream(t *testing.T, backlogCapacity int64) *stalledStream {
	input, source := io.Pipe()
	s := &stalledStream{Stream: newStream(t, input), t: t, directory: t.TempDir(), source: source, resumed: make(chan struct{}), result: make(chan error)}
	s.Spool = New(s.directory)
	s.FS, s.LogSize, s.BacklogCapacity = stalledFS{s.FS, s.resumed}, defaultCapacity, backlogCapacity
	s.LoadErasureID, s.Logger = s.erasureTime.Load, slog.New(slog.NewTextHandler(&s.log, nil))
	ctx, cancel := context.WithCancel(t.Context())
	s.cancel = cancel
	go func() { s.result <- s.CopyStream(ctx, s.Stream) }()
	return s
}

// writeText deadlocks if the source waits for the disk.
func (s *stalledStream) writeText(text string) {
	_, err := io.WriteString(s.source, text)
	requireNoError(s.t, err)
	synctest.Wait()
}

func (s *stalledStream) finishStream() {
	close(s.resumed)
	requireNoError(s.t, errors.Join(s.source.Close(), <-s.result))
	if HasBacklog(s.Checkpoint) {
		s.t.Error("the checkpoint still has a backlog")
	}
}

func TestSourceDoesNotWaitForAStalledDiskAndLosesNoRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, text := startStalledStream(t, defaultBacklogCapacity), testHeader+strings.Repeat(row2, maxBacklogSize*3/2/len(row2))
		s.writeText(text)
		s.finishStream()
		expectContent(t, s.directory, text)
	})
}

func TestRowsBeyondTheBacklogCapacityAreCountedInTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStalledStream(t, 1000)
		for _, text := range []string{testHeader + row1, strings.Repeat(row1, 50), "time,wh\n" + strings.Repeat(row1, 60), row2} {
			s.writeText(text)
		}
		if !strings.Contains(s.log.String(), "are dropped") {
			t.Errorf("during the stall, the log is %q, expected the dropped rows", &s.log)
		}
		s.finishStream()
		files, expected := loadStreamFiles(t, s.directory), []string{testHeader + row1, "time,wh\n" + row2}
		if !slices.Equal(files, expected) || !strings.Contains(s.log.String(), "dropped_rows=110") {
			t.Errorf("the files are %q with the log %q, expected %q and 110 dropped rows", files, &s.log, expected)
		}
	})
}

func TestBacklogWrapsAroundItsRing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, expected := startStalledStream(t, 200), []string{}
		for index := range 30 { // One table is always unwritten.
			expected = append(expected, []string{testHeader, "time,wh\n"}[index%2]+fmt.Sprintf("2026-01-01T00:%02d:00Z,1\n", index))
			if s.writeText(expected[index]); index > 0 {
				for len(loadStreamFiles(t, s.directory)) < index {
					s.resumed <- struct{}{}
					synctest.Wait()
				}
			}
		}
		s.finishStream()
		if files := loadStreamFiles(t, s.directory); !slices.Equal(files, expected) {
			t.Errorf("the files are %q, expected %q", files, expected)
		}
	})
}

func TestReplacementStoresTheBacklog(t *testing.T) {
	for _, writeCount := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			s, rows := startStalledStream(t, defaultBacklogCapacity), strings.Repeat(row1, 2*maxBatchSize/len(row1))
			s.writeText(testHeader + rows + "time,wh\n" + row1)
			for range writeCount {
				s.resumed <- struct{}{}
				synctest.Wait()
			}
			s.cancel()
			if err := <-s.result; !errors.Is(err, context.Canceled) {
				t.Errorf("the error is %v, expected the cancellation", err)
			}
			requireNoError(t, s.source.Close())
			synctest.Wait()
			s.Input = strings.NewReader(row2)
			requireNoError(t, New(s.directory).CopyStream(t.Context(), s.Stream))
			if files := loadStreamFiles(t, s.directory); !slices.Equal(files, []string{testHeader + rows, "time,wh\n" + row1 + row2}) {
				t.Errorf("after %d writes, the files are %.100q, expected each row once", writeCount, files)
			}
		})
	}
}

func TestReplacementDiscardsARecordWithoutAState(t *testing.T) {
	stream := newStream(t, nil)
	_, err := stream.Checkpoint.WriteAt([]byte(row1), ringOffset)
	requireNoError(t, err)
	if _, err = openBacklog(stream.Checkpoint, defaultBacklogCapacity); err != nil || HasBacklog(stream.Checkpoint) {
		t.Errorf("HasBacklog is true or the error is %v, expected an empty backlog", err)
	}
}

func TestErasureRemovesOnlyTheEarlierRowsOfTheBacklog(t *testing.T) {
	for offset, expected := range map[time.Duration]string{0: row2, time.Hour: row1 + row2} { // The latter is from a clock that was ahead.
		synctest.Test(t, func(t *testing.T) {
			s := startStalledStream(t, defaultBacklogCapacity)
			s.writeText(testHeader + row1)
			s.erasureTime.Store(time.Now().Add(offset).UnixNano())
			time.Sleep(time.Second)
			s.writeText(row2)
			s.finishStream()
			expectContent(t, s.directory, testHeader+expected)
		})
	}
}

// The right result has no row. The clock is set back by a minute between the arrival and the erasure.
func TestKnownIssueBacklogSurvivesAnErasureWithAnEarlierClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStalledStream(t, defaultBacklogCapacity)
		s.writeText(testHeader + row1)
		time.Sleep(time.Second)
		s.erasureTime.Store(time.Now().Add(-time.Minute).UnixNano())
		s.finishStream()
		expectContent(t, s.directory, testHeader+row1)
	})
}
