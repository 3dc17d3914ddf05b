package evaluate

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/models/modelstest"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol/privacy"
)

const trainingDayCount, testDayCount = 60, 7

var fleet = synthetic.NewFleet(7, 1, trainingDayCount+testDayCount)

func generateHome(index int) TestHome {
	profile := fleet.DrawProfile(uint32(index))
	home := fleet.Generate(synthetic.Home{MeterID: uint32(index), Profile: profile}, 0, fleet.GetDayCount())
	return TestHome{Home: home, FirstDayIndex: trainingDayCount, Group: int(profile)}
}

func newRound(participantCount int) Round {
	participants := make([]Participant, participantCount)
	for index := range participants {
		test := generateHome(index)
		participants[index] = Participant{Home: sliceDays(test.Home, 0, trainingDayCount), Group: test.Group, Seed: uint64(index)}
	}
	return Round{ParticipantCount: participantCount, GetParticipant: func(index int) Participant { return participants[index] }, Weather: fleet.GetWeather()}
}

func scoreUnseenHomes(t *testing.T, set *models.Set, useTrueGroups bool) float64 {
	t.Helper()
	result, err := ScoreHomes(t.Context(), Scoring{
		Models: set, Weather: fleet.GetWeather(), UseTrueGroups: useTrueGroups,
		HomeCount: 200, GetHome: func(index int) TestHome { return generateHome(1_000_000 + index) },
	})
	if err != nil {
		t.Fatal(err)
	}
	return result.ComputeMAE()
}

// The same noised contributions go through Train and through encryption, summation and threshold
// decryption. Both paths must publish the same bytes in every round.
func TestTrainMatchesEncryptedPath(t *testing.T) {
	const meterCount = 300
	r, _ := models.NewRecipe(2, 3, 1000)
	r.SharedRoundCount = 1
	spec := latticetest.NewSpec(r.SlotCount, r.GetDimension(), meterCount)
	spec.NoiseMultiplier = 2
	parameters := latticetest.Derive(t, spec)
	committee := latticetest.NewCommittee(t, parameters)
	round := newRound(meterCount)
	round.Noise = parameters
	getParticipant := round.GetParticipant
	round.GetParticipant = func(index int) Participant {
		participant := getParticipant(index)
		participant.Group = min(index/10, 1) // slot 0 is refused in the group phase
		return participant
	}

	var mutex sync.Mutex
	sum, state, releaseCount := parameters.NewSum(), modelstest.NewUntrainedState(r, NewSeed(1)), 0
	_, err := Train(t.Context(), Training{
		Recipe: r, Seed: NewSeed(1), UseTrueGroups: true,
		GetRound: func(uint32) (Round, error) { return round, nil },
		addNoise: func(slot, weight int, values []int32) ([][]int32, []int32, error) {
			upload := committee.Encrypt(t, encrypt.Contribution{Slot: slot, Weight: weight, Values: values})
			mutex.Lock()
			defer mutex.Unlock()
			return upload.Noised.Values, upload.Noised.Counts, sum.Add(upload.Ciphertext)
		},
		OnRound: func(number uint32, _ []optimizer.SlotMetrics, published *models.Set) {
			gate, values := committee.Decrypt(t, sum, meterCount)
			totals := make([]optimizer.Total, r.SlotCount)
			for slot := range totals {
				if totals[slot] = (optimizer.Total{Values: values[slot], Count: gate.Counts[slot]}); gate.Passed[slot] {
					releaseCount++
				}
			}
			state.Apply(number, totals, optimizer.NewMechanism(parameters, meterCount))
			decrypted, err := models.Decode(r, state.EncodeModels())
			if err != nil || !reflect.DeepEqual(decrypted, published) {
				t.Errorf("round %d: the models differ, error %v", number, err)
			}
			sum = parameters.NewSum()
		},
	})
	if err != nil || releaseCount != r.RoundCount {
		t.Errorf("%d totals were released, expected one per round; error %v", releaseCount, err)
	}
}

