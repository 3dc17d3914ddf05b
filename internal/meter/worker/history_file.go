package worker

import (
	"errors"
	"fmt"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/store"
)

// historyFile keeps a [history], the last rows, the header and their files equal, and applies erasures to them.
type historyFile struct {
	history
	tailRows   readings.TailRows // of the last load that succeeded
	tailFile   tailFile
	header     []byte // of the readings file
	headerFile headerFile
	erasure    erasure
	// Until isOpen, the history holds only this worker's readings, and must not replace the file.
	isOpen, isUnsaved bool
	damage            error // of the file that was replaced
}

// openHistory loads the file, unless that has succeeded before.
func (f *historyFile) openHistory(options *Options, now time.Time) (isLoaded bool, err error) {
	if f.isOpen {
		return false, nil
	}
	var stored history
	if _, err := store.Load(store.Directory(options.StateDirectory), historyName, &stored); errors.Is(err, store.ErrDamaged) {
		f.damage = fmt.Errorf("the history starts again: %w", err)
	} else if err != nil {
		return false, err
	}
	isChanged := stored.selectSettings(options, now)
	rows, err := f.tailFile.loadRows(options.StateDirectory, &stored)
	if err != nil {
		return false, err
	}
	if f.header, err = f.headerFile.loadLines(options, stored.erasureID); err != nil {
		return false, err
	}
	f.history, f.tailRows, f.isOpen, f.isUnsaved = stored, rows, true, isChanged || f.damage != nil
	return true, nil
}

// applyErasure empties the history if it predates latest. A deleted record erases nothing.
func (f *historyFile) applyErasure(latest erasure, options *Options) (isErased bool) {
	if f.erasure = latest; latest.id == 0 || latest.id == f.erasureID {
		return false
	}
	f.history, f.tailRows, f.isUnsaved = history{erasureID: latest.id}, readings.TailRows{}, true
	if hasTitles(f.header) {
		f.header = nil
	}
	f.selectSettings(options, time.Time{})
	return true
}

// newTail returns what a load of the rows of target needs to know of the earlier ones.
func (f *historyFile) newTail(target *series, rows readings.TailRows) readings.Tail {
	tail := readings.Tail{KnownChannels: target.listKnownChannels(), Rows: rows}
	if f.erasure.id != 0 {
		tail.FindFirstStart = f.erasure.findFirstStart
	}
	return tail
}

// addLoad merges the result of a load into target, and returns its last rows. See [mergeLoadedHours] for isEditable.
func (f *historyFile) addLoad(target *series, loaded *readings.Home, isEditable bool, options *Options) readings.TailRows {
	location := loaded.Hourly.Start.Location()
	hasNewHours := target.addReadings(loaded, f.erasure.findFirstHour(location), isEditable, options)
	f.isUnsaved = target.setKnownChannels(loaded.Tail.KnownChannels) || hasNewHours || f.isUnsaved
	return loaded.Tail.Rows.SelectFrom(f.erasure.findFirstStart(location))
}

// addFailedLoad keeps what the rows of a load that has failed with err have shown about the channels of target.
func (f *historyFile) addFailedLoad(target *series, err error) {
	if unusable := (*readings.UnusableFileError)(nil); errors.As(err, &unusable) && target.setKnownChannels(unusable.KnownChannels) {
		f.isUnsaved = true
	}
}

// saveHistory fails with [errErased], and writes nothing, if there has been an erasure since applyErasure.
func (f *historyFile) saveHistory(options *Options) error {
	if !f.isOpen {
		return nil
	}
	files := store.GuardedDirectory{Directory: store.Directory(options.StateDirectory), Check: func() error { return checkErasure(options.StateDirectory, f.erasureID) }}
	if f.isUnsaved {
		if err := store.Save(files, historyName, &f.history); err != nil {
			return err
		}
		f.isUnsaved = false
	}
	return errors.Join(f.tailFile.saveRows(files, &f.history, f.tailRows), f.headerFile.saveHeader(files, storedHeader{f.erasureID, options.ReadingsPath, f.header}))
}

func (f *historyFile) listWarnings() []string {
	if f.damage != nil {
		return []string{f.damage.Error()}
	}
	return f.listUnusedSeries()
}
