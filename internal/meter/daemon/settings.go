package daemon

import (
	"context"
	"path/filepath"

	"blindcohort/internal/meter/store"
)

const settingsName = "settings.json"

// Settings identifies how the meter reads its file.
type Settings struct {
	ReadingsPath string `json:"readings_path"`
	SettingsID   string `json:"settings_id"` // see [worker.ComputeSettingsID]
}

// settingsCheck keeps the meter out of rounds until its settings have passed [readings.CheckSettings] once. That is
// stored, so that no later state of the file shows in the meter's participation.
type settingsCheck struct {
	path        string
	settings    Settings
	reportError func(err error)

	isPending, isUnsaved bool
	isAnswered           bool // in the last window
	hasFailed            bool // in the last window with an answer
}

func newSettingsCheck(options *Options, reportError func(err error)) settingsCheck {
	c := settingsCheck{path: filepath.Join(options.StateDirectory, settingsName), settings: options.Settings, reportError: reportError}
	passed, _ := store.LoadJSON[Settings](c.path) // after damage, the check is repeated
	c.isPending = passed == nil || *passed != c.settings
	reportError(nil) // that of an earlier run
	return c
}

// runIfPending returns an error only if the worker has not answered.
func (c *settingsCheck) runIfPending(ctx context.Context, process workerProcess) (err error) {
	if c.isPending {
		if c.isAnswered, err = process.CheckSettings(ctx); !c.isAnswered {
			return err
		}
		c.isPending, c.hasFailed, c.isUnsaved = err != nil, err != nil, err == nil
		c.reportError(err)
	}
	if c.isUnsaved { // after an error, such as a full disk, the next window tries again
		c.isUnsaved = store.SaveJSON(c.path, &c.settings) != nil
	}
	return nil
}
