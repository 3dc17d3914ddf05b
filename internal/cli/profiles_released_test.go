package cli

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"blindcohort/internal/tests/releasedtest"
)

// The floating-point results may differ between architectures, and later releases add fields.
func TestReleasedProfilesGiveTheReleasedOutput(t *testing.T) {
	release, numberPattern := releasedtest.Fifth, regexp.MustCompile(`-?\d+(\.\d+)?(e-?\d+)?`)
	addedFieldPattern := regexp.MustCompile(`"measured_(day_count|periods)":.*`)
	for name, commandLine := range map[string]string{
		"groups.json": "groups --json", "quality.json": "quality --json", "forecast.csv": "forecast --date 2027-01-11 --weather " + release.GetPath("measurement/weather.csv"),
	} {
		output, warnings, err := executeCommandLine(commandLine + " --backup " + release.GetPath("measurement/profiles.backup"))
		releasedtest.Check(t, err)
		actual := numberPattern.FindAllString(addedFieldPattern.ReplaceAllString(output, ""), -1)
		expected := numberPattern.FindAllString(string(release.ReadFile(t, "measurement/"+name)), -1)
		if len(actual) != len(expected) || !strings.Contains(warnings, "an earlier release started this measurement") {
			t.Fatalf("%s has %d numbers and the warnings %q, expected %d and one about the release", name, len(actual), warnings, len(expected))
		}
		for index := range expected {
			actualValue, _ := strconv.ParseFloat(actual[index], 64)
			if expectedValue, _ := strconv.ParseFloat(expected[index], 64); math.Abs(actualValue-expectedValue) > 1e-6+1e-4*math.Abs(expectedValue) {
				t.Errorf("number %d of %s is %v, expected %v", index, name, actualValue, expectedValue)
			}
		}
	}
}
