package report

import (
	"math"
	"testing"
)

func TestMeasureAgreementMatchesDefinitions(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		slots, groups []int
		expected      Agreement
	}{
		"renumbered":  {[]int{5, 5, 2, 2}, []int{0, 0, 1, 1}, Agreement{1, 1}},
		"one meter":   {[]int{0}, []int{3}, Agreement{1, 1}},
		"one slot":    {[]int{0, 0, 0, 0}, []int{0, 0, 0, 1}, Agreement{0.75, 0}},
		"split group": {[]int{0, 0, 1, 2}, []int{0, 0, 1, 1}, Agreement{1, 4.0 / 7}},
		"crossed":     {[]int{0, 1, 0, 1}, []int{0, 0, 1, 1}, Agreement{0.5, -0.5}},
	} {
		actual := MeasureAgreement(test.slots, test.groups)
		if actual.Purity != test.expected.Purity || !(math.Abs(actual.AdjustedRandIndex-test.expected.AdjustedRandIndex) < 1e-12) {
			t.Errorf("%s: agreement is %+v, expected %+v", name, *actual, test.expected)
		}
	}
}
