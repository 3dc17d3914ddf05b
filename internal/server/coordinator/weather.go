package coordinator

import (
	"context"
	"errors"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/daily"
	"blindcohort/internal/server/httpapi"
)

// mergeWeather is [queueWeather] for a series that is merged into the newest weather, whether published or queued.
type mergeWeather struct{ queueWeather }

func (m *mergeWeather) Apply(s *State, _ []byte) error {
	newest := s.bundle.PublicData
	if s.pending.hasWeather {
		newest = s.pending.weather
	}
	stored, storedErr := daily.Decode(newest)
	added, addedErr := daily.Decode(m.Series)
	if err := errors.Join(storedErr, addedErr); err != nil {
		return protocol.Errorf(protocol.Malformed, "%v", err)
	}
	merged, err := stored.Merge(added)
	if err != nil {
		return protocol.Errorf(protocol.Conflict, "%v; if those days are wrong, pass --replace", err)
	}
	return (&queueWeather{merged.Encode()}).Apply(s, nil)
}

func readWeather(ctx context.Context, call *httpapi.Call) (*queueWeather, error) {
	command := new(queueWeather)
	if err := call.ReadMessage(ctx, control.MaxMessageSize, command); err != nil {
		return nil, err
	}
	if _, err := daily.Decode(command.Series); err != nil {
		return nil, protocol.Errorf(protocol.Malformed, "%v", err)
	}
	return command, nil
}

func (s *Service) serveWeather(ctx context.Context, call *httpapi.Call, _ *State) error {
	command, err := readWeather(ctx, call)
	if err != nil {
		return err
	}
	return s.proposeRequest(ctx, call, command)
}

func (s *Service) serveMergeWeather(ctx context.Context, call *httpapi.Call, _ *State) error {
	command, err := readWeather(ctx, call)
	if err != nil {
		return err
	}
	return s.proposeRequest(ctx, call, &mergeWeather{*command})
}
