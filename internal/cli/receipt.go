package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/metercli"
	"blindcohort/internal/operator/audit"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
)

// maxReceiptFileSize is far above the size of a receipt, and keeps a mistaken argument from being read whole.
const maxReceiptFileSize = 4096

func newReceiptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "receipt",
		Short: "Check a meter's receipt",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newReceiptVerifyCommand())
	return command
}

func newReceiptVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE --trust FILE --server ADDRESS",
		Short: "Check a receipt's signature and its inclusion in its round",
		Long: `Check a receipt's signature, and that the key holders of its round endorsed a contributor set that
includes it. This needs no credential and does not trust the servers. Exits 0 only if both hold.`,
		Example: "  blindcohort receipt verify meter-state/receipts/1.7.receipt --trust trust.pem --server a.example:7400",
		Args:    cobra.ExactArgs(1),
	}
	connection := metercli.AddPublicConnectionFlags(command.Flags())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		trustPath, addresses, err := connection.ResolveFlags()
		if err != nil {
			return err
		}
		trust, err := identity.LoadTrust(trustPath)
		if err != nil {
			return err
		}
		receipt, err := loadReceiptFile(arguments[0])
		if err != nil {
			return err
		}
		finding, err := audit.VerifyReceipt(command.Context(), trust, addresses, receipt)
		printFinding(command.OutOrStdout(), receipt, finding)
		return err
	}
	return command
}

func loadReceiptFile(path string) (*protocol.Receipt, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxReceiptFileSize))
	if err != nil {
		return nil, err
	}
	receipt, err := protocol.ParseReceiptFile(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return receipt, nil
}

func printFinding(output io.Writer, receipt *protocol.Receipt, finding audit.Finding) {
	fmt.Fprintf(output, "Receipt of meter %d in round %v, for the ciphertext with SHA-256 %x.\n", receipt.MeterID, receipt.Round, receipt.CiphertextHash[:])
	if finding.IsSignatureValid {
		fmt.Fprintln(output, "Proved: this deployment's servers signed it, with the receipt key that the authority certified.")
	}
	if finding.EndorsementCount > 0 {
		fmt.Fprintf(output, "Proved: it is among the %d uploads that %d key holders endorsed as the round's only decryptable set.\n",
			finding.ContributorCount, finding.EndorsementCount)
		fmt.Fprintln(output, "Not checked: which slots that round released, and how the coordinator applied their totals to the models.")
	}
}
