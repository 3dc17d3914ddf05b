package localcluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"

	"blindcohort/internal/server"
)

// NewMember returns a member on two unused loopback ports.
func NewMember(id uint64) (server.Member, error) {
	peer, peerErr := findUnusedAddress()
	public, publicErr := findUnusedAddress()
	return server.Member{ID: id, PeerAddress: peer, PublicAddress: public}, errors.Join(peerErr, publicErr)
}

// Ports are below the kernel's ephemeral range: while a server is down, one of the meters' thousands
// of connections would otherwise take its port.
const (
	firstPort      = 10000
	portBlockSize  = 50
	portBlockCount = 440
)

// ports holds this process's blocks of TCP ports. A UDP socket on the first port of a block reserves the block until the
// process ends, so a cluster in another process cannot take a port before its server has started, or while it is down.
var ports struct {
	mutex        sync.Mutex
	reservations []net.PacketConn
	next         int // a multiple of portBlockSize if no port of a block is left
}

func findUnusedAddress() (address string, err error) {
	ports.mutex.Lock()
	defer ports.mutex.Unlock()
	for range 1000 {
		if ports.next%portBlockSize == 0 {
			port := firstPort + rand.IntN(portBlockCount)*portBlockSize
			var reservation net.PacketConn
			if reservation, err = new(net.ListenConfig).ListenPacket(context.Background(), "udp", formatLoopback(port)); err != nil {
				continue
			}
			ports.reservations, ports.next = append(ports.reservations, reservation), port
		}
		address = formatLoopback(ports.next)
		ports.next++
		var listener net.Listener
		if listener, err = new(net.ListenConfig).Listen(context.Background(), "tcp", address); err == nil {
			return address, listener.Close()
		}
	}
	return "", fmt.Errorf("find an unused loopback port: %w", err)
}

func formatLoopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
