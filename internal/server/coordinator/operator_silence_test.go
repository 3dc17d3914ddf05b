package coordinator

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/tests/nettest"
)

// faultyBody delays each read of a request's body, after the network has acknowledged its bytes.
type faultyBody struct {
	io.ReadCloser
	delay time.Duration
}

func (b faultyBody) Read(buffer []byte) (int, error) {
	time.Sleep(b.delay)
	return b.ReadCloser.Read(buffer[:min(len(buffer), 16<<10)])
}

func TestRestoreTimesOutEarlyOnlyAtASilentReplica(t *testing.T) {
	const maxFailureTime = 6 * time.Second
	for name, test := range map[string]struct {
		readDelay, commitDelay time.Duration
		isSilent               bool
	}{
		"silent replica": {readDelay: time.Minute, isSilent: true},
		"slow proxy":     {readDelay: 2 * time.Second},
		"slow commit":    {commitDelay: 40 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			issuer, err := authority.New()
			requireNoError(err)
			certificate, err := issuer.IssueServer("test")
			requireNoError(err)
			node, err := identity.ParseNode(certificate, issuer.GetTrust())
			requireNoError(err)
			f := &operatorFixture{t: t, authority: issuer, service: NewService(issuer.GetTrust().GetKey(), nil, slog.New(slog.DiscardHandler)), mux: http.NewServeMux()}
			f.service.Attach(f)
			f.service.registerOperatorRoutes(httpapi.Routers{Operator: httpapi.NewRouter(f.mux), Peer: httpapi.NewRouter(f.mux)})
			network, server := nettest.NewNetwork(0), &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request = request.Clone(request.Context()); request.Method == http.MethodPost {
					request.Body = faultyBody{request.Body, test.readDelay}
					f.proposalHook.Store(new(func() error { return ctxtime.Sleep(request.Context(), test.commitDelay) }))
				}
				f.mux.ServeHTTP(writer, request)
			})}
			go func() { _ = server.Serve(tls.NewListener(network, node.NewPublicTLS())) }()
			defer time.Sleep(time.Hour) // for the delayed reads
			defer server.Close()
			client := control.NewClient(issuer.GetTrust().NewClientTLS(), network.Dial)
			defer client.Close()

			task, startTime := f.signTask(2), time.Now()
			backup := &control.Backup{Optimizer: *optimizer.NewState(task.Policy.Recipe, task.Policy.Seed, nil), Ancestors: make([]wire.Digest, 12_000)}
			err = client.NewGroup("a.example:1").ChangeTask(t.Context(), &control.TaskChange{Task: task, Backup: backup})
			if test.isSilent && (!control.IsTimeout(err) || time.Since(startTime) > maxFailureTime) || !test.isSilent && err != nil {
				t.Errorf("with a %s, the restore has the error %v after %v", name, err, time.Since(startTime))
			}
		})
	}
}

func TestStatusWaitsForTheFirstPollOfAGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pollDelay = 3 * time.Second
		d, _ := newPollingDriver(newOpenState(), control.ReplicaStatus{})
		d.startTime = time.Now().Add(-time.Minute)
		d.driver.Store(d)
		member := replica.Member{ID: 1}
		group := &monitoredGroup{replicas: []monitoredReplica{{status: newMemberStatus(control.CoordinatorGroup, member, nil, errNotPolled)}}}
		d.monitor.groups[control.CoordinatorGroup] = group
		time.AfterFunc(pollDelay, func() {
			d.monitor.mutex.Lock()
			defer d.monitor.mutex.Unlock()
			group.replicas[0].status = newMemberStatus(control.CoordinatorGroup, member, nil, context.DeadlineExceeded)
		})
		startTime := time.Now()
		if d.awaitFirstPolls(t.Context()); time.Since(startTime) < pollDelay || time.Since(startTime) > pollDelay+stepInterval {
			t.Errorf("the wait took %v, expected the %v until the first poll ended", time.Since(startTime), pollDelay)
		}
	})
}
