package worker

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"blindcohort/internal/learning/update"
	"blindcohort/internal/meter/external"
	"blindcohort/internal/platform/vfs"
)

// modelsName is the file that replaces the forecast if the task has another model than the built-in one.
const modelsName = "models.json"

// newRunner returns the runner of options.LearnerCommand, or nil if there is none. The learner joins the process
// group with the ID groupID, which the meter stops together with the worker.
func newRunner(options *Options, groupID int) *external.Runner {
	if options.LearnerCommand == nil {
		return nil
	}
	return &external.Runner{
		Command:   options.LearnerCommand,
		GroupID:   groupID,
		ReportLog: func(text string) { options.Logger.Info("learner wrote to standard error", "text", text) },
	}
}

// updateModelsFile writes the public part of a learner's input if it has changed or the file is missing.
func (h *home) updateModelsFile(publication *Publication) error {
	if h.report.Forecast != nil { // of an earlier task
		if err := removeForecast(h.ForecastPath); err != nil {
			return err
		}
		h.report.Forecast = nil
	}
	path, inputs := filepath.Join(h.StateDirectory, modelsName), forecastInputs{version: publication.Bundle.Version}
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) && inputs == h.forecasted {
		return err
	}
	input, err := update.NewInput(publication.Recipe, &publication.Bundle)
	if err != nil {
		return err
	}
	content, err := external.EncodePublicInput(input)
	if err != nil {
		return err
	}
	if err := vfs.WritePublicFile(path, content); err != nil {
		return err
	}
	h.forecasted = inputs
	h.Logger.Info("models written", "path", path, "bundle", publication.Bundle.Version.String())
	return nil
}
