package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/authority"
	"blindcohort/internal/cli/program"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

const taskOutputUsage = "the task file to write (default DIRECTORY/" + authority.TaskFileName + ")"

func (a *authorityCommands) newTaskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "task POLICY_FILE",
		Short: "Sign a policy from `plan` as the next task",
		Long: `Checks a policy file, gives it the next sequence number and a fresh seed, and writes it with the
revocation list and a new lease to the task file that the servers distribute. The lease holds the
task's expiry and the server addresses that meters may dial; "cluster init" records those of its cluster.

A new task continues each home's privacy budget: what a meter has spent still counts.

A policy whose rosters are too small to protect the whole fleet is a pilot's. Its task needs
--pilot-meters, and all other meters refuse it. The task after a pilot's needs --pilot-meters
again, or --all-meters.

Servers and meters refuse a task that does not descend from their newest one. If the directory is an
older copy, run "authority recover". Use --override-lost-tasks only if no file of that task is left.`,
		Example: `  blindcohort authority task policy.toml
  blindcohort authority task pilot.toml --pilot-meters 1000-1599,1700`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	outputPath := flags.StringP("output", "o", "", taskOutputUsage)
	lease := addLeaseFlags(flags)
	pilotTexts := flags.StringSlice("pilot-meters", nil, "the only meters that take part, as `IDs` and ranges FIRST-LAST")
	admitsAllMeters := flags.Bool("all-meters", false, "end a pilot, and admit the whole fleet")
	command.MarkFlagsMutuallyExclusive("pilot-meters", "all-meters")
	raise := flags.Bool("raise-privacy-budget", false, "allow a larger budget than the previous task's")
	reset := flags.Bool("reset-privacy-budget", false, "give every home a new budget; its privacy loss adds to the earlier one")
	var options authority.TaskOptions
	flags.BoolVar(&options.OverridesLostTasks, "override-lost-tasks", false, "replace the budget, the pilot and the addresses of tasks that the directory lacks")
	flags.Uint32Var(&options.AfterPolicySequence, "after-task", 0, "number the task above this `number`: that of a lost task, or a previous authority's last")
	flags.Uint32Var(&options.AfterRevocationSequence, "after-list", 0, "number the revocation list above this `number`: that of a lost task's list")
	command.RunE = a.withRegistry(func(command *cobra.Command, arguments []string, registry *authority.Registry) error {
		path, err := a.checkTaskOutputPath(*outputPath)
		if err != nil {
			return err
		}
		if options.Lease, err = lease.resolveChange(); err != nil {
			return err
		}
		unsigned, err := policy.LoadFile(arguments[0])
		if err != nil {
			return err
		}
		if err := checkForecaster(unsigned.Recipe.Model); err != nil {
			return fmt.Errorf("policy file %s: %w", arguments[0], err)
		}
		if options.PilotMeters, err = parsePilotMeters(*pilotTexts, flags.Changed("pilot-meters")); err != nil {
			return err
		}
		if err := checkLostTaskFlags(&options, *admitsAllMeters); err != nil {
			return err
		}
		if len(options.PilotMeters) == 0 && !*admitsAllMeters {
			if err := checkNoPilot(registry); err != nil {
				return err
			}
		}
		population, err := registry.CountPopulation(options.PilotMeters)
		if err != nil {
			return err
		}
		if *reset {
			options.Budget = authority.BudgetReset
		} else if *raise {
			options.Budget = authority.BudgetRaise
		}
		task, err := registry.StartTask(unsigned, options)
		switch {
		case errors.Is(err, authority.ErrBudgetRaised):
			return fmt.Errorf("%w; if that is intended, pass --raise-privacy-budget", err)
		case errors.Is(err, authority.ErrPopulationTooLarge):
			return fmt.Errorf("%w; name at most that many with --pilot-meters, or plan with a larger --min-roster-size", err)
		case err != nil:
			return err
		}
		if err := authority.CheckCapacity(&task.Policy, population); err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: %v.\n", err)
		}
		return a.writeSignedTask(command, registry, path, task)
	})
	return command
}

// checkLostTaskFlags requires that an override restates whatever a lost task may have restricted.
func checkLostTaskFlags(options *authority.TaskOptions, admitsAllMeters bool) error {
	switch {
	case max(options.AfterPolicySequence, options.AfterRevocationSequence) > math.MaxInt32:
		return fmt.Errorf("--after-task is %d and --after-list is %d, expected at most %d, which leaves numbers for later tasks",
			options.AfterPolicySequence, options.AfterRevocationSequence, math.MaxInt32)
	case !options.OverridesLostTasks:
		return nil
	case len(options.PilotMeters) == 0 && !admitsAllMeters:
		return errors.New("--override-lost-tasks needs --pilot-meters or --all-meters, because a lost task may have started a pilot")
	case len(options.Lease.AddedAddresses) == 0 || len(options.Lease.RemovedAddresses) > 0:
		return errors.New("--override-lost-tasks starts from an empty lease, because a lost task may have removed addresses: " +
			"pass every server to --add-address, and omit --remove-address")
	}
	return nil
}

