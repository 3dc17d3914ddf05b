package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestCheckLearner(t *testing.T) {
	s := newHomeSession(t)
	s.expectSuccess(referencePlanCommand + "--model-name own --parameter-count 2 -o policy.toml")
	s.requireNoError(os.WriteFile("response.json", []byte(`{"slot_index": 0, "gradient": [0.3, 0.4], "loss": 0.25}`), 0o600))
	for flags, expected := range map[string]string{
		"--learner 'cat response.json' --training-time 5m": "slot 0, with a loss of 0.25 and a gradient norm of 0.5",
		"--learner 'cat missing.json' --training-time 5m":  "(exit status 1): cat: missing.json",
		"--learner 'sleep 1000' --training-time 1s":        "--training-time is 1s",
		"--learner missing-program":                        "executable file not found",
	} {
		if output, _, err := executeCommandLine("check-learner policy.toml --readings home.csv " + flags); !strings.Contains(fmt.Sprint(output, err), expected) {
			t.Errorf("%s: printed %q with error %v, expected %q", flags, output, err, expected)
		}
	}
}
