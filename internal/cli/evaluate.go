package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/forecasting/evaluate"
)

const evaluateBallastSize = 128 << 20

// evaluateFlags holds the flags of the evaluate command.
type evaluateFlags struct {
	options evaluate.Options
	*pilotFlags
	reportPath, htmlPath             string
	trainingHomeCount, testHomeCount int
}

func newEvaluateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "evaluate (--readings FILE [--weather FILE] | --synthetic) --report FILE",
		Short: "Compare forecasting methods on a pilot's readings",
		Long: `Measure what blind grouping is worth on your own data. The command runs the product's training,
clipping, quantization and noise without a cluster, and tests each method on other homes and later
days than it was trained on. It prints a table and writes a JSON report and an HTML report.`,
		Example: `  blindcohort evaluate --readings pilot.csv.gz --weather weather.csv --report report.json
  blindcohort evaluate --synthetic --report report.json`,
		Args: cobra.NoArgs,
	}
	f := &evaluateFlags{options: evaluate.NewOptions(), pilotFlags: addPilotFlags(command)}
	flags, o := command.Flags(), &f.options
	flags.IntVar(&f.trainingHomeCount, "synthetic-training-homes", 10_000, "number of synthetic homes to train on")
	flags.IntVar(&f.testHomeCount, "synthetic-test-homes", 2000, "number of synthetic homes to test on")
	flags.StringVar(&f.reportPath, "report", "", "`file` for the JSON report")
	flags.StringVar(&f.htmlPath, "html", "", "`file` for the HTML report (default: --report with the extension .html)")
	flags.Float64Var(&o.Epsilon, "epsilon", o.Epsilon, "privacy budget of each home")
	flags.Float64Var(&o.Delta, "delta", o.Delta, "delta of the privacy budget")
	flags.Float64SliceVar(&o.SweepEpsilons, "sweep-epsilons", o.SweepEpsilons, "more `budgets` for the plot of error against epsilon")
	flags.IntVar(&o.SlotCount, "slot-count", o.SlotCount, "number of groups")
	flags.IntVar(&o.RoundCount, "round-count", o.RoundCount, "number of training rounds")
	flags.BoolVar(&o.HalvesGradients, "halve-gradients", false, "upload half of the gradient's coordinates per round, as in plan")
	flags.IntVar(&o.FleetSize, "fleet-size", o.FleetSize, "number of meters in the deployment")
	flags.IntVar(&o.OnlineCount, "online-count", o.OnlineCount, "number of meters that are online in a round")
	flags.IntVar(&o.MaxParticipations, "max-participations", o.MaxParticipations, "number of rounds to which one meter contributes")
	flags.IntVar(&o.SampleCount, "sample-count", o.SampleCount, "largest number of homes to train in a round; their sums are scaled up")
	flags.Uint64Var(&o.Seed, "seed", o.Seed, "seed of the initial weights, the noise and the synthetic fleet")
	flags.IntVar(&o.SeedCount, "seed-count", o.SeedCount, "number of trainings, with consecutive seeds from --seed; the report gives their mean and range")
	_ = command.MarkFlagRequired("report")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return f.run(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}

func (f *evaluateFlags) run(ctx context.Context, stdout, stderr io.Writer) error {
	f.htmlPath = cmp.Or(f.htmlPath, strings.TrimSuffix(f.reportPath, filepath.Ext(f.reportPath))+".html")
	if err := errors.Join(f.options.Validate(), f.checkOutputPaths()); err != nil {
		return err
	}
	dataset, err := f.loadDataset(ctx, stderr)
	if err != nil {
		return err
	}
	bar := newProgressBar(stderr)
	f.options.OnProgress = func(finishedRoundCount, totalRoundCount int) {
		if finishedRoundCount < totalRoundCount {
			bar.drawProgress(float64(finishedRoundCount)/float64(totalRoundCount), "training")
		} else {
			bar.drawProgress(1, "scoring")
		}
	}
	// Training allocates about 50 KB per meter while a pilot's live heap is a few megabytes. Unused
	// heap makes garbage collections rare, and is never paged in.
	defer runtime.KeepAlive(make([]byte, evaluateBallastSize))
	report, err := evaluate.Run(ctx, dataset, f.options)
	if bar.erase(); err != nil {
		return err
	}
	return errors.Join(report.WriteText(stdout),
		writeJSONReport(evaluationFormat, f.reportPath, report), writeReportFile(evaluationPageFormat, f.htmlPath, report.WriteHTML))
}

// checkOutputPaths refuses, before the training starts, a report that cannot or must not be written.
func (f *evaluateFlags) checkOutputPaths() error {
	reportFile := program.PathArgument{Name: "--report", Path: f.reportPath}
	return cmp.Or(
		program.CheckDistinctFile(reportFile, f.listPaths()...),
		program.CheckDistinctFile(program.PathArgument{Name: "--html", Path: f.htmlPath}, append(f.listPaths(), reportFile)...),
		evaluationFormat.Check(f.reportPath),
		evaluationPageFormat.Check(f.htmlPath))
}

func (f *evaluateFlags) loadDataset(ctx context.Context, warnings io.Writer) (_ *evaluate.Dataset, err error) {
	if f.isSynthetic {
		return evaluate.NewSynthetic(ctx, f.options.Seed, f.trainingHomeCount, f.testHomeCount)
	}
	if f.options.Holidays, err = loadHolidays(f.holidaysPath); err != nil {
		return nil, err
	}
	homes, series, err := f.loadFiles(warnings)
	if err != nil {
		return nil, err
	}
	return evaluate.NewPilot(f.readingsPath, homes, series)
}
