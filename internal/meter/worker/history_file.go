package worker

import (
	"errors"
	"fmt"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/store"
)

// historyFile keeps a [history], the last rows and their files equal, and applies erasures to them.
type historyFile struct {
	history
	tailRows readings.TailRows // of the last load that succeeded
	tailFile tailFile
	erasure  erasure
	// Until isOpen, the history holds only this worker's readings, and must not replace the file.
	isOpen, isUnsaved bool
	damage            error // of the file that was replaced
}

// openHistory loads the file, unless that has succeeded before.
func (f *historyFile) openHistory(options *Options) (isLoaded bool, err error) {
	if f.isOpen {
		return false, nil
	}
	var stored history
	if _, err := store.Load(store.Directory(options.StateDirectory), historyName, &stored); errors.Is(err, store.ErrDamaged) {
		f.damage = fmt.Errorf("the history starts again: %w", err)
	} else if err != nil {
		return false, err
	}
	isAdopted := stored.selectSettings(options)
	rows, err := f.tailFile.loadRows(options.StateDirectory, &stored)
	if err != nil {
		return false, err
	}
	f.history, f.tailRows, f.isOpen, f.isUnsaved = stored, rows, true, isAdopted || f.damage != nil
	return true, nil
}

// applyErasure empties the history if it predates latest. A deleted record erases nothing.
func (f *historyFile) applyErasure(latest erasure, options *Options) (isErased bool) {
	if f.erasure = latest; latest.id == 0 || latest.id == f.erasureID {
		return false
	}
	f.history, f.tailRows, f.isUnsaved = history{erasureID: latest.id}, readings.TailRows{}, true
	f.selectSettings(options)
	return true
}

func (f *historyFile) saveHistory(options *Options) error {
	if !f.isOpen {
		return nil
	}
	if f.isUnsaved {
		if err := store.Save(store.Directory(options.StateDirectory), historyName, &f.history); err != nil {
			return err
		}
		f.isUnsaved = false
	}
	return f.tailFile.saveRows(options.StateDirectory, &f.history, f.tailRows)
}

func (f *historyFile) listWarnings() []string {
	if f.damage != nil {
		return []string{f.damage.Error()}
	}
	return f.listUnusedSeries()
}
