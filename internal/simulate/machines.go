package simulate

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
)

// Each load process on another machine has one mutually authenticated TLS connection to the driver. The
// driver sends a [handshakeMessage], the machine answers with one byte once the process runs, and the connection
// then carries the process's stream.

const (
	machineProtocol  = "blindcohort-load/1" // the ALPN name
	joinTimeout      = 5 * time.Minute
	handshakeTimeout = 30 * time.Second
)

// handshakeMessage is encoded by package binary, in big-endian order.
type handshakeMessage struct {
	ScenarioHash [sha256.Size]byte
	ProcessCount uint16 // on each machine
}

// acceptMachines returns the streams of the other machines' load processes.
func (s *simulation) acceptMachines(ctx context.Context) (streams []io.ReadWriteCloser, err error) {
	certificate, err := s.authority.IssueServer("simulator")
	if err != nil {
		return nil, err
	}
	node, err := identity.ParseNode(certificate, s.authority.GetTrust())
	if err != nil {
		return nil, err
	}
	config := node.NewPeerServerTLS()
	config.NextProtos = []string{machineProtocol}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", s.ListenAddress)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, joinTimeout, errTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })

	s.Logf("waiting on %s for %d other machines to join", listener.Addr(), s.MachineCount-1)
	handshake := handshakeMessage{sha256.Sum256(s.ScenarioText), uint16(s.countLoadProcesses())}
	for expectedCount := (s.MachineCount - 1) * int(handshake.ProcessCount); len(streams) < expectedCount; {
		raw, err := listener.Accept()
		if err != nil {
			return streams, fmt.Errorf("%d of %d load processes on other machines joined: %w", len(streams), expectedCount, errors.Join(context.Cause(ctx), err))
		}
		conn := tls.Server(raw, config)
		if err := sendHandshake(ctx, conn, handshake); err != nil {
			s.Logf("refused %s: %v", raw.RemoteAddr(), err)
			_ = raw.Close()
			continue
		}
		streams = append(streams, conn)
	}
	return streams, nil
}

func sendHandshake(ctx context.Context, conn *tls.Conn, handshake handshakeMessage) error {
	if err := errors.Join(conn.SetDeadline(time.Now().Add(handshakeTimeout)), conn.HandshakeContext(ctx)); err != nil {
		return err
	}
	if role := identity.GetPeerRole(new(conn.ConnectionState())); role != identity.RoleOperator {
		return fmt.Errorf("its certificate has role %v, expected an operator's", role)
	}
	if err := binary.Write(conn, binary.BigEndian, handshake); err != nil {
		return err
	}
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		return fmt.Errorf("it did not accept the scenario: %w", err)
	}
	return conn.SetDeadline(time.Time{})
}

// Join runs a share of the scenario's meters for the driver at address, until its simulation ends. It
// uses the ScenarioText, ClusterDirectory, HistoryDirectory and Logf of options.
func Join(ctx context.Context, address string, options Options) error {
	trust, err := identity.LoadTrust(filepath.Join(options.ClusterDirectory, localcluster.TrustFileName))
	if err != nil {
		return err
	}
	operator, err := identity.LoadNode(filepath.Join(options.ClusterDirectory, localcluster.OperatorFileName), trust)
	if err != nil {
		return err
	}
	dialer := &tls.Dialer{Config: operator.NewPeerClientTLS()}
	dialer.Config.NextProtos = []string{machineProtocol}
	conn, processCount, err := connectToDriver(ctx, dialer, address, options.ScenarioText)
	if err != nil {
		return err
	}
	options.Logf("running %d load processes for %s", processCount, address)
	streams, err := startLoadProcesses(options.ClusterDirectory, options.HistoryDirectory, processCount)
	var relays errgroup.Group
	for index, stream := range streams {
		if index > 0 && err == nil {
			conn, _, err = connectToDriver(ctx, dialer, address, options.ScenarioText)
		}
		if err == nil {
			_, err = conn.Write([]byte{1})
		}
		if err != nil {
			_ = stream.Close()
			continue
		}
		driver := conn
		relays.Go(func() error { return relayStream(ctx, driver, stream) })
	}
	return errors.Join(err, relays.Wait(), ctx.Err())
}

func connectToDriver(ctx context.Context, dialer *tls.Dialer, address string, scenarioText []byte) (conn net.Conn, processCount int, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, joinTimeout, errTimeout)
	defer cancel()
	// The driver may not be listening yet.
	if err = control.Retry(ctx, func() (err error) { conn, err = dialer.DialContext(ctx, "tcp", address); return err }); err != nil {
		return nil, 0, fmt.Errorf("join %s: %w", address, err)
	}
	var handshake handshakeMessage
	if err = binary.Read(conn, binary.BigEndian, &handshake); err == nil && handshake.ScenarioHash != sha256.Sum256(scenarioText) {
		err = errors.New("it runs another scenario file")
	}
	if err != nil {
		_ = conn.Close()
		return nil, 0, fmt.Errorf("join %s: %w", address, err)
	}
	return conn, int(handshake.ProcessCount), nil
}

// relayStream connects a load process to the driver until either ends, and returns the process's failure.
func relayStream(ctx context.Context, driver net.Conn, process io.ReadWriteCloser) error {
	defer context.AfterFunc(ctx, func() { _ = driver.Close() })()
	go func() {
		_, _ = io.Copy(driver, process)
		_ = driver.Close()
	}()
	_, _ = io.Copy(process, driver)
	return process.Close()
}
