package cli

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/metercli"
	"blindcohort/internal/cli/program"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/update"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/external"
	"blindcohort/internal/operator"
	"blindcohort/internal/platform/subprocess"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
)

func newCheckLearnerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check-learner POLICY --learner COMMAND --readings FILE",
		Short: "Run your own learner once, without a cluster",
		Long: `Run a learner as a meter would in the first round of the policy file's task, and describe its update.
A meter whose learner fails is charged for an empty update, so check the learner first.`,
		Example: `  blindcohort check-learner policy.toml --learner 'python3 learner.py' --initial-weights weights.json --readings home.csv`,
		Args:    cobra.ExactArgs(1),
	}
	files, runner := addHomeFlags(command), &external.Runner{WaitsAfterInvalidResponse: true, ReportLog: func(text string) { command.PrintErrln(text) }}
	metercli.AddLearnerFlag(command, &runner.Command)
	_ = command.MarkFlagRequired("learner")
	weightsPath := command.Flags().String("initial-weights", "", "the untrained model: a JSON `file` with one array of weights (default: zeros)")
	trainingTime := command.Flags().Duration("training-time", meter.DefaultTrainingTime, "time allowed for training")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		taskPolicy, err := policy.LoadFile(arguments[0])
		if err != nil {
			return err
		}
		r := taskPolicy.Recipe
		if err := r.Validate(); err != nil {
			return err
		}
		var weights []float32
		if *weightsPath != "" {
			if weights, err = operator.ReadWeights(*weightsPath, r); err != nil {
				return err
			}
		}
		home, series, err := files.loadHome(command)
		if err != nil {
			return err
		}
		input, err := update.NewInput(r, &protocol.Bundle{
			Step: 1, Models: optimizer.NewState(r, taskPolicy.Seed, weights).EncodeModels(), PublicData: encodeWeather(series, home),
		})
		if err != nil {
			return err
		}
		executable, err := subprocess.FindOwnExecutable()
		if err != nil {
			return err
		}
		group, err := subprocess.NewGroup([]string{executable, "--help"})
		if err != nil {
			return err
		}
		defer group.Close()
		runner.GroupID = group.GetID()
		start := time.Now()
		ctx, cancel := context.WithTimeoutCause(command.Context(), *trainingTime, fmt.Errorf("--training-time is %v", *trainingTime))
		defer cancel()
		result, err := runner.ComputeUpdate(ctx, input, home.Hourly)
		if err != nil {
			return err
		}
		var norm float64
		for _, value := range result.Values[:r.WeightCount] {
			norm = math.Hypot(norm, float64(value))
		}
		return program.PrintIfDone(command, nil, "The learner took %v of %v. It selected slot %d, with a loss of %.3g and a gradient norm of %.3g.",
			time.Since(start).Round(time.Millisecond), *trainingTime, result.SlotIndex, recipe.DecodeLoss(result.Values[r.GetDimension()-1]), norm)
	}
	return command
}