// checkNoPilot returns an error that names the pilot's meters if the latest task has any.
func checkNoPilot(registry *authority.Registry) error {
	ranges, err := registry.GetPilotMeters()
	if err != nil || len(ranges) == 0 {
		return err
	}
	texts := make([]string, len(ranges))
	for index, meters := range ranges {
		texts[index] = fmt.Sprintf("%d-%d", meters.First, meters.Last)
	}
	return fmt.Errorf("the previous task is a pilot's; pass --all-meters to admit the whole fleet, "+
		"or continue the pilot with its remaining --days and --pilot-meters %s", strings.Join(texts, ","))
}

// parsePilotMeters refuses a flag that is set but empty, which would otherwise admit the whole fleet.
func parsePilotMeters(texts []string, isSet bool) (policy.MeterRanges, error) {
	if isSet && len(texts) == 0 {
		return nil, errors.New("--pilot-meters is empty, expected meter IDs and ranges FIRST-LAST")
	}
	ranges := make([]policy.MeterRange, len(texts))
	for index, text := range texts {
		var err error
		if ranges[index], err = authority.ParseMeterRange(text); err != nil {
			return nil, fmt.Errorf("--pilot-meters: %w", err)
		}
	}
	return policy.MergeMeterRanges(ranges), nil
}

func (a *authorityCommands) newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke METER_ID...",
		Short: "Revoke meters whose keys were stolen",
		Long: `Adds meters to the signed revocation list and rewrites the task file; the policy stays the same.
A revocation is permanent: enroll the repaired meter with new keys under a new ID.`,
		Args: cobra.MinimumNArgs(1),
	}
	outputPath := command.Flags().StringP("output", "o", "", taskOutputUsage)
	command.RunE = a.withRegistry(func(command *cobra.Command, arguments []string, registry *authority.Registry) error {
		path, err := a.checkTaskOutputPath(*outputPath)
		if err != nil {
			return err
		}
		ids := make([]identity.MeterID, len(arguments))
		for index, argument := range arguments {
			if ids[index], err = authority.ParseMeterIDArgument(argument); err != nil {
				return err
			}
		}
		revocations, err := registry.Revoke(ids)
		if err != nil {
			return fmt.Errorf("%w; no meter was revoked", err)
		}
		task, err := registry.GetCurrentTask()
		switch {
		case errors.Is(err, authority.ErrNoTask):
			err = program.PrintIfDone(command, nil, "%d meters are revoked. The first task will carry the list.", len(revocations.MeterIDs))
		case err == nil:
			err = a.writeSignedTask(command, registry, path, task)
		default:
			err = undoUnsignedChange(registry, err)
		}
		return program.PrintIfDone(command, err, "Revoked the meters %v.", ids)
	})
	return command
}

// undoUnsignedChange undoes the registry's change after signErr, and returns the error for the user.
func undoUnsignedChange(registry *authority.Registry, signErr error) error {
	if registry.UndoTaskChanges() != nil {
		return fmt.Errorf("the change is recorded, but no task is signed: %w", signErr)
	}
	return fmt.Errorf("no task is signed, and nothing has changed: %w", signErr)
}

// checkTaskOutputPath returns the path of --output, or an error if no task can be written there.
func (a *authorityCommands) checkTaskOutputPath(outputPath string) (string, error) {
	path := cmp.Or(outputPath, filepath.Join(a.directory, authority.TaskFileName))
	if err := taskFormat.Check(path); err != nil {
		return "", err
	}
	return taskFormat.Resolve(path)
}

// writeSignedTask undoes the registry's change if the task does not reach the file.
func (a *authorityCommands) writeSignedTask(command *cobra.Command, registry *authority.Registry, path string, task *policy.Task) error {
	if err := taskFormat.Write(path, wire.Marshal(task)); err != nil {
		if content, _ := os.ReadFile(path); !bytes.Equal(content, wire.Marshal(task)) && registry.UndoTaskChanges() == nil {
			return fmt.Errorf("the task file is not written, and nothing has changed: %w", err)
		}
		return fmt.Errorf("the change is recorded, but the task file is not written; repeat the command: %w", err)
	}
	fmt.Fprintf(command.OutOrStdout(), "%s\nWrote %s.\n", describeSignedTask(task), path)
	command.PrintErr(a.completeCommands(formatLeaseWarning(task), ""))
	return nil
}

func describeSignedTask(task *policy.Task) string {
	p := &task.Policy
	description := fmt.Sprintf("Task %d: epsilon %v at delta %v in budget epoch %d, rosters of %d to %d meters.\n"+
		"Revocation list %d: %d meters.", p.Sequence, p.Epsilon, p.Delta, p.BudgetEpoch, p.MinRosterSize, p.MaxRosterSize,
		task.Revocations.Sequence, len(task.Revocations.MeterIDs)) + describeKeyring(&task.Keyring)
	if p.IsVersion1 {
		return description
	}
	if ranges := task.PilotMeters; len(ranges) > 0 {
		description += fmt.Sprintf("\nPilot: only the listed meters take part, from ID %d to ID %d (ranges: %d).", ranges[0].First, ranges[len(ranges)-1].Last, len(ranges))
	}
	description += fmt.Sprintf("\nLease: until %s, for %d server addresses.", task.Lease.GetExpiry().Format(time.RFC3339), len(task.Lease.Addresses))
	if len(task.Lease.Addresses) == 0 {
		description += " Meters dial only their --server addresses until `cluster init` or `authority lease --add-address` adds some."
	}
	return description
}
