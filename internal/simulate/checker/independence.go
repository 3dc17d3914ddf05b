package checker

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/simulate/history"
)

// The independence check is a matched-pairs randomization test.
//
// Meters with adjacent IDs, on one link and in one load process, form pairs for the whole run. A scenario
// assigns groups at random within ID ranges, so if traffic is independent of the hidden data, exchanging
// the data of a pair is as likely as not. For a label (such as "is in group 2") and a feature (such as
// the bytes sent on a route), a pair's score is the sum over rounds of
//
//	(label of the first - label of the second) * sign(feature of the first - feature of the second)
//
// The exchange negates the score. Scores are therefore symmetric about zero, however a meter's rounds are
// correlated and whatever the features' distributions, and Hoeffding's inequality gives
//
//	P(|sum of scores| >= z * sqrt(sum of squared scores)) <= 2 exp(-z^2 / 2)
//
// z is set so that the sum of this bound over all labels and features is falseAlarmRate.
const falseAlarmRate = 1e-6

// The numeric features of a route. Each byte of its first request's body is a further feature.
const (
	featureAttemptCount = iota
	featureRequestSize
	featureResponseSize
	featureResumeOffset
	featurePathChecksum
	featureDelay
	featureDuration
	// featureNetDelay omits [history.Exchange.QueueWait], which a real meter does not have, and whose jitter can reach seconds.
	featureNetDelay
	numericFeatureCount

	maxBodyFeatureCount = 256
	featureCount        = numericFeatureCount + maxBodyFeatureCount
)

var featureNames = [numericFeatureCount]string{
	"the attempt count", "the request size", "the response size", "the range offset", "the path",
	"the delay before the request", "the duration of the request", "the net delay before the request",
}

// routeUsage is what a server can observe of one meter's requests to one route in one round.
type routeUsage struct {
	sums [numericFeatureCount]int64
	body []byte
}

func (s *session) addUsage(exchange *history.Exchange, endTime time.Time) {
	usage := s.usage[exchange.Route]
	if usage == nil {
		data := exchange.Request.Data
		usage = &routeUsage{body: slices.Clone(data[:min(len(data), maxBodyFeatureCount)])}
		s.usage[exchange.Route] = usage
	}
	usage.sums[featureAttemptCount]++
	usage.sums[featureRequestSize] += int64(exchange.Request.Size)
	usage.sums[featureResponseSize] += int64(exchange.Response.Size)
	usage.sums[featureResumeOffset] += int64(exchange.ResumeOffset)
	usage.sums[featurePathChecksum] += int64(crc32.ChecksumIEEE([]byte(exchange.Path + exchange.StoredBundle)))
	usage.sums[featureDuration] += int64(endTime.Sub(exchange.StartTime))
	if !s.lastEndTime.IsZero() {
		delay := exchange.StartTime.Sub(s.lastEndTime)
		usage.sums[featureDelay] += int64(delay)
		usage.sums[featureNetDelay] += int64(delay - exchange.QueueWait)
	}
	s.lastEndTime = endTime
}

// getFeature returns -1 for a feature that is absent.
func (u *routeUsage) getFeature(feature int) int64 {
	switch {
	case u == nil || feature-numericFeatureCount >= len(u.body):
		return -1
	case feature < numericFeatureCount:
		return u.sums[feature]
	}
	return int64(u.body[feature-numericFeatureCount])
}

// label is a hidden property that a meter has or lacks in a round.
type label string

const readingsLabel label = "readings"

// compareLabels returns 1 for each label that only first has, and -1 for each that only second has.
func compareLabels(first, second *session) map[label]int {
	differences := map[label]int{}
	compare := func(name string, a, b int) {
		if a != b {
			differences[label(fmt.Sprint(name, " ", a))], differences[label(fmt.Sprint(name, " ", b))] = 1, -1
		}
	}
	compare("group", first.GroupIndex, second.GroupIndex)
	// A learner that is late under load has weight 0 and slot 0, which are then effects of the timing.
	if a, b := first.contribution, second.contribution; a != nil && b != nil && a.Weight == 1 && b.Weight == 1 {
		compare("slot", a.Slot, b.Slot)
	}
	if first.HasReadings && !second.HasReadings {
		differences[readingsLabel] = 1
	} else if second.HasReadings && !first.HasReadings {
		differences[readingsLabel] = -1
	}
	return differences
}

