package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/server/overview"
)

// authorityCommands holds the flags that the subcommands of `authority` share.
type authorityCommands struct {
	directory       string
	assumesComplete bool
}

// copyRemedy follows [authority.ErrUnconfirmedCopy].
const copyRemedy = "if it was restored, run `blindcohort authority recover`, enroll the files again that came after it, and revoke the files of any " +
	"certificates that followed an unpublished revocation; after that, or if it was only moved or upgraded, pass --assume-complete once"

func newAuthorityCommand() *cobra.Command {
	commands := new(authorityCommands)
	command := &cobra.Command{
		Use:   "authority",
		Short: "Manage the offline root key: enroll meters, issue certificates, sign tasks",
		Long: `The authority is the root of trust that meters pin. Run these commands on a machine without a
network, never on a server, and back up its directory after every change.`,
		Example: `  blindcohort authority init
  blindcohort authority enroll meters.csv --output credentials.csv
  blindcohort authority server shard-0-a
  blindcohort plan --fleet-size 300000 --online-count 40000 --output policy.toml
  blindcohort authority task policy.toml`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.PersistentFlags().StringVarP(&commands.directory, "directory", "d", "authority", "the authority's directory")
	command.AddCommand(
		commands.newInitCommand(),
		commands.newShowCommand(),
		commands.newEnrollCommand(),
		commands.newCredentialsCommand(),
		commands.newIssueCommand(identity.RoleServer),
		commands.newIssueCommand(identity.RoleOperator),
		commands.newRenewCommand(),
		commands.newTaskCommand(),
		commands.newLeaseCommand(),
		commands.newRevokeCommand(),
		commands.newRevokeCertificateCommand(),
		commands.newRotateReceiptKeyCommand(),
		commands.newRecoverCommand(),
	)
	for _, subcommand := range command.Commands() {
		if slices.Contains([]string{"show", "enroll", "credentials", "task", "rotate-receipt-key"}, subcommand.Name()) {
			subcommand.Flags().BoolVar(&commands.assumesComplete, "assume-complete", false,
				"confirm that a copied directory lacks no task, enrollment or revocation of another copy")
		}
		run := subcommand.RunE
		subcommand.RunE = func(command *cobra.Command, arguments []string) error {
			if err := run(command, arguments); err != nil {
				return completedError{err, commands.completeCommands(err.Error(), "")}
			}
			return nil
		}
	}
	return command
}

// completeCommands adds the arguments to each command that text suggests. taskPath is the task file just written, or "".
// The authority does not know the operator's connection flags, so it assumes the defaults.
func (a *authorityCommands) completeCommands(text, taskPath string) string {
	return overview.CompleteCommandsWithPaths(text, overview.DefaultConnectionFlags, a.directory, taskPath)
}

func (a *authorityCommands) newInitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "init",
		Short: "Create the root key",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			root, err := authority.Create(a.directory)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created authority %v.\nInstall %s on every meter and server. Keep the other files offline.\n",
				root.GetTrust().GetKey(), filepath.Join(a.directory, authority.TrustFileName))
			return nil
		},
	}
}

func (a *authorityCommands) newShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show",
		Short: "Print the root key, the number of meters and the current task",
		Args:  cobra.NoArgs,
		RunE: a.withRegistry(func(command *cobra.Command, _ []string, registry *authority.Registry) error {
			summary, err := registry.Summarize()
			if err != nil {
				return err
			}
			output, trust := command.OutOrStdout(), registry.GetTrust()
			fmt.Fprintf(output, "Authority %v, valid until %s.\n%d meters enrolled: %d eligible, %d revoked.\n",
				trust.GetKey(), trust.GetCertificate().NotAfter.Format(time.DateOnly),
				summary.EnrolledCount, summary.EligibleCount, summary.RevokedCount)
			if !registry.IsComplete() {
				command.PrintErrln(a.completeCommands(fmt.Sprintf("Warning: %v; %s.", authority.ErrUnconfirmedCopy, copyRemedy), ""))
			}
			task, err := registry.GetCurrentTask()
			if errors.Is(err, authority.ErrNoTask) {
				fmt.Fprintln(output, "No task has been signed yet.")
				return nil
			} else if err != nil {
				return err
			}
			fmt.Fprintln(output, describeSignedTask(task))
			for _, address := range task.Lease.Addresses {
				fmt.Fprintf(output, "  %s\n", address)
			}
			command.PrintErr(a.completeCommands(formatLeaseWarning(task), ""))
			return nil
		}),
	}
}

// withRegistry returns a command function that holds the authority's directory while run executes.
func (a *authorityCommands) withRegistry(
	run func(*cobra.Command, []string, *authority.Registry) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		registry, err := authority.OpenRegistry(a.directory)
		if err != nil {
			return err
		}
		defer registry.Close()
		if a.assumesComplete {
			registry.AssumeComplete()
		}
		switch err := run(command, arguments, registry); {
		case errors.Is(err, authority.ErrUnconfirmedCopy):
			return fmt.Errorf("%w; %s", err, copyRemedy)
		case err != nil || !a.assumesComplete:
			return err
		}
		return registry.SaveFingerprint()
	}
}
