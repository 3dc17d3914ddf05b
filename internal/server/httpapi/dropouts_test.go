package httpapi

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestStatusClassifiesMetersWithoutACheckIn(t *testing.T) {
	type counts struct{ pending, closed, quiet, abandoned, silent int }
	for name, test := range map[string]struct {
		isClosed, isAcknowledging bool
		expected                  [3]counts // after 1, 4 and 7 s
	}{
		"a closed connection": {isClosed: true, expected: [3]counts{{pending: 1, closed: 1}, {abandoned: 1}, {abandoned: 1}}},
		"a silent connection": {expected: [3]counts{{pending: 1}, {pending: 1, quiet: 1}, {silent: 1}}},
		"a slow download":     {isAcknowledging: true, expected: [3]counts{{pending: 1}, {pending: 1}, {pending: 1}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := startTestServer(t, 100)
			s.countPending(testRound)
			session := s.newSession(t, nil)
			_, err := session.Try(t.Context(), bundleRequest)
			requireNoError(t, err)
			if synctest.Wait(); test.isClosed {
				session.Close()
			} else if test.isAcknowledging {
				s.admission.pending.entries[0].measureSilence = func(net.Conn) time.Duration { return time.Second }
			}
			time.Sleep(time.Second)
			for index, expected := range test.expected {
				status := s.countPending(testRound)
				actual := counts{status.PendingCheckInCount, status.ClosedCheckInCount, status.QuietCheckInCount, status.AbandonedCheckInCount, status.SilentCheckInCount}
				if actual != expected {
					t.Errorf("after %d s, %s has the counts %+v, expected %+v", 1+3*index, name, actual, expected)
				}
				time.Sleep(3 * time.Second)
			}
		})
	}
}
