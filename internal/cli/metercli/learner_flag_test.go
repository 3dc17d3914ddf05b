package metercli

import "testing"

func TestOnlyAChildProcessAcceptsAMissingLearner(t *testing.T) {
	for flag, expected := range map[string]bool{"--rounds=1": false, "--" + workerFlag + "=true": true, "--" + spoolerFlag + "=true": true} {
		if err := NewCommand().ParseFlags([]string{flag, "--learner", "no-such-program"}); (err == nil) != expected {
			t.Errorf("the error with %s is %v, expected success: %t", flag, err, expected)
		}
	}
}
