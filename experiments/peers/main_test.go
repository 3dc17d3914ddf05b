//go:build amd64 || arm64

package main

import (
	"io"
	"strings"
	"testing"
)

func TestBenchmarkReportsEveryMetricAndGoal(t *testing.T) {
	if testing.Short() {
		t.Skip("runs three key generations and verifies a whole range")
	}
	var report strings.Builder
	small := options{repeatCount: 1, contributionCount: batchSize + 1, dimension: 64, paillierBits: 256, workerCount: 2}
	if err := runBenchmark(small, &report, io.Discard); err != nil {
		t.Fatal(err)
	}
	var labels []string
	for _, m := range reportedMetrics {
		labels = append(labels, string(m))
	}
	for _, g := range goals {
		labels = append(labels, g.label)
	}
	for _, label := range labels {
		_, cells, found := strings.Cut(report.String(), label)
		if !found || strings.Fields(cells)[0] == "-" {
			t.Errorf("report has no value for %q:\n%s", label, &report)
		}
	}
}

// fixedContender decrypts to fixed totals.
type fixedContender struct {
	contender
	totals []int32
}

func (c fixedContender) decryptTotals([]int) ([]int32, error) { return c.totals, nil }

func TestCheckTotalsRejectsInexactTotals(t *testing.T) {
	for _, totals := range [][]int32{{1, 3}, {1}, {1, 2, 0}} {
		if err := checkTotals(fixedContender{totals: totals}, nil, []int32{1, 2}); err == nil {
			t.Errorf("checkTotals accepted %v, expected [1 2]", totals)
		}
	}
}

func TestSeriesPrintsMedianAndRange(t *testing.T) {
	for expected, s := range map[string]series{"-": nil, "148": {148.1, 148.2}, "2.50 (0.0123-12345)": {0.01234, 2, 3, 12345}} {
		if actual := s.String(); actual != expected {
			t.Errorf("%v prints as %q, expected %q", []float64(s), actual, expected)
		}
	}
}
