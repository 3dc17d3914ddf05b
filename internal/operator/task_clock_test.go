package operator

import (
	"testing"
	"time"

	"blindcohort/internal/protocol/policy"
)

func TestSigningTimeIsComparedWithTheCluster(t *testing.T) {
	t.Parallel()
	now := time.Unix(1_800_000_000, 0)
	for name, test := range map[string]struct {
		policyLead, chainLead time.Duration
		isWarned, isRefused   bool
	}{
		"new task":                     {},
		"new lease of an old policy":   {policyLead: -1000 * time.Hour},
		"slightly fast clock":          {policyLead: time.Minute, chainLead: time.Minute, isWarned: true},
		"slow clock":                   {policyLead: -2 * time.Hour, chainLead: -2 * time.Hour, isWarned: true},
		"new lease of a future policy": {policyLead: time.Hour, isRefused: true},
		"lease under a fast clock":     {chainLead: time.Hour, isRefused: true},
	} {
		var task policy.Task
		task.Policy.SigningUnixNano, task.Chain.SigningUnixNano = now.Add(test.policyLead).UnixNano(), now.Add(test.chainLead).UnixNano()
		if warning, err := compareSigningTime(&task, now); (warning != nil) != test.isWarned || (err != nil) != test.isRefused {
			t.Errorf("%s: the warning is %v and the error %v, expected isWarned %t and isRefused %t", name, warning, err, test.isWarned, test.isRefused)
		}
	}
}
