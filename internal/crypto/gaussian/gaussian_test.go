package gaussian

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"

	"blindcohort/internal/crypto/keystream"
)

var tableSigmas = []float64{1, 1.5, 3.2, 4.6, 6.4, 12, 12.1, 16, 24}

// computeReferenceDensity returns exp(-x^2 / (2 sigma^2)) as the reciprocal of a long Taylor series,
// independently of the recurrence in computeWeights.
func computeReferenceDensity(x int, sigma float64) *big.Float {
	exponent := newFloat(float64(x))
	exponent.Quo(exponent, newFloat(sigma)).Mul(exponent, exponent).Quo(exponent, newFloat(2))
	sum, term := newFloat(1), newFloat(1)
	for order := 1.0; order < 500; order++ {
		sum.Add(sum, term.Quo(term.Mul(term, exponent), newFloat(order)))
	}
	return sum.Quo(newFloat(1), sum)
}

func TestTableIsWithinStatisticalDistanceBound(t *testing.T) {
	for _, sigma := range tableSigmas {
		entries := NewSampler(sigma).leading.entries
		actual, ideal, idealTotal := make([]*big.Float, 400), make([]*big.Float, 400), newFloat(0)
		for magnitude := range ideal {
			actual[magnitude], ideal[magnitude] = newFloat(0), newFloat(0)
			if float64(magnitude) < 16*sigma {
				ideal[magnitude].Mul(computeReferenceDensity(magnitude, sigma), newFloat(float64(min(magnitude+1, 2))))
			}
			idealTotal.Add(idealTotal, ideal[magnitude])
		}
		for index, entry := range entries {
			threshold := newFloat(0).SetUint64(entry.low)
			threshold.Add(threshold, newFloat(float64(entry.high&0xffff)*0x1p64)).Mul(threshold, newFloat(0x1p-80))
			actual[index].Add(actual[index], threshold)
			alias := actual[entry.high>>16]
			alias.Add(alias, newFloat(1)).Sub(alias, threshold)
		}
		var distance float64
		for magnitude, probability := range actual {
			probability.Quo(probability, newFloat(float64(len(entries))))
			difference, _ := probability.Sub(probability, newFloat(0).Quo(ideal[magnitude], idealTotal)).Float64()
			distance += math.Abs(difference) / 2
		}
		t.Logf("sigma %g: %d entries, distance 2^%.1f", sigma, len(entries), math.Log2(distance))
		if distance > 0x1p-79 {
			t.Errorf("sigma %g: statistical distance is 2^%.1f, expected at most 2^-79", sigma, math.Log2(distance))
		}
	}
}

// Random input practically never reaches the low bytes of a threshold, so this test constructs
// inputs that differ from each threshold by one in each byte.
func TestThresholdComparisonIsExactInEveryByte(t *testing.T) {
	for _, sigma := range tableSigmas {
		table := NewSampler(sigma).leading
		for index, entry := range table.entries {
			random, expected := make([]byte, blockRandomSize), make([]int32, blockLength)
			for column := range blockLength {
				changedRow, change := column%thresholdSize, byte(column/thresholdSize%3)-1
				random[column] = byte(index + column*len(table.entries))
				expected[column] = int32(entry.high >> 16)
				for row := range thresholdSize {
					threshold := table.groups[index/groupLength][row][index%groupLength]
					uniform := threshold
					if row == changedRow {
						uniform += change
					}
					if uniform < threshold {
						expected[column] = int32(index)
					}
					random[(2+row)*blockLength+column] = uniform
				}
			}
			optimized, portable := make([]int32, blockLength), make([]int32, blockLength)
			table.sampleBlocks(optimized, random)
			table.sampleBlocksPortable(portable, random)
			if !slices.Equal(optimized, expected) || !slices.Equal(portable, expected) {
				t.Fatalf("sigma %g, entry %d: optimized %d, portable %d, expected %d", sigma, index, optimized, portable, expected)
			}
		}
	}
}

