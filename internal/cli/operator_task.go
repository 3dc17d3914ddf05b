package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/operator"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/server/overview"
)

func newTaskChangeCommand(connection *operatorConnection) *cobra.Command {
	command := &cobra.Command{
		Use:   "task FILE",
		Short: "Publish a signed task, lease or revocation list, or restore a backup",
		Long: `Publish the task file that "authority task", "authority lease" or "authority revoke" wrote. It takes
effect as soon as no round is open. A new task continues from the published models. Replacing them
needs a new task, so that the versions that meters see keep rising.

Complete training stays complete unless a new task comes with --train-further. Without that flag, a
task with another recipe or other models pauses it until "operator resume".

Revoked certificates stop working at once, on every replica that the command reaches and in the
operator's trust file, which it updates. That happens only after the coordinator has accepted the task.
Without a leader, a revocation therefore needs --force-keyring.`,
		Example: `  blindcohort operator task authority/task.bin --cluster cluster
  blindcohort operator task authority/task.bin --restore models.backup --cluster cluster
  blindcohort operator task authority/task.bin --initial-models pilot.models --cluster cluster`,
		Args: cobra.ExactArgs(1),
	}
	backupPath := command.Flags().String("restore", "", "continue from the models in this backup `file`; the default --timeout is then 10m")
	discardModels := command.Flags().Bool("discard-models", false, "start from untrained models")
	weightsPath := command.Flags().String("initial-weights", "", "the untrained model: a JSON `file` with one array of weights (default: random ones for the built-in forecaster)")
	modelsPath := command.Flags().String("initial-models", "", "replace the models by those in this `file`: an output of \"train\", or a backup with another slot count")
	trainsFurther := command.Flags().Bool("train-further", false, "if the training steps are complete, start again at step 1 from the same weights, which spends privacy budget")
	discardsCentroids := command.Flags().Bool("discard-centroids", false, "permit another signature_count, which keeps the weights and forms the groups again")
	forceKeyring := command.Flags().Bool("force-keyring", false, "apply the task's revocations of certificates and receipt keys even if the coordinator refuses the task or does not answer")
	allowsNoWeather := command.Flags().Bool("allow-no-weather", false, "restore a backup without weather although its groups differ in their response to cold")
	command.MarkFlagsMutuallyExclusive("restore", "discard-models")
	command.MarkFlagsMutuallyExclusive("restore", "initial-weights", "initial-models")
	command.PreRun = func(_ *cobra.Command, arguments []string) {
		connection.taskPath = arguments[0]
		if *backupPath != "" { // the upload takes minutes on a slow link
			connection.defaultTimeout = 10 * time.Minute
		}
	}
	command.RunE = connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("restore") && *backupPath == "" {
			return errors.New("--restore is empty, expected a backup file")
		}
		task, err := policy.LoadTask(arguments[0], client.Trust.GetKey())
		if err != nil {
			return err
		}
		change := &control.TaskChange{Task: *task, DiscardModels: *discardModels, TrainsFurther: *trainsFurther, DiscardsCentroids: *discardsCentroids}
		switch {
		case *backupPath != "":
			change.Backup, err = operator.LoadBackup(*backupPath)
		case command.Flags().Changed("initial-models"):
			err = operator.LoadInitialModels(change, *modelsPath)
		case command.Flags().Changed("initial-weights"):
			err = client.LoadInitialWeights(ctx, change, *weightsPath)
		case models.IsForecaster(task.Policy.Recipe.Name):
			change.InitialWeights, err = models.DrawInitialWeights(task.Policy.Recipe.Model, task.Policy.Seed)
		}
		if err != nil {
			return err
		}
		options := operator.PublishOptions{ForcesKeyring: *forceKeyring, AllowsNoWeather: *allowsNoWeather}
		err = client.PublishTask(ctx, change, options, func(subject string, problem error) {
			command.PrintErrf("Warning: %s: %v.\n", subject, problem)
		})
		if err == nil {
			if err := client.RecordPublication(task); err != nil {
				command.PrintErrf("Warning: the task is not recorded, so this command may not notice a rebuilt cluster: %v.\n", err)
			}
			command.PrintErr(overview.CompleteCommands(formatLeaseWarning(task), formatConnectionFlags(command.Flags()), connection.clusterDirectory))
			printClockWarnings(ctx, client, command, task)
		}
		return program.PrintIfDone(command, err, "%s\nThe task takes effect as soon as no round is open.", describeSignedTask(task))
	})
	return command
}

func newBackupCommand(connection *operatorConnection) *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the models and the optimizer's state",
		Long: `Save the models and the optimizer's state: everything that training has paid privacy budget for, and
the weather. FILE may be an older backup from which the models descend. Restore it with "operator task --restore".`,
		Args: cobra.ExactArgs(1),
		RunE: connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, arguments []string) error {
			backup, err := client.GetBackup(ctx)
			if err != nil {
				return err
			}
			return program.PrintIfDone(command, operator.SaveBackup(ctx, arguments[0], backup), "Wrote %s: %s.", arguments[0], backup.DescribeModels())
		}),
	}
}
