package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/onnx"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/operator"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// newHomeSession has the readings of January 2026 in home.csv, and weather that continues for two years in weather.csv.
func newHomeSession(t *testing.T) offlineSession {
	s, start := newOfflineSession(t), time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	readings, weather := []byte("timestamp,kwh\n"), []byte("timestamp,temperature_c\n")
	for hour := range 2 * 365 * 24 {
		timestamp := start.Add(time.Duration(hour) * time.Hour).Format(time.RFC3339)
		if weather = fmt.Appendf(weather, "%s,%d\n", timestamp, hour/24%9); hour < 31*24 {
			readings = fmt.Appendf(readings, "%s,%.1f\n", timestamp, float64(hour*hour%17)/10)
		}
	}
	s.requireNoError(os.WriteFile("home.csv", readings, 0o600))
	s.requireNoError(os.WriteFile("weather.csv", weather, 0o600))
	return s
}

func (s offlineSession) saveUntrainedBackup(slotCount int, holidays ...weather.Date) {
	r, err := models.NewRecipe(slotCount, 8, 0)
	s.requireNoError(err)
	network, err := models.ParseParameters(r.Model)
	s.requireNoError(err)
	network.Holidays = holidays
	r.Model = network.DescribeModel()
	weights, err := models.DrawInitialWeights(r.Model, [32]byte{})
	s.requireNoError(err)
	s.requireNoError(os.RemoveAll("models.backup"))
	s.requireNoError(operator.SaveBackup(s.Context(), "models.backup", &control.Backup{Version: protocol.NewRoundID(1, 1), Optimizer: *optimizer.NewState(r, [32]byte{}, weights)}))
}

func TestPredictUsesTheWeatherOfTheReadings(t *testing.T) {
	s := newHomeSession(t)
	s.saveUntrainedBackup(2)
	var firstValues []string
	for _, flags := range []string{"", " --weather weather.csv --time-zone UTC"} {
		output, warnings, err := executeCommandLine("predict --backup models.backup --readings home.csv" + flags)
		s.requireNoError(err)
		rows := strings.Fields(output)
		if len(rows) != 49 || !strings.HasPrefix(rows[1], "2026-02-01T00:00:00Z,") || strings.Contains(warnings, "weather") {
			t.Fatalf("%q: printed %q and %q, expected the two days after the readings", flags, output, warnings)
		}
		firstValues = append(firstValues, strings.Join(strings.Split(rows[1], ",")[1:5], ","))
	}
	if firstValues[0] == firstValues[1] {
		t.Errorf("the forecast is %s with and without weather", firstValues[0])
	}
}

func TestExportMentionsEqualModelsOnlyWithSeveralSlots(t *testing.T) {
	s := newOfflineSession(t)
	for slotCount, isExpected := range map[int]bool{1: false, 2: true} {
		s.saveUntrainedBackup(slotCount)
		if _, notes, err := executeCommandLine("export --backup models.backup"); err != nil || strings.Contains(notes, "the same model") != isExpected {
			t.Errorf("the export of %d slots printed %q with error %v", slotCount, notes, err)
		}
	}
}

func TestExportInputs(t *testing.T) {
	s := newHomeSession(t)
	s.saveUntrainedBackup(1)
	output, _, err := executeCommandLine("export inputs --backup models.backup --readings home.csv --date 2026-01-30 --days 3")
	s.requireNoError(err)
	var batch struct {
		Dates  []string
		Inputs onnx.Inputs
	}
	s.requireNoError(json.Unmarshal([]byte(output), &batch))
	inputs := batch.Inputs
	shape := []int{len(inputs.Scale), len(inputs.Context[2]), len(inputs.Features[2]), len(inputs.Features[2][23]), len(inputs.Base[2]), len(inputs.Base[2][3])}
	if !slices.Equal(batch.Dates, []string{"2026-01-30", "2026-01-31", "2026-02-01"}) || !slices.Equal(shape, []int{3, 72, 24, 24, 4, 24}) {
		t.Errorf("the dates are %v and the lengths %v", batch.Dates, shape)
	}
	for _, date := range []string{"2025-06-01", "2026-06-01"} {
		if _, _, err := executeCommandLine("export inputs --backup models.backup --readings home.csv --date " + date); err == nil || !strings.Contains(err.Error(), "previous 28 days") {
			t.Errorf("%s: error is %v, expected one about the history", date, err)
		}
	}
}

func TestExportInputsCountTheModelsHolidaysAsSundays(t *testing.T) {
	s, thursday := newHomeSession(t), weather.ConvertToDate(time.Date(2026, 1, 29, 0, 0, 0, 0, time.UTC))
	for holiday, isExpected := range map[weather.Date]bool{thursday: true, thursday + 100: false} {
		s.saveUntrainedBackup(1, holiday)
		output, _, err := executeCommandLine("export inputs --backup models.backup --readings home.csv --date 2026-01-29")
		s.requireNoError(err)
		var batch struct{ Inputs onnx.Inputs }
		s.requireNoError(json.Unmarshal([]byte(output), &batch))
		if isWeekend := batch.Inputs.Context[0][1] > 0; isWeekend != isExpected {
			t.Errorf("with the holiday %v, isWeekend is %v, expected %v", holiday, isWeekend, isExpected)
		}
	}
}

func TestPredictCountsTheStepsThatReleasedNoSlot(t *testing.T) {
	s := newHomeSession(t)
	s.saveUntrainedBackup(2)
	backup, err := operator.LoadBackup("models.backup")
	s.requireNoError(err)
	backup.Optimizer.Apply(1, []optimizer.Total{{Values: slices.Repeat([]int32{100}, backup.Optimizer.GetRecipe().GetDimension()), Count: 300}}, optimizer.Mechanism{ClipNorm: 1})
	backup.UntrainedStepCount = backup.Optimizer.GetRecipe().RoundCount - 1
	s.requireNoError(operator.SaveBackup(s.Context(), "complete.backup", backup))
	if output, _, err := executeCommandLine("predict --backup complete.backup --readings home.csv"); err != nil || !strings.Contains(output, ",trained") {
		t.Errorf("predict printed %.300q with error %v, expected the model state trained", output, err)
	}
}
