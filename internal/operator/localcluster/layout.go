// Package localcluster runs all servers of a deployment on one machine, each with its own process,
// sockets and directory. The cluster, demo and simulate commands and the end-to-end tests use it.
package localcluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"blindcohort/internal/authority"
	"blindcohort/internal/operator/localcluster/clusterfiles"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/server"
)

// Files in a cluster's directory.
const (
	TrustFileName    = clusterfiles.TrustFileName
	OperatorFileName = "operator.pem"
	// AuthorityDirectoryName holds the authority of a test cluster. A real one is kept offline.
	AuthorityDirectoryName = "authority"

	// witnessPrefix begins the witness directory of a replica on this machine.
	witnessPrefix = "/dev/shm/blindcohort-"
)

// Spec describes a new cluster.
type Spec struct {
	Directory    string
	Authority    *authority.Authority
	ShardCount   int
	ReplicaCount int // per group: 3 or 5
	// Hosts spreads the replicas over other machines, which must bootstrap them. Group g uses ports
	// from FirstPort + 10 g. Without hosts, all replicas use unused loopback ports.
	Hosts     []string
	FirstPort int
}

// Server is one replica's configuration.
type Server struct {
	*server.Config
	Directory  string
	ConfigPath string
}

// GetName returns, for example, "shard-0.2".
func (s *Server) GetName() string { return fmt.Sprintf("%s.%d", s.Group, s.ID) }

// RemoveWitnessDirectory frees the tmpfs directory that [Layout.CreateServer] chose for a server, which must have stopped.
// It keeps a directory that the user has configured.
func (s *Server) RemoveWitnessDirectory() {
	if strings.HasPrefix(s.WitnessDirectory, witnessPrefix+s.GetName()+"-") {
		_ = os.RemoveAll(s.WitnessDirectory) // otherwise the next boot removes it
	}
}

// Layout is a cluster's files.
type Layout struct {
	Directory string
	Groups    [][]*Server // the coordinator, then the shards

	hosts     []string
	firstPort int
}

// ListMissingPaths returns the entries that [CreateLayout] would add to the directory.
func (s Spec) ListMissingPaths() (paths []string) {
	names := []string{TrustFileName, OperatorFileName, control.CoordinatorGroup}
	for index := range s.ShardCount {
		names = append(names, control.FormatShardGroup(index))
	}
	for _, name := range names {
		path := filepath.Join(s.Directory, name)
		if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
			paths = append(paths, path)
		}
	}
	return paths
}

// CreateLayout writes the configurations and certificates of a new cluster, and bootstraps the
// replicas that are on this machine.
func CreateLayout(spec Spec) (*Layout, error) {
	directory, err := filepath.Abs(spec.Directory)
	if err != nil {
		return nil, err
	}
	if len(spec.Hosts) > 0 && len(spec.Hosts) < spec.ReplicaCount {
		return nil, fmt.Errorf("%d hosts cannot hold %d replicas of a group: each needs its own machine", len(spec.Hosts), spec.ReplicaCount)
	}
	hosts, err := normalizeHosts(spec.Hosts)
	if err != nil {
		return nil, err
	}
	layout := &Layout{Directory: directory, hosts: hosts, firstPort: spec.FirstPort}
	operator, err := spec.Authority.IssueOperator("operator")
	if err != nil {
		return nil, err
	}
	err = writeFiles(directory, map[string][]byte{TrustFileName: spec.Authority.GetTrustPEM(), OperatorFileName: operator})
	for err == nil && len(layout.Groups) <= spec.ShardCount {
		_, err = layout.AddGroup(spec.Authority, spec.ReplicaCount)
	}
	return layout, err
}

// LoadLayout reads the layout that [CreateLayout] wrote to directory.
func LoadLayout(directory string) (*Layout, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	for layout := (&Layout{Directory: directory}); ; {
		entries, err := os.ReadDir(filepath.Join(directory, layout.formatNextGroup()))
		if errors.Is(err, os.ErrNotExist) && len(layout.Groups) > 1 {
			return layout, nil
		} else if err != nil {
			return nil, err
		}
		entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool {
			info, err := os.Stat(filepath.Join(directory, layout.formatNextGroup(), entry.Name()))
			return err == nil && info.Mode().IsRegular()
		})
		group := make([]*Server, len(entries))
		for index, entry := range entries {
			if group[index], err = loadServer(filepath.Join(directory, layout.formatNextGroup(), entry.Name())); err != nil {
				return nil, err
			}
		}
		layout.Groups = append(layout.Groups, group)
	}
}

func (l *Layout) formatNextGroup() string {
	if len(l.Groups) == 0 {
		return control.CoordinatorGroup
	}
	return control.FormatShardGroup(len(l.Groups) - 1)
}

