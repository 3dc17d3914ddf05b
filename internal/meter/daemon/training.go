package daemon

import (
	"errors"
	"path/filepath"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/protocol"
)

// trainingName holds the last training, charged or not. The worker's report gets a charged one only at the next
// refresh, which a restart may precede.
const trainingName = "training.json"

// saveTraining writes the file after every training, so that the write does not depend on the result. It does not
// sync the file, which could outlast the window.
func (d *daemon) saveTraining(training worker.Training) {
	report := worker.TrainingReport{Round: training.Round.String(), RoundPurpose: training.RoundPurpose}
	if training.Err != nil {
		report.Error = training.Err.Error()
	}
	_ = store.SaveJSONWithoutSync(filepath.Join(d.StateDirectory, trainingName), &report) // the next refresh reports the training too
}

// restoreTraining makes the next refresh report the training of the last charge.
func (d *daemon) restoreTraining(charged protocol.RoundID) {
	if report := loadTraining(d.StateDirectory, charged); report != nil {
		if d.windows.training.Round, d.windows.training.RoundPurpose = charged, report.RoundPurpose; report.Error != "" {
			d.windows.training.Err = errors.New(report.Error)
		}
	}
}

// loadTraining returns nil unless the file has the training of round.
func loadTraining(stateDirectory string, round protocol.RoundID) *worker.TrainingReport {
	report, _ := store.LoadJSON[worker.TrainingReport](filepath.Join(stateDirectory, trainingName)) // a power loss may have damaged it
	if report == nil || report.Round != round.String() {
		return nil
	}
	return report
}
