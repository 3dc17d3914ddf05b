// Command blindcohort-meter runs one home's meter.
package main

import (
	"os"

	"blindcohort/internal/cli/metercli"
)

func main() { os.Exit(metercli.Run(os.Args[1:])) }
