package evaluate

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/learning/optimizer"
)

// newMeterDayCounts lists the lengths of history at which new meters are scored.
var newMeterDayCounts = []int{1, 3, 7, 14}

// comparison trains and scores every method with one seed.
type comparison struct {
	Options
	seedIndex int
	dataset   *Dataset
	report    *Report
	// trained holds one set of models per fold.
	trained map[variant][]*models.Set
}

// Run trains every method on each fold of d and scores it on that fold's test homes, once per seed.
func Run(ctx context.Context, d *Dataset, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	reports := make([]*Report, options.SeedCount)
	for index := range reports {
		c := &comparison{Options: options, seedIndex: index, dataset: d, report: newReport(d, options), trained: map[variant][]*models.Set{}}
		c.Seed += uint64(index)
		for _, step := range []func(context.Context) error{c.scoreBaselines, c.trainVariants, c.scoreModels, c.scoreEpsilons, c.scoreNewMeters, c.describeSlots} {
			if err := step(ctx); err != nil {
				return nil, err
			}
		}
		reports[index] = c.report
	}
	return averageReports(reports), nil
}

// listVariants returns the variants that the report's table names.
func (c *comparison) listVariants() map[string]variant {
	variants := map[string]variant{
		MethodShared:           {slotCount: 1},
		MethodSharedPrivate:    {slotCount: 1, epsilon: c.Epsilon},
		MethodClustered:        {slotCount: c.SlotCount},
		MethodClusteredPrivate: {slotCount: c.SlotCount, epsilon: c.Epsilon},
	}
	if c.dataset.groupNames != nil {
		variants[MethodOracle] = variant{slotCount: len(c.dataset.groupNames), useTrueGroups: true}
	}
	return variants
}

func (c *comparison) trainVariants(ctx context.Context) error {
	isListed := map[variant]bool{}
	for _, epsilon := range c.SweepEpsilons {
		isListed[variant{slotCount: 1, epsilon: epsilon}], isListed[variant{slotCount: c.SlotCount, epsilon: epsilon}] = true, true
	}
	for _, v := range c.listVariants() {
		isListed[v] = true
	}
	for foldIndex := range c.dataset.folds {
		if err := c.trainFold(ctx, foldIndex, slices.Collect(maps.Keys(isListed))); err != nil {
			return err
		}
	}
	return nil
}

func (c *comparison) trainFold(ctx context.Context, foldIndex int, variants []variant) (err error) {
	trainings, isTrained := make([]Training, len(variants)), make([]bool, len(variants))
	seedRoundCount := len(c.dataset.folds) * c.RoundCount
	for index, v := range variants {
		isReported := foldIndex == 0 && v == c.listVariants()[MethodClusteredPrivate]
		trainings[index], err = c.newTraining(c.dataset, c.dataset.folds[foldIndex], v, func(round uint32, metrics []optimizer.SlotMetrics, _ *models.Set) {
			isTrained[index] = isTrained[index] || v.epsilon == 0 || hasReleasedSlot(metrics)
			if isReported {
				c.report.Rounds = append(c.report.Rounds, RoundResult{Round: round, Slots: metrics})
			}
			if index == 0 && c.OnProgress != nil {
				c.OnProgress(c.seedIndex*seedRoundCount+foldIndex*c.RoundCount+int(round), c.SeedCount*seedRoundCount)
			}
		})
		if err != nil {
			return err
		}
	}
	runs, err := trainTogether(ctx, trainings...)
	if err != nil {
		return fmt.Errorf("train fold %d: %w", foldIndex+1, err)
	}
	for index, v := range variants {
		if !isTrained[index] && v.epsilon == c.Epsilon {
			return fmt.Errorf("with online_count %d and epsilon %v no round reaches the release threshold, so the private models stay untrained: "+
				"raise online_count or epsilon, or lower max_participations", c.OnlineCount, c.Epsilon)
		} else if !isTrained[index] {
			c.report.UntrainedEpsilons = append(c.report.UntrainedEpsilons, v.epsilon)
		}
		c.trained[v] = append(c.trained[v], runs[index].published)
	}
	return nil
}

func hasReleasedSlot(slots []optimizer.SlotMetrics) bool {
	return slices.ContainsFunc(slots, func(slot optimizer.SlotMetrics) bool { return slot.Released })
}

func (c *comparison) scoreMethods(ctx context.Context, methods map[string]method) (err error) {
	for name, m := range methods {
		if c.report.Methods[name], err = c.dataset.scoreMethod(ctx, m); err != nil {
			return err
		}
	}
	return nil
}

