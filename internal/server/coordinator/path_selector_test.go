package coordinator

import (
	"context"
	"testing"
	"time"

	"blindcohort/internal/protocol"
)

func TestPathSelectorAvoidsFailedPaths(t *testing.T) {
	paths, now := []replicaPath{{}, {relayAddress: "a"}, {relayAddress: "b"}}, time.Now()
	selector, unavailable := newPathSelector(paths[0]), protocol.Errorf(protocol.Unavailable, "not ready")
	expectRequest := func(expectedRelay string, err error) {
		t.Helper()
		now = now.Add(time.Second)
		selector.recordPoll(paths, 0, nil)
		path := selector.selectPath(now)
		if path.relayAddress != expectedRelay {
			t.Fatalf("the relay is %q, expected %q", path.relayAddress, expectedRelay)
		}
		selector.recordRequest(now, path, err)
	}
	expectRequest("", unavailable) // the replica's own answer
	expectRequest("", context.DeadlineExceeded)
	expectRequest("a", unavailable)
	expectRequest("b", context.DeadlineExceeded)
	expectRequest("", context.DeadlineExceeded)
	expectRequest("a", nil)
	expectRequest("a", nil)
	now = now.Add(pathFailureLifetime)
	expectRequest("", context.DeadlineExceeded)
	selector.recordPoll(paths, 0, context.DeadlineExceeded)
	expectRequest("", nil)
}
