package onnx

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/synthetic"
)

// pythonVariable names a Python interpreter that has onnx and onnxruntime. If it is set, the
// comparison with ONNX Runtime cannot skip.
const pythonVariable = "BLINDCOHORT_ONNX_PYTHON"

// tensors maps a name to row-major values.
type tensors map[string][]float32

func newRandomSet(t *testing.T, parameterCount int) *models.Set {
	t.Helper()
	r, err := models.SelectParameters(parameterCount)
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 2))
	set := &models.Set{Parameters: r}
	for range 3 {
		model := models.New(r)
		for index := range model.Weights {
			model.Weights[index] = float32(0.2 * random.NormFloat64())
		}
		set.Models = append(set.Models, model)
	}
	return set
}

func runModel(t *testing.T, python string, model []byte, inputs Inputs) (outputs tensors) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "model.onnx")
	if err := os.WriteFile(path, model, 0o600); err != nil {
		t.Fatal(err)
	}
	request, err := json.Marshal(inputs)
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), python, "testdata/run_model.py", path)
	command.Stdin, command.Stderr = bytes.NewReader(request), t.Output()
	response, err := command.Output()
	if err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(response, &outputs); err != nil {
		t.Fatal(err)
	}
	return outputs
}

// forecastHomes returns the inputs for one home of each profile, and the meter's own forecasts.
func forecastHomes(t *testing.T, set *models.Set) (inputs Inputs, forecasts tensors) {
	t.Helper()
	const historyDayCount = 40
	fleet := synthetic.NewFleet(1, 60, historyDayCount+1)
	forecasts = tensors{}
	for profile := range synthetic.Profile(synthetic.ProfileCount) {
		home := fleet.Generate(synthetic.Home{MeterID: uint32(profile), Profile: profile}, 0, historyDayCount)
		home.KWh[0] = -0.1 // the meter raises negative forecasts to zero unless the home has exported; the graph does not
		batch, err := BuildBatch(home, fleet.GetWeather(), nil, historyDayCount, 1)
		if err != nil {
			t.Fatal(err)
		}
		inputs.Context, inputs.Features = append(inputs.Context, batch.Inputs.Context...), append(inputs.Features, batch.Inputs.Features...)
		inputs.Base, inputs.Scale = append(inputs.Base, batch.Inputs.Base...), append(inputs.Scale, batch.Inputs.Scale...)

		day, err := forecast.NewForecaster(set, home, fleet.GetWeather()).Predict(historyDayCount)
		if err != nil {
			t.Fatal(err)
		}
		for _, hour := range day.Hours {
			for name, kWh := range map[string]float32{"expected_kwh": hour.Expected, "p10_kwh": hour.Low, "p50_kwh": hour.Median, "p90_kwh": hour.High} {
				forecasts[name] = append(forecasts[name], kWh)
			}
		}
	}
	return inputs, forecasts
}

func TestRuntimeMatchesMeterForecast(t *testing.T) {
	python := os.Getenv(pythonVariable)
	if python == "" {
		t.Skipf("%s does not name a Python with ONNX Runtime; .ci/onnx installs one and runs this test", pythonVariable)
	}
	for _, parameterCount := range []int{0, models.MinParameterCount, 40_000} {
		t.Run(fmt.Sprint(parameterCount), func(t *testing.T) {
			const slot = 1
			set := newRandomSet(t, parameterCount)
			model, err := Export(set, slot)
			if err != nil {
				t.Fatal(err)
			}
			inputs, expected := forecastHomes(t, set.SelectModel(slot))
			actual := runModel(t, python, model, inputs)
			var maxError float64
			for name, values := range expected {
				if len(actual[name]) != len(values) {
					t.Fatalf("%s has %d values, expected %d", name, len(actual[name]), len(values))
				}
				for index, kWh := range values {
					maxError = max(maxError, math.Abs(float64(actual[name][index]-kWh)))
				}
			}
			t.Logf("%d bytes, largest difference %.2g kWh", len(model), maxError)
			if maxError > 1e-4 {
				t.Error("the difference exceeds 1e-4 kWh")
			}
		})
	}
}

func TestExportRejectsInvalidArguments(t *testing.T) {
	set := newRandomSet(t, 0)
	for _, slot := range []int{-1, 3} {
		if _, err := Export(set, slot); err == nil || !strings.Contains(err.Error(), "expected 0 to 2") {
			t.Errorf("slot %d: error = %v", slot, err)
		}
	}
}
