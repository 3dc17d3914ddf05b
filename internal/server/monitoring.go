package server

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/operations"
	"blindcohort/internal/server/overview"
)

// listenRetryInterval is the time between attempts to open the operations listener.
const listenRetryInterval = 5 * time.Second

// serveOperations runs the operations listener until ctx is done. Monitoring must not take a replica
// down, so a failure to listen is logged and retried.
func (s *server) serveOperations(ctx context.Context) {
	address := s.config.OperationsAddress
	if address == OperationsDisabled {
		return
	}
	source := &operations.Source{GetReplicaStatus: s.getStatus, Refusals: s.refusals, ClusterDirectory: filepath.Dir(s.config.TrustFile)}
	if s.config.Group == control.CoordinatorGroup {
		source.FetchReport = s.fetchReport
	}
	server := s.newHTTPServer(operations.NewHandler(source))
	server.MaxHeaderBytes = 64 << 10 // browsers send the cookies of every service on localhost
	context.AfterFunc(ctx, func() { _ = server.Close() })
	for loggedFailure := ""; ; {
		socket, err := s.environment.Listen(address)
		if err == nil {
			err = server.Serve(httpapi.NewPool(s.limits.operationsCount).WrapListener(socket, s.environment.Logger))
		}
		if ctx.Err() != nil {
			return
		}
		if failure := err.Error(); failure != loggedFailure {
			s.environment.Logger.Error("the operations listener is not available; check operations_address", "address", address, "error", failure)
			loggedFailure = failure
		}
		if ctxtime.Sleep(ctx, listenRetryInterval) != nil {
			return
		}
	}
}

// fetchReport asks the coordinator's leader, which may be this replica.
func (s *server) fetchReport(ctx context.Context) (*overview.Report, error) {
	var addresses []string
	for _, member := range slices.Concat(s.node.GetStatus().Members, s.config.listMembers()) {
		if !slices.Contains(addresses, member.PeerAddress) {
			addresses = append(addresses, member.PeerAddress)
		}
	}
	return overview.Fetch(ctx, s.peers, addresses)
}

// newCountingRouter returns a router that adds to mux and counts the refusals of its handlers.
func (s *server) newCountingRouter(mux *http.ServeMux, listenerName string) httpapi.Router {
	addRoute := httpapi.NewRouter(mux)
	return func(route protocol.Route, handler httpapi.Handler) {
		addRoute(route, func(ctx context.Context, call *httpapi.Call) error {
			err := handler(ctx, call)
			if err != nil && protocol.GetReturnDelay(err) == 0 { // a deferral is normal, and has a gauge
				s.refusals.CountRefusal(listenerName, httpapi.ClassifyError(err))
			}
			return err
		})
	}
}
