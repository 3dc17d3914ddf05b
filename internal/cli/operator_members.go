package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/operator"
	"blindcohort/internal/replica"
	"blindcohort/internal/server"
)

// catchUpTimeout is the default timeout of commands that wait for a replica to copy its group's data.
const catchUpTimeout = 10 * time.Minute

func newAddShardCommand(connection *operatorConnection) *cobra.Command {
	command := &cobra.Command{
		Use:   "add-shard [PEER_ADDRESS...]",
		Short: "Register a running shard with the coordinator",
		Long: `Register the running shard that has a replica at one of the addresses. It takes meters from the next
round on. Shards are added in the order of their names: shard-0, shard-1, ... Without an address,
register every shard in the --cluster directory. Repeating the command is harmless.`,
	}
	mayReplace := command.Flags().Bool("replace", false, "let a new group take the place of a shard that has lost a majority of its disks")
	command.RunE = connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, arguments []string) error {
		shards := connection.settings.ShardAddresses
		if len(arguments) > 0 {
			shards = [][]string{arguments}
		} else if len(shards) == 0 {
			return errors.New("give a peer address of the shard, or --cluster")
		}
		for _, addresses := range shards {
			name, err := client.AddShard(ctx, addresses, *mayReplace)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s is registered.\n", name)
		}
		return nil
	})
	return command
}

func newReplaceReplicaCommand(connection *operatorConnection) *cobra.Command {
	return &cobra.Command{
		Use:   "replace-replica OLD_ID NEW_CONFIG_FILE",
		Short: "Replace a replica with one on another machine",
		Long: `Replace member OLD_ID of a group, which may be down, with the replica that NEW_CONFIG_FILE
configures. That file names the group, has an id that the group has never used, and lists the new
member instead of the old. Start the new replica on an empty directory, without --bootstrap.

The command returns when the new replica has caught up and votes. The replacement continues if the
command is interrupted, and repeating it is harmless. The default --timeout is 10m.

It refuses to remove a running replica while the published lease lists no other of its group, or
meters may be asleep that know no other.`,
		Example: "  blindcohort operator replace-replica 2 cluster/shard-0/4/server.toml --cluster cluster",
		Args:    cobra.ExactArgs(2),
		PreRun:  func(*cobra.Command, []string) { connection.defaultTimeout = catchUpTimeout },
		RunE: connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, arguments []string) error {
			oldID, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("OLD_ID is %q, expected a replica's number from `blindcohort status`", arguments[0])
			}
			config, err := server.LoadConfig(arguments[1])
			if err != nil {
				return err
			}
			replacement := replica.Member(config.GetSelf())
			fmt.Fprintf(command.ErrOrStderr(), "Waiting for replica %d of %s at %s to catch up.\n", config.ID, config.Group, replacement.PeerAddress)
			err = client.ReplaceReplica(ctx, config.Group, oldID, replacement, func() {
				fmt.Fprintln(command.ErrOrStderr(), "The group has accepted the replacement.")
			})
			return program.PrintIfDone(command, err, "Replica %d has replaced replica %d of %s.", config.ID, oldID, config.Group)
		}),
	}
}

func newWaitCommand(connection *operatorConnection) *cobra.Command {
	return &cobra.Command{
		Use:   "wait",
		Short: "Wait until every replica is serving",
		Long: `Wait until every replica of every group is serving. Run it between the steps of a rolling restart.
The default --timeout is 10m.`,
		Args:   cobra.NoArgs,
		PreRun: func(*cobra.Command, []string) { connection.defaultTimeout = catchUpTimeout },
		RunE: connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, _ []string) error {
			return program.PrintIfDone(command, client.WaitUntilHealthy(ctx), "Every replica is serving.")
		}),
	}
}
