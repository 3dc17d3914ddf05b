package overview

import (
	"fmt"
	"slices"
	"strings"

	"blindcohort/internal/control"
)

var faultDescriptions = map[control.FaultKind]string{
	control.FaultInvalidUpload:   "signed an invalid upload",
	control.FaultAbandonedProofs: "kept abandoning proofs",
	control.FaultInvalidDeal:     "signed an invalid deal",
}

// SelectFaults returns the faults of one kind.
func (r *Report) SelectFaults(kind control.FaultKind) control.MeterFaults {
	return slices.DeleteFunc(slices.Clone(r.MeterFaults), func(fault control.MeterFault) bool { return fault.Kind != kind })
}

// DescribeFaults returns one line per kind of fault that has occurred, and then the command that
// revokes all those meters. It returns nil if there is no fault.
func (r *Report) DescribeFaults() (lines []string) {
	for _, kind := range control.FaultKinds {
		if faults := r.SelectFaults(kind); len(faults) > 0 {
			lines = append(lines, fmt.Sprintf("%s, last in round %v: %s", faultDescriptions[kind], faults[len(faults)-1].Round, formatMeterIDs(faults)))
		}
	}
	if lines == nil {
		return nil
	}
	return append(lines, "to exclude them, run `blindcohort authority revoke "+formatMeterIDs(r.MeterFaults)+"` and then `operator task`")
}

func formatMeterIDs(faults control.MeterFaults) string {
	return strings.Trim(fmt.Sprint(faults.ListMeterIDs()), "[]")
}
