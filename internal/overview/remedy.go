package overview

import (
	"fmt"
	"slices"

	"blindcohort/internal/control"
)

// ListRemedies says what to do about each member without which another one cannot rejoin its group.
func ListRemedies(replicas []control.MemberStatus) (remedies []string) {
	for _, waiting := range replicas {
		for _, absent := range waiting.Members {
			if !slices.Contains(waiting.AwaitedIDs, absent.ID) {
				continue
			}
			remedy := fmt.Sprintf("Replica %d of %s has rebooted and cannot serve until replica %d at %s answers. Start that replica. "+
				"If it is gone for good, start a server with its ID and addresses on an empty data_directory, without --bootstrap",
				waiting.ID, waiting.Group, absent.ID, absent.PeerAddress)
			if countServing(replicas, waiting.Group) > len(waiting.Members)/2 {
				remedy += fmt.Sprintf(", or run `blindcohort operator replace-replica %d NEW_CONFIG_FILE`", absent.ID)
			}
			remedies = append(remedies, remedy+".")
		}
	}
	return remedies
}

func countServing(replicas []control.MemberStatus, group string) (count int) {
	for index := range replicas {
		if replicas[index].Group == group && replicas[index].IsServing {
			count++
		}
	}
	return count
}

// ListReplicas returns the replicas of all groups.
func ListReplicas(status *control.Status) (replicas []control.MemberStatus) {
	for _, group := range status.Groups {
		replicas = append(replicas, group.Replicas...)
	}
	return replicas
}

// DescribeLoss says which group lost state, how that is known, and what became of the round.
func DescribeLoss(record control.LossRecord) string {
	effect := fmt.Sprintf("before %s, so no round was refused", FormatRound(record.Round))
	if record.Group == control.CoordinatorGroup {
		effect = fmt.Sprintf("from %s on, so the outcome of the rounds that it has forgotten is unknown", FormatRound(record.Round))
	} else if record.IsRoundRefused {
		effect = fmt.Sprintf("in %s, which was refused", FormatRound(record.Round))
	}
	return fmt.Sprintf("%s, %s: %s", record.Group, effect, record.Reason)
}

// ListRecentLosses returns the losses since the oldest round in the history.
func (r *Report) ListRecentLosses() []control.LossRecord {
	return slices.DeleteFunc(slices.Clone(r.StateLosses), func(record control.LossRecord) bool {
		return len(r.History) >= HistoryCount && record.Round < r.History[0].Round
	})
}

// CountLosses returns the number of times that group has lost state.
func (r *Report) CountLosses(group string) (count int) {
	for _, record := range r.StateLosses {
		if record.Group == group {
			count++
		}
	}
	return count
}
