package worker

import (
	"bytes"
	"errors"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol/wire"
)

const tailName = "history-tail"

// storedTail is the last rows of the readings file, which complete an hour that a rotation splits. They change with
// every row, so they are stored apart from the history, which is larger and changes once an hour.
type storedTail struct {
	erasureID  int64
	settingsID string
	rows       readings.TailRows
}

func (*storedTail) MarkVersioned() {}

func (s *storedTail) Code(c *wire.Codec) {
	var isVersion1 bool
	c.Version1Or2(&isVersion1)
	wire.Uint64(c, &s.erasureID)
	c.String(&s.settingsID)
	s.rows.CodeFields(c, isVersion1)
}

// tailFile writes a [storedTail] only if it has changed.
type tailFile struct{ savedContent []byte }

// loadRows returns no rows if they are damaged, or were read before an erasure or with other settings than those of h.
func (f *tailFile) loadRows(stateDirectory string, h *history) (readings.TailRows, error) {
	var stored storedTail
	_, err := store.Load(store.Directory(stateDirectory), tailName, &stored)
	if err != nil && !errors.Is(err, store.ErrDamaged) {
		return readings.TailRows{}, err
	}
	if err != nil || stored.erasureID != h.erasureID || stored.settingsID != h.series[0].settingsID {
		return readings.TailRows{}, nil
	}
	f.savedContent = wire.Marshal(&stored)
	return stored.rows, nil
}

// saveRows must follow the save of h, whose newest hours may need the rows that it replaces.
func (f *tailFile) saveRows(files store.Store, h *history, rows readings.TailRows) error {
	stored := &storedTail{h.erasureID, h.series[0].settingsID, rows}
	content := wire.Marshal(stored)
	if bytes.Equal(content, f.savedContent) {
		return nil
	}
	err := store.Save(files, tailName, stored)
	if err == nil {
		f.savedContent = content
	}
	return err
}
