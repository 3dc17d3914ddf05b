package localcluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"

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
	firstPort = 10000
	portCount = 22000
)

// portCursor starts at a random port, so that clusters in different processes rarely meet.
var portCursor = func() *atomic.Int64 {
	cursor := new(atomic.Int64)
	cursor.Store(rand.Int64N(portCount))
	return cursor
}()

func findUnusedAddress() (address string, err error) {
	for range 1000 {
		address = fmt.Sprintf("127.0.0.1:%d", firstPort+portCursor.Add(1)%portCount)
		var listener net.Listener
		if listener, err = new(net.ListenConfig).Listen(context.Background(), "tcp", address); err == nil {
			return address, listener.Close()
		}
	}
	return "", fmt.Errorf("find an unused loopback port: %w", err)
}
