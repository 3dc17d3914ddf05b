//go:build amd64 || arm64

package main

import (
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"blindcohort/internal/crypto/lattice"
)

// reportedMetrics are the lines of the first table, in order.
var reportedMetrics = []metric{
	encryptTime, noiseTime, hashTime, meterTime, prepareTime, uploadSize, proveTime, proofSize,
	addTime, verifyTime, batchHashTime, combineTime,
	decryptTime, receiveTime, voteCheckTime, sumCheckTime, gateTime, rangeTime,
	dealTime, dealSize,
}

// Indexes of the contenders within a repeat.
const (
	latticeIndex = iota
	bgvIndex
	paillierIndex
)

// goal is a least ratio of the best of some peers to the lattice scheme.
type goal struct {
	label                     string
	peerIndexes               []int
	peerMetric, latticeMetric metric
	minRatio                  float64
}

var goals = []goal{
	{"Encryption with noise, better peer", []int{bgvIndex, paillierIndex}, encryptTime, encryptTime, 2},
	{"The same with the header hash", []int{bgvIndex, paillierIndex}, encryptTime, meterTime, 2},
	{"Decode and add, better peer", []int{bgvIndex, paillierIndex}, addTime, addTime, 4},
	{"Upload, Lattigo BGV", []int{bgvIndex}, uploadSize, uploadSize, 3},
	{"Upload, Paillier", []int{paillierIndex}, uploadSize, uploadSize, 1},
}

// computeRatio returns the ratio within one repeat, or false if none of the peers ran.
func (g goal) computeRatio(recorders []*recorder) (float64, bool) {
	best := math.Inf(1)
	for _, peerIndex := range g.peerIndexes {
		if peerIndex < len(recorders) {
			value, _ := recorders[peerIndex].getMean(g.peerMetric)
			best = min(best, value)
		}
	}
	own, _ := recorders[latticeIndex].getMean(g.latticeMetric)
	return best / own, !math.IsInf(best, 1)
}

// series is one value per repeat, sorted.
type series []float64

func collectSeries(repeats [][]*recorder, getValue func([]*recorder) (float64, bool)) (s series) {
	for _, recorders := range repeats {
		if value, ok := getValue(recorders); ok {
			s = append(s, value)
		}
	}
	slices.Sort(s)
	return s
}

func (s series) getMedian() float64 { return (s[(len(s)-1)/2] + s[len(s)/2]) / 2 }

// String returns the median, and the range if it is visible at this precision.
func (s series) String() string {
	if len(s) == 0 {
		return "-"
	}
	median, minimum, maximum := formatValue(s.getMedian()), formatValue(s[0]), formatValue(s[len(s)-1])
	if minimum == maximum {
		return median
	}
	return fmt.Sprintf("%s (%s-%s)", median, minimum, maximum)
}

// formatValue prints at least three significant digits.
func formatValue(value float64) string {
	decimalCount := 2 - int(math.Floor(math.Log10(max(value, 1e-6))))
	return strconv.FormatFloat(value, 'f', max(decimalCount, 0), 64)
}

func writeReport(output io.Writer, w *workload, repeats [][]*recorder) error {
	var report strings.Builder
	fmt.Fprintf(&report, "%s %s/%s. Median (range) of %d repeats; times are means per operation on one core.\n",
		runtime.Version(), runtime.GOOS, runtime.GOARCH, len(repeats))
	fmt.Fprintf(&report, "%d contributions of %d x %d values per repeat. Totals sized for %d meters: magnitude up to %d.\n",
		w.contributionCount, slotCount, w.dimension, rosterSize, w.totalBound)
	fmt.Fprintf(&report, "BGV packs %d values per coefficient. A range has %d meters; a key holder checks %d attestations.\n",
		w.bgvScheme.ValuesPerCoefficient(), rangeSize, voteCount)
	fmt.Fprintf(&report, "Every total was exact, with %d of %d key holders missing.\n", missingHolderCount, lattice.CommitteeSize)
	report.WriteString("The lattice scheme's first line includes its noise; the peers get the same noised values at no cost.\n")
	report.WriteString("The peers prove nothing, so the goals leave out the upload proof. The lattice deals include theirs.\n\n")

	for _, r := range repeats[0] {
		report.WriteString("\t" + r.name)
	}
	for _, m := range reportedMetrics {
		fmt.Fprintf(&report, "\n%s", m)
		for index := range repeats[0] {
			fmt.Fprintf(&report, "\t%v", collectSeries(repeats, func(recorders []*recorder) (float64, bool) { return recorders[index].getMean(m) }))
		}
	}

	report.WriteString("\n\nPeer over lattice\tRatio\tGoal\tResult\n")
	for _, g := range goals {
		ratios := collectSeries(repeats, g.computeRatio)
		if len(ratios) == 0 {
			continue
		}
		verdict := "met"
		if ratios.getMedian() < g.minRatio {
			verdict = "MISSED"
		}
		fmt.Fprintf(&report, "%s\t%v\t%g\t%s\n", g.label, ratios, g.minRatio, verdict)
	}

	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	if _, err := io.WriteString(table, report.String()); err != nil {
		return err
	}
	return table.Flush()
}
