package synthetic

import "math"

// stream is a SplitMix64 generator. Deriving one stream per purpose and day makes every day's values
// independent of the order in which days are generated. It is not cryptographic.
type stream uint64

// domain separates the streams of one home.
type domain uint64

const (
	domainWeather domain = iota
	domainProfile
	domainRoutine
	domainAppliances
	domainLoad
	domainLevel
	domainAbsence
	domainHeating
	domainCharging
	domainCloud
	domainGaps
	domainOutliers
)

func newStream(seed uint64, meterID uint32) stream {
	s := stream(seed)
	s = stream(s.drawBits() ^ uint64(meterID))
	return stream(s.drawBits())
}

// derive returns the independent stream for a purpose and an index, such as a day.
func (s stream) derive(purpose domain, index int) stream {
	s ^= stream(uint64(purpose)<<32 | uint64(uint32(index)))
	return stream(s.drawBits())
}

func (s *stream) drawBits() uint64 {
	*s += 0x9e3779b97f4a7c15
	z := uint64(*s)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// drawUniform returns a value in [low, high).
func (s *stream) drawUniform(low, high float32) float32 {
	return low + (high-low)*float32(int32(s.drawBits()>>40))/(1<<24)
}

// drawIndex returns a value in [0, count).
func (s *stream) drawIndex(count int) int {
	return int((s.drawBits() >> 32) * uint64(count) >> 32)
}

func (s *stream) drawBool(probability float32) bool {
	return s.drawUniform(0, 1) < probability
}

func (s *stream) drawNormal(mean, sigma float32) float32 {
	return mean + sigma*normalQuantiles[s.drawBits()%quantileCount]
}

func (s *stream) drawLogNormal(median, sigma float32) float32 {
	return median * float32(math.Exp(float64(s.drawNormal(0, sigma))))
}

func (s *stream) drawExponential(mean float64) float64 {
	return -mean * math.Log(1-float64(s.drawBits()>>11)/(1<<53))
}

// quantileCount is the size of the inverse-CDF tables. A table lookup costs 10 random bits, so one
// 64-bit draw supplies all the noise of an hour.
const quantileCount = 1024

var (
	normalQuantiles = tabulateQuantiles(func(z float64) float64 { return z })
	// The following are lognormal factors with mean 1.
	narrowFactors = tabulateLogNormal(0.18)
	wideFactors   = tabulateLogNormal(0.55)
)

// tabulateQuantiles applies transform to evenly spaced quantiles of the standard normal distribution.
func tabulateQuantiles(transform func(z float64) float64) *[quantileCount]float32 {
	var table [quantileCount]float32
	for i := range table {
		table[i] = float32(transform(math.Sqrt2 * math.Erfinv((2*float64(i)+1)/quantileCount-1)))
	}
	return &table
}

func tabulateLogNormal(sigma float64) *[quantileCount]float32 {
	return tabulateQuantiles(func(z float64) float64 { return math.Exp(sigma*z - sigma*sigma/2) })
}
