package metercli

import (
	"github.com/spf13/cobra"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/meter/daemon"
)

func newChangeAuthorityCommand(stateDirectory *string) *cobra.Command {
	var files daemon.AuthorityFiles
	command := &cobra.Command{
		Use:   "change-authority --trust FILE --credentials FILE --task FILE",
		Short: "Move a stopped meter to a new authority, with the budget that it has spent",
		Long: `Move a stopped meter to a new authority. It keeps its keys, its receipts, its models and the privacy
budget that it has spent, and erases the secrets of an unfinished round. The new authority must have
enrolled the meter's keys, and numbered its task above the old one's with "authority task --after-task".`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			isChanged, err := daemon.ChangeAuthority(*stateDirectory, files)
			if !isChanged {
				return program.PrintIfDone(command, err, "The meter already follows the authority of %s.", files.TrustPath)
			}
			return program.PrintIfDone(command, err, "The meter follows the new authority, and its spent budget still counts. Start it with --trust %s.", files.TrustPath)
		},
	}
	flags := command.Flags()
	flags.StringVar(&files.TrustPath, "trust", "", "the new authority's trust.pem `file`")
	flags.StringVar(&files.CredentialsPath, "credentials", "", "the `file` from the new authority's \"authority enroll\"")
	flags.StringVar(&files.TaskPath, "task", "", "the new authority's latest task `file`")
	for _, name := range []string{"trust", "credentials", "task"} {
		_ = command.MarkFlagRequired(name)
	}
	return command
}
