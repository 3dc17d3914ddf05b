package policy

import (
	"cmp"
	"time"

	"blindcohort/internal/learning/measurement"
)

// profileYear is the time for which the default draws last per reserved load profile.
const profileYear = 366 * 24 * time.Hour

// CountTrainingUploads returns the part of MaxParticipations that is not reserved for load profiles.
func (p *Policy) CountTrainingUploads() int { return p.MaxParticipations - p.ProfileYears }

func (p *Policy) checkProfiles() error {
	return cmp.Or(
		CheckRange("profile_years, which must leave some of max_participations for training,", p.ProfileYears, 0, min(measurement.MaxYearCount, p.MaxParticipations-1)),
		CheckRange("fleet_size", p.FleetSize, min(p.ProfileYears, 1), 1<<31-1),
	)
}
