package cli

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/authority"
	"blindcohort/internal/platform/outputfile"
	"blindcohort/internal/protocol/identity"
)

func (a *authorityCommands) newIssueCommand(role identity.Role) *cobra.Command {
	command := &cobra.Command{
		Use:   role.String() + " NAME",
		Short: fmt.Sprintf("Issue one %v's TLS certificate and private key", role),
		Args:  cobra.ExactArgs(1),
	}
	outputPath := command.Flags().StringP("output", "o", "", "the PEM file to create (default NAME.pem)")
	getValidity := addValidityFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		root, err := authority.Open(a.directory)
		if err != nil {
			return err
		}
		content, err := root.Issue(role, arguments[0], getValidity())
		if err != nil {
			return err
		}
		return writeNodeFile(command, root.GetTrust(), newFileFormat, cmp.Or(*outputPath, arguments[0]+".pem"), content)
	}
	return command
}

func (a *authorityCommands) newRenewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "renew PEM_FILE...",
		Short: "Replace the certificates and private keys of servers or operators",
		Long: `Replaces each file with one for the same name and role, with a new key. The old certificate may
have expired; if it has not, it stays valid, so servers can be restarted one at a time.
"revoke-certificate" ends that.`,
		Args: cobra.MinimumNArgs(1),
	}
	getValidity := addValidityFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		root, err := authority.Open(a.directory)
		if err != nil {
			return err
		}
		contents := make([][]byte, len(paths))
		for index, path := range paths {
			previous, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			if contents[index], err = root.Renew(previous, getValidity()); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		format := outputfile.Format{Name: "a certificate of this authority", Matches: outputfile.MatchDecodable(func(previous []byte) error {
			_, err := root.Renew(previous, getValidity())
			return err
		})}
		for index, path := range paths {
			if err := writeNodeFile(command, root.GetTrust(), format, path, contents[index]); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}

// addValidityFlag defines --days. Its 16 bits cannot overflow a time.Duration.
func addValidityFlag(command *cobra.Command) (getValidity func() time.Duration) {
	dayCount := command.Flags().Uint16("days", uint16(authority.DefaultValidity/authority.Day), "the certificate's validity")
	return func() time.Duration { return time.Duration(*dayCount) * authority.Day }
}

func writeNodeFile(command *cobra.Command, trust *identity.Trust, format outputfile.Format, path string, content []byte) error {
	node, err := identity.ParseNode(content, trust)
	if err != nil {
		return err
	}
	if err := format.Write(path, content); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Wrote %s: %v %s, valid until %s. The file contains a private key.\n",
		path, node.GetRole(), node.GetName(), node.GetExpiry().Format(time.DateOnly))
	return nil
}
