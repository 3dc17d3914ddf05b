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
	return s.queueMergedWeather(s.getNewestWeather(), m.Series)
}

// getNewestWeather returns the queued weather, or else the published one.
func (s *State) getNewestWeather() []byte {
	if s.pending.hasWeather {
		return s.pending.weather
	}
	return s.bundle.PublicData
}

// restoreWeather queues the days of a backup's weather that the cluster lacks. The backup's are kept if the cluster's are too old to merge.
func (s *State) restoreWeather(series []byte) {
	if len(series) > 0 && s.queueMergedWeather(series, s.getNewestWeather()) != nil {
		_ = s.queueMergedWeather(s.getNewestWeather(), series) // a series that fits in neither order leaves the cluster's unchanged
	}
}

// queueMergedWeather queues the days of both series, of which newer prevails.
func (s *State) queueMergedWeather(older, newer []byte) error {
	stored, storedErr := daily.Decode(older)
	added, addedErr := daily.Decode(newer)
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
