package sizing

import (
	"fmt"
	"math"
	"time"

	"blindcohort/internal/protocol/policy"
)

const (
	day = 24 * time.Hour
	// maxDayCount is within the 17 years that a task's round numbers cover.
	maxDayCount = 6000
)

// Pace describes a training whose rounds are spread evenly over DayCount days.
type Pace struct {
	DayCount     int     `json:"day_count"`
	RoundsPerDay float64 `json:"rounds_per_day"`
	// The days on which the budgets of a home that is always online, and of an average home, end at that pace. They may be after DayCount.
	FirstBudgetEndDay int `json:"first_budget_end_day"`
	MeanBudgetEndDay  int `json:"mean_budget_end_day"`
}

// estimatePace returns nil if the request has no DayCount.
func estimatePace(request *Request, p *policy.Policy) *Pace {
	if request.DayCount == 0 {
		return nil
	}
	computeEndDay := func(candidateCount int) int { // if each round has RoundSize of candidateCount homes
		roundCount := float64(p.CountTrainingUploads()) * float64(candidateCount) / float64(request.RoundSize)
		return int(math.Ceil(roundCount * float64(request.DayCount) / float64(request.RoundCount)))
	}
	return &Pace{
		DayCount:          request.DayCount,
		RoundsPerDay:      float64(request.RoundCount) / float64(request.DayCount),
		FirstBudgetEndDay: computeEndDay(request.OnlineCount),
		MeanBudgetEndDay:  computeEndDay(request.FleetSize),
	}
}

// checkLifetime refuses explicit draws that end before dayCount days, or are too few for the training within them.
func checkLifetime(p *policy.Policy, dayCount int) error {
	end := p.GetStartTime().Add(time.Duration(dayCount) * day)
	switch {
	case dayCount == 0:
	case p.GetEndTime().Before(end):
		return fmt.Errorf("max_round %d at draw_interval %v lasts for less than %d days: raise either of them", p.MaxRound, p.DrawInterval, dayCount)
	case int64(p.CountDraws(end)) < int64(p.Recipe.RoundCount):
		return fmt.Errorf("draw_interval %v and max_round %d permit only %d rounds in %d days, and round_count is %d: lower the interval or round_count, or raise days",
			p.DrawInterval, p.MaxRound, p.CountDraws(end), dayCount, p.Recipe.RoundCount)
	}
	return nil
}
