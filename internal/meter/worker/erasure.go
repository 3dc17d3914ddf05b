package worker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/wire"
)

const erasureName = "history-erasure"

// erasure is the record of the last [EraseHistory], or the zero value. A stopped worker can neither release a lock
// nor answer, so it compares this record with its history before it uses that, and in each write.
type erasure struct {
	id       int64        // the Unix time of the erasure, in nanoseconds
	readFrom weather.Date // the first day whose rows count; if zero, those after the erasure do
}

func (e *erasure) Code(c *wire.Codec) {
	wire.Uint64(c, &e.id)
	wire.Uint32(c, &e.readFrom)
}

func loadErasure(stateDirectory string) (e erasure, err error) {
	if _, err := store.Load(store.Directory(stateDirectory), erasureName, &e); err != nil {
		return erasure{}, fmt.Errorf("%w; no readings are used until `blindcohort meter erase-history` is run again", err)
	}
	return e, nil
}

var errErased = errors.New("the history has been erased")

// checkErasure fails if there may have been an erasure after that with appliedID.
func checkErasure(stateDirectory string, appliedID int64) error {
	latest, err := loadErasure(stateDirectory)
	if err == nil && latest.id != 0 && latest.id != appliedID {
		return errErased
	}
	return err
}

// LoadErasureID returns a value that changes with each [EraseHistory].
func LoadErasureID(stateDirectory string) int64 {
	latest, _ := loadErasure(stateDirectory) // While it is unreadable, the worker uses no readings.
	return latest.id
}

// LoadFirstStart returns the time before which the meter ignores readings, because of [EraseHistory].
func LoadFirstStart(stateDirectory string, location *time.Location) time.Time {
	latest, _ := loadErasure(stateDirectory) // While it is unreadable, the worker uses no readings.
	return latest.findFirstStart(location)
}

func (e erasure) findFirstStart(location *time.Location) time.Time {
	return e.findFirstHour(location).getStart(location)
}

// findFirstHour returns the first hour of the readings file that counts.
func (e erasure) findFirstHour(location *time.Location) clockHour {
	if e.id == 0 || e.readFrom != 0 {
		return getFirstHour(e.readFrom)
	}
	return getClockHour(time.Unix(0, e.id).In(location)) + 1
}

func (e erasure) newNoHoursError(location *time.Location) error {
	if e.id == 0 {
		return errors.New("the readings file has no complete hour")
	}
	return fmt.Errorf("the history was erased, and the readings file has no complete hour from %s on",
		e.findFirstStart(location).Format(time.RFC3339))
}

// EraseHistory durably removes the stored hours and the forecast of a meter, which may be running. The meter then
// ignores the rows of its readings file before the day of readFrom, or before now if readFrom is zero.
func EraseHistory(stateDirectory string, now, readFrom time.Time) error {
	record := erasure{id: now.UnixNano()}
	if !readFrom.IsZero() {
		record.readFrom = max(weather.ConvertToDate(readFrom), 1)
	}
	// The first removal frees a full disk for the record. The second covers a worker that has saved in between.
	if err := errors.Join(removeHistory(stateDirectory), store.Save(store.Directory(stateDirectory), erasureName, &record), removeHistory(stateDirectory)); err != nil {
		return err
	}
	err := errors.Join(removeForecast(filepath.Join(stateDirectory, DefaultForecastName)), vfs.RemoveTemporaryFiles(filepath.Join(stateDirectory, reportName)))
	report, reportErr := LoadReport(stateDirectory)
	if report == nil {
		return errors.Join(err, reportErr)
	}
	if report.Forecast != nil {
		err = errors.Join(err, removeForecast(report.Forecast.Path))
	}
	if err != nil {
		return err
	}
	return store.SaveJSON(filepath.Join(stateDirectory, reportName), &Report{CheckedAt: report.CheckedAt})
}

func removeHistory(stateDirectory string) error {
	err := removeTitledHeader(stateDirectory)
	for _, name := range []string{historyName, tailName} {
		err = errors.Join(err, vfs.RemoveWithTemporaryFiles(filepath.Join(stateDirectory, name)))
	}
	return err
}

// removeFile durably removes the file at path, if it exists.
func removeFile(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}
