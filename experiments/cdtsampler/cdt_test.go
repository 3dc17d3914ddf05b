// Package cdtsampler measures the design that lost to the alias table of package gaussian: a
// constant-time scan of a cumulative distribution table (CDT). See journal/gaussian-sampler.md.
// The table comes from float64, so it is fit for timing only.
package cdtsampler

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"testing"

	"blindcohort/internal/crypto/keystream"
)

const chunkLength = keystream.MaxReadSize / 16

// newTable returns P(|x| > i) as 64-bit fractions, for i up to 10.6 sigma.
func newTable(sigma float64) []uint64 {
	table, tail := make([]uint64, int(10.6*sigma)), 0.0
	for index := len(table) - 1; index >= 0; index-- {
		tail += 2 * math.Exp(-math.Pow(float64(index+1)/sigma, 2)/2) / (sigma * math.Sqrt(2*math.Pi))
		table[index] = uint64(math.Ldexp(tail, 64))
	}
	return table
}

// fillChunk compares a 127-bit uniform integer with every entry. The low words of the entries
// repeat the high words, which costs the same as the true ones.
func fillChunk(samples *[chunkLength]int32, table []uint64, stream *keystream.Stream) {
	random := stream.Next(keystream.MaxReadSize)
	for index := range samples {
		low, high := binary.LittleEndian.Uint64(random[16*index:]), binary.LittleEndian.Uint64(random[16*index+8:])
		var magnitude uint64
		for _, entry := range table {
			_, borrow := bits.Sub64(low, entry, 0)
			_, borrow = bits.Sub64(high, entry, borrow)
			magnitude += borrow
		}
		sign := -int32(low & 1)
		samples[index] = int32(magnitude) ^ sign - sign
	}
}

func TestVariance(t *testing.T) {
	const sigma, chunkCount = 12.1, 200
	table, stream := newTable(sigma), keystream.New([32]byte{})
	var samples [chunkLength]int32
	var variance float64
	for range chunkCount {
		fillChunk(&samples, table, stream)
		for _, sample := range samples {
			variance += float64(sample*sample) / (chunkCount * chunkLength)
		}
	}
	if math.Abs(variance/(sigma*sigma)-1) > 0.03 {
		t.Errorf("variance is %g, expected %g", variance, sigma*sigma)
	}
}

func BenchmarkFill(b *testing.B) {
	for _, sigma := range []float64{3.2, 12.1, 38, 139} {
		b.Run(fmt.Sprint(sigma), func(b *testing.B) {
			table, stream := newTable(sigma), keystream.NewRandom()
			var samples [chunkLength]int32
			for b.Loop() {
				fillChunk(&samples, table, stream)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/chunkLength, "ns/sample")
		})
	}
}
