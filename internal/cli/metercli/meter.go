package metercli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/daemon"
	"blindcohort/internal/meter/external"
	"blindcohort/internal/meter/resident"
	"blindcohort/internal/meter/spool"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/platform/logwriter"
	"blindcohort/internal/platform/subprocess"
	"blindcohort/internal/protocol/identity"
)

// gatewayGCPercent trades processor time for memory in both of the meter's processes. docs/spec/meter.md has the peaks.
const gatewayGCPercent = 25

const defaultStateDirectory = "meter-state"

// These flags make a copy of the meter's command line run as one of its child processes.
const (
	workerFlag  = "worker"
	spoolerFlag = "spooler"
)

// childLogTimeout is how long the worker or the spooler waits for a stalled log. The meter goes on meanwhile, so a blocked worker
// would cost forecasts and updates. Without any wait, the worker could be stopped before its last line is written.
const childLogTimeout = 50 * time.Millisecond

// queueLogLines replaces options.Logger, which writes to output, with one whose calls wait for at most timeout.
func queueLogLines(options *daemon.Options, output io.Writer, timeout time.Duration) *logwriter.Writer {
	log := logwriter.New(output, timeout, options.Logger)
	options.Logger = slog.New(slog.NewTextHandler(log, nil))
	return log
}

func isChildProcess(flags *pflag.FlagSet) bool {
	return flags.Changed(workerFlag) || flags.Changed(spoolerFlag)
}

// setChildCommands sets the commands of the worker, and of the spooler if the readings come from standard input.
func setChildCommands(options *daemon.Options, hasSpooler bool) error {
	executable, err := subprocess.FindOwnExecutable()
	options.WorkerCommand = slices.Concat([]string{executable, "--" + workerFlag + "=true"}, os.Args[1:])
	if hasSpooler {
		if info, err := os.Stdin.Stat(); err != nil || info.Mode()&os.ModeCharDevice != 0 {
			return errors.New("--readings is -, but standard input is a terminal or a device; pipe the readings into the meter")
		}
		options.SpoolerCommand = slices.Concat([]string{executable, "--" + spoolerFlag + "=true"}, os.Args[1:])
	}
	return err
}

// NewCommand returns the meter command with its subcommands.
func NewCommand() *cobra.Command {
	var (
		options             daemon.Options
		readingsPath        string
		adoptedID           string
		learnerCommand      []string
		isWorker, isSpooler bool
	)
	command := &cobra.Command{
		Use:   "meter --readings FILE --trust FILE --server ADDRESS",
		Short: "Run one home's meter",
		Long: `Run one home's meter: train in every round while its privacy budget lasts, serve on a committee
when drawn, keep the receipts in the state directory, and write the day-ahead forecast.`,
		Example: `  blindcohort meter init --meter-id 17 > meter.csv
  blindcohort authority enroll meter.csv
  blindcohort meter --credentials credentials.csv --trust trust.pem --server a.example:7400 --readings home.csv`,
		Args: cobra.NoArgs,
	}
	readingsOptions, connection := AddReadingsFlags(command), AddPublicConnectionFlags(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options.ForecastPath = cmp.Or(options.ForecastPath, filepath.Join(options.StateDirectory, worker.DefaultForecastName))
		options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(gatewayGCPercent)
		}
		hasSpooler := readingsPath == "-"
		if hasSpooler {
			readingsPath = spool.GetPath(options.StateDirectory)
		}
		if isWorker || isSpooler {
			runtime.GOMAXPROCS(1)
			// These signals must end a child, and the meter then replaces the worker.
			signal.Reset(os.Interrupt, syscall.SIGTERM)
			defer queueLogLines(&options, command.ErrOrStderr(), childLogTimeout).Flush()
		}
		if isSpooler {
			if err := spool.New(options.StateDirectory).CopyStream(context.WithoutCancel(command.Context()), spool.Stream{
				Input:         command.InOrStdin(),
				Settings:      spool.Settings{ID: worker.ComputeSettingsID(*readingsOptions), Options: readingsOptions},
				Checkpoint:    os.NewFile(daemon.SpoolerCheckpointDescriptor, "checkpoint"),
				LoadErasureID: func() int64 { return worker.LoadErasureID(options.StateDirectory) },
				Logger:        options.Logger,
			}); err != nil {
				return fmt.Errorf("the meter goes on without standard input: %w", err)
			}
			options.Logger.Info("standard input has ended; the meter goes on with its history")
			return nil
		}
		if isWorker {
			return worker.Serve(context.WithoutCancel(command.Context()), &worker.Options{
				StateDirectory:    options.StateDirectory,
				ReadingsPath:      readingsPath,
				Readings:          *readingsOptions,
				AdoptedSettingsID: adoptedID,
				ForecastPath:      options.ForecastPath,
				LearnerCommand:    learnerCommand,
				Logger:            options.Logger,
			}, command.InOrStdin(), command.OutOrStdout())
		}
		if options.TrustPath, options.Servers, err = connection.ResolveFlags(); err != nil {
			return err
		}
		if options.TrainingTime <= 0 || options.LastForecastTime <= 0 || options.RoundCount < 0 {
			return fmt.Errorf("--training-time is %v, --last-forecast-time is %v and --rounds is %d, expected positive values",
				options.TrainingTime, options.LastForecastTime, options.RoundCount)
		}
		if options.RefreshInterval < time.Second {
			return fmt.Errorf("--refresh-interval is %v, expected at least 1s", options.RefreshInterval)
		}
		if err := checkForecastPath(&options, readingsPath); err != nil {
			return err
		}
		if err := readingsOptions.Validate(); err != nil {
			return err
		}
		if options.HasLearner = learnerCommand != nil; options.HasLearner {
			options.CheckLearner = func() error { return external.CheckStart(learnerCommand) }
		}
		options.Settings = daemon.Settings{ReadingsPath: readingsPath, SettingsID: worker.ComputeSettingsID(*readingsOptions)}
		if err := setChildCommands(&options, hasSpooler); err != nil {
			return err
		}
		resident.EvictProgram() // again, for the pages that were in use before the restart
		// The worker and the learner fill the same output, so waiting for it would show a server how much they have logged.
		defer queueLogLines(&options, command.ErrOrStderr(), 0).Flush()
		return daemon.Run(command.Context(), &options)
	}
	command.PersistentFlags().StringVar(&options.StateDirectory, "state", defaultStateDirectory, "the `directory` of the meter's keys, budget and receipts")
	flags := command.Flags()
	flags.StringVar(&readingsPath, "readings", "", "the home's readings `file`; it is read again when it changes. - takes CSV lines from standard input")
	flags.StringVar(&adoptedID, "adopt-history", "", "also use the hours that were stored under other settings, whose `ID` \"meter status\" prints")
	flags.StringVar(&options.CredentialsPath, "credentials", "", "the `file` from \"authority enroll\"; needed on the first run")
	flags.StringVar(&options.ForecastPath, "forecast", "", "the CSV `file` to write (default: forecast.csv in the state directory)")
	flags.IntVar(&options.RoundCount, "rounds", 0, "exit after this many rounds, not counting those it was too late for (default: never)")
	flags.DurationVar(&options.TrainingTime, "training-time", meter.DefaultTrainingTime, "fixed time allowed for training; a late update counts as zero")
	flags.DurationVar(&options.LastForecastTime, "last-forecast-time", daemon.DefaultLastForecastTime, "fixed time allowed for the forecast after the last of --rounds")
	flags.DurationVar(&options.RefreshInterval, "refresh-interval", daemon.DefaultRefreshInterval, "how often to check the readings and update the forecast; a value above 1h counts as 1h")
	AddLearnerFlag(command, &learnerCommand)
	flags.BoolVar(&isWorker, workerFlag, false, "handle the readings for the parent process")
	flags.BoolVar(&isSpooler, spoolerFlag, false, "store standard input for the worker")
	_, _ = flags.MarkHidden(workerFlag), flags.MarkHidden(spoolerFlag)
	_ = command.MarkFlagRequired("readings")
	command.AddCommand(newMeterInitCommand(&options.StateDirectory), newMeterStatusCommand(&options.StateDirectory),
		newChangeAuthorityCommand(&options.StateDirectory), newMeterEraseHistoryCommand(&options.StateDirectory))
	return program.MarkAsDaemon(command)
}

