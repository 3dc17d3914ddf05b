package coordinator

import (
	"io"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"weak"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

func TestSlowMemberDoesNotRetainADiscardedDeal(t *testing.T) {
	for name, startRequest := range map[string]func(f *relayFixture){
		"no request":   func(*relayFixture) {},
		"unread inbox": func(f *relayFixture) { f.startUnreadRequest(f.newInboxRequest()) },
		"stalled review": func(f *relayFixture) {
			stalled := f.newRequest(protocol.KindReview, wire.Marshal(new(wire.Digest)))
			reader, writer := io.Pipe()
			f.t.Cleanup(func() { _ = writer.Close() })
			stalled.Body = io.NopCloser(io.MultiReader(io.LimitReader(stalled.Body, int64(protocol.EnvelopeSize)), reader))
			go f.mux.ServeHTTP(interruptingWriter{httptest.NewRecorder(), writer}, stalled)
			synctest.Wait()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newRelayFixture(t)
				// The shares of a dealing alias its log entry.
				shareSize := len(f.state.round.dealings[7].Shares[0])
				entry := make([]byte, lattice.CommitteeSize*shareSize)
				f.state.round.dealings[7].Shares = slices.Collect(slices.Chunk(entry, shareSize))
				reference := weak.Make(&entry[0])
				f.publishState()
				startRequest(f)
				f.state.applyComplaints(testMemberIndex, false, 7)
				f.publishState()
				synctest.Wait()
				if runtime.GC(); reference.Value() != nil {
					t.Errorf("the discarded deal of %d KiB is still in memory", lattice.CommitteeSize*shareSize>>10)
				}
				runtime.KeepAlive(f)
			})
		})
	}
}
