package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"blindcohort/internal/operator"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/server/overview"
)

// operatorConnection holds the flags with which `status`, `operator` and `export` reach a cluster.
type operatorConnection struct {
	clusterDirectory string
	settings         operator.Settings
	timeout          time.Duration
	defaultTimeout   time.Duration // applies without --timeout
	taskPath         string        // the argument of `operator task`
}

func addConnectionFlags(flags *pflag.FlagSet, defaultTimeout time.Duration) *operatorConnection {
	c := &operatorConnection{defaultTimeout: defaultTimeout}
	flags.StringVar(&c.clusterDirectory, "cluster", "", "a cluster's `directory`, which gives defaults for --certificate, --coordinator and --trust")
	flags.StringSliceVar(&c.settings.CoordinatorAddresses, "coordinator", nil, "peer `addresses` of the coordinator's replicas")
	flags.StringVar(&c.settings.TrustPath, "trust", "", "the authority's root certificate `file`")
	flags.StringVar(&c.settings.CertificatePath, "certificate", "", "the operator's certificate and key `file`")
	flags.DurationVar(&c.timeout, "timeout", 0, fmt.Sprintf("how long to retry (default %v)", defaultTimeout))
	return c
}

// formatConnectionFlags returns the connection flags that the user gave, quoted for a POSIX shell.
func formatConnectionFlags(flags *pflag.FlagSet) string {
	var words []string
	for _, name := range []string{"cluster", "coordinator", "trust", "certificate"} {
		if flag := flags.Lookup(name); flag.Changed {
			value := flag.Value.String()
			if list, ok := flag.Value.(pflag.SliceValue); ok {
				value = strings.Join(list.GetSlice(), ",")
			}
			words = append(words, "--"+name, overview.QuoteShellWord(value))
		}
	}
	return strings.Join(words, " ")
}

// resolveSettings fills in what the flags omit from the cluster's directory.
func (c *operatorConnection) resolveSettings() error {
	settings := &c.settings
	if c.clusterDirectory != "" {
		layout, err := localcluster.LoadLayout(c.clusterDirectory)
		if err != nil {
			return fmt.Errorf("--cluster %s is not a cluster's directory: %w", c.clusterDirectory, err)
		}
		settings.ClusterDirectory = c.clusterDirectory
		settings.TrustPath = cmp.Or(settings.TrustPath, filepath.Join(c.clusterDirectory, localcluster.TrustFileName))
		settings.CertificatePath = cmp.Or(settings.CertificatePath, filepath.Join(c.clusterDirectory, localcluster.OperatorFileName))
		if len(settings.CoordinatorAddresses) == 0 {
			settings.CoordinatorAddresses = localcluster.ListPeerAddresses(layout.Groups[0])
		}
		for _, group := range layout.Groups[1:] {
			settings.ShardAddresses = append(settings.ShardAddresses, localcluster.ListPeerAddresses(group))
		}
	}
	if len(settings.CoordinatorAddresses) == 0 || settings.TrustPath == "" || settings.CertificatePath == "" {
		return errors.New("give --cluster, or --coordinator, --trust and --certificate")
	}
	if c.timeout < 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", c.timeout)
	}
	return nil
}

// newContext returns a context that ends after --timeout.
func (c *operatorConnection) newContext(command *cobra.Command) (context.Context, context.CancelFunc) {
	timeout := cmp.Or(c.timeout, c.defaultTimeout)
	return context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("timed out after %v", timeout))
}

// operatorAction is the work of a command that talks to a cluster. ctx ends at the command's timeout.
type operatorAction func(ctx context.Context, client *operator.Client, command *cobra.Command, arguments []string) error

// withClient returns a command function that connects and runs action.
func (c *operatorConnection) withClient(action operatorAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		if err := c.resolveSettings(); err != nil {
			return err
		}
		client, err := operator.Connect(c.settings)
		if err == nil {
			defer client.Close()
			ctx, cancel := c.newContext(command)
			defer cancel()
			err = action(ctx, client, command, arguments)
		}
		if err == nil {
			return nil
		}
		if remedy := overview.FindRemedy(err.Error()); remedy != "" {
			err = fmt.Errorf("%w\n%s", err, remedy)
		}
		flags := formatConnectionFlags(command.Flags())
		if c.taskPath != "" && !strings.Contains(err.Error(), "`blindcohort authority ") { // the remedy signs no other task file
			return completedError{err, overview.CompleteCommandsWithPaths(err.Error(), flags, "", c.taskPath)}
		}
		return completedError{err, overview.CompleteCommands(err.Error(), flags, c.clusterDirectory)}
	}
}

// completedError is cause with the message from [overview.CompleteCommands].
type completedError struct {
	cause   error
	message string
}

func (e completedError) Error() string { return e.message }
func (e completedError) Unwrap() error { return e.cause }