func TestOptimizedMatchesPortable(t *testing.T) {
	stream := keystream.New([32]byte{1})
	for _, sigma := range tableSigmas {
		table := NewSampler(sigma).leading
		for range 200 {
			random := stream.Next(chunkLength / blockLength * blockRandomSize)
			var optimized, portable [chunkLength]int32
			table.sampleBlocks(optimized[:], random)
			table.sampleBlocksPortable(portable[:], random)
			if optimized != portable {
				t.Fatalf("sigma %g: optimized %d, portable %d", sigma, optimized, portable)
			}
		}
	}
}

// requireChiSquareFit fails if the chi-square statistic is more than 5 sigmas from its mean.
func requireChiSquareFit(t *testing.T, actual, expected map[int64]float64) {
	t.Helper()
	var statistic, binCount float64
	for bin, expectedCount := range expected {
		if expectedCount >= 20 {
			statistic += (actual[bin] - expectedCount) * (actual[bin] - expectedCount) / expectedCount
			binCount++
		}
	}
	if math.Abs(statistic-binCount) > 5*math.Sqrt(2*binCount) {
		t.Errorf("chi-square statistic is %.1f over %g bins", statistic, binCount)
	}
}

func TestSamplesFitDistribution(t *testing.T) {
	const sampleCount = 300_001
	for _, sigma := range []float64{1, 3.2, 12.1, 24, 24.01, 38.5, 139, 1000, 3.8e8, 0x1.6p48, MaxSigma} {
		t.Run(fmt.Sprint(sigma), func(t *testing.T) {
			t.Parallel()
			samples := make([]int64, sampleCount)
			Fill(NewSampler(sigma), keystream.New([32]byte{2}), samples)

			// Narrow distributions get one bin per integer. Wide ones get bins of at most sigma/256,
			// and their low bits must be uniform.
			shift := max(0, math.Ilogb(sigma)-9)
			actual, expected := map[int64]float64{}, map[int64]float64{}
			actualLow, expectedLow := map[int64]float64{}, map[int64]float64{}
			var variance, correlation float64
			for index, sample := range samples {
				actual[sample>>shift]++
				actualLow[sample&1023]++
				expectedLow[int64(index)&1023]++
				variance += math.Pow(float64(sample)/sigma, 2) / sampleCount
				correlation += float64(sample) / sigma * float64(samples[(index+1)%sampleCount]) / sigma / sampleCount
			}
			binWidth := math.Ldexp(1, shift)
			for bin := int64(-6000); bin <= 6000; bin++ {
				center := (float64(bin)*binWidth + (binWidth-1)/2) / sigma
				expected[bin] = sampleCount * binWidth * math.Exp(-center*center/2) / (sigma * math.Sqrt(2*math.Pi))
			}
			requireChiSquareFit(t, actual, expected)
			if sigma >= 1000 {
				requireChiSquareFit(t, actualLow, expectedLow)
			}
			if tolerance := 5 * math.Sqrt(2.0/sampleCount); math.Abs(variance-1) > tolerance || math.Abs(correlation) > tolerance {
				t.Errorf("relative variance is %g and serial correlation is %g, expected 1 and 0", variance, correlation)
			}
		})
	}
}

func TestNewSamplerPanicsOutsideRange(t *testing.T) {
	for _, sigma := range []float64{0, 0.99, -3, 2 * MaxSigma, math.NaN(), math.Inf(1)} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("NewSampler(%g) did not panic", sigma)
				}
			}()
			NewSampler(sigma)
		}()
	}
}

func BenchmarkFill(b *testing.B) {
	for _, sigma := range []float64{3.2, 4.6, 12, 12.1, 38, 139, 0x1p48} {
		b.Run(fmt.Sprint(sigma), func(b *testing.B) {
			sampler, stream, samples := NewSampler(sigma), keystream.NewRandom(), make([]int64, 32768)
			for b.Loop() {
				Fill(sampler, stream, samples)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(len(samples)), "ns/sample")
		})
	}
}
