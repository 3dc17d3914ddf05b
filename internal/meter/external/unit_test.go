package external

import (
	"os"
	"regexp"
	"testing"
)

// A learner inherits the unit's restrictions, which `check-learner` in a shell does not have.
func TestMeterUnitPermitsOrdinaryLearners(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/systemd/blindcohort-meter.service")
	if err != nil {
		t.Fatal(err)
	}
	for pattern, affected := range map[string]string{
		`MemoryDenyWriteExecute=`:          "a JIT compiler",
		`SystemCallArchitectures=`:         "another instruction set",
		`(PrivateDevices|ProtectClock)=`:   "an accelerator", // the latter implies a list of allowed devices
		`ProtectHome=(yes|true|tmpfs)\s*$`: "a file under /home",
	} {
		if line := regexp.MustCompile(`(?m)^` + pattern).Find(unit); line != nil {
			t.Errorf("the unit has %s, which breaks a learner with %s", line, affected)
		}
	}
	for _, pattern := range []string{`RestrictAddressFamilies=.*AF_UNIX`, `SystemCallErrorNumber=EPERM`} {
		if !regexp.MustCompile(`(?m)^` + pattern).Match(unit) {
			t.Errorf("the unit has no line that matches %s", pattern)
		}
	}
}