// AddLearnerFlag adds --learner, which sets words to a program and its arguments, to command.
func AddLearnerFlag(command *cobra.Command, words *[]string) {
	command.Flags().Func("learner", "train with this `command`, which is split at spaces outside quotes; docs/learners.md has its protocol", func(text string) (err error) {
		// A child must work although the program was removed after the meter's start. Its flag precedes this one.
		if *words, err = external.ParseCommand(text); *words != nil && isChildProcess(command.Flags()) {
			return nil
		}
		return err
	})
}

func newMeterInitCommand(stateDirectory *string) *cobra.Command {
	var (
		meterID    uint32
		isEligible bool
	)
	command := &cobra.Command{
		Use:   "init --meter-id ID",
		Short: "Create the meter's keys and print its enrollment request",
		Long: `Create the meter's private keys in the state directory, and print the public ones as the CSV
that "authority enroll" reads. Running it again prints the same request.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			request, err := daemon.CreateEnrollmentRequest(*stateDirectory, identity.MeterID(meterID), isEligible)
			if err == nil {
				_, err = fmt.Fprint(command.OutOrStdout(), request)
			}
			return err
		},
	}
	command.Flags().Uint32Var(&meterID, "meter-id", 0, "the meter's `ID`, unique in the fleet")
	command.Flags().BoolVar(&isEligible, "eligible", true, "ask to serve on committees; set it to false on a slow or metered link")
	_ = command.MarkFlagRequired("meter-id")
	return command
}

// checkForecastPath refuses a forecast that names one of the meter's inputs or state files. Only the worker
// examines the file's content, because the process that uses the network must not read a forecast.
func checkForecastPath(options *daemon.Options, readingsPath string) error {
	others := []program.PathArgument{{Name: "--readings", Path: readingsPath}, {Name: "--trust", Path: options.TrustPath}, {Name: "--credentials", Path: options.CredentialsPath}}
	for _, name := range daemon.ListStateNames() {
		others = append(others, program.PathArgument{Name: "a file of --state", Path: filepath.Join(options.StateDirectory, name)})
	}
	output := program.PathArgument{Name: "--forecast", Path: options.ForecastPath}
	if output.Path != "" && program.IsSameFile(strings.TrimRight(program.GetParentPrefix(output.Path), "/"), filepath.Join(options.StateDirectory, "receipts")) {
		return fmt.Errorf("--forecast %s is among the receipts of --state, expected different files", output.Path)
	}
	return program.CheckDistinctFile(output, others...)
}
