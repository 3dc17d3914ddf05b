// Command blindcohort trains one load forecaster per hidden group of smart meters.
package main

import (
	"fmt"
	"os"

	"blindcohort/internal/cli"
	"blindcohort/internal/secret"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == "meter" {
		if err := secret.EnableHeapErasure(); err != nil {
			fmt.Fprintln(os.Stderr, "blindcohort:", err)
			os.Exit(1)
		}
	}
	os.Exit(cli.Run(os.Args[1:]))
}
