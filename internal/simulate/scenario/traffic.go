package scenario

import "time"

func (s *Scenario) readArrival(t *table) {
	distributionType := newEnumType(DistributionUniform, DistributionLognormal, DistributionPareto)
	s.Arrival = Arrival{
		Distribution: readValue(t, "distribution", distributionType, DistributionUniform),
		Median:       readValue(t, "median_s", secondsType, 0),
		Shape:        readValue(t, "shape", newNumberType(0, 100), 1),
	}
	if t.hasKey("distribution") {
		t.requireKeys("median_s")
	}
	if s.Arrival.Distribution == DistributionPareto && s.Arrival.Shape == 0 {
		t.rejectKey("shape", `expected a number above 0 with distribution = "pareto"`)
	}
}

func (s *Scenario) readBursts(root *table) {
	for _, t := range root.readTables("bursts") {
		t.requireKeys("round")
		s.Bursts = append(s.Bursts, Burst{
			Round:    readValue(t, "round", newIntegerType(1, s.RoundCount), 1),
			Fraction: readValue(t, "fraction", fractionType, 1),
			IDRange:  readValue(t, "id_range", newIDRangeType(s.CountMeters()), AllIDs),
			Start:    readValue(t, "at_s", secondsType, 0),
			Width:    readValue(t, "width_s", secondsType, 0),
		})
	}
}

func (s *Scenario) readHotRanges(root *table) {
	for _, t := range root.readTables("hot_ranges") {
		t.requireKeys("id_range")
		s.HotRanges = append(s.HotRanges, HotRange{
			IDRange:           readValue(t, "id_range", newIDRangeType(s.CountMeters()), AllIDs),
			OnlineWeight:      readValue(t, "online_weight", newNumberType(0, maxNumber), 1),
			RequestMultiplier: readValue(t, "request_multiplier", newIntegerType(1, 100_000), 1),
		})
	}
}

func (s *Scenario) readRetries(t *table) {
	s.Retries = Retries{
		StormFraction:       readValue(t, "storm_fraction", fractionType, 0),
		StormInterval:       readValue(t, "storm_interval_s", timeoutType, time.Second),
		DuplicateFraction:   readValue(t, "duplicate_fraction", fractionType, 0),
		ConflictingFraction: readValue(t, "conflicting_fraction", fractionType, 0),
		StaleRoundFraction:  readValue(t, "stale_round_fraction", fractionType, 0),
		TruncatedFraction:   readValue(t, "truncated_fraction", fractionType, 0),
		LostReceiptFraction: readValue(t, "lost_receipt_fraction", fractionType, 0),
	}
}
