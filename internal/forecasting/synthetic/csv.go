package synthetic

import (
	"encoding/csv"
	"fmt"
	"io"
	"math"
	"strconv"
	"time"

	"blindcohort/internal/forecasting/readings"
)

// WriteCSV writes homes from Fleet.Generate as one meter_id,timestamp,kwh file. Each hour is split
// evenly into readings of intervalMinutes, a divisor of 60. A missing hour has no rows.
func WriteCSV(w io.Writer, intervalMinutes int, homes ...*readings.Hourly) error {
	if intervalMinutes <= 0 || 60%intervalMinutes != 0 {
		return fmt.Errorf("interval_minutes %d is not a divisor of 60", intervalMinutes)
	}
	writer := csv.NewWriter(w)
	if err := writer.Write([]string{"meter_id", "timestamp", "kwh"}); err != nil {
		return err
	}
	for _, home := range homes {
		for hour, kWh := range home.KWh {
			if math.IsNaN(float64(kWh)) {
				continue
			}
			value := strconv.FormatFloat(float64(kWh)*float64(intervalMinutes)/60, 'f', 4, 64)
			for minute := 0; minute < 60; minute += intervalMinutes {
				start := home.Start.Add(time.Duration(hour*60+minute) * time.Minute)
				if err := writer.Write([]string{home.MeterID, start.Format(time.RFC3339), value}); err != nil {
					return err
				}
			}
		}
	}
	writer.Flush()
	return writer.Error()
}
