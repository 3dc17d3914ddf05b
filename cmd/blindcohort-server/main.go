// Command blindcohort-server runs one replica of the coordinator or of a shard. It links no code that handles plaintext.
package main

import (
	"os"

	"blindcohort/internal/cli/servercli"
)

func main() { os.Exit(servercli.Run(os.Args[1:])) }
