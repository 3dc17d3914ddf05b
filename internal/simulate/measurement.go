package simulate

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/homes"
)

// demandHomeCount is the most homes, evenly spaced over the IDs, whose mean load stands for the fleet's.
const demandHomeCount = 50_000

// openRound opens round number, and returns its ID.
func (s *simulation) openRound(ctx context.Context, number int, idleVersion protocol.RoundID) (protocol.RoundID, error) {
	if !s.scenario.IsMeasurementRound(number) {
		return s.cluster.OpenRound(ctx, idleVersion)
	}
	lastDay, dayCount := s.homes.GetMeasuredPeriod()
	record, err := profiles.Parameters{
		LastDay: lastDay, DayCount: min(dayCount, profiles.DefaultDayCount), MeanLoadKW: profiles.DefaultMeanLoadKW, HomeCount: s.population.CountMeters(),
	}.NewRecord(time.Now())
	if err != nil {
		return 0, err
	}
	return s.cluster.OpenMeasurementRound(ctx, idleVersion, &control.MeasurementRequest{Record: record, RoundCount: s.scenario.MeasurementRoundCount})
}

// isMeasurementExhausted reports whether round number follows a measurement round and lacks the meters for a roster. A cluster
// would end the measurement after waiting for them.
func (s *simulation) isMeasurementExhausted(number int) bool {
	if !s.scenario.IsMeasurementRound(number - 1) {
		return false
	}
	count, minCount := s.scenario.ScaleToSample(s.report.CountUnmeasured(s.population.GetRound(number).Online)), s.task.Policy.MinRosterSize
	if count < minCount {
		s.report.AddWarning("the measurement ends before round %d, in which only %d online meters have not uploaded; min_roster_size is %d", number, count, minCount)
	}
	return count < minCount
}

// scoreDemand compares the demand from the cluster's load profiles with the fleet's load in the following year.
func (s *simulation) scoreDemand(ctx context.Context) error {
	var backup *control.Backup
	callContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	err := s.cluster.CallLeader(callContext, func(ctx context.Context, leader control.Group) (err error) {
		backup, err = leader.GetBackup(ctx)
		return err
	})
	if err != nil {
		return err
	}
	record, err := measurement.FindLatest(backup.Measurements)
	if err != nil || record.BudgetEpoch != s.task.Policy.BudgetEpoch {
		return fmt.Errorf("none of the %d measurement rounds has released a slot", s.scenario.MeasurementRoundCount)
	}
	estimate, err := profiles.NewEstimate(record)
	if err != nil {
		return err
	}
	s.Logf("scoring the load profiles")
	actual, err := s.computeLaterLoad(ctx)
	if err != nil {
		return err
	}
	var errorSum, loadSum float64
	refusedCount := 0
	for dayIndex := range homes.LaterDayCount {
		demands, err := estimate.ForecastDemand(s.homes.GetTestWeather(), nil, estimate.LastDay+1+weather.Date(dayIndex))
		if errors.Is(err, profiles.ErrNotMeasured) && refusedCount < homes.LaterDayCount-1 {
			refusedCount++
			continue
		} else if err != nil {
			return err
		}
		for hour, kWh := range actual[dayIndex*readings.HoursPerDay:][:readings.HoursPerDay] {
			var expected float64
			for _, demand := range demands {
				expected += demand.Expected[hour] / float64(estimate.HomeCount)
			}
			errorSum, loadSum = errorSum+math.Abs(expected-kWh), loadSum+math.Abs(kWh)
		}
	}
	if refusedCount > 0 {
		s.report.AddWarning("the demand's error omits %d days whose season or temperature the load profiles do not cover", refusedCount)
	}
	s.report.DemandErrorPercent, s.report.Groups = new(100*errorSum/loadSum), estimate.DescribeGroups()
	s.Logf("the fleet's demand has an hourly error of %.1f%%", *s.report.DemandErrorPercent)
	return nil
}

// computeLaterLoad returns the mean load per home in each hour of the year after the measurement.
func (s *simulation) computeLaterLoad(ctx context.Context) ([]float64, error) {
	const hourCount = homes.LaterDayCount * readings.HoursPerDay
	meterCount := s.population.CountMeters()
	sampleCount, sums := min(meterCount, demandHomeCount), make([][hourCount]float64, runtime.GOMAXPROCS(0))
	var workers errgroup.Group
	for worker := range sums {
		workers.Go(func() error {
			for index := worker; index < sampleCount && ctx.Err() == nil; index += len(sums) {
				for hour, kWh := range s.homes.GenerateLaterLoad(identity.MeterID(int64(index) * int64(meterCount) / int64(sampleCount))).KWh {
					sums[worker][hour] += float64(kWh)
				}
			}
			return context.Cause(ctx)
		})
	}
	err, means := workers.Wait(), make([]float64, hourCount)
	for worker := range sums {
		for hour, sum := range sums[worker] {
			means[hour] += sum / float64(sampleCount)
		}
	}
	return means, err
}
