package e2e_test

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// meterOnlyPackages handle readings, single updates, groups, noise or key shares.
var meterOnlyPackages = []string{
	"blindcohort/internal/crypto/counts/countkey",
	"blindcohort/internal/crypto/counts/prover",
	"blindcohort/internal/crypto/gaussian",
	"blindcohort/internal/crypto/lattice/encrypt",
	"blindcohort/internal/crypto/lattice/keyshare",
	"blindcohort/internal/crypto/lattice/validity/internal/proving",
	"blindcohort/internal/crypto/lattice/validity/prover",
	"blindcohort/internal/crypto/lattice/validity/validitytest",
	"blindcohort/internal/forecasting/evaluate",
	"blindcohort/internal/forecasting/features",
	"blindcohort/internal/forecasting/forecast",
	"blindcohort/internal/learning/update",
	"blindcohort/internal/meter",
	"blindcohort/internal/forecasting/readings",
	"blindcohort/internal/forecasting/synthetic",
	"blindcohort/learner",
}

func listDependencies(t *testing.T, pattern string) []string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", pattern).Output()
	if err != nil {
		t.Fatalf("go list -deps %s: %v", pattern, err)
	}
	return strings.Fields(string(output))
}

// testOnlyPattern matches the packages of the simulator, of fault injection and of test support.
var testOnlyPattern = regexp.MustCompile(`^blindcohort/.*(/simulate|/simulation|/tests/|/faultfs|/synthetic|/test[a-z]+$|test$)`)

func TestDeployedProgramsLinkOnlyTheirOwnCode(t *testing.T) {
	t.Parallel()
	for program, forbidden := range map[string][]string{
		"blindcohort-server": append(slices.Clone(meterOnlyPackages), "blindcohort/internal/authority"),
		"blindcohort-meter":  {"blindcohort/internal/authority", "blindcohort/internal/replica", "blindcohort/internal/server"},
	} {
		for _, dependency := range listDependencies(t, "blindcohort/cmd/"+program) {
			isForbidden := func(prefix string) bool { return dependency == prefix || strings.HasPrefix(dependency, prefix+"/") }
			if testOnlyPattern.MatchString(dependency) || slices.ContainsFunc(forbidden, isForbidden) {
				t.Errorf("%s links %s", program, dependency)
			}
		}
	}
}

func TestServersAndProtocolImportNoModel(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"internal/server/...", "internal/protocol/...", "internal/learning/...", "internal/meter", "learner"} {
		for _, dependency := range listDependencies(t, "blindcohort/"+pattern) {
			if strings.HasPrefix(dependency, "blindcohort/internal/forecasting/") {
				t.Errorf("%s imports %s", pattern, dependency)
			}
		}
	}
}

// A renamed package must not silently drop out of the check above.
func TestMeterOnlyPackagesExist(t *testing.T) {
	t.Parallel()
	dependencies := listDependencies(t, "blindcohort/internal/...")
	for _, name := range meterOnlyPackages {
		if !slices.Contains(dependencies, name) {
			t.Errorf("package %s does not exist", name)
		}
	}
}
