package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/server/overview"
)

func (a *authorityCommands) newEnrollCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enroll CSV_FILE",
		Short: "Issue credentials for meters' public keys",
		Long: `Reads a CSV file with these columns, and writes one with the columns meter_id and credential.

  meter_id      an integer from 0 to 4294967295
  signing_key   the meter's public signing key, 64 hexadecimal digits
  vrf_key       the meter's public VRF key, 64 hexadecimal digits
  eligible      true if the meter is connected well enough to serve on a committee

If any row is invalid, or repeats an ID or a key of this or an earlier file, no meter is enrolled.`,
		Args: cobra.ExactArgs(1),
	}
	outputPath := command.Flags().StringP("output", "o", "credentials.csv", "the CSV file to create")
	command.RunE = a.withRegistry(func(command *cobra.Command, arguments []string, registry *authority.Registry) error {
		if err := newFileFormat.Check(*outputPath); err != nil {
			return err
		}
		current, err := registry.GetCurrentTask()
		if err != nil && !errors.Is(err, authority.ErrNoTask) {
			return err
		}
		credentials, err := enrollFromFile(registry, arguments[0])
		if err != nil {
			return err
		}
		if !registry.IsComplete() {
			fmt.Fprintln(command.OutOrStdout(), a.completeCommands(fmt.Sprintf("Recorded the meters, and wrote no credentials, because the directory is a copy. "+
				"The meters that another copy has enrolled keep theirs. Once the directory has all of those, "+
				"`blindcohort authority credentials --assume-complete --output %s` writes the credentials of new ones.", overview.QuoteShellWord(*outputPath)), ""))
			return nil
		}
		if err := newFileFormat.Write(*outputPath, authority.FormatCredentials(credentials)); err != nil {
			return fmt.Errorf("the meters are enrolled; get their credentials with `authority credentials`: %w", err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Enrolled %d meters. Their credentials are in %s.\n", len(credentials), *outputPath)
		if slices.ContainsFunc(credentials, func(credential identity.Credential) bool { return credential.Eligible }) {
			fmt.Fprintf(command.OutOrStdout(), "The eligible ones serve on committees from task %d, which `authority task` signs next.\n",
				credentials[0].FirstSequence)
		}
		if current != nil && current.Policy.IsSampled() {
			fmt.Fprintf(command.OutOrStdout(), "Task %d samples its meters, and never selects one that was enrolled after it. The new meters take part once "+
				"you sign the next task with `authority task`, and publish it.\n", current.Policy.Sequence)
		}
		refusingCount := 0
		for index := range credentials {
			if current != nil && current.CheckEnrollment(&credentials[index]) != nil {
				refusingCount++
			}
		}
		if refusingCount > 0 {
			fmt.Fprintf(command.OutOrStdout(), "%d of them refuse task %d, which was signed for a pilot or a smaller fleet. They take part once "+
				"you sign a task for the whole fleet with `authority task`, and publish it.\n", refusingCount, current.Policy.Sequence)
		}
		return nil
	})
	return command
}

func enrollFromFile(registry *authority.Registry, path string) (credentials []identity.Credential, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	requests, err := authority.ReadEnrollments(file)
	if err == nil {
		credentials, err = registry.Enroll(requests)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; no meter was enrolled", path, err)
	}
	return credentials, nil
}

func (a *authorityCommands) newCredentialsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "credentials",
		Short: "Write the credentials of all enrolled meters again",
		Args:  cobra.NoArgs,
	}
	outputPath := command.Flags().StringP("output", "o", "credentials.csv", "the CSV file to create")
	command.RunE = a.withRegistry(func(command *cobra.Command, _ []string, registry *authority.Registry) error {
		if err := newFileFormat.Check(*outputPath); err != nil {
			return err
		}
		credentials, err := registry.ListCredentials()
		if err != nil {
			return err
		}
		if err := newFileFormat.Write(*outputPath, authority.FormatCredentials(credentials)); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %d credentials to %s.\n", len(credentials), *outputPath)
		return nil
	})
	return command
}
