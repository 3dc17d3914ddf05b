package coordinator

import (
	"context"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/httpapi"
)

type changeWindow struct{ control.WindowChange }

func (m *changeWindow) Apply(s *State, _ []byte) error {
	window, err := m.MergeInto(s.window)
	if err != nil {
		return protocol.Errorf(protocol.Conflict, "%v", err)
	}
	s.window = window
	s.revision++
	return nil
}

// extendToWindow returns the shortest delay, of at least minDelay, after which the window lets a round open.
func (s *State) extendToWindow(now time.Time, minDelay time.Duration) time.Duration {
	return minDelay + s.window.ComputeDelay(now.Add(minDelay), s.countRoundsSince)
}

// countRoundsSince leaves out the rounds that ended before their uploads and were retried.
func (s *State) countRoundsSince(start time.Time) (count int) {
	for index := range s.history {
		// The recorded opening is an estimate, and may precede the start of the window that it has waited for.
		if summary := &s.history[index]; max(summary.OpeningUnixNano, summary.EndUnixNano) >= start.UnixNano() && !summary.IsRetried() {
			count++
		}
	}
	return count
}

func (s *Service) serveWindow(ctx context.Context, call *httpapi.Call, _ *State) error {
	command := new(changeWindow)
	if err := call.ReadMessage(ctx, maxSmallMessageSize, command); err != nil {
		return err
	}
	if err := command.Validate(); err != nil {
		return protocol.Errorf(protocol.Malformed, "%v", err)
	}
	return s.proposeRequest(ctx, call, command)
}
