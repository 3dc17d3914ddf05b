// Command blindcohort trains one load forecaster per hidden group of smart meters.
package main

import (
	"fmt"
	"os"

	"blindcohort/internal/cli"
)

func main() {
	if err := cli.RestartIfMeter(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "blindcohort:", err)
		os.Exit(1)
	}
	os.Exit(cli.Run(os.Args[1:]))
}