func (c *comparison) scoreBaselines(ctx context.Context) error {
	r, err := c.newRecipe(1)
	if err != nil {
		return err
	}
	untrained, err := models.NewUntrainedSet(r, NewSeed(c.Seed))
	if err != nil {
		return err
	}
	err = c.scoreMethods(ctx, map[string]method{
		MethodYesterday: newAverageMethod(1),
		MethodMean7Days: newAverageMethod(7),
		MethodLocalOnly: newLocalMethod(untrained, c.dataset.weather),
	})
	if err == nil && c.report.Methods[MethodYesterday].HourCount == 0 {
		return fmt.Errorf("no home of %s has a reading on the test days from %s and a day of readings before it", c.dataset.name, c.dataset.firstTestDate)
	}
	return err
}

func (c *comparison) newMethod(v variant) method {
	return newModelMethod(c.trained[v], c.dataset.weather, v.useTrueGroups)
}

func (c *comparison) scoreModels(ctx context.Context) error {
	variants := c.listVariants()
	var counter fineTuningCounter
	methods := map[string]method{
		MethodSharedFineTuned:    counter.newMethod(c.trained[variants[MethodSharedPrivate]], c.dataset.weather),
		MethodClusteredFineTuned: counter.newMethod(c.trained[variants[MethodClusteredPrivate]], c.dataset.weather),
	}
	for name, v := range variants {
		methods[name] = c.newMethod(v)
	}
	err := c.scoreMethods(ctx, methods)
	c.report.FineTunedFraction = counter.computeFraction()
	return err
}

// scorePair returns the MAE of the shared and the clustered models at epsilon. historyDayCount
// limits the history unless it is 0.
func (c *comparison) scorePair(ctx context.Context, epsilon float64, historyDayCount int) (pair Pair, err error) {
	for _, part := range []struct {
		slotCount int
		mae       *float64
	}{{1, &pair.SharedMAE}, {c.SlotCount, &pair.ClusteredMAE}} {
		m := c.newMethod(variant{slotCount: part.slotCount, epsilon: epsilon})
		if historyDayCount > 0 {
			m = limitHistory(m, historyDayCount)
		}
		result, err := c.dataset.scoreMethod(ctx, m)
		if err != nil {
			return Pair{}, err
		}
		*part.mae = result.MAE
	}
	return pair, nil
}

func (c *comparison) scoreEpsilons(ctx context.Context) error {
	epsilons := append([]float64{c.Epsilon}, c.SweepEpsilons...)
	slices.Sort(epsilons)
	for _, epsilon := range slices.Compact(epsilons) {
		pair, err := c.scorePair(ctx, epsilon, 0)
		if err != nil {
			return err
		}
		c.report.Epsilons = append(c.report.Epsilons, EpsilonResult{Epsilon: epsilon, Pair: pair})
	}
	return nil
}

func (c *comparison) scoreNewMeters(ctx context.Context) error {
	for _, dayCount := range newMeterDayCounts {
		pair, err := c.scorePair(ctx, c.Epsilon, dayCount)
		if err != nil {
			return err
		}
		c.report.NewMeters = append(c.report.NewMeters, NewMeterResult{HistoryDayCount: dayCount, Pair: pair})
	}
	return nil
}

// describeSlots assigns all test homes to the private models of the first fold, since slots of
// different folds do not correspond, and averages each slot's readings on the test days.
func (c *comparison) describeSlots(ctx context.Context) error {
	set := c.trained[c.listVariants()[MethodClusteredPrivate]][0]
	var homes []TestHome
	for _, f := range c.dataset.folds {
		homes = append(homes, f.test...)
	}
	slots := make([]int, len(homes))
	err := runParallel(ctx, len(homes), func(index int) error {
		home := homes[index].Home
		slots[index] = forecast.NewForecaster(set, home, c.dataset.weather).SelectSlot(home.GetDayCount())
		return nil
	})
	profiles := make([]SlotProfile, c.SlotCount)
	counts := make([][readings.HoursPerDay]float64, c.SlotCount)
	for index, test := range homes {
		slot := slots[index]
		profiles[slot].HomeCount++
		for position, kWh := range sliceDays(test.Home, test.FirstDayIndex, test.Home.GetDayCount()).KWh {
			if features.IsPlausible(kWh) {
				profiles[slot].MeanKWh[position%readings.HoursPerDay] += float64(kWh)
				counts[slot][position%readings.HoursPerDay]++
			}
		}
	}
	for slot := range profiles {
		for hour, count := range counts[slot] {
			profiles[slot].MeanKWh[hour] /= cmp.Or(count, 1)
		}
	}
	c.report.Slots = profiles
	return err
}