// AddGroup creates and bootstraps the next group.
func (l *Layout) AddGroup(issuer *authority.Authority, replicaCount int) ([]*Server, error) {
	members := make([]server.Member, replicaCount)
	for index := range members {
		var err error
		if members[index], err = l.assignMember(index, replicaCount); err != nil {
			return nil, err
		}
	}
	var group []*Server
	for _, member := range members {
		created, err := l.CreateServer(issuer, l.formatNextGroup(), member.ID, members)
		if err == nil && len(l.hosts) == 0 {
			err = server.Bootstrap(created.Config, server.NewEnvironment(slog.New(slog.DiscardHandler)))
		}
		if err != nil {
			return nil, err
		}
		group = append(group, created)
	}
	l.Groups = append(l.Groups, group)
	return group, nil
}

// normalizeHosts removes the brackets of IPv6 addresses, and refuses a host that cannot be part of an address.
func normalizeHosts(hosts []string) (normalized []string, err error) {
	for _, host := range hosts {
		bare := strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(host), "["), "]")
		if policy.CheckAddress(net.JoinHostPort(bare, "1")) != nil {
			return nil, fmt.Errorf("host is %q, expected a host name or an IP address without a port", host)
		}
		normalized = append(normalized, bare)
	}
	return normalized, nil
}

// assignMember returns a replica of the next group. Consecutive replicas go to consecutive hosts.
func (l *Layout) assignMember(index, replicaCount int) (server.Member, error) {
	id := uint64(index) + 1
	if len(l.hosts) == 0 {
		return NewMember(id)
	}
	host, port := l.hosts[(len(l.Groups)*replicaCount+index)%len(l.hosts)], l.firstPort+10*len(l.Groups)
	return server.Member{ID: id, PublicAddress: net.JoinHostPort(host, strconv.Itoa(port)), PeerAddress: net.JoinHostPort(host, strconv.Itoa(port+1))}, nil
}

// CreateServer writes the configuration and the certificate of one replica, without bootstrapping it.
func (l *Layout) CreateServer(issuer *authority.Authority, group string, id uint64, members []server.Member) (*Server, error) {
	certificate, err := issuer.IssueServer(fmt.Sprintf("%s.%d", group, id))
	if err != nil {
		return nil, err
	}
	// On other machines the default port is known to be free; here, another cluster may have it.
	var operationsAddress string
	if len(l.hosts) == 0 {
		if operationsAddress, err = findUnusedAddress(); err != nil {
			return nil, err
		}
	}
	// The witness must be in a tmpfs. On this machine, it must also be writable for any user and unknown to other clusters.
	witnessDirectory := "/run/blindcohort"
	if len(l.hosts) == 0 {
		witnessDirectory = fmt.Sprintf("%s%s.%d-%s", witnessPrefix, group, id, rand.Text())
	}
	config := &server.Config{
		Group:             group,
		ID:                id,
		DataDirectory:     "data",
		WitnessDirectory:  witnessDirectory,
		TrustFile:         filepath.Join("..", "..", TrustFileName),
		CertificateFile:   "server.pem",
		OperationsAddress: operationsAddress,
		Members:           members,
	}
	// A machine may resolve its own name to a loopback address, which no other could reach.
	self := config.GetSelf()
	if _, err := netip.ParseAddrPort(self.PeerAddress); err != nil {
		config.PublicListenAddress, config.PeerListenAddress = server.FormatWildcardAddress(self.PublicAddress), server.FormatWildcardAddress(self.PeerAddress)
	}
	encoded, err := toml.Marshal(config)
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(l.Directory, group, strconv.FormatUint(id, 10))
	if err := writeFiles(directory, map[string][]byte{clusterfiles.ConfigFileName: encoded, "server.pem": certificate}); err != nil {
		return nil, err
	}
	return loadServer(directory)
}

func loadServer(directory string) (*Server, error) {
	path := filepath.Join(directory, clusterfiles.ConfigFileName)
	config, err := server.LoadConfig(path)
	return &Server{Config: config, Directory: directory, ConfigPath: path}, err
}

func writeFiles(directory string, files map[string][]byte) error {
	err := vfs.OS.MakeDirectory(directory)
	for name, content := range files {
		err = errors.Join(err, vfs.WriteFileAtomic(vfs.OS, filepath.Join(directory, name), content))
	}
	return err
}

// ListServers returns the servers of all groups.
func (l *Layout) ListServers() []*Server {
	var servers []*Server
	for _, group := range l.Groups {
		servers = append(servers, group...)
	}
	return servers
}

// ListPublicAddresses returns the addresses that meters can be configured with.
func (l *Layout) ListPublicAddresses() []string {
	var addresses []string
	for _, member := range l.ListServers() {
		addresses = append(addresses, member.GetSelf().PublicAddress)
	}
	return addresses
}

// ListPeerAddresses returns the addresses under which other machines reach a group. They differ from the
// listen addresses of servers that listen on a wildcard.
func ListPeerAddresses(group []*Server) []string {
	var addresses []string
	for _, member := range group {
		addresses = append(addresses, member.GetSelf().PeerAddress)
	}
	return addresses
}
