package policy_test

import (
	"strings"
	"testing"

	"blindcohort/internal/protocol/policy"
)

func TestHostNameLengthIsLimited(t *testing.T) {
	for length, isValid := range map[int]bool{0: false, 1: true, 253: true, 254: false} {
		if err := policy.CheckAddress(strings.Repeat("a", length) + ":7400"); (err == nil) != isValid {
			t.Errorf("a host name of %d bytes gives the error %v, expected validity %v", length, err, isValid)
		}
	}
}
