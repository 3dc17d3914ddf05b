package cli

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/policy"
)

func newSessionWithTask(t *testing.T) offlineSession {
	s := newOfflineSession(t)
	s.writeMeters("pilot.csv", 0, 10)
	s.expectSuccess("authority init")
	s.expectSuccess("authority enroll pilot.csv")
	s.expectSuccess("plan --fleet-size 600 --online-count 600 --slot-count 1 --output policy.toml")
	s.expectSuccess("authority task policy.toml", "for 0 server addresses. Meters dial only their --server addresses")
	return s
}

func TestAuthorityChangesLease(t *testing.T) {
	s := newSessionWithTask(t)
	first := s.loadTask()
	s.expectRefusal("authority lease --days 0", "--days is 0")
	s.expectRefusal("authority task policy.toml --days 366", "--days is 366")
	for _, address := range []string{"a.example", "https://a.example:7400", "a.example:74000", ":7400", "*.example:7400"} {
		s.expectRefusal("authority lease --add-address "+address, "expected HOST:PORT")
		s.expectRefusal("authority task policy.toml --add-address "+address, "expected HOST:PORT")
	}
	s.expectRefusal("authority lease --remove-address a.example:7400", "does not list it")

	s.expectSuccess("authority lease --days 6 --add-address a.example:7400,b.example:7400", "for 2 server addresses")
	s.expectSuccess("authority show", "  b.example:7400", "Warning: no round runs after", "`blindcohort authority lease`")
	s.expectSuccess("authority lease --remove-address a.example:7400")
	s.expectSuccess("authority lease")
	task := s.loadTask()
	s.requireNoError(task.CheckCurrent(authority.ComputeExpiry(authority.DefaultLeaseDays - 1)))
	if task.Policy != first.Policy || !slices.Equal(task.Lease.Addresses, []string{"b.example:7400"}) {
		t.Errorf("task is %+v, expected the first policy and the address b.example:7400", task)
	}
}

func TestLeaseKeepsExpiryThatCommandDoesNotName(t *testing.T) {
	s := newSessionWithTask(t)
	for _, step := range []struct {
		flags            string
		expectedDayCount int
	}{
		{"--days 365", 365},
		{"--add-address a.example:7400", 365},
		{"", 365},
		{"--days 2", 2},
		{"--remove-address a.example:7400", 2},
		{"--add-address a.example:7400 --days 3", 3},
		{"", authority.DefaultLeaseDays},
	} {
		s.expectSuccess("authority lease " + step.flags)
		if expiry := s.loadTask().Lease.GetExpiry(); authority.ComputeExpiry(step.expectedDayCount).Sub(expiry).Abs() > time.Hour {
			t.Errorf("after the flags %q the expiry is %v, expected one in %d days", step.flags, expiry, step.expectedDayCount)
		}
	}
}

func TestEnrollSaysWhenFleetOutgrowsTask(t *testing.T) {
	s := newSessionWithTask(t)
	s.writeMeters("fleet.csv", 10, 30)
	s.expectSuccess("authority enroll fleet.csv -o fleet-credentials.csv", " of them refuse task 1")
}

func TestAuthoritySignsPilotOnlyWithItsMeters(t *testing.T) {
	s := newOfflineSession(t)
	s.writeMeters("fleet.csv", 0, 8000)
	s.expectSuccess("authority init")
	s.expectSuccess("authority enroll fleet.csv")
	s.expectSuccess("plan --fleet-size 8000 --online-count 360 --slot-count 1 --share-lifetime 30m -o policy.toml", "this is a pilot's policy", "erased after 30m")
	s.expectRefusal("authority task policy.toml", "protects at most 7200 meters, not 8000; name at most that many with --pilot-meters")
	s.expectRefusal("authority task policy.toml --pilot-meters=", "is empty")
	for _, text := range []string{"9-1", "1-", "-1", "1-2-3", "a", "1,,2", "4294967296"} {
		s.expectRefusal("authority task policy.toml --pilot-meters="+text, "expected an ID or FIRST-LAST")
	}
	s.expectSuccess("authority task policy.toml --pilot-meters 100-199", "admits 100 meters")
	s.expectSuccess("authority task policy.toml --pilot-meters 900,100-599,600")
	s.expectSuccess("authority lease", "Pilot: only the listed meters take part, from ID 100 to ID 900 (ranges: 2).")
	task, expected := s.loadTask(), policy.MeterRanges{{First: 100, Last: 600}, {First: 900, Last: 900}}
	if !slices.Equal(task.PilotMeters, expected) || task.Policy.ShareLifetime != 30*time.Minute {
		t.Errorf("PilotMeters is %v and ShareLifetime is %v, expected %v and 30m", task.PilotMeters, task.Policy.ShareLifetime, expected)
	}
}

func TestClusterInitAllowsItsAddresses(t *testing.T) {
	s := newSessionWithTask(t)
	s.expectSuccess("cluster init --hosts a.example,b.example,c.example --shards 2", "for 9 server addresses", "Wrote authority/task.bin")
	layout, err := localcluster.LoadLayout("cluster")
	s.requireNoError(err)
	if actual, expected := s.loadTask().Lease.Addresses, slices.Sorted(slices.Values(layout.ListPublicAddresses())); !slices.Equal(actual, expected) {
		t.Errorf("the task allows %v, expected %v", actual, expected)
	}
}

func TestPilotEndsOnlyOnRequest(t *testing.T) {
	s := newSessionWithTask(t)
	s.expectSuccess("authority task policy.toml --pilot-meters 1-5,7")
	s.expectRefusal("authority task policy.toml", "--pilot-meters 1-5,7-7")
	s.expectSuccess("authority task policy.toml --pilot-meters 1-5,7-7")
	s.expectSuccess("authority task policy.toml --all-meters")
	if task := s.loadTask(); len(task.PilotMeters) > 0 || task.Policy.Sequence != 4 {
		t.Errorf("task %d has PilotMeters %v, expected task 4 with none", task.Policy.Sequence, task.PilotMeters)
	}
	s.expectSuccess("authority task policy.toml")
}

func TestLeaseThatOutlastsTheDrawsGetsAWarning(t *testing.T) {
	s := newSessionWithTask(t)
	s.expectSuccess("authority lease --days 365", "the committee draws of task 1 end at "+s.loadTask().Policy.GetEndTime().Format(time.RFC3339))
}
