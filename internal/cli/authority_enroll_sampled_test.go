package cli

import (
	"strings"
	"testing"
)

func TestEnrollSaysThatASampledTaskExcludesNewMeters(t *testing.T) {
	for planFlags, isSampled := range map[string]bool{"": false, "--round-size 2000": true} {
		s := newOfflineSession(t)
		s.writeMeters("first.csv", 0, 10)
		s.writeMeters("second.csv", 10, 12)
		s.expectSuccess("authority init")
		s.expectSuccess("authority enroll first.csv")
		s.expectSuccess("plan --fleet-size 20000 --online-count 20000 --slot-count 1 --output policy.toml " + planFlags)
		s.expectSuccess("authority task policy.toml")
		output := s.expectSuccess("authority enroll second.csv --output second-credentials.csv")
		if strings.Contains(output, "Task 1 samples its meters") != isSampled {
			t.Errorf("with the plan flags %q, the output is %q", planFlags, output)
		}
	}
}
