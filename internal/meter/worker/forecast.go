package worker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/platform/outputfile"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol"
)

// DefaultForecastName is the forecast's file in the state directory, unless the owner chose another path.
const DefaultForecastName = "forecast.csv"

// forecastFormat follows no symbolic link, with which any writer of the directory could redirect the forecast.
var forecastFormat = outputfile.Format{
	Name: "a forecast", Method: outputfile.ReplaceEntry, IsPublic: true,
	Matches: outputfile.MatchPrefix(`^timestamp,expected_kwh,p10_kwh,p50_kwh,p90_kwh\b`),
}

// The values of a forecast's model_state.
const (
	modelsUntrained = "untrained"
	modelsTraining  = "training"
	modelsTrained   = "trained"
)

// forecastInputs identifies what a forecast was computed from.
type forecastInputs struct {
	readings *usableReadings
	version  protocol.RoundID
	dayCount int
}

// updateForecast writes the forecast file if its inputs have changed or it is missing.
func (h *home) updateForecast(publication *Publication, now time.Time) error {
	if h.report.HasOwnModel = publication != nil && !models.IsForecaster(publication.Recipe.Name); h.report.HasOwnModel {
		return h.updateModelsFile(publication)
	}
	current := h.current.Load()
	if publication == nil || current == nil && (h.file == nil || h.report.HistoryError != "") {
		return nil // another problem has the cause
	} else if current == nil {
		return h.history.erasure.newNoHoursError(h.file.Hourly.Start.Location())
	}
	_, dayCount := selectDays(current, now)
	inputs := forecastInputs{current, publication.Bundle.Version, dayCount}
	if _, err := os.Stat(h.ForecastPath); err == nil && inputs == h.forecasted {
		return nil
	}
	content, written, err := computeForecast(publication, current, now)
	if err != nil {
		return err
	}
	target, err := forecastFormat.Resolve(h.ForecastPath)
	if err == nil {
		err = vfs.WriteFileIfAllowed(target, 0o644, h.checkOutput, content)
	}
	if err != nil {
		return fmt.Errorf("write the forecast: %w", err)
	}
	written.Path, _ = filepath.Abs(h.ForecastPath) // empty after an error, as in the report of an earlier release
	h.forecasted, h.report.Forecast = inputs, written
	h.Logger.Info("forecast written", "path", h.ForecastPath, "day", written.FirstDay, "last_day", written.LastDay, "bundle", written.BundleVersion,
		"history_days", written.HistoryDayCount, "model_state", written.ModelState)
	return nil
}

// computeForecast returns the content of the forecast file, and its report without a path.
func computeForecast(publication *Publication, current *usableReadings, now time.Time) (content []byte, written *ForecastReport, err error) {
	firstDayIndex, dayCount := selectDays(current, now)
	input, err := publication.decodeInput()
	if err != nil {
		return nil, nil, err
	}
	days, err := forecast.Predict(input.Models, current.Hourly, input.Weather, firstDayIndex, dayCount)
	if err != nil {
		return nil, nil, err
	}
	written = &ForecastReport{
		IssuedAt:      now,
		FirstDay:      days[0].Start.Format(time.DateOnly),
		LastDay:       days[len(days)-1].Start.Format(time.DateOnly),
		BundleVersion: publication.Bundle.Version.String(),

		HistoryDayCount:    current.countDays(),
		ModelState:         classifyModels(publication.Recipe, input.Models, publication.Bundle.Step),
		CompletedStepCount: min(max(int(publication.Bundle.Step)-1, 0), publication.Recipe.RoundCount),
		PlannedStepCount:   publication.Recipe.RoundCount,
	}
	for dayIndex := firstDayIndex; dayIndex < firstDayIndex+dayCount; dayIndex++ {
		date := weather.ConvertToDate(current.GetDate(dayIndex))
		if !slices.ContainsFunc(days, func(day forecast.Day) bool { return weather.ConvertToDate(day.Start) == date }) {
			written.DayWithoutHistory = date.String()
		}
	}
	// The weather is optional, but a published series must have every day of the forecast.
	for _, day := range days {
		if date := weather.ConvertToDate(day.Start); input.Weather != nil && input.Weather.FindDay(date) == nil {
			written.DayWithoutWeather = date.String()
			break
		}
	}
	return formatForecast(days, written), written, nil
}

// classifyModels looks at the weights, because a schedule can start from trained models, and a step in which
// every slot is refused trains nothing. The linear weights are zero until a step has trained or split the models.
func classifyModels(r recipe.Recipe, set *models.Set, step uint32) string {
	isSplitAtStart := step <= 1 && !r.IsSharedRound(1)
	// The last row shares no block of the encoding with a nonzero initial weight, so a zero decodes to about 2^-29.
	lastRow := set.Models[0].Linear[(models.OutputCount-1)*models.FeatureCount:]
	switch {
	case isSplitAtStart || max(slices.Max(lastRow), -slices.Min(lastRow)) < 0x1p-27:
		return modelsUntrained
	case int(step) <= r.RoundCount:
		return modelsTraining
	default:
		return modelsTrained
	}
}

// removeForecast removes the file at path if it is a forecast.
func removeForecast(path string) error {
	if err := vfs.RemoveTemporaryFiles(path); err != nil { // first, because a worker may be about to rename one
		return fmt.Errorf("remove the forecast: %w", err)
	}
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := forecastFormat.Check(path); err != nil {
		return fmt.Errorf("remove the forecast: %w", err)
	}
	return removeFile(path)
}

// selectDays returns the days to forecast: the one in which the readings end and the next. Readings that
// arrive late, but are not stale, get every further day up to the clock's tomorrow.
func selectDays(home *usableReadings, now time.Time) (firstDayIndex, dayCount int) {
	start := home.Start
	findDayIndex := func(t time.Time) int {
		return int(weather.ConvertToDate(t.In(start.Location())) - weather.ConvertToDate(start))
	}
	firstDayIndex, dayCount = findDayIndex(home.end), 2
	if now.Sub(home.end) <= maxReadingsAge {
		dayCount += max(findDayIndex(now)-firstDayIndex, 0)
	}
	return firstDayIndex, dayCount
}

// formatForecast returns one CSV row per hour of each local day: 23 or 25 when the clocks change.
func formatForecast(days []forecast.Day, report *ForecastReport) []byte {
	content := []byte("timestamp,expected_kwh,p10_kwh,p50_kwh,p90_kwh,issued_at,history_days,model_state\n")
	for _, day := range days {
		issuedAt := report.IssuedAt.In(day.Start.Location()).Format(time.RFC3339)
		for start := day.Start; start.Day() == day.Start.Day(); start = start.Add(time.Hour / 2) {
			if start.Minute() != 0 { // some clocks change by half an hour
				continue
			}
			hour := day.Hours[start.Hour()]
			content = fmt.Appendf(content, "%s,%.4f,%.4f,%.4f,%.4f,%s,%d,%s\n",
				start.Format(time.RFC3339), hour.Expected, hour.Low, hour.Median, hour.High, issuedAt, report.HistoryDayCount, report.ModelState)
		}
	}
	return content
}
