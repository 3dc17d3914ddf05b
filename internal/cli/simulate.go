package cli

import (
	"errors"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/simulate"
	"blindcohort/internal/simulate/profiling"
	"blindcohort/internal/simulate/report"
	"blindcohort/internal/simulate/scenario"
)

func newSimulateCommand() *cobra.Command {
	var (
		options                 simulate.Options
		reportPath, joinAddress string
	)
	command := &cobra.Command{
		Use:   "simulate SCENARIO [--report FILE]",
		Short: "Run a scenario against real server processes and check the promises",
		Long: `Run a scenario: simulated meters with the real client code, real server processes, and faults.
The exit code is 0 only if the promises and the scenario's [pass] table hold.

By default the command starts a cluster on this machine. With --cluster it replaces the task and the
models of a running test cluster, and can spread its meters over several machines:

  blindcohort simulate fleet.toml --cluster DIR --listen :7500 --machines 3 --report report.json
  blindcohort simulate fleet.toml --cluster DIR --join FIRST_HOST:7500     (on each other machine)

If ` + profiling.DirectoryVariable + ` is set, each subprocess writes a CPU profile to that directory.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.ClusterDirectory == "" && (joinAddress != "" || options.ListenAddress != "") {
				return errors.New("--join and --listen need --cluster: other machines cannot reach a cluster that the command starts")
			}
			if options.MachineCount < 1 {
				return fmt.Errorf("--machines is %d, expected at least 1", options.MachineCount)
			}
			if command.Flags().Changed("upload-rate") && !(options.UploadRate >= 1) {
				return fmt.Errorf("--upload-rate is %g, expected at least 1, or inf", options.UploadRate)
			}
			if err := program.CheckDistinctFile(program.PathArgument{Name: "--report", Path: reportPath}, program.PathArgument{Name: "the scenario", Path: arguments[0]}); err != nil {
				return err
			}
			// Loading it first puts the file's name in the message of a mistake.
			if _, err := scenario.Load(arguments[0]); err != nil {
				return err
			}
			if options.ScenarioText, err = os.ReadFile(arguments[0]); err != nil {
				return err
			}
			options.Logf = log.New(command.ErrOrStderr(), "", log.Ltime).Printf
			if joinAddress != "" {
				return simulate.Join(command.Context(), joinAddress, options)
			}
			return runSimulation(command, options, reportPath)
		},
	}
	flags := command.Flags()
	flags.StringVar(&reportPath, "report", "", "file for the JSON report")
	flags.StringVar(&options.HistoryDirectory, "history", "", "new directory for what each meter sent and received, and the servers' directories")
	flags.BoolVar(&options.AddsRandomFaults, "random-faults", false, "add random faults of servers and key holders to every round, drawn from the scenario's seed")
	flags.Float64Var(&options.UploadRate, "upload-rate", 0, "hold the uploads until all meters have encrypted, then start this many per second; inf starts all at once")
	flags.StringVar(&options.ClusterDirectory, "cluster", "", "directory of a running test cluster, with its authority")
	flags.StringVar(&options.ListenAddress, "listen", "", "address on which other machines join")
	flags.IntVar(&options.MachineCount, "machines", 1, "number of machines that run meters, this one included")
	flags.StringVar(&joinAddress, "join", "", "only run meters, for the simulation that listens at this address")
	command.MarkFlagsRequiredTogether("listen", "machines")
	for _, name := range []string{"listen", "report", "random-faults", "upload-rate"} {
		command.MarkFlagsMutuallyExclusive("join", name)
	}
	return command
}

func runSimulation(command *cobra.Command, options simulate.Options, reportPath string) error {
	if reportPath != "" {
		// A path that cannot be written must fail before the run, and an old report must not outlive it.
		if err := simulationFormat.Write(reportPath, nil); err != nil {
			return err
		}
	}
	options.OnRound = func(round *report.Round) {
		options.Logf("round %d %s in %.1f s: %d receipts from %d meters, %d of %d slots released, %d meters charged without a receipt",
			round.Round, round.Outcome, round.DurationSeconds, round.ReceiptCount, round.SampledCount, round.CountReleased(), len(round.Slots),
			round.ChargedWithoutReceiptCount)
	}
	result, err := simulate.Run(command.Context(), options)
	if err != nil {
		return err
	}
	if reportPath != "" {
		if err := writeJSONReport(simulationFormat, reportPath, result); err != nil {
			return err
		}
	}
	if err := printFindings(command.ErrOrStderr(), result); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Scenario %s passed in %.1f s.\n", result.Name, result.TotalSeconds)
	return err
}

// printFindings prints the warnings and the violations, and returns an error if there is a violation.
func printFindings(output io.Writer, result *report.Report) error {
	for _, warning := range result.Warnings {
		_, _ = fmt.Fprintln(output, "warning:", warning)
	}
	for _, violation := range result.Violations {
		_, _ = fmt.Fprintln(output, "violation:", violation)
	}
	if len(result.Violations) > 0 {
		return fmt.Errorf("scenario %s failed: %s", result.Name, result.Violations[0])
	}
	return nil
}
