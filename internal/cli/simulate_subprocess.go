package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"blindcohort/internal/server"
	"blindcohort/internal/simulate"
	"blindcohort/internal/simulate/faultserver"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/profiling"
	"blindcohort/internal/simulate/servers"
)

func newSimulateLoadCommand() *cobra.Command {
	return &cobra.Command{
		Use:    simulate.LoadCommand + " OPTIONS",
		Short:  "Run simulated meters for the simulate command",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			var options load.Options
			if err := json.Unmarshal([]byte(arguments[0]), &options); err != nil {
				return err
			}
			return profiling.RunProfiled("load", func() error {
				return load.Serve(struct {
					io.Reader
					io.WriteCloser
				}{os.Stdin, os.Stdout}, options)
			})
		},
	}
}

func newSimulateServerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    servers.FaultServerCommand + " CONFIG OPTIONS",
		Short:  "Run a server with injectable faults for the simulate command",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := server.LoadConfig(arguments[0])
			if err != nil {
				return err
			}
			var options faultserver.Options
			if err := json.Unmarshal([]byte(arguments[1]), &options); err != nil {
				return err
			}
			server.TuneRuntime(config)
			environment := server.NewEnvironment(slog.New(slog.NewJSONHandler(os.Stderr, nil)))
			return profiling.RunProfiled(fmt.Sprintf("%s.%d", config.Group, config.ID), func() error {
				return faultserver.Run(command.Context(), config, environment, options, os.Stdin, os.Stdout)
			})
		},
	}
}
