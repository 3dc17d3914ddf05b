package e2e_test

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/forecasting/models/modelstest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
)

// startProbingServer answers every poll at once with a new round and a new bundle, at no cost in budget. It
// calls onRequest, for one request at a time, before it answers.
func startProbingServer(t *testing.T, cluster *clustertest.Cluster, onRequest func()) (addresses []string) {
	issuer := cluster.Authority
	nodeFile, err := issuer.IssueServer("probe")
	cluster.Check(err)
	node, err := identity.ParseNode(nodeFile, issuer.GetTrust())
	cluster.Check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	cluster.Check(err)
	addresses = []string{listener.Addr().String()}
	task := cluster.Task
	models := modelstest.EncodeUntrainedModels(task.Policy.Recipe)
	var (
		mutex sync.Mutex
		round = protocol.NewRoundID(task.Policy.Sequence, 0)
	)
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		onRequest()
		var message wire.Message = task
		if strings.Contains(request.URL.Path, "announcement") {
			round++
			message = &protocol.Announcement{
				Cursor: protocol.Cursor{Round: round, Phase: protocol.PhaseIdle}, TaskDigest: task.ComputeDigest(),
				BundleDigest: (&protocol.Bundle{Version: round, Step: 1, Models: models}).ComputeDigest(),
				Directory:    protocol.Directory{Coordinator: addresses, Shards: [][]string{addresses}},
			}
		} else if strings.Contains(request.URL.Path, "bundle") {
			message = &protocol.Bundle{Version: round, Step: 1, Models: models}
		}
		body := wire.Marshal(message)
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = writer.Write(body)
	})}
	go func() { _ = server.Serve(tls.NewListener(listener, node.NewPublicTLS())) }()
	t.Cleanup(func() { _ = server.Close() })
	return addresses
}

// The file takes several windows to parse. The check uses the kernel's account of the worker instead of
// response times, which would depend on the load of the machine.
func TestServerNeverOverlapsWorkOnReadings(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	ctx := cluster.NewContext()
	g := enrollGateway(t, clustertest.BuildProgram(t), cluster.Authority, gatewayMeterID)
	g.writeReadings(2_000_000, time.Minute)

	started := make(chan struct{})
	var (
		mutex                         sync.Mutex
		requestCount, resumptionCount int
		previousTime                  time.Time
		previousTicks                 []string
	)
	addresses := startProbingServer(t, cluster, func() {
		<-started
		mutex.Lock()
		defer mutex.Unlock()
		// A signal takes effect when its target is next scheduled. The meter sends none during a request.
		_, fields := g.readWorkerStatus()
		for start := time.Now(); len(fields) > 0 && fields[0] != "T" && time.Since(start) < 2*time.Second; time.Sleep(time.Millisecond) {
			_, fields = g.readWorkerStatus()
		}
		if t.Context().Err() != nil {
			return // the end of the test has killed the meter
		}
		if len(fields) == 0 || fields[0] != "T" {
			t.Errorf("request %d arrived while the worker's status was %q, expected state T", requestCount, fields)
			return
		}
		const minWindowLength = 600 * time.Millisecond
		ticks := fields[11:13] // user and system time
		if requestCount > 0 && !slices.Equal(ticks, previousTicks) {
			if resumptionCount++; time.Since(previousTime) < minWindowLength {
				t.Errorf("the worker ran between two requests that were %v apart, expected a whole window", time.Since(previousTime))
			}
		}
		requestCount, previousTime, previousTicks = requestCount+1, time.Now(), ticks
	})
	g.startMeter(addresses, "--refresh-interval", "1s")
	close(started)
	g.waitUntil(ctx, "a forecast", func() bool { return g.readFile("meter-state/forecast.csv") != "" })
	// The forecast appears inside a window, which only the next request accounts for.
	forecastTime := time.Now()
	g.waitUntil(ctx, "a request after the forecast", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return previousTime.After(forecastTime) || t.Failed()
	})
	mutex.Lock()
	defer mutex.Unlock()
	if requestCount < 10 || resumptionCount == 0 {
		t.Errorf("the server saw %d requests and the worker resumed %d times, expected at least 10 and 1", requestCount, resumptionCount)
	}
}
