package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"blindcohort/internal/authority"
	"blindcohort/internal/control"
	"blindcohort/internal/operator"
	"blindcohort/internal/policy"
	"blindcohort/internal/vfs"
	"blindcohort/internal/wire"
)

func newSaveTaskCommand(connection *operatorConnection) *cobra.Command {
	command := &cobra.Command{
		Use:   "save-task",
		Short: "Write the cluster's newest task to a file, for `authority recover`",
		Args:  cobra.NoArgs,
	}
	outputPath := command.Flags().StringP("output", "o", "cluster-task.bin", "the task file to create")
	command.RunE = connection.withSession(func(ctx context.Context, session *operator.Session, command *cobra.Command, _ []string) error {
		if err := checkNewOutputPath(*outputPath); err != nil {
			return err
		}
		var task *policy.Task
		err := session.CallCoordinator(ctx, func(coordinator control.Group) (err error) {
			task, err = coordinator.GetNewestTask(ctx)
			return err
		})
		if err != nil {
			return err
		}
		return printIfDone(command, vfs.WriteFileAtomic(vfs.OS, *outputPath, wire.Marshal(task)), "%s\nWrote %s.", describeSignedTask(task), *outputPath)
	})
	return command
}

func (a *authorityCommands) newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover TASK_FILE",
		Short: "Update an older copy of the authority's directory from a task that it signed later",
		Long: `Records the revocations, the policy and the lease of TASK_FILE, and writes a task file that servers and
meters accept after it. "operator save-task" writes the cluster's newest task.`,
		Args: cobra.ExactArgs(1),
	}
	outputPath := command.Flags().StringP("output", "o", "", taskOutputUsage)
	command.RunE = a.withRegistry(func(command *cobra.Command, arguments []string, registry *authority.Registry) error {
		path, err := a.checkTaskOutputPath(*outputPath)
		if err != nil {
			return err
		}
		signed, err := policy.LoadTask(arguments[0], registry.Trust().Key())
		if err != nil {
			return err
		}
		switch isChanged, err := registry.RecoverTask(signed); {
		case err != nil:
			return err
		case isChanged:
			fmt.Fprintf(command.OutOrStdout(), "Recorded %s. Enroll the meters again that the directory lacks, repeat the command "+
				"whose task was refused, and run %s.\n", arguments[0], a.completeCommands("`blindcohort operator task`", ""))
		default:
			fmt.Fprintf(command.OutOrStdout(), "The directory already has everything in %s, or has superseded it.\n", arguments[0])
		}
		task, err := registry.CurrentTask()
		if err != nil {
			return err
		}
		return a.writeSignedTask(command, registry, path, task)
	})
	return command
}
