// Package clusterfiles reads what a meter needs from a cluster's directory, without linking the servers.
package clusterfiles

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/pelletier/go-toml/v2"
)

const (
	// TrustFileName is the authority's root certificate in a cluster's directory.
	TrustFileName = "trust.pem"
	// ConfigFileName is the configuration in a replica's directory, which is GROUP/ID.
	ConfigFileName = "server.toml"
)

// ReadPublicAddresses returns the public address of each replica that has a configuration in directory.
func ReadPublicAddresses(directory string) (addresses []string, err error) {
	files := os.DirFS(directory)
	paths, _ := fs.Glob(files, "*/*/"+ConfigFileName) // the pattern is valid
	for _, path := range paths {
		var config struct {
			ID      uint64 `toml:"id"`
			Members []struct {
				ID            uint64 `toml:"id"`
				PublicAddress string `toml:"public_address"`
			} `toml:"members"`
		}
		data, err := fs.ReadFile(files, path)
		if err = errors.Join(err, toml.Unmarshal(data, &config)); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for _, member := range config.Members {
			if member.ID == config.ID {
				addresses = append(addresses, member.PublicAddress)
			}
		}
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("it has no readable GROUP/ID/%s", ConfigFileName)
	}
	return addresses, nil
}
