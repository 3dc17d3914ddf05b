package evaluate

import (
	"math"
	"slices"
)

// averageReports returns the first report with the mean errors of all, which differ only in their seeds.
func averageReports(reports []*Report) *Report {
	r := *reports[0]
	for _, report := range reports {
		r.Seeds = append(r.Seeds, report.Errors)
		r.UntrainedEpsilons = append(r.UntrainedEpsilons, report.UntrainedEpsilons...)
	}
	slices.Sort(r.UntrainedEpsilons)
	r.UntrainedEpsilons = slices.Compact(r.UntrainedEpsilons)
	r.Errors = Errors{map[string]Result{}, slices.Clone(r.Epsilons), slices.Clone(r.NewMeters)}
	for name := range r.Seeds[0].Methods {
		r.Methods[name] = r.averageResult(name)
	}
	for index := range r.Epsilons {
		r.Epsilons[index].Pair = r.averagePair(func(e Errors) Pair { return e.Epsilons[index].Pair })
	}
	for index := range r.NewMeters {
		r.NewMeters[index].Pair = r.averagePair(func(e Errors) Pair { return e.NewMeters[index].Pair })
	}
	return &r
}

func (r *Report) averageResult(name string) Result {
	first, weight := r.Seeds[0].Methods[name], 1/float64(len(r.Seeds))
	mean := Result{HourCount: first.HourCount}
	for _, group := range first.Groups {
		mean.Groups = append(mean.Groups, GroupResult{Name: group.Name})
	}
	for _, seed := range r.Seeds {
		result := seed.Methods[name]
		mean.MAE += weight * result.MAE
		mean.RMSE += weight * result.RMSE
		mean.FleetMAPE += weight * result.FleetMAPE
		mean.FleetBias += weight * result.FleetBias
		mean.Pinball += weight * result.Pinball
		mean.Coverage += weight * result.Coverage
		for index, group := range result.Groups {
			mean.Groups[index].MAE += weight * group.MAE
			mean.Groups[index].Pinball += weight * group.Pinball
		}
	}
	return mean
}

func (r *Report) averagePair(selectPair func(Errors) Pair) (mean Pair) {
	for _, seed := range r.Seeds {
		mean.SharedMAE += selectPair(seed).SharedMAE / float64(len(r.Seeds))
		mean.ClusteredMAE += selectPair(seed).ClusteredMAE / float64(len(r.Seeds))
	}
	return mean
}

// seedRange is the lowest and the highest value of a figure over the seeds.
type seedRange struct{ low, high float64 }

func (r *Report) computeRange(selectValue func(Errors) float64) seedRange {
	span := seedRange{math.Inf(1), math.Inf(-1)}
	for _, seed := range r.Seeds {
		span = seedRange{min(span.low, selectValue(seed)), max(span.high, selectValue(seed))}
	}
	return span
}

func (r *Report) computeMAERange(name string) seedRange {
	return r.computeRange(func(e Errors) float64 { return e.Methods[name].MAE })
}