// hypothesis says that the features of a route are independent of a label.
type hypothesis struct {
	label label
	route protocol.Route
}

type scoreSums struct{ sums, squares [featureCount]float64 }

// scorePair returns the scores of two meters.
func scorePair(first, second []*session) map[hypothesis]*[featureCount]int {
	scores := map[hypothesis]*[featureCount]int{}
	for _, a := range first {
		index, isShared := slices.BinarySearchFunc(second, a.roundID, func(s *session, id protocol.RoundID) int { return cmp.Compare(s.roundID, id) })
		// A scenario may put one group online more often, and a meter's first session fetches more.
		if !isShared || (a == first[0]) != (index == 0) || a.IsDisturbed || second[index].IsDisturbed {
			continue
		}
		b := second[index]
		routes := maps.Clone(a.usage)
		maps.Copy(routes, b.usage)
		for hidden, difference := range compareLabels(a, b) {
			for route := range routes {
				key := hypothesis{hidden, route}
				if scores[key] == nil {
					scores[key] = new([featureCount]int)
				}
				score, usageA, usageB := scores[key], a.usage[route], b.usage[route]
				for feature := range score {
					score[feature] += difference * cmp.Compare(usageA.getFeature(feature), usageB.getFeature(feature))
				}
			}
		}
	}
	return scores
}

// listFundedSessions returns the sessions before the meter's budget is spent, which also depends on how
// often it is online.
func listFundedSessions(r *run, m *meter) []*session {
	contributionCount := 0
	for index, s := range m.sessions {
		if taskPolicy := r.roundsByID[s.roundID].policy; taskPolicy != nil && contributionCount >= taskPolicy.CountTrainingUploads() {
			return m.sessions[:index]
		}
		if s.contribution != nil {
			contributionCount++
		}
	}
	return m.sessions
}

// checkIndependence verifies that a meter's requests, sizes and timing say nothing about its group, its
// slot, or whether it has readings.
func checkIndependence(r *run, finding *Finding) error {
	totals, pairCount := map[hypothesis]*scoreSums{}, 0
	for _, part := range r.parts {
		unpaired := map[int]*meter{} // by link
		for _, meterID := range part.listMeterIDs() {
			second := part.meters[meterID]
			linkIndex := second.sessions[0].LinkIndex
			first := unpaired[linkIndex]
			if first == nil {
				unpaired[linkIndex] = second
				continue
			}
			delete(unpaired, linkIndex)
			scores := scorePair(listFundedSessions(r, first), listFundedSessions(r, second))
			if len(scores) > 0 {
				pairCount++
			}
			for key, score := range scores {
				if totals[key] == nil {
					totals[key] = new(scoreSums)
				}
				for feature, value := range score {
					totals[key].sums[feature] += float64(value)
					totals[key].squares[feature] += float64(value * value)
				}
			}
		}
	}
	limit := math.Sqrt(2 * math.Log(2*float64(max(len(totals), 1)*featureCount)/falseAlarmRate))
	// z is at most the square root of the pair count, so fewer pairs could not show even a total leak.
	if float64(pairCount) > limit*limit {
		finding.addEvidence(pairCount)
	}
	for _, violation := range listDependences(totals, limit) {
		finding.addViolation("%s", violation)
	}
	return nil
}

func listDependences(totals map[hypothesis]*scoreSums, limit float64) []string {
	var dependences []string
	for key, total := range totals {
		for feature, sum := range total.sums {
			deviation := math.Sqrt(total.squares[feature])
			if math.Abs(sum) <= limit*deviation {
				continue
			}
			name := fmt.Sprintf("body byte %d", feature-numericFeatureCount)
			if feature < numericFeatureCount {
				name = featureNames[feature]
			}
			dependences = append(dependences, fmt.Sprintf("%s of %q depends on whether a meter has %s: z is %.1f, the limit is %.1f",
				name, key.route, key.label, sum/deviation, limit))
		}
	}
	slices.Sort(dependences)
	return dependences
}
