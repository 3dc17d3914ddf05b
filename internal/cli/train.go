package cli

import (
	"cmp"
	"context"
	"io"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/forecasting/evaluate"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

func newTrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "train (--readings FILE [--weather FILE] | --synthetic) --output FILE",
		Short: "Train initial models on a consenting pilot, without a cluster",
		Long: `Train one model on the readings of several homes, for "operator task --initial-models". The training has
no noise, and every meter downloads the result, so use only the readings of homes that have consented.`,
		Example: `  blindcohort train --readings pilot.csv.gz --weather weather.csv --output pilot.models
  blindcohort train --synthetic --output synthetic.models`,
		Args: cobra.NoArgs,
	}
	pilot := addPilotFlags(command)
	var model recipe.Model
	command.Flags().IntVar(&model.WeightCount, "parameter-count", 0, "weights per model, as for \"plan\" (default: the standard model)")
	outputPath := command.Flags().String("output", "", "`file` for the model, in the format of a backup")
	_ = command.MarkFlagRequired("output") // the flag exists
	command.RunE = func(command *cobra.Command, _ []string) error {
		output := program.PathArgument{Name: "--output", Path: *outputPath}
		holidays, err := loadHolidays(pilot.holidaysPath)
		err = cmp.Or(err, program.CheckDistinctFile(output, pilot.listPaths()...), pretrainedFormat.Check(*outputPath), completeModel(&model, holidays))
		if err != nil {
			return err
		}
		state, err := pretrainModel(command.Context(), model, pilot, command.ErrOrStderr())
		if err != nil {
			return err
		}
		return program.PrintIfDone(command, pretrainedFormat.Write(*outputPath, wire.Marshal(&control.Backup{Optimizer: *state})),
			"Wrote %s: the model %s. Start a task from it with the flag --initial-models.", *outputPath, model.Name)
	}
	return command
}

func pretrainModel(ctx context.Context, model recipe.Model, pilot *pilotFlags, warnings io.Writer) (*optimizer.State, error) {
	if pilot.isSynthetic {
		return evaluate.PretrainSynthetic(ctx, model)
	}
	homes, series, err := pilot.loadFiles(warnings)
	if err != nil {
		return nil, err
	}
	return evaluate.Pretrain(ctx, model, homes, series)
}
