package coordinator

import (
	"slices"

	"blindcohort/internal/protocol/wire"
)

// queueWeather holds a validated weather series until no round is open.
type queueWeather struct{ Series []byte }

func (q *queueWeather) Code(c *wire.Codec) { c.Bytes(&q.Series) }

func (q *queueWeather) Apply(s *State, _ []byte) error {
	isNew := !slices.Equal(q.Series, s.bundle.PublicData)
	if isNew != s.pending.hasWeather || isNew && !slices.Equal(q.Series, s.pending.weather) {
		s.pending.hasWeather, s.pending.weather = isNew, q.Series
		s.pending.revision++
	}
	return nil
}
