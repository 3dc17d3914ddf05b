package overview

import (
	"fmt"
	"strings"

	"blindcohort/internal/protocol/control"
)

var faultDescriptions = map[control.FaultKind]string{
	control.FaultInvalidUpload:     "signed an invalid upload",
	control.FaultForbiddenAttempt:  "signed a forbidden proof attempt",
	control.FaultInvalidDeal:       "signed an invalid deal",
	control.FaultAbandonedAttempts: "kept abandoning proof attempts",
	control.FaultDisputedDeal:      "signed a deal that key holders dispute without proof",
	control.FaultDuplicateCheckIns: "checked in twice in several rounds, as a cloned gateway does",
	control.FaultUnclassified:      "abandoned proofs before the upgrade",
}

// DescribeFaults returns one line per kind of fault that a replica has reported, and then a warning. It names no command,
// because a revocation is permanent and the replica may be breached. It returns nil if there is no such fault.
func (r *Report) DescribeFaults() []string {
	return r.describeKinds(r.MeterFaults, control.ProvenKinds,
		"this is one replica's report, so these meters may be honest if that is breached; inspect each before you revoke it")
}

// DescribeSuspicions is like [Report.DescribeFaults] for the suspicions.
func (r *Report) DescribeSuspicions() []string {
	return r.describeKinds(r.MeterSuspicions, control.SuspicionKinds, "these meters may be honest; inspect each before you revoke it")
}

func (r *Report) describeKinds(faults control.MeterFaults, kinds []control.FaultKind, remedy string) (lines []string) {
	for _, kind := range kinds {
		if selected := faults.SelectKinds(kind); len(selected) > 0 {
			lines = append(lines, fmt.Sprintf("%s, last in %s: %s", faultDescriptions[kind], FormatRound(r.Status, selected[len(selected)-1].Round), formatMeterIDs(selected)))
		}
	}
	if lines == nil {
		return nil
	}
	return append(lines, remedy)
}

func formatMeterIDs(faults control.MeterFaults) string {
	return strings.Trim(fmt.Sprint(faults.ListMeterIDs()), "[]")
}
