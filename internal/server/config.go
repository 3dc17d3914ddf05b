package server

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"blindcohort/internal/platform/tomlfile"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

// Defaults that keep a server process under 1.4 GiB at any load, with a roster of up to 300,000.
const (
	defaultMaxConnectionCount = 17_000 // with the other listeners, just below an open-file limit of 20,000
	defaultUploadBufferMiB    = 320
)

const (
	// OperationsDisabled is the OperationsAddress of a server without an operations listener.
	OperationsDisabled = "off"
	// operationsPortOffset is added to the peer listener's port for the default OperationsAddress, so
	// that replicas on one machine get different ports.
	operationsPortOffset = 1000
)

// Config is a server's configuration file. docs/operations.md describes each key.
type Config struct {
	Group string `toml:"group"`
	ID    uint64 `toml:"id"`

	DataDirectory    string `toml:"data_directory"`
	WitnessDirectory string `toml:"witness_directory,omitempty"`
	TrustFile        string `toml:"trust_file"`
	CertificateFile  string `toml:"certificate_file"`

	// The listen addresses default to those of this replica's entry in Members.
	PublicListenAddress string `toml:"public_listen_address,omitempty"`
	PeerListenAddress   string `toml:"peer_listen_address,omitempty"`

	// OperationsAddress serves health checks, metrics and the dashboard. It defaults to a loopback address.
	OperationsAddress string `toml:"operations_address,omitempty"`

	MaxConnectionCount int `toml:"max_connection_count,omitempty"`
	UploadBufferMiB    int `toml:"upload_buffer_mib,omitempty"`

	Members []Member `toml:"members"`
}

// Member is one replica of the server's group.
type Member struct {
	ID            uint64 `toml:"id"`
	PeerAddress   string `toml:"peer_address"`
	PublicAddress string `toml:"public_address"`
}

// LoadConfig reads and validates a configuration file. Relative paths in it start at its directory.
func LoadConfig(path string) (*Config, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	config, err := parseConfig(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, field := range []*string{&config.DataDirectory, &config.WitnessDirectory, &config.TrustFile, &config.CertificateFile} {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	return config, nil
}

func parseConfig(data []byte) (*Config, error) {
	config := new(Config)
	if err := tomlfile.DecodeStrict(data, config); err != nil {
		return nil, err
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	self := config.GetSelf()
	config.PublicListenAddress = cmp.Or(config.PublicListenAddress, self.PublicAddress)
	config.PeerListenAddress = cmp.Or(config.PeerListenAddress, self.PeerAddress)
	config.MaxConnectionCount = cmp.Or(config.MaxConnectionCount, defaultMaxConnectionCount)
	config.UploadBufferMiB = cmp.Or(config.UploadBufferMiB, defaultUploadBufferMiB)
	if err := config.resolveListenAddresses(); err != nil {
		return nil, err
	}
	return config, nil
}

// resolveListenAddresses validates the listen addresses and derives the default OperationsAddress.
func (c *Config) resolveListenAddresses() error {
	_, publicErr := parsePort("public_listen_address", c.PublicListenAddress)
	peerPort, peerErr := parsePort("peer_listen_address", c.PeerListenAddress)
	if err := cmp.Or(publicErr, peerErr); err != nil || c.OperationsAddress == OperationsDisabled {
		return err
	}
	c.OperationsAddress = cmp.Or(c.OperationsAddress, fmt.Sprintf("127.0.0.1:%d", int(peerPort)+operationsPortOffset))
	_, err := parsePort("operations_address", c.OperationsAddress)
	return err
}

func parsePort(key, address string) (uint16, error) {
	_, text, splitErr := net.SplitHostPort(address)
	port, parseErr := strconv.ParseUint(text, 10, 16)
	if splitErr != nil || parseErr != nil {
		return 0, fmt.Errorf("%s is %q, expected HOST:PORT with a port up to 65535", key, address)
	}
	return uint16(port), nil
}

// GetSelf returns this replica's entry in Members. The configuration must be valid.
func (c *Config) GetSelf() Member { return c.Members[c.findSelf()] }

func (c *Config) findSelf() int {
	return slices.IndexFunc(c.Members, func(member Member) bool { return member.ID == c.ID })
}

func (c *Config) validate() error {
	_, isShard := control.ParseShardGroup(c.Group)
	switch {
	case !isShard && c.Group != control.CoordinatorGroup:
		return fmt.Errorf(`group is %q, expected "coordinator" or "shard-N" with N from 0`, c.Group)
	case c.DataDirectory == "" || c.TrustFile == "" || c.CertificateFile == "":
		return errors.New("data_directory, trust_file and certificate_file are required")
	case len(c.Members) != 3 && len(c.Members) != 5:
		return fmt.Errorf("members has %d entries, expected 3 or 5", len(c.Members))
	case c.findSelf() < 0:
		return fmt.Errorf("id %d is not among the members", c.ID)
	case c.MaxConnectionCount < 0 || c.UploadBufferMiB < 0 || c.UploadBufferMiB > 2047:
		return fmt.Errorf("max_connection_count is %d and upload_buffer_mib is %d, expected positive values and at most 2047 MiB", c.MaxConnectionCount, c.UploadBufferMiB)
	}
	seen := map[any]bool{}
	for _, member := range c.Members {
		if member.ID == 0 || seen[member.ID] {
			return fmt.Errorf("member id %d is zero or repeated", member.ID)
		}
		seen[member.ID] = true
		for _, address := range []string{member.PeerAddress, member.PublicAddress} {
			if _, _, err := net.SplitHostPort(address); err != nil || seen[address] {
				return fmt.Errorf("address %q of member %d is repeated, or is not of the form host:port", address, member.ID)
			}
			seen[address] = true
		}
	}
	return nil
}

func (c *Config) listMembers() []replica.Member {
	members := make([]replica.Member, len(c.Members))
	for index, member := range c.Members {
		members[index] = replica.Member(member)
	}
	return members
}
