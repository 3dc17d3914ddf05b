package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"blindcohort/internal/authority"
	"blindcohort/internal/cli/program"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/control"
)

func newClusterCommand() *cobra.Command {
	var spec localcluster.Spec
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Run all servers of a test cluster on this machine",
		Long: `Run all servers of a test cluster on this machine, each as its own process, until SIGINT or
SIGTERM. The first run creates the directory with an authority, certificates and configurations.
Later runs continue with its data.`,
		Example: `  blindcohort cluster &
  blindcohort simulate scenarios/small.toml --cluster cluster --report report.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			layout, err := openOrCreateLayout(command, spec)
			if err != nil {
				return err
			}
			return runCluster(command.Context(), layout, command.OutOrStdout())
		},
	}
	flags := command.PersistentFlags()
	flags.StringVarP(&spec.Directory, "directory", "d", "cluster", "the cluster's directory")
	flags.IntVar(&spec.ShardCount, "shards", 1, "shards of a new cluster; plan prints how many a fleet needs")
	flags.IntVar(&spec.ReplicaCount, "replicas", 3, "replicas per group of a new cluster: 3 or 5")
	command.AddCommand(newClusterInitCommand(&spec))
	return program.MarkAsDaemon(command)
}

func newClusterInitCommand(spec *localcluster.Spec) *cobra.Command {
	var authorityDirectory string
	command := &cobra.Command{
		Use:   "init --hosts HOST,HOST,HOST",
		Short: "Write the configurations and certificates of a cluster on several machines",
		Long: `Write the configurations and certificates of a cluster on several machines. Run it where the
authority is. Each machine then needs trust.pem and the directories of its own replicas, at the same
relative paths, and nothing else. Operators need operator.pem. A replica listens on all interfaces
if its host is a name, and on that address only if it is an IP address.

The authority records the servers' public addresses as those that meters may dial, and rewrites its
task file if it has signed a task.`,
		Example: "  blindcohort cluster init --hosts a.example,b.example,c.example",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := checkNewLayout(*spec); err != nil {
				return err
			}
			if spec.Authority, err = authority.Open(authorityDirectory); err != nil {
				return err
			}
			layout, err := createAllowedLayout(command, *spec, authorityDirectory)
			if err != nil {
				return err
			}
			return printLayout(command.OutOrStdout(), layout)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&spec.Hosts, "hosts", nil, "names or addresses under which meters and peers reach the machines")
	flags.IntVar(&spec.FirstPort, "first-port", 7400, "the coordinator's public port; each further group adds 10")
	flags.StringVar(&authorityDirectory, "authority", "authority", "the authority's directory")
	_ = command.MarkFlagRequired("hosts")
	return command
}

// initMarkerName is a file that holds [formatInitArguments] until the cluster's files and its lease are complete.
const initMarkerName = "init-in-progress"

func formatInitArguments(spec localcluster.Spec) string {
	return fmt.Sprintln(spec.Hosts, spec.FirstPort, spec.ShardCount, spec.ReplicaCount)
}

// isInterruptedInit reports whether a killed `cluster init` with the same arguments wrote spec.Directory.
func isInterruptedInit(spec localcluster.Spec) bool {
	content, err := os.ReadFile(filepath.Join(spec.Directory, initMarkerName))
	return err == nil && string(content) == formatInitArguments(spec)
}

// hasClusterFile reports whether a new cluster would overwrite a file in directory.
func hasClusterFile(directory string) bool {
	return slices.ContainsFunc([]string{localcluster.TrustFileName, localcluster.OperatorFileName, "*/*/server.pem", "*/*/server.toml"}, func(pattern string) bool {
		paths, _ := fs.Glob(os.DirFS(filepath.Clean(directory)), pattern) // the patterns are valid
		return len(paths) > 0
	})
}

// checkNewLayout refuses a spec before anything is written.
func checkNewLayout(spec localcluster.Spec) error {
	switch {
	case hasClusterFile(spec.Directory) && !isInterruptedInit(spec):
		return fmt.Errorf("%s already holds a cluster", spec.Directory)
	case spec.ShardCount < 1 || spec.ShardCount > 256:
		return fmt.Errorf("--shards is %d, expected 1 to 256", spec.ShardCount)
	case spec.ReplicaCount != 3 && spec.ReplicaCount != 5:
		return fmt.Errorf("--replicas is %d, expected 3 or 5", spec.ReplicaCount)
	case spec.FirstPort < 1 || spec.FirstPort+10*(spec.ShardCount+1) > 65535:
		return fmt.Errorf("--first-port is %d, which leaves no valid ports for %d shards", spec.FirstPort, spec.ShardCount)
	}
	return nil
}

// createAllowedLayout creates a cluster's files, and adds its public addresses to the authority's lease.
func createAllowedLayout(command *cobra.Command, spec localcluster.Spec, authorityDirectory string) (*localcluster.Layout, error) {
	registry, err := authority.OpenRegistry(authorityDirectory)
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	commands := authorityCommands{directory: authorityDirectory}
	if _, err := commands.checkTaskOutputPath(""); err != nil {
		return nil, err
	}
	newPaths, markerPath := spec.ListMissingPaths(), filepath.Join(spec.Directory, initMarkerName)
	if !isInterruptedInit(spec) {
		newPaths = append(newPaths, markerPath)
	}
	if err := errors.Join(vfs.OS.MakeDirectory(spec.Directory), vfs.WritePublicFile(markerPath, []byte(formatInitArguments(spec)))); err != nil {
		return nil, err
	}
	layout, err := localcluster.CreateLayout(spec)
	if err == nil {
		err = commands.changeLease(command, registry, authority.LeaseChange{AddedAddresses: layout.ListPublicAddresses()}, "")
	}
	if err != nil {
		for _, path := range newPaths { // they would block a repetition
			err = errors.Join(err, os.RemoveAll(path))
		}
		return nil, err
	}
	return layout, errors.Join(os.Remove(markerPath), vfs.OS.SyncDirectory(spec.Directory))
}

func openOrCreateLayout(command *cobra.Command, spec localcluster.Spec) (layout *localcluster.Layout, err error) {
	if _, err := os.Stat(filepath.Join(spec.Directory, localcluster.TrustFileName)); !errors.Is(err, fs.ErrNotExist) {
		return localcluster.LoadLayout(spec.Directory)
	}
	if err := checkNewLayout(spec); err != nil {
		return nil, err
	}
	authorityDirectory := filepath.Join(spec.Directory, localcluster.AuthorityDirectoryName)
	if spec.Authority, err = authority.Create(authorityDirectory); err != nil {
		return nil, err
	}
	return createAllowedLayout(command, spec, authorityDirectory)
}

func printLayout(output io.Writer, layout *localcluster.Layout) error {
	table := newTable(output, "REPLICA\tPUBLIC ADDRESS\tPEER ADDRESS\tOPERATIONS ADDRESS\tCONFIGURATION")
	for _, member := range layout.ListServers() {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", member.GetName(), member.GetSelf().PublicAddress, member.GetSelf().PeerAddress, member.OperationsAddress, member.ConfigPath)
	}
	return table.Flush()
}

// runCluster runs every server until ctx is done or one of them fails.
func runCluster(ctx context.Context, layout *localcluster.Layout, output io.Writer) error {
	operator, err := layout.NewOperator()
	if err != nil {
		return err
	}
	defer operator.Client.Close()
	tasks, ctx := errgroup.WithContext(ctx)
	for _, member := range layout.ListServers() {
		tasks.Go(func() error { return member.Supervise(ctx) })
	}
	tasks.Go(func() error {
		err := control.Retry(ctx, func() error { return operator.AddShards(ctx) })
		if ctx.Err() != nil {
			return nil
		} else if err == nil {
			err = printLayout(output, layout)
			fmt.Fprintf(output, "\nThe cluster is running. See it at http://%s/ or with: blindcohort status --cluster %s\n",
				layout.Groups[0][0].OperationsAddress, layout.Directory)
		}
		return err
	})
	return tasks.Wait()
}
