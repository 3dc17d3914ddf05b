package external

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/learner"
)

// A response has at most maxValueSize bytes for each value of the update, and maxExtraSize more.
const (
	maxValueSize = 64
	maxExtraSize = 64 << 10
)

// maxDayCount limits the readings in a request. The worker also has the current day, and more with --recent-days.
const maxDayCount = 400

// encodeRequest returns input with the last readings of home, and with the decoded weather in place of its encoding.
func encodeRequest(input learner.Input, home *readings.Hourly) ([]byte, error) {
	if home == nil {
		return nil, errors.New("the home has no readings")
	}
	omittedDayCount := max(home.GetDayCount()-maxDayCount, 0)
	hours := home.KWh[omittedDayCount*readings.HoursPerDay:]
	input.Readings = learner.Readings{Start: home.Start.AddDate(0, 0, omittedDayCount), KWh: make([]learner.Energy, len(hours))}
	for index, kWh := range hours {
		input.Readings.KWh[index] = learner.Energy(kWh)
	}
	return EncodePublicInput(input)
}

// EncodePublicInput returns the JSON of input, with the decoded weather in place of its encoding.
func EncodePublicInput(input learner.Input) ([]byte, error) {
	series, err := weather.Decode(input.PublicData)
	if err != nil {
		return nil, err
	}
	input.Weather = []learner.WeatherDay{}
	coverage := series.GetCoverage()
	for date := coverage.First; len(input.Weather) < coverage.DayCount; date++ {
		if day := series.FindDay(date); day != nil {
			input.Weather = append(input.Weather, learner.WeatherDay{Date: date.String(), TemperatureC: day.TemperatureC, Irradiance: day.Irradiance})
		}
	}
	encoded, err := json.Marshal(input)
	return append(encoded, '\n'), err
}

// response has either the arguments of [learner.NewUpdate] and [learner.Input.AddSignature], or the values of their result.
type response struct {
	SlotIndex *int     `json:"slot_index"`
	Gradient  []number `json:"gradient"`
	Loss      *number  `json:"loss"`
	Signature []number `json:"signature"`
	Values    []number `json:"values"`
}

// number refuses null, which some encoders write for NaN.
type number float32

func (n *number) UnmarshalJSON(data []byte) error {
	if string(data) == "null" || json.Unmarshal(data, (*float32)(n)) != nil {
		return fmt.Errorf("a value is %.40s, expected a finite 32-bit number", data)
	}
	return nil
}

func convertNumbers(numbers []number) []float32 {
	values := make([]float32, len(numbers))
	for index, value := range numbers {
		values[index] = float32(value)
	}
	return values
}

// readResponse reads the first JSON value of output. It returns [io.EOF] if there is none.
func readResponse(output io.Reader, input learner.Input) (learner.Update, error) {
	maxSize := int64(maxValueSize*input.Spec.Dimension + maxExtraSize)
	limited := &io.LimitedReader{R: output, N: maxSize}
	decoder := json.NewDecoder(limited)
	decoder.DisallowUnknownFields()
	var r response
	switch err := decoder.Decode(&r); {
	case err == nil:
		return r.convertToUpdate(input)
	case limited.N == 0:
		return learner.Update{}, fmt.Errorf("it has over %d bytes", maxSize)
	case errors.As(err, new(*json.SyntaxError)):
		return learner.Update{}, fmt.Errorf("%w; write one JSON object without NaN or Infinity, and log to standard error", err)
	default:
		return learner.Update{}, err
	}
}

func (r *response) convertToUpdate(input learner.Input) (update learner.Update, err error) {
	spec, isEncoded := input.Spec, r.Values != nil
	switch {
	case r.SlotIndex == nil || isEncoded == (r.Gradient != nil) || isEncoded == (r.Loss != nil):
		return update, errors.New("expected slot_index, and either gradient and loss, or values")
	case *r.SlotIndex < 0 || *r.SlotIndex >= len(input.Models):
		return update, fmt.Errorf("slot_index is %d, expected an index of models, from 0 to %d", *r.SlotIndex, len(input.Models)-1)
	case isEncoded && len(r.Values) != spec.Dimension:
		return update, fmt.Errorf("values has length %d, expected the dimension %d", len(r.Values), spec.Dimension)
	case isEncoded:
		return learner.Update{SlotIndex: *r.SlotIndex, Values: convertNumbers(r.Values)}, nil
	case len(r.Gradient) != spec.WeightCount:
		return update, fmt.Errorf("gradient has length %d, expected the weight_count %d", len(r.Gradient), spec.WeightCount)
	case len(r.Signature) != spec.SignatureCount:
		return update, fmt.Errorf("signature has length %d, expected the signature_count %d", len(r.Signature), spec.SignatureCount)
	}
	return input.AddSignature(learner.NewUpdate(*r.SlotIndex, convertNumbers(r.Gradient), float32(*r.Loss)), convertNumbers(r.Signature)), nil
}
