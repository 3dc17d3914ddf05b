package operations

import (
	"fmt"
	"net"
	"regexp"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

// tunnelPort is the local end of a suggested tunnel. It differs from every default port, since the
// tunnel to the failed replica may still hold one.
const tunnelPort = "8400"

var addressPattern = regexp.MustCompile(`^[\w.:\[\]-]+$`)

// alternative says how to reach the dashboard of another replica of the coordinator.
type alternative struct {
	ID   uint64
	Host string
	// URL is empty if the replica has not reported its operations address. It needs TunnelCommand, if that is set.
	URL, TunnelCommand string
}

// listAlternatives returns the members of self's group other than self. report may be nil.
func listAlternatives(self *control.ReplicaStatus, report *overview.Report) (alternatives []alternative) {
	operationsAddresses := map[string]string{}
	if report != nil {
		for _, member := range overview.ListReplicas(report.Status) {
			operationsAddresses[member.PeerAddress] = member.OperationsAddress
		}
	}
	for _, member := range self.Members {
		if member.ID != self.ID {
			alternatives = append(alternatives, newAlternative(member.ID, member.PeerAddress, operationsAddresses[member.PeerAddress]))
		}
	}
	return alternatives
}

func newAlternative(id uint64, peerAddress, operationsAddress string) alternative {
	peerHost, _, _ := net.SplitHostPort(peerAddress) // members' addresses are validated
	a := alternative{ID: id, Host: peerHost}
	host, port, err := net.SplitHostPort(operationsAddress)
	// The address comes from another process, and ends up in a command that an operator may paste.
	if err != nil || !addressPattern.MatchString(operationsAddress) {
		return a
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = peerHost
	} else if isLoopback(host) && !isLoopback(peerHost) {
		a.TunnelCommand = fmt.Sprintf("ssh -N -L %s:%s %s", tunnelPort, operationsAddress, peerHost)
		host, port = "localhost", tunnelPort
	}
	a.URL = "http://" + net.JoinHostPort(host, port) + "/"
	return a
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
