package meter

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/tests/releasedtest"
)

// dropIncomingPackets attaches a filter to socket. The result removes it after a stall of minInterruptionTime, and returns
// [errors.ErrUnsupported] if the kernel reports no retransmission timeouts.
func dropIncomingPackets(t *testing.T, socket *net.TCPConn) (waitForStall func() error) {
	raw, err := socket.SyscallConn()
	releasedtest.Check(t, err)
	control := func(use func(descriptor int) error) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
		return errors.Join(err, controlErr)
	}
	releasedtest.Check(t, control(func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	}))
	return func() (err error) {
		for ; err == nil && sendqueue.MeasureStallTime(socket) < minInterruptionTime; time.Sleep(10 * time.Millisecond) {
			err = control(func(descriptor int) error {
				info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
				if err == nil && info.Retransmits > 0 && info.Total_rto == 0 {
					return errors.ErrUnsupported
				}
				return err
			})
		}
		return errors.Join(err, control(func(descriptor int) error {
			return syscall.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}))
	}
}

// measureLateWeights returns the weights of two late uploads on a connection from wrapSocket, of which the first meets an outage.
// The request's Wait stands for the longer timeouts of a distant meter, with which the connection survives the outage.
func measureLateWeights(t *testing.T, wrapSocket func(net.Conn) net.Conn) (outageWeight, nextWeight int) {
	serverTLS, clientTLS := newTestTLS(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(int(protocol.Closed)) }))
	server.Listener = tls.NewListener(server.Listener, serverTLS)
	server.Start()
	t.Cleanup(server.Close)
	var socket *net.TCPConn
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		socket, _ = conn.(*net.TCPConn)
		return wrapSocket(conn), err
	}
	m := &Meter{shard: client.New(client.Options{TLS: clientTLS, Dial: dial}).NewSession([]string{server.Listener.Addr().String()})}
	defer m.shard.Close()
	measureWeight := func() int {
		m.totalLateWeight, m.interruptedWeight = 0, 0
		m.proof.timing = uploadTiming{deadline: time.Now().Add(time.Hour), initialSilentTime: m.shard.GetSilentTime(), initialStallTime: m.shard.GetStallTime()}
		_, err := m.shard.Try(t.Context(), client.Request{Route: protocol.RouteRecord, Arguments: []any{0}, Wait: time.Hour})
		m.recordLateness(new(Ledger), err)
		return m.totalLateWeight
	}
	_, _ = m.shard.Send(t.Context(), client.Request{Route: protocol.RouteRecord, Arguments: []any{0}}) // It connects, and is refused.
	waitForStall, result := dropIncomingPackets(t, socket), make(chan error, 1)
	go func() { result <- waitForStall() }()
	outageWeight = measureWeight()
	err := <-result
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip("tcpi_total_rto_time needs Linux 6.7")
	}
	releasedtest.Check(t, err)
	return outageWeight, measureWeight()
}

func TestUploadWhoseConnectionSurvivesAnOutageCountsAsInterrupted(t *testing.T) {
	t.Parallel()
	outageWeight, nextWeight := measureLateWeights(t, func(socket net.Conn) net.Conn { return socket })
	if outageWeight != interruptedLateWeight {
		t.Errorf("the weight after the outage is %d, expected %d", outageWeight, interruptedLateWeight)
	}
	if nextWeight != lateWeight {
		t.Errorf("the weight of the next upload is %d, expected %d", nextWeight, lateWeight)
	}
}

// A connection that hides its descriptor has no stall time, like a socket before Linux 6.7.
func TestKnownIssueSurvivedOutageCountsAsASlowLinkOnOlderKernels(t *testing.T) {
	t.Parallel()
	if weight, _ := measureLateWeights(t, func(socket net.Conn) net.Conn { return struct{ net.Conn }{socket} }); weight != lateWeight {
		t.Errorf("the issue no longer shows: the weight after the outage is %d, expected the known %d", weight, lateWeight)
	}
}
