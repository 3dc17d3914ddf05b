package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

func (a *authorityCommands) newRevokeCertificateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke-certificate PEM_FILE|NAME...",
		Short: "Revoke certificates of servers or operators",
		Long: `An argument that ends in .pem or contains a slash is a file, and revokes the one certificate in it.
Any other is a name, and revokes every certificate that has so far been issued to that name.

The revocation takes effect when "operator task" publishes the task file. A server's file also holds
the receipt key, so after a breach continue with docs/recovery.md.`,
		Example: `  blindcohort authority revoke-certificate shard-0.2 operator
  blindcohort authority revoke-certificate old/alice.pem`,
		Args: cobra.MinimumNArgs(1),
	}
	assumesComplete := command.Flags().Bool("assume-complete", false, "revoke names although the directory is a copy; this confirms it for no other command")
	a.setKeyringAction(command, (*authority.Registry).GetCurrentTask, func(registry *authority.Registry, arguments []string) (string, error) {
		var nodeFiles [][]byte
		var names []string
		for _, argument := range arguments {
			if filepath.Ext(argument) != ".pem" && filepath.Base(argument) == argument {
				names = append(names, argument)
			} else if content, err := os.ReadFile(argument); err != nil {
				return "", err
			} else {
				nodeFiles = append(nodeFiles, content)
			}
		}
		if *assumesComplete {
			registry.AssumeNoLostRevocation()
		}
		err := registry.RevokeCertificates(nodeFiles, names)
		if errors.Is(err, authority.ErrUnconfirmedCopy) { // not wrapped, because [copyRemedy] would delay the revocation
			err = errors.New(err.Error() + "; to revoke the names now, add the files of any such certificates, and pass --assume-complete, which applies only to this command")
		}
		return fmt.Sprintf("Revoked %s. To put that into effect, run `blindcohort operator task`.", strings.Join(arguments, ", ")), err
	})
	return command
}

func (a *authorityCommands) newRotateReceiptKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-receipt-key",
		Short: "Replace the key with which servers sign receipts",
		Long: `Replaces the receipt key, and signs the current policy as a new task. Receipts of earlier tasks stay
valid, and homes keep the budget that they have spent. See docs/recovery.md.`,
		Args: cobra.NoArgs,
	}
	a.setKeyringAction(command, (*authority.Registry).RepeatTask, func(registry *authority.Registry, _ []string) (string, error) {
		return "Replaced the receipt key. Next, run `blindcohort operator pause`, and wait until `blindcohort status` shows no open round. " +
				"Then renew every server's file, restart the servers, and run `blindcohort operator task`. If training was running, continue it with " +
				"`blindcohort operator resume --rounds 1`.",
			registry.RotateReceiptKey()
	})
	return command
}

// setKeyringAction makes command run changeKeyring, print its text, and write the task from signTask.
func (a *authorityCommands) setKeyringAction(
	command *cobra.Command, signTask func(*authority.Registry) (*policy.Task, error), changeKeyring func(*authority.Registry, []string) (string, error),
) {
	outputPath := command.Flags().StringP("output", "o", "", taskOutputUsage)
	command.RunE = a.withRegistry(func(command *cobra.Command, arguments []string, registry *authority.Registry) error {
		path, err := a.checkTaskOutputPath(*outputPath)
		if err != nil {
			return err
		}
		text, err := changeKeyring(registry, arguments)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%s\nWrote %s.\n", a.completeCommands(text, path), filepath.Join(a.directory, authority.TrustFileName))
		task, err := signTask(registry)
		switch {
		case errors.Is(err, authority.ErrNoTask):
			return nil
		case errors.Is(err, authority.ErrObsoleteTask):
			fmt.Fprintln(command.OutOrStdout(), a.completeCommands("The latest task was signed before the upgrade, so first sign a new one with `blindcohort authority task`.", path))
			return nil
		case err != nil:
			return fmt.Errorf("the change is recorded, but needs a new task from `blindcohort authority task`: %w", err)
		}
		return a.writeSignedTask(command, registry, path, task)
	})
}

// describeKeyring returns a line for a keyring that is not empty.
func describeKeyring(keyring *identity.Keyring) string {
	if keyring.Sequence == 0 {
		return ""
	}
	return fmt.Sprintf("\nKeyring %d: %d revoked certificates, %d revoked names, %d retired receipt keys.",
		keyring.Sequence, len(keyring.RevokedKeys), len(keyring.RevokedNames), len(keyring.ReceiptKeys))
}
