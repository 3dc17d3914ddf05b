package sizing

import "blindcohort/internal/protocol/policy"

const (
	// plannedMeasurementRoundCount rounds are worth running, unless their roster falls below minMeasuredFraction of the first.
	plannedMeasurementRoundCount = 4
	minMeasuredFraction          = 0.6
)

func (r *Request) countTrainingUploads() int {
	return r.Policy.MaxParticipations - r.Policy.ProfileYears
}

// fitMeasurementRounds lowers the default minimum roster of request to suit the later rounds of a measurement, which
// lack the homes that have uploaded in the earlier ones.
func (r *Request) fitMeasurementRounds(request policy.Request) policy.Request {
	remainingFraction := 1.0
	for range plannedMeasurementRoundCount - 1 {
		remainingFraction *= 1 - float64(r.RoundSize)/float64(r.FleetSize)
		lowered := request
		lowered.MinRosterSize = min(request.MinRosterSize, int(minRosterFactor*remainingFraction*float64(r.RoundSize)))
		if request.ProfileYears == 0 || remainingFraction < minMeasuredFraction || lowered.CheckEligibleCount() != nil {
			break
		}
		request = lowered
	}
	return request
}
