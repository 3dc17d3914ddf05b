// Package servercli defines the server command, which is also the program blindcohort-server.
package servercli

import (
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/platform/logwriter"
	"blindcohort/internal/server"
	"blindcohort/internal/server/overview"
)

// logWriteTimeout is how long a log call waits for the output. It is well below the election timeout.
const logWriteTimeout = 100 * time.Millisecond

// Run executes the command line of blindcohort-server and returns the process's exit code.
func Run(arguments []string) int {
	root := program.ConfigureRoot(NewCommand())
	root.Use = "blindcohort-" + root.Use
	if len(arguments) > 0 && arguments[0] == "server" { // as the container image of earlier releases required
		arguments = arguments[1:]
	}
	return program.Run(root, arguments, overview.AddPlaceholders)
}

// NewCommand returns the server command.
func NewCommand() *cobra.Command {
	var (
		configPath  string
		isBootstrap bool
	)
	command := &cobra.Command{
		Use:   "server --config FILE",
		Short: "Run one replica of the coordinator or of a shard",
		Long: `Run one replica of the coordinator or of a shard, until SIGINT or SIGTERM.

Before the first start of a new group, run this command once with --bootstrap for each member.
Never bootstrap a replica that replaces another or has lost its disk: start it on an empty
directory, and it catches up from its peers. Only a group in which every member has lost its disk
is bootstrapped again.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := server.LoadConfig(configPath)
			if err != nil {
				return err
			}
			logWriter := logwriter.New(os.Stderr, logWriteTimeout, slog.New(slog.NewJSONHandler(os.Stderr, nil)))
			defer logWriter.Flush()
			environment := server.NewEnvironment(slog.New(slog.NewJSONHandler(logWriter, nil)))
			if !isBootstrap {
				server.TuneRuntime(config)
				return server.Run(command.Context(), config, environment)
			}
			if err := server.Bootstrap(config, environment); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Initialized replica %d of %s in %s.\n", config.ID, config.Group, config.DataDirectory)
			return err
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "configuration file")
	command.Flags().BoolVar(&isBootstrap, "bootstrap", false, "initialize the data directory as a member of a new group, and exit")
	_ = command.MarkFlagRequired("config")
	return program.MarkAsDaemon(command)
}
