package evaluate

import (
	"fmt"
	"slices"
	"strings"
)

// summarize states the result in a few sentences.
func (r *Report) summarize() []string {
	models, reference := fmt.Sprintf("the %d blind group models", r.SlotCount), "the same models"
	if r.SlotCount == 1 {
		models, reference = "the one blind model", "the same model"
	}
	sentences := []string{r.describeBestMethod(), fmt.Sprintf("At epsilon %v the error of %s is %s the 7-day mean's, and %s that of %s without noise.",
		r.Epsilon, models, r.compareMethods(MethodClusteredPrivate, MethodMean7Days), r.compareMethods(MethodClusteredPrivate, MethodClustered), reference)}
	if r.SlotCount > 1 {
		sentence := fmt.Sprintf("It is %s the private shared model's", r.compareMethods(MethodClusteredPrivate, MethodSharedPrivate))
		if r.FineTunedFraction > 0 {
			sentence += fmt.Sprintf(", or %s when meters fine-tune both", r.compareMethods(MethodClusteredFineTuned, MethodSharedFineTuned))
		}
		sentences = append(sentences, sentence+".")
	}
	if r.FineTunedFraction == 0 {
		sentences = append(sentences, "No home had enough days to fine-tune, so fine-tuning was not measured.")
	} else if r.FineTunedFraction < 0.95 {
		sentences = append(sentences, fmt.Sprintf("Homes had enough days to fine-tune for only %s of the forecasts.", formatPercent(r.FineTunedFraction)))
	}
	return append(sentences, r.describeRefusals()...)
}

// describeRefusals names the training that the release threshold has prevented.
func (r *Report) describeRefusals() (sentences []string) {
	refused := slices.DeleteFunc(slices.Clone(r.Rounds), func(round RoundResult) bool { return hasReleasedSlot(round.Slots) })
	if len(refused) > 0 {
		sentences = append(sentences, fmt.Sprintf("With the first fold and seed, %d of the %d rounds of %s were refused, because no group reached the release threshold.",
			len(refused), len(r.Rounds), MethodClusteredPrivate))
	}
	for _, epsilon := range r.UntrainedEpsilons {
		sentences = append(sentences, fmt.Sprintf("At epsilon %v no round of a training reached the release threshold, so those errors include untrained models.", epsilon))
	}
	return sentences
}

func (r *Report) compareMethods(name, baseline string) string {
	gain := computeGain(r.Methods[baseline].MAE, r.Methods[name].MAE)
	if gain < 0 {
		return formatPercent(-gain) + " above"
	}
	return formatPercent(gain) + " below"
}

// describeBestMethod names the method with the lowest error, and those that the seeds do not separate from it.
func (r *Report) describeBestMethod() string {
	names := r.rankMethods()
	best := names[0]
	sentence := fmt.Sprintf("The best method is %s, with a mean absolute error of %s kWh per hour", best, formatKWh(r.Methods[best].MAE))
	ties := slices.DeleteFunc(names[1:], func(name string) bool { return r.computeMAERange(name).low > r.computeMAERange(best).high })
	if len(ties) > 0 {
		sentence += fmt.Sprintf("; the seeds do not separate it from %s", strings.Join(ties, ", "))
	}
	return sentence + "."
}

// describeNoiseGain explains a private method whose error is below that without noise. It returns "" if there is none.
func (r *Report) describeNoiseGain() string {
	var isLower, isLowerWithEverySeed bool
	for index := range r.Epsilons {
		for baseline, selectMAE := range map[string]func(Errors) float64{
			MethodShared:    func(e Errors) float64 { return e.Epsilons[index].SharedMAE },
			MethodClustered: func(e Errors) float64 { return e.Epsilons[index].ClusteredMAE },
		} {
			isLower = isLower || selectMAE(r.Errors) < r.Methods[baseline].MAE
			isLowerWithEverySeed = isLowerWithEverySeed || r.computeRange(selectMAE).high < r.computeMAERange(baseline).low
		}
	}
	switch {
	case !isLower:
		return ""
	case r.SeedCount == 1:
		return "A private method has a lower error than without noise. One seed cannot tell that from chance; raise --seed-count."
	case isLowerWithEverySeed:
		return "A private method has a lower error than without noise, with every seed. Noise can keep a model from memorizing a small data set; " +
			"do not expect that gain in a large fleet."
	}
	return "Where a private method has a lower error than without noise, their seed ranges overlap, so the difference may be chance."
}

