package cli

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

func TestTaskWithASigningTimeInTheFutureGetsAClockWarning(t *testing.T) {
	t.Parallel()
	status := &control.Status{Time: time.Now().Truncate(time.Second)}
	for offset, expected := range map[time.Duration]bool{-time.Hour: false, time.Second: false, time.Hour: true} {
		warnings := listTaskClockWarnings(status, &policy.Policy{SigningUnixNano: status.Time.Add(offset).UnixNano()})
		if len(warnings) > 0 != expected || expected && !strings.Contains(warnings[0], "1h0m0s ahead") {
			t.Errorf("the warnings for the offset %v are %q, expected one: %v", offset, warnings, expected)
		}
	}
}
