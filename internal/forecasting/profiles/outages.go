package profiles

import "fmt"

// CheckOutages returns an error if outages that homes could not impute can move the figures of [Estimate.DescribeGroups] by
// more than maxHistoryError.
func (e *Estimate) CheckOutages() error {
	var slotIndexes []int
	for slotIndex := range e.listReleasedGroups {
		if errorPerOmittedFraction*e.groups[slotIndex].dayGaps.computeOmittedFraction() > maxHistoryError {
			slotIndexes = append(slotIndexes, slotIndex)
		}
	}
	if len(slotIndexes) == 0 {
		return nil
	}
	return fmt.Errorf("long outages of the homes can move the figures of the groups %v by over %.0f%%", slotIndexes, 100*maxHistoryError)
}
