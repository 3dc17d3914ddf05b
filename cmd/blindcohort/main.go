// Command blindcohort trains one load forecaster per hidden group of smart meters.
package main

import (
	"os"

	"blindcohort/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
