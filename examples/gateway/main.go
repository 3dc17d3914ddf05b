// Command gateway shows how a program outside this repository embeds the meter.
//
//	gateway init METER_ID > meter.csv
//	gateway run SERVER_ADDRESS
//
// It needs trust.pem and credentials.csv in its directory. It reports a simulated home, and prints each new forecast.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"blindcohort/meter"
)

const (
	stateDirectory = "meter-state"
	interval       = 15 * time.Minute
)

func main() {
	err := errors.New("usage: gateway init METER_ID, or gateway run SERVER_ADDRESS")
	if len(os.Args) == 3 && os.Args[1] == "init" {
		err = printEnrollmentRequest(os.Args[2])
	} else if len(os.Args) == 3 && os.Args[1] == "run" {
		err = runGateway(os.Args[2])
	}
	if err != nil {
		log.Fatal(err)
	}
}

func printEnrollmentRequest(idText string) error {
	meterID, err := strconv.ParseUint(idText, 10, 32)
	if err != nil {
		return err
	}
	request, err := meter.CreateKeys(stateDirectory, uint32(meterID), false)
	fmt.Print(request)
	return err
}

func runGateway(serverAddress string) error {
	home, err := meter.New(meter.Config{
		StateDirectory: stateDirectory, TrustPath: "trust.pem", CredentialsPath: "credentials.csv",
		ServerAddresses: []string{serverAddress}, TimeZone: "Europe/Berlin", ReadingInterval: interval, RefreshInterval: 2 * time.Second,
	})
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	go exchangeData(ctx, home)
	return home.Run(ctx)
}

// exchangeData adds four weeks of past readings, and then each new one.
func exchangeData(ctx context.Context, home *meter.Meter) {
	var issuedAt time.Time
	for next := time.Now().AddDate(0, 0, -28).Truncate(interval); ctx.Err() == nil; time.Sleep(time.Second) {
		var readings []meter.Reading
		for ; time.Since(next) >= interval; next = next.Add(interval) {
			readings = append(readings, meter.Reading{Start: next, KWh: 0.05 + 0.01*float64(next.Hour())})
		}
		if err := home.AddReadings(ctx, readings...); err != nil {
			log.Print(err)
		}
		if forecast, err := home.GetForecast(); err == nil && forecast.IssuedAt.After(issuedAt) {
			issuedAt = forecast.IssuedAt
			var total float64
			for _, hour := range forecast.Hours {
				total += hour.ExpectedKWh
			}
			log.Printf("forecast of %.1f kWh in %d hours, model state %s", total, len(forecast.Hours), forecast.ModelState)
		}
	}
}
