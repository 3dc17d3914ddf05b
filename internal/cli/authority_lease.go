package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

const maxLeaseDays = 365

// leaseFlags holds the flags that `authority task` and `authority lease` share.
type leaseFlags struct {
	flags    *pflag.FlagSet
	dayCount int
	change   authority.LeaseChange
}

func addLeaseFlags(flags *pflag.FlagSet) *leaseFlags {
	f := &leaseFlags{flags: flags}
	flags.IntVar(&f.dayCount, "days", authority.DefaultLeaseDays, "days from now until the task expires")
	flags.StringSliceVar(&f.change.AddedAddresses, "add-address", nil, "servers' public `addresses` that meters may dial, as HOST:PORT")
	flags.StringSliceVar(&f.change.RemovedAddresses, "remove-address", nil, "`addresses` that meters may no longer dial")
	return f
}

func (f *leaseFlags) resolveChange() (authority.LeaseChange, error) {
	change := f.change
	if f.flags.Changed("add-address") && len(change.AddedAddresses) == 0 {
		return change, errors.New("--add-address is empty, expected HOST:PORT")
	}
	if f.flags.Changed("remove-address") && len(change.RemovedAddresses) == 0 {
		return change, errors.New("--remove-address is empty, expected HOST:PORT")
	}
	change.Expiry = authority.ComputeExpiry(f.dayCount)
	return change, policy.CheckRange("--days", f.dayCount, 1, maxLeaseDays)
}

func (a *authorityCommands) newLeaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lease",
		Short: "Extend the task, or change the server addresses that meters may dial",
		Long: `Signs the current task again with a new expiry or changed addresses, and rewrites the task file.
The policy stays the same, so training continues where it is. Later tasks keep the addresses.
Without --days, a change of addresses keeps the expiry, and an extension never shortens it.`,
		Example: `  blindcohort authority lease
  blindcohort authority lease --add-address d.example:7410 --remove-address a.example:7410`,
		Args: cobra.NoArgs,
	}
	outputPath, lease := command.Flags().StringP("output", "o", "", taskOutputUsage), addLeaseFlags(command.Flags())
	command.RunE = a.withRegistry(func(command *cobra.Command, _ []string, registry *authority.Registry) error {
		change, err := lease.resolveChange()
		if err != nil {
			return err
		}
		if !command.Flags().Changed("days") {
			change.KeepsLaterExpiry = true
			if len(change.AddedAddresses)+len(change.RemovedAddresses) > 0 {
				change.Expiry = time.Time{}
			}
		}
		return a.changeLease(command, registry, change, *outputPath)
	})
	return command
}

// changeLease records the change and, if there is a task, rewrites the task file.
func (a *authorityCommands) changeLease(command *cobra.Command, registry *authority.Registry, change authority.LeaseChange, outputPath string) error {
	path, err := a.checkTaskOutputPath(outputPath)
	if err != nil {
		return err
	}
	if err := registry.ChangeLease(change); err != nil {
		return err
	}
	task, err := registry.GetCurrentTask()
	if errors.Is(err, authority.ErrNoTask) {
		fmt.Fprintln(command.OutOrStdout(), "The authority has recorded the servers' addresses. The first task will carry them.")
		return nil
	} else if err != nil {
		return undoUnsignedChange(registry, err)
	}
	return a.writeSignedTask(command, registry, path, task)
}

// printLeaseWarnings says what would keep meters from taking part under task.
// formatLeaseWarning returns a line, or "".
func formatLeaseWarning(task *policy.Task) string {
	if task.Policy.IsObsolete() {
		var missingAddresses []string
		if len(task.Lease.Addresses) == 0 {
			missingAddresses = []string{"PUBLIC_ADDRESSES"}
		}
		return fmt.Sprintf("Warning: task %d was signed before the upgrade, and rounds need a new one: %s.\n",
			task.Policy.Sequence, control.FormatNewTaskRemedy(missingAddresses))
	}
	if task.Lease.IsExpired(time.Now().Add(policy.ExpiryWarningPeriod)) {
		return fmt.Sprintf("Warning: no round runs after %s; to extend the task, %s.\n", task.Lease.GetExpiry().Format(time.RFC3339), control.ExpiryRemedy)
	}
	// A default lease and the default draws end within a minute of each other.
	if end := task.Policy.GetEndTime(); !task.Lease.IsExpired(end.Add(time.Minute)) {
		return fmt.Sprintf("Warning: the committee draws of task %d end at %s. The lease then covers only models and weather; "+
			"`blindcohort authority task` signs a task that continues the training.\n", task.Policy.Sequence, end.Format(time.RFC3339))
	}
	return ""
}
