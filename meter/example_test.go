package meter_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"blindcohort/meter"
)

// examples/gateway is a complete program.
func Example() {
	ctx := context.Background()
	home, err := meter.New(meter.Config{
		StateDirectory: "meter-state", TrustPath: "trust.pem", CredentialsPath: "credentials.csv",
		ServerAddresses: []string{"a.example:7400", "b.example:7400"}, TimeZone: "Europe/Berlin", ReadingInterval: time.Minute,
	})
	if err != nil {
		log.Fatal(err)
	}
	go func() { log.Print(home.Run(ctx)) }()

	for now := range time.Tick(time.Minute) {
		start := now.Truncate(time.Minute).Add(-time.Minute)
		if err := home.AddReadings(ctx, meter.Reading{Start: start, KWh: 0.012}); err != nil {
			log.Print(err)
		}
		if forecast, err := home.GetForecast(); err == nil {
			fmt.Println(forecast.Hours[0].Start, forecast.Hours[0].ExpectedKWh)
		}
	}
}

func ExampleCreateKeys() {
	directory, err := os.MkdirTemp("", "meter-state")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	request, err := meter.CreateKeys(directory, 17, true)
	fmt.Println(strings.Fields(request)[0], err)
	// Output: meter_id,signing_key,vrf_key,eligible <nil>
}
