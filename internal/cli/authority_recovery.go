package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"blindcohort/internal/authority"
	"blindcohort/internal/cli/program"
	"blindcohort/internal/operator"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

func newSaveTaskCommand(connection *operatorConnection) *cobra.Command {
	command := &cobra.Command{
		Use:   "save-task",
		Short: "Write the cluster's newest task to a file, for `authority recover`",
		Args:  cobra.NoArgs,
	}
	outputPath := command.Flags().StringP("output", "o", "cluster-task.bin", "the task file to create")
	command.RunE = connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, _ []string) error {
		if err := newFileFormat.Check(*outputPath); err != nil {
			return err
		}
		task, err := client.GetNewestTask(ctx)
		if err != nil {
			return err
		}
		return program.PrintIfDone(command, newFileFormat.Write(*outputPath, wire.Marshal(task)), "%s\nWrote %s.", describeSignedTask(task), *outputPath)
	})
	return command
}

func (a *authorityCommands) newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover TASK_FILE",
		Short: "Update an older copy of the authority's directory from a task that it signed later",
		Long: `Adopts the policy, the pilot and the lease of TASK_FILE, adds its revocations, and writes a task file that
servers and meters accept after it. "operator save-task" writes the cluster's newest task. A task that the
directory has superseded changes neither the policy, the pilot nor the lease.

If no such task is left, TASK_FILE may be a trust file, whose name ends in .pem. That recovers only the
keyring, and the next "authority task" needs --override-lost-tasks.`,
		Args: cobra.ExactArgs(1),
	}
	outputPath := command.Flags().StringP("output", "o", "", taskOutputUsage)
	discardsRestrictions := command.Flags().Bool("discard-restrictions", false, "adopt the task even if it lacks a smaller budget, a pilot, a removal of addresses or a rotation of the receipt key that the directory has signed")
	command.RunE = a.withRegistry(func(command *cobra.Command, arguments []string, registry *authority.Registry) error {
		path, err := a.checkTaskOutputPath(*outputPath)
		if err != nil {
			return err
		}
		switch isChanged, err := recoverFromFile(registry, arguments[0], *discardsRestrictions); {
		case errors.Is(err, authority.ErrRestrictionDiscarded):
			return fmt.Errorf("%w; if that restriction was never published, pass --discard-restrictions, and then sign it again", err)
		case err != nil:
			return err
		case isChanged:
			fmt.Fprintf(command.OutOrStdout(), "Recorded %s. Enroll the meters again that the directory lacks, repeat the command "+
				"whose task was refused, and run %s.\n", arguments[0], a.completeCommands("`blindcohort operator task`", ""))
		default:
			fmt.Fprintf(command.OutOrStdout(), "The directory already has everything in %s, or has superseded it.\n", arguments[0])
		}
		task, err := registry.GetCurrentTask()
		if err != nil { // only after a trust file
			return fmt.Errorf("the keyring is recorded, but needs a new task: %w", err)
		}
		if count, err := registry.CountRefusingMeters(task); err != nil {
			return err
		} else if count > 0 {
			fmt.Fprintf(command.OutOrStdout(), "%d enrolled meters refuse task %d, which was signed for a smaller fleet. They take part once "+
				"you sign a task for the whole fleet with `authority task`, and publish it.\n", count, task.Policy.Sequence)
		}
		return a.writeSignedTask(command, registry, path, task)
	})
	return command
}

// recoverFromFile records a trust file if path ends in .pem, and otherwise a task file.
func recoverFromFile(registry *authority.Registry, path string, discardsRestrictions bool) (isChanged bool, err error) {
	if filepath.Ext(path) == ".pem" {
		trust, err := identity.LoadTrust(path)
		if err != nil {
			return false, err
		}
		return registry.RecoverKeyring(trust)
	}
	signed, err := policy.LoadTask(path, registry.GetTrust().GetKey())
	if err != nil {
		return false, err
	}
	return registry.RecoverTask(signed, discardsRestrictions)
}
