package cli

import (
	"strings"
	"testing"

	"blindcohort/internal/simulate/scenario"
)

func TestDemoScenariosAreValid(t *testing.T) {
	for _, text := range []string{shortDemoScenario, fullDemoScenario} {
		if _, err := scenario.Parse([]byte(text)); err != nil {
			t.Error(err)
		}
	}
}

func TestProgressBarRedrawsOnlyChangesAndOnlyOnATerminal(t *testing.T) {
	var terminal, pipe strings.Builder
	for _, bar := range []*progressBar{{output: &terminal}, newProgressBar(&pipe)} {
		bar.drawProgress(0.5, "upload")
		bar.drawProgress(0.501, "upload")
		bar.erase()
	}
	if expected := clearLine + "[###############               ]  50% upload" + clearLine; terminal.String() != expected || pipe.Len() > 0 {
		t.Errorf("the terminal has %q and the pipe %q, expected %q and nothing", &terminal, &pipe, expected)
	}
}
