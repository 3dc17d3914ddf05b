// Package operations is a server's read-only, unauthenticated HTTP interface: health checks,
// Prometheus metrics and, on the coordinator, a dashboard. It shows only aggregates, and nothing about
// any one meter. Get the handler from [NewHandler].
package operations

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

// reportTimeout bounds the request to the coordinator's leader.
const reportTimeout = 2 * time.Second

// Source is what the handler reports on. Its functions must be safe for concurrent use.
type Source struct {
	GetReplicaStatus func() *control.ReplicaStatus
	// FetchReport returns the report of the coordinator's leader. It is nil on a shard.
	FetchReport func(ctx context.Context) (*overview.Report, error)
	Refusals    *RefusalCounter
	// ClusterDirectory is passed to [overview.CompleteCommands].
	ClusterDirectory string
}

func (s *Source) fetchReport(ctx context.Context) (*overview.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return s.FetchReport(ctx)
}

// NewHandler returns the handler of the operations listener.
func NewHandler(source *Source) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", source.serveReadiness)
	mux.Handle("GET /metrics", newMetricsHandler(source))
	if source.FetchReport != nil {
		mux.HandleFunc("GET /{$}", source.serveDashboard)
		mux.HandleFunc("GET /dashboard.css", serveStyle)
		mux.Handle("GET /dashboard.js", http.FileServerFS(assets))
	} else {
		mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintln(writer, "This replica of a shard serves /healthz, /readyz and /metrics. The coordinator's replicas serve the dashboard.")
		})
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		if err := checkHost(request); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		mux.ServeHTTP(writer, request)
	})
}

// checkHost defeats DNS rebinding, in which a web page points its own domain at the loopback address
// of the browser's machine. Such a request carries that domain, never "localhost" or an IP address.
func checkHost(request *http.Request) error {
	if local, ok := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr); ok && !local.IP.IsLoopback() {
		return nil
	}
	host := (&url.URL{Host: request.Host}).Hostname()
	if _, err := netip.ParseAddr(host); err != nil && !strings.EqualFold(host, "localhost") {
		return fmt.Errorf("the Host header is %q, expected localhost or an IP address on a loopback connection", request.Host)
	}
	return nil
}

func (s *Source) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if status := s.GetReplicaStatus(); !status.IsServing {
		http.Error(writer, "not serving: "+status.Reason, http.StatusServiceUnavailable)
	} else if status.Degradation != "" {
		fmt.Fprintln(writer, "degraded: "+status.Degradation)
	} else {
		fmt.Fprintln(writer, "serving")
	}
}
