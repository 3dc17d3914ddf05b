package checker

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"blindcohort/internal/simulate/history"
)

// A group that loses a majority of its disks is outside the fault model. Its open round must then be refused, and
// its receipts of earlier rounds are gone.

// mayHaveLostMajority reports whether faults had replaced a majority of one group's disks at one time before instant.
// The history of an external cluster does not have its faults.
func (r *run) mayHaveLostMajority(instant time.Time) bool {
	return r.description.IsExternalCluster || !r.majorityLossTime.IsZero() && r.majorityLossTime.Before(instant)
}

// findMajorityLossTime returns zero if no group has lost a majority of its disks.
func (r *run) findMajorityLossTime() time.Time {
	for _, latest := range r.faults {
		replacedServers := map[string][]string{} // by group
		for _, f := range r.faults {
			if !f.replacesDisk() || f != latest && !f.isActiveAt(latest.startTime) {
				continue
			}
			for _, name := range f.Servers {
				if group, _, _ := strings.Cut(name, "."); !slices.Contains(replacedServers[group], name) {
					replacedServers[group] = append(replacedServers[group], name)
				}
			}
		}
		for group, names := range replacedServers {
			if replicas, err := os.ReadDir(filepath.Join(r.directory, history.ClusterDirectory, group)); err == nil && len(names) > len(replicas)/2 {
				return latest.startTime
			}
		}
	}
	return time.Time{}
}

func (r *round) hasReportedLoss() bool {
	return r.result != nil && r.result.Summary.ReportsLostState()
}

// isRightlyRefused reports whether the round has no result because of a loss that the run's faults explain.
func (r *round) isRightlyRefused() bool {
	return r.hasReportedLoss() && !r.isPublished() && r.run.mayHaveLostMajority(r.result.EndTime)
}

// isAnsweredAfterLoss reports whether a shard that had lost its receipts said that it does not know the upload.
func (r *round) isAnsweredAfterLoss(attempt *uploadAttempt) bool {
	if attempt.status != http.StatusNotFound || !r.run.mayHaveLostMajority(attempt.endTime) {
		return false
	}
	return !r.run.description.IsExternalCluster || slices.ContainsFunc(r.run.rounds, (*round).hasReportedLoss)
}

// lacksReceipts reports whether a loss may have kept a meter from getting the receipt of a stored upload.
func (r *round) lacksReceipts() bool {
	return r.isRightlyRefused() || slices.ContainsFunc(r.uploads, func(attempt uploadAttempt) bool {
		return r.isAnsweredAfterLoss(&attempt) && isOwnRequest(attempt.purpose)
	})
}

// requireAllReceipts wraps a check that takes the meters' receipts for the round's contributors.
func requireAllReceipts(verify func(*round, *Finding)) func(*round, *Finding) {
	return func(r *round, finding *Finding) {
		// A result with no more contributors than known receipts leaves no room for unknown ones.
		if r.lacksReceipts() && (!r.isPublished() || r.result.Summary.ReceiptCount > len(r.receipts)) {
			finding.UncheckedRounds = append(finding.UncheckedRounds, finding.location)
			return
		}
		verify(r, finding)
	}
}
