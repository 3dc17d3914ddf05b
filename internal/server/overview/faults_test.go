package overview

import (
	"strings"
	"testing"

	"blindcohort/internal/protocol/control"
)

// A breached replica can list any meter.
func TestNoListedMeterGetsARevocationCommand(t *testing.T) {
	report := Report{Status: &control.Status{MeterFaults: control.MeterFaults{{MeterID: 5, Kind: control.FaultInvalidUpload}}}}
	for _, kind := range control.SuspicionKinds {
		report.MeterSuspicions = append(report.MeterSuspicions, control.MeterFault{MeterID: 77, Kind: kind})
	}
	if text := strings.Join(report.DescribeFaults(), "\n"); !strings.Contains(text, ": 5\n") || !strings.Contains(text, "may be honest") ||
		strings.Contains(text, "authority revoke") || strings.Contains(text, "77") {
		t.Errorf("the faults are described as %q, expected only meter 5, a warning and no command", text)
	}
	text := strings.Join(report.DescribeSuspicions(), "\n")
	if strings.Count(text, ": 77") != len(control.SuspicionKinds) || strings.Contains(text, "authority revoke") {
		t.Errorf("the suspicions are described as %q, expected meter 77 once per kind and no command", text)
	}
}
