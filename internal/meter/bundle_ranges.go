package meter

import (
	"errors"
	"fmt"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/daily"
)

// Public data starts in the years 1 to 9999, so no calculation with its dates overflows.
const minDate, maxDate daily.Date = -719_162, 2_932_896

// checkBundleRanges refuses the values of a decoded bundle that no honest server sends. A bundle is not signed. Every encoding of
// the models and the centroids has finite values, and only the learner can interpret the parameters of a measurement.
//
// It applies before the meter saves a bundle. One that an earlier release has saved must not prevent the start.
func checkBundleRanges(r recipe.Recipe, bundle *protocol.Bundle) error {
	if bundle.Step == 0 {
		return errors.New("step is 0, expected at least 1")
	}
	if err := checkDates(bundle.PublicData); err != nil || !bundle.IsMeasurement() {
		return err
	}
	record, err := measurement.Decode(bundle.Measurement)
	if err != nil {
		return err
	}
	if record.ValueCount > r.GetUploadDimension() {
		return fmt.Errorf("the measurement has %d values, expected at most the %d of an upload", record.ValueCount, r.GetUploadDimension())
	}
	return checkDates(record.PublicData)
}

func checkDates(publicData []byte) error {
	series, err := daily.Decode(publicData)
	if err == nil && (series.First < minDate || series.First > maxDate) {
		return fmt.Errorf("public data starts on day %d, expected %d to %d", series.First, minDate, maxDate)
	}
	return err
}
