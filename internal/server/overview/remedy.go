package overview

import (
	"fmt"
	"slices"
	"strings"

	"blindcohort/internal/protocol/control"
)

// remediesByCause has the failures of a running replica, by a part of their text. A restart cures none.
var remediesByCause = []struct{ cause, remedy string }{
	{"certificate has expired", "Certificates have expired, unless a machine's clock is wrong. At the authority, run " +
		"`blindcohort authority renew cluster/*/*/server.pem cluster/operator.pem`, copy the files out, and restart " +
		"every expired replica without waiting for the others."},
	{"remote error: tls: bad certificate", "The replicas refuse this machine's certificate, which may be revoked. " +
		"At the authority, run `blindcohort authority renew CERTIFICATE_FILE`, and copy the file here."},
	{"the authority has revoked the certificate", "A revoked certificate needs a new file from `blindcohort authority renew CERTIFICATE_FILE`. " +
		"Reinstall a breached machine first; docs/recovery.md has the steps."},
	{"upgrade blindcohort on the server", "The unreachable replicas run an earlier release, which this program cannot ask. They may be healthy. " +
		"Use that release's program for `blindcohort status` and to pause training, and then follow the upgrade steps in CHANGELOG.md."},
}

// FindRemedy says what to do about the failure of a request to a running replica, or returns "".
func FindRemedy(failure string) string {
	for _, entry := range remediesByCause {
		if strings.Contains(failure, entry.cause) {
			return entry.remedy
		}
	}
	return ""
}

// ListRemedies says what to do about replicas that run but cannot be asked, and about each member without
// which another one cannot rejoin its group.
func ListRemedies(replicas []control.MemberStatus) (remedies []string) {
	for index := range replicas {
		if remedy := FindRemedy(replicas[index].Error + replicas[index].Reason); remedy != "" && !slices.Contains(remedies, remedy) {
			remedies = append(remedies, remedy)
		}
	}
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
func (r *Report) DescribeLoss(record control.LossRecord) string {
	effect := "between rounds, so no round was refused"
	switch {
	case record.Round == 0:
		effect = "before the first task of which the coordinator has a record"
	case record.Group == control.CoordinatorGroup:
		effect = fmt.Sprintf("from %s on, so the outcome of the rounds that it has forgotten is unknown", FormatRound(r.Status, record.Round))
	case record.IsRoundRefused:
		effect = fmt.Sprintf("in %s, which the loss ended", FormatRound(r.Status, record.Round))
	}
	text := fmt.Sprintf("%s, %s: %s", record.Group, effect, record.Reason)
	if record.UnixNano != 0 {
		text += fmt.Sprintf(" (recorded %s)", FormatTime(record.UnixNano))
	}
	return text
}

// FindLastLossTime returns the Unix time in nanoseconds at which a loss of group was last recorded, or 0.
func (r *Report) FindLastLossTime(group string) (unixNano int64) {
	if group == control.CoordinatorGroup {
		unixNano = r.LossUnixNano
	}
	for _, record := range r.StateLosses {
		if record.Group == group {
			unixNano = max(unixNano, record.UnixNano)
		}
	}
	return unixNano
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

// listLossWarnings names the groups whose loss is not among the records yet.
func (r *Report) listLossWarnings() (warnings []string) {
	for _, group := range r.Groups {
		if slices.ContainsFunc(group.Replicas, r.HasUnrecordedLoss) {
			warnings = append(warnings, group.Name+" has lost committed state. The coordinator records the effect once the shards have answered, so start any that is down")
		}
	}
	return warnings
}
