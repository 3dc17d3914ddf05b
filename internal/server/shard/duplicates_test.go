package shard_test

import (
	"slices"
	"testing"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

func TestMeterThatKeepsCheckingInTwiceIsSuspected(t *testing.T) {
	for name, test := range map[string]struct {
		roundGap    int
		isForged    bool
		isSuspected bool
	}{
		"a cloned gateway":            {1, false, true},
		"a clone that is often off":   {16, false, true},
		"two reboots, far apart":      {17, false, false},
		"check-ins without their key": {1, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			runUploadRound(t, func(r *uploadRound) {
				for range 2 {
					if faults := r.ListFaults(); faults != nil {
						t.Errorf("the faults are %v before a second round with a duplicate, expected none", faults)
					}
					for range test.roundGap {
						r.openCheckIn(r.round.ID + 3*policy.DrawIndexCount) // 3 s later
						_, err := r.checkIn(7)
						r.check(err)
					}
					_, second := r.newCheckIn(7)
					if test.isForged {
						second.Signature[0] ^= 1
					}
					for range 2 { // a retry is no further round
						if r.sendCheckIn(&second) == nil {
							t.Error("the second check-in was accepted")
						}
					}
				}
				var expected control.MeterFaults
				if test.isSuspected {
					expected = control.MeterFaults{{MeterID: 7, Kind: control.FaultDuplicateCheckIns, Round: r.round.ID}}
				}
				if actual := r.ListFaults(); !slices.Equal(actual, expected) {
					t.Errorf("the faults are %v, expected %v", actual, expected)
				}
			})
		})
	}
}
