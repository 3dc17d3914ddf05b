// Command daily-forecast writes a synthetic fleet as little-endian float32 values, for compare.py.
package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"flag"
	"io"
	"log"
	"os"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/forecasting/weather"
)

var (
	mode      = flag.String("mode", "", "homes, means or weather")
	seed      = flag.Uint64("seed", 1, "seed of the fleet")
	firstID   = flag.Uint("first-id", 0, "ID of the first home")
	homeCount = flag.Uint("home-count", 0, "number of homes")
	dayCount  = flag.Int("day-count", 365, "number of days")
)

func main() {
	flag.Parse()
	fleet := synthetic.NewFleet(*seed, 1, *dayCount)
	computeRows := map[string]func(*synthetic.Fleet) [][]float32{"homes": listHomeRows, "means": computeMeanRows, "weather": listWeatherRows}[*mode]
	if computeRows == nil {
		log.Fatalf("-mode is %q, expected homes, means or weather", *mode)
	}
	if err := writeRows(os.Stdout, computeRows(fleet)); err != nil {
		log.Fatal(err)
	}
}

func writeRows(writer io.Writer, rows [][]float32) (err error) {
	output := bufio.NewWriter(writer)
	for _, row := range rows {
		err = errors.Join(err, binary.Write(output, binary.LittleEndian, row))
	}
	return errors.Join(err, output.Flush())
}

func visitHomes(fleet *synthetic.Fleet, visit func(profile synthetic.Profile, kWh []float32)) {
	for id := uint32(*firstID); id < uint32(*firstID+*homeCount); id++ {
		profile := fleet.DrawProfile(id)
		visit(profile, fleet.Generate(synthetic.Home{MeterID: id, Profile: profile}, 0, *dayCount).KWh)
	}
}

// listHomeRows returns each home's profile, followed by its hourly load.
func listHomeRows(fleet *synthetic.Fleet) (rows [][]float32) {
	visitHomes(fleet, func(profile synthetic.Profile, kWh []float32) {
		rows = append(rows, append([]float32{float32(profile)}, kWh...))
	})
	return rows
}

// computeMeanRows returns each profile's home count, followed by its mean hourly load.
func computeMeanRows(fleet *synthetic.Fleet) (rows [][]float32) {
	var counts [synthetic.ProfileCount]float64
	var sums [synthetic.ProfileCount][]float64
	for profile := range sums {
		sums[profile] = make([]float64, readings.HoursPerDay**dayCount)
	}
	visitHomes(fleet, func(profile synthetic.Profile, kWh []float32) {
		counts[profile]++
		for index, value := range kWh {
			sums[profile][index] += float64(value)
		}
	})
	for profile, count := range counts {
		row := []float32{float32(count)}
		for _, sum := range sums[profile] {
			row = append(row, float32(sum/count))
		}
		rows = append(rows, row)
	}
	return rows
}

// listWeatherRows returns each day's forecast temperature, followed by its hourly irradiance.
func listWeatherRows(fleet *synthetic.Fleet) (rows [][]float32) {
	for index := range *dayCount {
		day := fleet.GetWeather().FindDay(weather.ConvertToDate(fleet.GetDate(index)))
		rows = append(rows, append([]float32{day.TemperatureC}, day.Irradiance[:]...))
	}
	return rows
}
