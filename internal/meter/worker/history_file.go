package worker

import (
	"errors"
	"fmt"

	"blindcohort/internal/meter/store"
)

// historyFile keeps a [history] and its file equal, and applies erasures to both.
type historyFile struct {
	history
	erasure erasure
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
	f.isUnsaved = stored.selectSettings(options) || f.damage != nil
	f.history, f.isOpen = stored, true
	return true, nil
}

// applyErasure empties the history if it predates latest. A deleted record erases nothing.
func (f *historyFile) applyErasure(latest erasure, options *Options) (isErased bool) {
	if f.erasure = latest; latest.id == 0 || latest.id == f.erasureID {
		return false
	}
	f.history, f.isUnsaved = history{erasureID: latest.id}, true
	f.selectSettings(options)
	return true
}

func (f *historyFile) saveHistory(options *Options) error {
	if !f.isOpen || !f.isUnsaved {
		return nil
	}
	err := store.Save(store.Directory(options.StateDirectory), historyName, &f.history)
	f.isUnsaved = err != nil
	return err
}

func (f *historyFile) listWarnings() []string {
	if f.damage != nil {
		return []string{f.damage.Error()}
	}
	return f.listUnusedSeries()
}
