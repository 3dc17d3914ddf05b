package httpapi

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// signalRecorder records when interim responses are written.
type signalRecorder struct {
	http.ResponseWriter
	start time.Time
	times []time.Duration
}

func (r *signalRecorder) WriteHeader(int) { r.times = append(r.times, time.Since(r.start)) }

func TestConsecutiveWaitsShareOneSignalSchedule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &signalRecorder{start: time.Now()}
		call := &Call{writer: recorder}
		for range 4 {
			requireNoError(t, call.SignalDuring(time.Second, func() error { time.Sleep(700 * time.Millisecond); return nil }))
		}
		if expected := []time.Duration{time.Second, 2 * time.Second}; !slices.Equal(recorder.times, expected) {
			t.Errorf("signals were sent after %v, expected %v", recorder.times, expected)
		}
	})
}
