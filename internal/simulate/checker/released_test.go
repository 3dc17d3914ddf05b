package checker

import (
	"testing"

	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedHistoryPasses(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		report, err := Check([]string{release.GetPath("complete-history")})
		failOnError(t, err)
		// The fixture is one round without faults, and leaves out the servers' files.
		failOnError(t, report.Err([]string{"disks", "logs", "metrics", "traffic", "versions", "outage"}))
	})
}
