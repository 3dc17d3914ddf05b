// Package faultserver runs a real server in an environment that the simulator can degrade. Only the
// simulator's hidden command uses it; a normally started server has no fault injection.
package faultserver

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/platform/vfs/faultfs"
	"blindcohort/internal/server"
	"blindcohort/internal/simulate/link"
)

// Options configures the environment.
type Options struct {
	// HasVolatileCache keeps unsynced writes in the process's memory, so that SIGKILL discards them as a
	// power loss would. [Conditions.SyncLatency] needs it.
	HasVolatileCache bool
	// TrafficDirectory, if not empty, receives the plaintext of every accepted connection.
	TrafficDirectory string
	// OperatorFile is the operator's certificate, which the capture presents for an operator's connections.
	OperatorFile string
}

// Outage says which directions of some traffic are dropped.
type Outage uint8

// The outages, which combine by bitwise OR.
const (
	OutageNone Outage = iota
	OutageOutbound
	OutageInbound
	OutageBoth
)

// Conditions is the current state of a server's faults. Operators count as servers.
type Conditions struct {
	Meters      Outage        `json:"meters"`
	Servers     Outage        `json:"servers"`
	SyncLatency time.Duration `json:"sync_latency_ns"`
	// BytesPerS limits all of the traffic in each direction, unless it is 0.
	BytesPerS float64 `json:"bytes_per_s,omitempty"`
	// Peers holds the outages of the connections that the server dials, by peer address.
	Peers map[string]Outage `json:"peers,omitempty"`
}

// Run serves until ctx is done. It reads [Conditions] as JSON values from commands, and writes one byte
// to acknowledgments when each is in effect. The server starts after the first.
func Run(ctx context.Context, config *server.Config, base server.Environment, options Options, commands io.Reader, acknowledgments io.Writer) error {
	meters, servers, disk := newNetwork(), newNetwork(), faultfs.New(base.FS)
	peers := &peerNetworks{byAddress: map[string]*network{}}
	decoder := json.NewDecoder(commands)
	applyNext := func() error {
		var conditions Conditions
		if err := decoder.Decode(&conditions); err != nil {
			return fmt.Errorf("read the conditions: %w", err)
		}
		meters.setOutage(conditions.Meters)
		servers.setOutage(conditions.Servers)
		peers.setOutages(conditions.Peers)
		link.ShareRate(conditions.BytesPerS, meters.link, servers.link)
		disk.SetSyncLatency(conditions.SyncLatency)
		_, err := acknowledgments.Write([]byte{'\n'})
		return err
	}
	if err := applyNext(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel() // the simulator is gone
		for err := error(nil); err == nil; {
			err = applyNext()
		}
	}()

	environment := base
	if options.HasVolatileCache {
		environment.FS = disk
	}
	environment.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		return servers.wrap(ctx, func(ctx context.Context) (net.Conn, error) {
			return peers.getNetwork(address).wrap(ctx, func(ctx context.Context) (net.Conn, error) { return base.Dial(ctx, address) })
		})
	}
	environment.Listen = func(address string) (net.Listener, error) {
		listener, err := base.Listen(address)
		isPublic := address == config.PublicListenAddress
		if err != nil || !isPublic && address != config.PeerListenAddress {
			return listener, err // the metrics stay reachable
		}
		if isPublic {
			listener = meters.wrapListener(listener)
		} else {
			listener = servers.wrapListener(listener)
		}
		if options.TrafficDirectory == "" {
			return listener, nil
		}
		return newCapture(listener, config, options, isPublic)
	}
	return server.Run(ctx, config, environment)
}

// network is all of a server's connections to one kind of peer. A partition stalls them without losing
// bytes, as TCP does when its packets are dropped.
type network struct {
	link    *link.Link
	restore func()
}

func newNetwork() *network { return &network{link.New(link.Config{}), func() {}} }

func (n *network) setOutage(outage Outage) {
	defer n.restore() // after the new outage has started, so that no bytes pass in between
	switch outage {
	case OutageNone:
		n.restore = func() {}
	case OutageOutbound:
		n.restore = n.link.PartitionUplink()
	case OutageInbound:
		n.restore = n.link.PartitionDownlink()
	case OutageBoth:
		n.restore = n.link.Partition()
	}
}

// wrap calls connect once the network is not partitioned, and subjects the connection to later outages.
func (n *network) wrap(ctx context.Context, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	return n.link.WrapDialer(func(ctx context.Context, _, _ string) (net.Conn, error) { return connect(ctx) })(ctx, "tcp", "")
}

func (n *network) wrapListener(listener net.Listener) net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	return &filteredListener{listener, cancel, func() (net.Conn, error) {
		return n.wrap(ctx, func(context.Context) (net.Conn, error) { return listener.Accept() })
	}}
}

// peerNetworks has one network per dialed address. It is safe for concurrent use.
type peerNetworks struct {
	mutex     sync.Mutex
	byAddress map[string]*network
}

func (p *peerNetworks) getNetwork(address string) *network {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byAddress[address] == nil {
		p.byAddress[address] = newNetwork()
	}
	return p.byAddress[address]
}

// setOutages ends the outages of all other addresses.
func (p *peerNetworks) setOutages(outages map[string]Outage) {
	for address := range outages {
		p.getNetwork(address)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for address, peer := range p.byAddress {
		peer.setOutage(outages[address])
	}
}

type filteredListener struct {
	net.Listener
	cancel context.CancelFunc
	accept func() (net.Conn, error)
}

// SyscallConn implements [syscall.Conn], through which the server sets the options that its connections inherit.
func (l *filteredListener) SyscallConn() (syscall.RawConn, error) {
	return sendqueue.GetRawConnection(l.Listener)
}

func (l *filteredListener) Accept() (net.Conn, error) { return l.accept() }

func (l *filteredListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
