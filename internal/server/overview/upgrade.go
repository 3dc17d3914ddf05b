package overview

import (
	"fmt"

	"blindcohort/internal/protocol/control"
)

// listUpgradeWarnings reports the largest count of any replica, because one meter may have tried several.
func listUpgradeWarnings(status *control.Status) []string {
	count := 0
	for _, member := range ListReplicas(status) {
		count = max(count, member.OutdatedMeterCount)
	}
	if count == 0 {
		return nil
	}
	return []string{fmt.Sprintf("meters that need an upgrade: about %d, counted by IP address over the last two hours; install the servers' release on them", count)}
}
