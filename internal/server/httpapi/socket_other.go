//go:build !linux

package httpapi

import "net"

func limitUnsentBytes(net.Listener) {}

func countUnacknowledgedBytes(net.Conn) int { return 0 }
