package link

import (
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSegmentSharesCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		segment, start := NewSegment(1000), time.Now()
		// The slow link takes 100 bytes/s throughout. The other two get 450 each
		// until the download ends, and then the upload gets 900.
		slow := mustDial(t, New(Config{UplinkBytesPerS: 100, Segment: segment}), serveDiscard)
		upload := mustDial(t, New(Config{UplinkBytesPerS: 5000, Segment: segment}), serveDiscard)
		download := mustDial(t, New(Config{Segment: segment}), serveBytes(make([]byte, 9000)))
		var group sync.WaitGroup
		group.Go(func() {
			readBytes(t, download, 9000)
			assertElapsed(t, start, 20*time.Second, maxPieceTime)
		})
		group.Go(func() {
			writeZeros(t, upload, 18_000)
			assertElapsed(t, start, 30*time.Second, maxPieceTime)
		})
		writeZeros(t, slow, 4000)
		assertElapsed(t, start, 40*time.Second, maxPieceTime)
		group.Wait()
	})
}

func TestConnectionsShareLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := New(Config{UplinkBytesPerS: 1000}), time.Now()
		var group sync.WaitGroup
		for range 4 {
			c := mustDial(t, l, serveDiscard)
			group.Go(func() {
				writeZeros(t, c, 5000)
				assertElapsed(t, start, 20*time.Second, maxPieceTime)
			})
		}
		group.Wait()
	})
}

func TestCrowdedSegmentShowsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkCount, size = 200, 5000
		segment, start := NewSegment(20_000), time.Now()
		serveWithTimeout := func(c net.Conn) {
			for buffer := make([]byte, size); c.SetReadDeadline(time.Now().Add(maxPieceTime+time.Millisecond)) == nil; {
				if _, err := c.Read(buffer); err != nil {
					return
				}
			}
		}
		var group sync.WaitGroup
		for range linkCount {
			c := mustDial(t, New(Config{Segment: segment}), serveWithTimeout)
			group.Go(func() { writeZeros(t, c, size) })
		}
		group.Wait()
		assertElapsed(t, start, 50*time.Second, maxPieceTime)
	})
}

// computeFairRates is the textbook progressive filling of capacity.
func computeFairRates(capacity float64, flows []*flow) map[*flow]float64 {
	flows = slices.Clone(flows)
	slices.SortFunc(flows, func(a, b *flow) int { return int(min(a.rate, 1e9) - min(b.rate, 1e9)) })
	rates := map[*flow]float64{}
	for index, f := range flows {
		rates[f] = min(f.rate, capacity/float64(len(flows)-index))
		capacity -= rates[f]
	}
	return rates
}

func TestSegmentMatchesProgressiveFilling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 3000
		random, segment := rand.New(rand.NewPCG(1, 2)), NewSegment(capacity)
		var flows, active []*flow
		for range 30 {
			flows = append(flows, newFlow(float64(50*random.IntN(8)), segment))
		}
		expectedBytes := map[*flow]float64{}
		for range 5000 {
			f := flows[random.IntN(len(flows))]
			var servedBytes float64
			if index := slices.Index(active, f); index >= 0 {
				servedBytes, active = f.removeWaiter(), slices.Delete(active, index, index+1)
			} else {
				servedBytes, _ = f.addWaiter()
				active = append(active, f)
			}
			if !(math.Abs(servedBytes-expectedBytes[f]) < 1e-3) {
				t.Fatalf("flow of rate %g was served %g bytes, expected %g", f.rate, servedBytes, expectedBytes[f])
			}
			interval := time.Duration(random.IntN(1000)) * time.Millisecond
			time.Sleep(interval)
			for f, rate := range computeFairRates(capacity, active) {
				expectedBytes[f] += rate * interval.Seconds()
			}
		}
	})
}

// BenchmarkConcurrentUploads runs 40,000 uploads at once in real time, which
// takes 10 s if the emulation keeps up.
func BenchmarkConcurrentUploads(b *testing.B) {
	const segmentCount, linksPerSegment, recordCount, recordSize = 80, 500, 10, 16_000
	record := make([]byte, recordSize)
	for b.Loop() {
		var group sync.WaitGroup
		for range segmentCount {
			segment := NewSegment(linksPerSegment * recordCount * recordSize / 10)
			for index := range linksPerSegment {
				c := newConn(New(Config{UplinkBytesPerS: float64(20_000 + index), Segment: segment}), nullConn{})
				group.Go(func() {
					for range recordCount {
						if _, err := c.Write(record); err != nil {
							b.Error(err)
						}
					}
				})
			}
		}
		group.Wait()
	}
}