func TestSummedNoiseHasVarianceOfAllContributors(t *testing.T) {
	const contributorCount = 40_000
	parameters := latticetest.Derive(t, latticetest.NewSpec(2, 4000, contributorCount))
	clipNorm := int64(parameters.GetClipNorm())
	sums := []slotSum{{values: make([]int32, 4000), count: 999 * clipNorm}, {values: make([]int32, 4000), count: clipNorm}}
	totals := Training{}.releaseTotals(Round{ParticipantCount: 1000, ContributorCount: contributorCount, Noise: parameters}, sums, rand.New(rand.NewPCG(1, 2)))
	var variance float64
	for _, value := range totals[0].Values {
		variance += float64(value) * float64(value) / 4000
	}
	if ratio := variance / (contributorCount * (math.Pow(parameters.GetNoiseSigma(), 2) + parameters.GetRoundingVariance())); math.Abs(ratio-1) > 0.1 {
		t.Errorf("the variance is %v times the expected one", ratio)
	}
	if size := totals[0].Count / clipNorm; size < 39_800 || size > 40_100 || totals[1].Values != nil {
		t.Errorf("slot 0 has size %d, expected about 39960; or the slot of 40 meters was released", size)
	}
}

func TestShortPrivateRunLearnsGroups(t *testing.T) {
	const meterCount, roundCount = 3500, 12
	r, _ := models.NewRecipe(8, roundCount, 0)
	round := newRound(500)
	round.ContributorCount = meterCount
	round.Noise = latticetest.Derive(t, lattice.Spec{
		SlotCount: r.SlotCount, Dimension: r.GetDimension(), MaxRosterSize: meterCount, RosterSize: meterCount,
		NoiseMultiplier: privacy.ComputeNoiseMultiplier(4, 1e-7, roundCount), MinUploadFraction: 0.7,
	})
	var maes []float64
	releasedCount := 0
	_, err := Train(t.Context(), Training{
		Recipe:   r,
		GetRound: func(uint32) (Round, error) { return round, nil },
		OnRound: func(number uint32, metrics []optimizer.SlotMetrics, published *models.Set) {
			if number == 1 || int(number) == r.SharedRoundCount || number == roundCount {
				maes = append(maes, scoreUnseenHomes(t, published, false))
			}
			for _, slot := range metrics {
				if number == roundCount && slot.Released {
					releasedCount++
				}
			}
		},
	})
	if err != nil || maes[1] >= maes[0] || maes[2] >= 0.98*maes[1] || releasedCount < 3 {
		t.Errorf("MAE after the first, the last shared and the last round is %v; %d slots were released; error %v", maes, releasedCount, err)
	}
}

func TestOracleBeatsSharedModel(t *testing.T) {
	round := newRound(200)
	maes := map[int]float64{}
	for _, slotCount := range []int{1, synthetic.ProfileCount} {
		r, _ := models.NewRecipe(slotCount, 15, 0)
		set, err := Train(t.Context(), Training{Recipe: r, UseTrueGroups: true, GetRound: func(uint32) (Round, error) { return round, nil }})
		if err != nil {
			t.Fatal(err)
		}
		maes[slotCount] = scoreUnseenHomes(t, set, true)
	}
	if maes[synthetic.ProfileCount] >= maes[1] {
		t.Errorf("MAE by slot count is %v", maes)
	}
}

func TestTrainStopsWhenCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	r, _ := models.NewRecipe(1, 1, 0)
	if _, err := Train(ctx, Training{Recipe: r, GetRound: func(uint32) (Round, error) { return newRound(1), nil }}); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
}

func TestTrainingsThatShareSamplesEqualSeparateOnes(t *testing.T) {
	round := newRound(20)
	var trainings []Training
	for _, slotCount := range []int{1, 3} {
		r, _ := models.NewRecipe(slotCount, 3, 1000)
		r.SharedRoundCount = min(r.SharedRoundCount, 1)
		trainings = append(trainings, Training{Recipe: r, UseTrueGroups: slotCount > 1, GetRound: func(uint32) (Round, error) { return round, nil }})
	}
	runs, err := trainTogether(t.Context(), trainings...)
	if err != nil {
		t.Fatal(err)
	}
	for index, training := range trainings {
		if expected, err := Train(t.Context(), training); err != nil || !reflect.DeepEqual(runs[index].published, expected) {
			t.Errorf("the models of %d slots differ from those of a separate training, whose error is %v", training.Recipe.SlotCount, err)
		}
	}
}
