package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/operator"
	"blindcohort/internal/protocol/control"
)

// setBackupAction makes command run action on the state of a cluster, or on the file that --backup names. content says what it reads.
func setBackupAction(command *cobra.Command, content string, action func(*control.Backup) error) *operatorConnection {
	connection := addConnectionFlags(command.Flags(), 30*time.Second)
	backupPath := command.Flags().String("backup", "", "read the "+content+" from this backup `file` instead of a cluster")
	command.MarkFlagsMutuallyExclusive("backup", "cluster")
	command.MarkFlagsMutuallyExclusive("backup", "coordinator")
	command.MarkFlagsOneRequired("backup", "cluster", "coordinator")
	runAction := func(backup *control.Backup, err error) error {
		if err != nil {
			return err
		}
		return action(backup)
	}
	readCluster := connection.withClient(func(ctx context.Context, client *operator.Client, _ *cobra.Command, _ []string) error {
		return runAction(client.GetBackup(ctx))
	})
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *backupPath != "" {
			return runAction(operator.LoadBackup(*backupPath))
		}
		return readCluster(command, arguments)
	}
	return connection
}
