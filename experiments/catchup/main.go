// Command catchup measures how a group serves while one replica fetches a round's deals over slow links.
// Replica N uses the address 127.0.0.N, so that run.sh can shape each one's traffic.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine"
)

const (
	dealSize, dealCount = 15_300_000, 20
	port                = ":7401"
	timeout             = 100 * time.Second
)

// state keeps every deal, as the coordinator does during a round.
type state struct{ deals [][]byte }

func (s *state) Code(c *wire.Codec) { wire.ListFunc(c, &s.deals, (*wire.Codec).Bytes) }

type addDeal struct{}

func (*addDeal) Code(*wire.Codec) {}

func (*addDeal) Apply(s *state, payload []byte) error {
	if len(payload) > 0 {
		s.deals = append(s.deals, payload)
	}
	return nil
}

type server struct {
	config replica.Config
	node   atomic.Pointer[replica.Node]
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func newMachine() *machine.Machine[*state] {
	return machine.New(machine.Definition[*state]{
		NewState: func() *state { return new(state) }, Commands: []machine.Command[*state]{new(addDeal)},
		CopiesEntry: func(machine.Command[*state]) bool { return true },
	}, func(*state) {})
}

func (s *server) start() {
	s.config.StateMachine = newMachine()
	node, err := replica.Open(s.config)
	check(err)
	s.node.Store(node)
}

func (s *server) acceptConnections(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		check(err)
		go s.node.Load().ServeConn(connection)
	}
}

func startServers(directory string, snapshotBytes int64, logOutput io.Writer) (servers []*server) {
	var members []replica.Member
	for id := range uint64(3) {
		members = append(members, replica.Member{ID: id + 1, PeerAddress: fmt.Sprintf("127.0.0.%d%s", id+1, port)})
	}
	for _, member := range members {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(member.ID))}}
		s := &server{config: replica.Config{
			Directory: filepath.Join(directory, strconv.FormatUint(member.ID, 10)), Group: "catchup", ID: member.ID, Members: members,
			SnapshotBytes: snapshotBytes,
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				return dialer.DialContext(ctx, "tcp", address)
			},
			Logger: slog.New(slog.NewTextHandler(logOutput, nil)).With("replica", member.ID),
		}}
		check(replica.Bootstrap(s.config))
		listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", member.PeerAddress)
		check(err)
		s.start()
		go s.acceptConnections(listener)
		servers = append(servers, s)
	}
	return servers
}

func (s *server) propose(payload []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return s.node.Load().Propose(ctx, newMachine().Encode(new(addDeal)), payload)
}

func (s *server) storeDeals(count int) {
	for deal := make([]byte, dealSize); count > 0; time.Sleep(50 * time.Millisecond) {
		if s.propose(deal) == nil {
			count--
		}
	}
	time.Sleep(3 * time.Second) // for the followers and for snapshots
}

func main() {
	shapeCommand := flag.String("shape", "true", "shell command that slows the links, run once the deals are stored")
	missedCount := flag.Int("missed", 0, "deals that the other follower has missed")
	snapshotBytes := flag.Int64("snapshot-bytes", 1<<30, "log growth between automatic snapshots")
	isVerbose := flag.Bool("v", false, "print the replicas' logs")
	flag.Parse()
	directory, err := os.MkdirTemp("", "catchup")
	check(err)
	defer os.RemoveAll(directory)
	logOutput := io.Discard
	if *isVerbose {
		logOutput = os.Stderr
	}
	servers := startServers(directory, *snapshotBytes, logOutput)
	servers[0].storeDeals(dealCount - *missedCount)
	leaderIndex := servers[0].node.Load().GetStatus().LeaderID - 1
	leader, emptied, lagging := servers[leaderIndex], servers[(leaderIndex+1)%3], servers[(leaderIndex+2)%3]
	if *missedCount > 0 {
		check(lagging.node.Load().Close())
		leader.storeDeals(*missedCount)
	}
	check(exec.CommandContext(context.Background(), "sh", "-c", *shapeCommand).Run())
	check(emptied.node.Load().Close())
	check(os.RemoveAll(emptied.config.Directory))
	firstTerm, start := leader.node.Load().GetStatus().Term, time.Now()
	if emptied.start(); *missedCount > 0 {
		lagging.start()
	}
	longestGap, commitCount := time.Duration(0), 0
	for lastCommit := start; !emptied.node.Load().GetStatus().Serving && time.Since(start) < timeout; time.Sleep(10 * time.Millisecond) {
		err := leader.propose(nil)
		if longestGap = max(longestGap, time.Since(lastCommit)); err == nil {
			lastCommit, commitCount = time.Now(), commitCount+1
		}
	}
	fmt.Printf("caught up after %.1f s; %d elections; %d commits, at most %.2f s apart\n",
		time.Since(start).Seconds(), leader.node.Load().GetStatus().Term-firstTerm, commitCount, longestGap.Seconds())
}
