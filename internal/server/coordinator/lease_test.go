package coordinator

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine"
	"blindcohort/internal/tests/releasedtest"
)

func TestUpgradeEndsOpenRoundAndWaitsForTask(t *testing.T) {
	for _, name := range []string{"1-decrypt", "4-roster"} {
		var state *State
		restored := machine.New(newDefinition(releasedtest.First.LoadTrust(t).GetKey()), func(published *State) { state = published })
		releasedtest.Check(t, restored.Restore(releasedtest.First.ReadFile(t, "coordinator/"+name+".snapshot")))
		before := *state
		next := chooseCommand(state, 0)
		if next == nil {
			t.Fatalf("%s: the coordinator waits, expected it to end the round", name)
		}
		releasedtest.Check(t, next.Apply(state, nil))
		if state.history[len(state.history)-1].Outcome != control.Abandoned || state.round.phase != protocol.PhaseIdle ||
			state.failureCount != before.failureCount || !bytes.Equal(state.bundle.Models, before.bundle.Models) {
			t.Errorf("%s: the state is at %v with %d failures, expected an abandoned round, %d failures and the same models",
				name, state.getCursor(), state.failureCount, before.failureCount)
		}
		state.remainingRoundCount, state.haltReason, state.pending = control.Unlimited, "", pendingChanges{}
		state.round.idleStartUnixNano = 1
		if next := new(planner).chooseTransition(state, &observations{now: time.Now()}); next.command != nil || !strings.Contains(next.waitingFor, "authority task POLICY_FILE --add-address "+state.coordinator[0].PublicAddress) {
			t.Errorf("%s: the next command is %T, waiting for %q; expected none, and the remedy", name, next.command, next.waitingFor)
		}
	}
}

func TestNoRoundOpensWithoutUsableLease(t *testing.T) {
	inOneDay, inOneHour, inOneMinute := time.Now().Add(24*time.Hour).Unix(), time.Now().Add(time.Hour).Unix(), time.Now().Add(time.Minute).Unix()
	for name, test := range map[string]struct {
		lease    policy.Lease
		expected string
	}{
		"one address of each group":  {policy.Lease{ExpiryUnix: inOneDay, Addresses: []string{"c:1", "s:1"}}, ""},
		"no addresses":               {policy.Lease{ExpiryUnix: inOneDay}, ""},
		"no address of the shard":    {policy.Lease{ExpiryUnix: inOneDay, Addresses: []string{"c:1"}}, "--add-address s:1,s:2"},
		"expires within the windows": {policy.Lease{ExpiryUnix: inOneMinute}, control.ExpiryRemedy},
		"expires during an outage":   {policy.Lease{ExpiryUnix: inOneHour}, control.ExpiryRemedy},
		"expired":                    {policy.Lease{}, control.ExpiryRemedy},
	} {
		state := newState([32]byte{})
		state.coordinator, state.shards = []replica.Member{{PublicAddress: "c:1"}}, [][]replica.Member{{{PublicAddress: "s:1"}, {PublicAddress: "s:2"}}}
		state.task = protocoltest.NewTask(1)
		state.task.Lease = test.lease
		if actual := state.findLeaseBlockingReason(time.Now()); !strings.Contains(actual, test.expected) || (actual == "") != (test.expected == "") {
			t.Errorf("%s: blocking reason is %q, expected %q", name, actual, test.expected)
		}
	}
}
