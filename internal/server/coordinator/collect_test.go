package coordinator

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

func TestFetchFromMajorityNeedsAgreement(t *testing.T) {
	const failing, silent, noMajority = -1, -2, 0
	for name, test := range map[string]struct {
		answers  []int // in order of arrival
		expected int
	}{
		"the first answer is outvoted":   {[]int{7, 8, 8}, 8},
		"the last answer is outvoted":    {[]int{8, 8, 7}, 8},
		"two of five are outvoted":       {[]int{7, 7, 8, 8, 8}, 8},
		"a silent replica costs no time": {[]int{8, silent, 8}, 8},
		"a failure is not an answer":     {[]int{failing, 8, 8}, 8},
		"all disagree":                   {[]int{7, 8, 9}, noMajority},
		"one answer and two failures":    {[]int{8, failing, silent}, noMajority},
		"two of five agree, three fail":  {[]int{8, 8, failing, failing, failing}, noMajority},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				members, startTime := make([]replica.Member, len(test.answers)), time.Now()
				for index := range members {
					members[index].ID = uint64(index)
				}
				descriptor, _, err := fetchFromQuorum(t.Context(), members, len(members)/2+1, func(_ context.Context, member replica.Member) (*control.Descriptor, error) {
					time.Sleep(time.Duration(member.ID) * time.Millisecond) // on the test's own clock
					switch answer := test.answers[member.ID]; answer {
					case failing:
						return nil, errors.New("connection refused")
					case silent:
						time.Sleep(pollTimeout)
						return nil, context.DeadlineExceeded
					default:
						return &control.Descriptor{Size: answer}, nil
					}
				})
				if test.expected == noMajority && err == nil {
					t.Errorf("the result is %+v, expected an error", descriptor)
				}
				if test.expected != noMajority && (err != nil || descriptor.Size != test.expected || time.Since(startTime) >= pollTimeout) {
					t.Errorf("the result is %+v with error %v after %v, expected %d at once", descriptor, err, time.Since(startTime), test.expected)
				}
				time.Sleep(2 * pollTimeout) // lets the slower requests end
			})
		})
	}
}
