package httpapi

import (
	"context"
	"net"
	"sync"
	"testing"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// BenchmarkRequestsOfOneMeter has both ends of 1,000 concurrent TCP connections, with the sizes of the reference round and handlers that only read.
func BenchmarkRequestsOfOneMeter(b *testing.B) {
	const uploadSize = 145_000
	socket, err := (&net.ListenConfig{KeepAlive: -1}).Listen(b.Context(), "tcp", "127.0.0.1:0")
	requireNoError(b, err)
	sendqueue.SetReceiveWindow(socket, 208<<10)
	s, upload := startTestServerOn(b, socket, 20_000), make([]byte, uploadSize)
	s.Publish(&control.Directive{
		Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: testRound, Phase: protocol.PhaseUpload}},
		Bundle:       make([]byte, 26_000), RoundKey: make([]byte, 40_000),
	})
	requests := []client.Request{newBundlePoll(testRound, protocol.StoredBundle{Version: testRound - 1})}
	buffers := sync.Pool{New: func() any { return new([uploadSize]byte) }}
	addPost := func(route protocol.Route, size int, arguments ...any) {
		requests = append(requests, client.Request{Route: route, Arguments: append([]any{testRound}, arguments...), Body: [][]byte{upload[:size]}})
		s.route(route, func(ctx context.Context, call *Call) error {
			buffer := buffers.Get().(*[uploadSize]byte)
			defer buffers.Put(buffer)
			if _, err := call.ReadBody(ctx, buffer[:size]); err != nil {
				return err
			}
			return call.WriteMessage(new(wire.Digest))
		})
	}
	addPost(protocol.RouteCheckIn, 240)
	requests = append(requests, client.Request{Route: protocol.RouteRoundKey, Arguments: []any{testRound}})
	addPost(protocol.RouteCommitment, 1540)
	addPost(protocol.RouteProjections, 290)
	addPost(protocol.RoutePolynomialHash, 130)
	addPost(protocol.RouteCiphertext, uploadSize, 1, wire.Digest{}, wire.Digest{}, 0)

	b.ReportAllocs()
	b.SetParallelism(250)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			session := client.New(client.Options{TLS: s.clientTLS}).NewSession([]string{socket.Addr().String()})
			for _, request := range requests {
				if _, err := session.Send(b.Context(), request); err != nil {
					b.Error(err)
				}
			}
			session.Close()
		}
	})
}