// describeMethod states what was measured.
func (r *Report) describeMethod() []string {
	seeds := fmt.Sprintf("Every figure is from seed %d alone.", r.Seed)
	if r.SeedCount > 1 {
		seeds = fmt.Sprintf("Every error is the mean of %d trainings on the same homes, with the seeds %d to %d.", r.SeedCount, r.Seed, r.Seed+uint64(r.SeedCount-1))
	}
	var folds string
	if r.FoldCount > 1 {
		folds = fmt.Sprintf(" The homes form %d folds, each tested with models that were trained on the others; the training figures are those of the first.", r.FoldCount)
	}
	return []string{
		fmt.Sprintf("Tested on %d homes and %d days from %s (%d with weather); no model was trained on its test homes or on these days.%s",
			r.TestHomeCount, r.TestDayCount, r.FirstTestDate, r.WeatherDayCount, folds),
		fmt.Sprintf("Trained for %d rounds on %d homes, at %.2f times the recipe's learning rates; epsilon %v, delta %v, noise multiplier %.2f.",
			r.RoundCount, r.TrainingHomeCount, r.RateFactor, r.Epsilon, r.Delta, r.NoiseMultiplier),
		r.NoiseScaling,
		seeds,
	}
}

type term struct{ Name, Meaning string }

var methodMeanings = map[string]string{
	MethodYesterday:          "The reading of the same hour yesterday.",
	MethodMean7Days:          "The mean of the same hour over the last 7 days.",
	MethodLocalOnly:          "A model that is trained only on the home's own earlier days.",
	MethodShared:             "One model for all homes, trained without privacy noise.",
	MethodSharedPrivate:      "One model for all homes, trained with privacy noise.",
	MethodSharedFineTuned:    "The private shared model, trained further on each meter with its own readings.",
	MethodOracle:             "One model per true group, without noise. Only a synthetic fleet has true groups.",
	MethodClustered:          "One model per slot, without noise. Homes are clustered by their load signatures, and mix the models that fit them best.",
	MethodClusteredPrivate:   "One model per slot, trained with privacy noise. These are the models that a deployment publishes.",
	MethodClusteredFineTuned: "The private group models, trained further on each meter. This is what a deployed meter forecasts with.",
}

var figureTerms = []term{
	{"mae", "The mean absolute error of the median forecast, in kWh per hour and home."},
	{"rmse", "The root mean squared error of the expected value, which weighs large errors more."},
	{"fleet_mape, fleet_bias", "The mean absolute and the mean signed error of the hourly sum over all homes, as percentages of that sum."},
	{"pinball", "The error of the 10% and 90% quantiles. Lower is better."},
	{"coverage", "The fraction of hours between those two quantiles. It should be 80%."},
	{"epsilon", "Each home's privacy budget. A smaller one needs more noise."},
	{"gain", "The fraction of the shared model's error that grouping removes."},
	{"seed range", "The lowest and the highest value over trainings that differ only in their initial weights, order of homes and noise."},
	{"n-day history", "Each forecast sees only the home's last n days, like that of a new meter."},
}

// listTerms defines the methods and figures in the report.
func (r *Report) listTerms() (terms []term) {
	for _, name := range r.listMethods() {
		terms = append(terms, term{name, methodMeanings[name]})
	}
	return append(terms, figureTerms...)
}
