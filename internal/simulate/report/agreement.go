package report

// Agreement compares the slots that meters choose with their true groups.
type Agreement struct {
	// Purity is the fraction of meters whose true group is the most common one in their slot.
	Purity float64 `json:"purity"`
	// AdjustedRandIndex is 1 if the slots are the true groups, and 0 on average if they are unrelated.
	AdjustedRandIndex float64 `json:"adjusted_rand_index"`
}

// MeasureAgreement compares the slot and the true group at each index. It returns nil if there are none.
func MeasureAgreement(slots, groups []int) *Agreement {
	if len(slots) == 0 {
		return nil
	}
	cellSizes, slotSizes, groupSizes, majoritySizes := map[[2]int]int{}, map[int]int{}, map[int]int{}, map[int]int{}
	for index, slot := range slots {
		cell := [2]int{slot, groups[index]}
		cellSizes[cell]++
		slotSizes[slot]++
		groupSizes[groups[index]]++
		majoritySizes[slot] = max(majoritySizes[slot], cellSizes[cell])
	}
	majorityCount := 0
	for _, size := range majoritySizes {
		majorityCount += size
	}
	agreement := &Agreement{Purity: float64(majorityCount) / float64(len(slots)), AdjustedRandIndex: 1}
	cellPairs, slotPairs, groupPairs := countPairs(cellSizes), countPairs(slotSizes), countPairs(groupSizes)
	if maxPairs := (slotPairs + groupPairs) / 2; cellPairs < maxPairs {
		expectedPairs := slotPairs * groupPairs / float64(len(slots)*(len(slots)-1)/2)
		agreement.AdjustedRandIndex = (cellPairs - expectedPairs) / (maxPairs - expectedPairs)
	}
	return agreement
}

// countPairs returns the number of pairs of meters that have the same key.
func countPairs[Key comparable](sizes map[Key]int) (pairCount float64) {
	for _, size := range sizes {
		pairCount += float64(size * (size - 1) / 2)
	}
	return pairCount
}

func (b *Builder) checkPurity() {
	if limit := b.scenario.Pass.MinPurity; limit > 0 && b.Agreement == nil {
		b.AddViolation("min_purity is %g, but no slots were compared with the true groups", limit)
	} else if limit > 0 && b.Purity < limit {
		b.AddViolation("the purity of the slots is %.4f, below min_purity %g", b.Purity, limit)
	}
}
