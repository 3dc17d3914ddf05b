package overview

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

func TestTaskWarnings(t *testing.T) {
	now := time.Now()
	newLease := func(dayCount int, disallowed ...string) *control.LeaseStatus {
		return &control.LeaseStatus{Expiry: now.AddDate(0, 0, dayCount), DisallowedAddresses: disallowed}
	}
	for name, test := range map[string]struct {
		state    State
		lease    *control.LeaseStatus
		expected string
	}{
		"current":            {StateRunning, newLease(8), ""},
		"expiring":           {StateRunning, newLease(6), "the task expires at"},
		"expired":            {StatePaused, newLease(0), "the task expired at"},
		"complete":           {StateComplete, newLease(-1), ""},
		"disallowed address": {StateRunning, newLease(8, "a:1", "b:1"), "authority lease --add-address a:1,b:1"},
		"version 1":          {StateComplete, newLease(-1, "a:1"), "authority task POLICY_FILE --add-address a:1"},
	} {
		report := &Report{State: test.state, Status: &control.Status{Policy: &policy.Policy{IsVersion1: name == "version 1"}, Lease: test.lease}}
		if actual := strings.Join(report.listTaskWarnings(now), "\n"); !strings.Contains(actual, test.expected) || (actual == "") != (test.expected == "") {
			t.Errorf("%s: warnings are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestObsoleteTaskDoesNotHideQueuedChanges(t *testing.T) {
	status := &control.Status{Policy: &policy.Policy{IsVersion3: true}, Lease: new(control.LeaseStatus), QueuedChanges: []string{"task 2"}}
	if warnings := (&Report{Status: status}).listTaskWarnings(time.Now()); !strings.Contains(warnings[0], "task 2") {
		t.Errorf("warnings are %q, expected the queued task first", warnings)
	}
}

func TestWarningNamesReplicasWithAnotherReceiptKey(t *testing.T) {
	group := control.GroupStatus{Name: "shard-0", Replicas: make([]control.MemberStatus, 3)} // the third is unreachable
	group.Replicas[0].ReplicaStatus = control.ReplicaStatus{ID: 1, ReceiptKey: [32]byte{1}}
	group.Replicas[1].ReplicaStatus = control.ReplicaStatus{ID: 2, ReceiptKey: [32]byte{2}}
	status := &control.Status{
		Policy: &policy.Policy{ReceiptKey: [32]byte{1}}, Lease: &control.LeaseStatus{Expiry: time.Now().AddDate(1, 0, 0)}, Groups: []control.GroupStatus{group},
	}
	if warnings := (&Report{Status: status}).listTaskWarnings(time.Now()); len(warnings) != 1 || !strings.Contains(warnings[0], "replicas [2] of shard-0") {
		t.Errorf("warnings are %q, expected one that names replica 2", warnings)
	}
}
