package population

// Bounds holds the smallest and the largest value of a count over all rounds.
type Bounds struct{ Min, Max int }

func (b *Bounds) addCount(round, count int) {
	if round == 1 {
		*b = Bounds{Min: count, Max: count}
	}
	b.Min, b.Max = min(b.Min, count), max(b.Max, count)
}

// Counts holds the bounds of a set of meters and of its committee-eligible subset.
type Counts struct{ All, Eligible Bounds }

// Participation holds the fleet figures from which a task policy is derived.
type Participation struct {
	// Online counts the online meters. No roster is larger.
	Online Counts
	// WithBudget counts the online meters that have privacy budget left if every
	// earlier online round cost one participation. A meter that failed before it
	// spent one has more budget, so the true count is between this and Online.
	WithBudget Counts
	// Uninterrupted counts the meters of WithBudget that have readings and
	// neither drop out nor reboot. It does not account for faults or slow links.
	Uninterrupted Counts
}

// CountParticipation returns the figures for a privacy budget of
// maxParticipations rounds per meter.
func (p *Population) CountParticipation(maxParticipations int) Participation {
	var result Participation
	spent := make([]int32, len(p.meters))
	for round := 1; round <= p.scenario.RoundCount; round++ {
		var online, withBudget, uninterrupted meterCounter
		for _, session := range p.ListSessions(round) {
			record := p.meters[session.MeterID]
			online.addMeter(record)
			if int(spent[session.MeterID]) >= maxParticipations {
				continue
			}
			spent[session.MeterID]++
			withBudget.addMeter(record)
			if record.defect != DefectEmpty && !session.Dropout.Occurs && !session.Reboot.Occurs {
				uninterrupted.addMeter(record)
			}
		}
		result.Online.addRound(round, online)
		result.WithBudget.addRound(round, withBudget)
		result.Uninterrupted.addRound(round, uninterrupted)
	}
	return result
}

func (c *Counts) addRound(round int, counter meterCounter) {
	c.All.addCount(round, counter.allCount)
	c.Eligible.addCount(round, counter.eligibleCount)
}

type meterCounter struct{ allCount, eligibleCount int }

func (c *meterCounter) addMeter(record meterRecord) {
	c.allCount++
	if record.isEligible() {
		c.eligibleCount++
	}
}
