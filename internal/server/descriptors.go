package server

import (
	"math"
	"syscall"

	"blindcohort/internal/server/httpapi"
)

// connectionLimits divides the process's file descriptors among its listeners, so that no number of
// inbound connections leaves the log without one for its next file.
type connectionLimits struct {
	publicCount     int
	anonymousCount  int // on the peer listener, until the client has shown a certificate and sent a request
	peerCount       int // on the peer listener, after that
	operationsCount int
}

func newConnectionLimits(descriptorLimit, maxPublicCount int) connectionLimits {
	const maxShareSize = 256
	shareSize := min(max(descriptorLimit/16, 1), maxShareSize)
	limits := connectionLimits{anonymousCount: 2 * shareSize, peerCount: 2 * shareSize, operationsCount: shareSize}
	reservedCount := 4 * shareSize // for files and outbound connections
	remainingCount := descriptorLimit - reservedCount - limits.anonymousCount - limits.peerCount - limits.operationsCount
	limits.publicCount = min(maxPublicCount, remainingCount*httpapi.RefusalShare/(httpapi.RefusalShare+1))
	return limits
}

// getDescriptorLimit returns the process's open-file limit, which the Go runtime has raised to the hard limit.
func getDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for invalid arguments
	return int(min(limit.Cur, math.MaxInt32))
}
