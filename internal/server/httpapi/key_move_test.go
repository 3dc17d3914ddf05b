package httpapi

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
)

// The meters wait in the order of their allowances. The server has one active connection, which a meter keeps for serviceTime after its key.
func TestMoveTakesTheNextFastMetersBeforeTheirKey(t *testing.T) {
	const fast, slow, unknown = time.Second, time.Minute, 0
	for name, test := range map[string]struct {
		allowances      []time.Duration
		serviceTime     time.Duration
		expectedIndexes []int
	}{
		"up to the count":       {[]time.Duration{fast, fast, fast, fast}, 0, []int{0, 1}},
		"no slow meter":         {[]time.Duration{slow, unknown, fast, fast}, 0, []int{2}},
		"not the queue's last":  {[]time.Duration{fast, fast}, 0, []int{0}},
		"not after the timeout": {[]time.Duration{slow, fast, fast}, time.Second, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := startTestServer(t, 100)
			s.admission.pool.maxActiveCount = 1
			blocker := s.newSession(t, nil)
			_, err := blocker.Try(t.Context(), client.Request{Route: protocol.RouteUnchangedBundle, Arguments: []any{testRound}})
			requireNoError(t, err)
			s.publishPhase(protocol.PhaseUpload)
			results := make([]chan error, len(test.allowances))
			for index, allowance := range test.allowances {
				session := s.newSession(t, nil)
				results[index] = make(chan error, 1)
				go func() {
					_, err := session.Try(t.Context(), client.Request{Route: protocol.RouteRoundKey, Arguments: []any{testRound}, Wait: client.MinWait, Allowance: allowance})
					time.Sleep(test.serviceTime)
					session.Close()
					results[index] <- err
				}()
				synctest.Wait()
			}
			s.MoveKeyRequests(control.UploadMove{KeyRequestCount: 2, Address: "other"})
			blocker.Close()
			var movedIndexes []int
			for index, result := range results {
				if refusal, ok := errors.AsType[*protocol.Error](<-result); ok && refusal.Code == protocol.Unavailable {
					movedIndexes = append(movedIndexes, index)
				}
			}
			if !slices.Equal(movedIndexes, test.expectedIndexes) {
				t.Errorf("%s: meters %v were moved, expected %v", name, movedIndexes, test.expectedIndexes)
			}
		})
	}
}
