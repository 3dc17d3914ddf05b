package metercli

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/pflag"

	"blindcohort/internal/operator/localcluster/clusterfiles"
	"blindcohort/internal/protocol/policy"
)

// PublicConnection holds the flags with which `meter` and `receipt verify` reach the public listeners.
type PublicConnection struct {
	clusterDirectory string
	trustPath        string
	addresses        []string
}

// AddPublicConnectionFlags adds --trust, --server and --cluster to flags.
func AddPublicConnectionFlags(flags *pflag.FlagSet) *PublicConnection {
	c := new(PublicConnection)
	flags.StringVar(&c.trustPath, "trust", "", "the authority's root certificate `file`")
	flags.StringSliceVar(&c.addresses, "server", nil, "public `addresses` of any servers; they name the others, of which only those that the task allows are dialed")
	flags.StringVar(&c.clusterDirectory, "cluster", "", "a cluster's `directory`, instead of --trust and --server")
	return c
}

// ResolveFlags returns the trust file and the addresses, from the cluster's directory if one is given.
func (c *PublicConnection) ResolveFlags() (trustPath string, addresses []string, err error) {
	if c.clusterDirectory != "" {
		if addresses, err = clusterfiles.ReadPublicAddresses(c.clusterDirectory); err != nil {
			return "", nil, fmt.Errorf("--cluster %s is not a cluster's directory: %w", c.clusterDirectory, err)
		}
		return filepath.Join(c.clusterDirectory, clusterfiles.TrustFileName), addresses, nil
	}
	if c.trustPath == "" || len(c.addresses) == 0 {
		return "", nil, errors.New("give --trust and --server, or --cluster")
	}
	for _, address := range c.addresses {
		if err := policy.CheckAddress(address); err != nil {
			return "", nil, fmt.Errorf("--server: %w; the default port is 7400", err)
		}
	}
	return c.trustPath, c.addresses, nil
}
