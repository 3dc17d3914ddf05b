package overview

import (
	"strings"
	"testing"

	"blindcohort/internal/control"
)

func TestRevocationCommandOmitsSuspects(t *testing.T) {
	report := Report{Status: &control.Status{MeterFaults: control.MeterFaults{{MeterID: 5, Kind: control.FaultInvalidUpload}}}}
	for _, kind := range control.SuspicionKinds {
		report.MeterSuspicions = append(report.MeterSuspicions, control.MeterFault{MeterID: 77, Kind: kind})
	}
	if text := strings.Join(report.DescribeFaults(), "\n"); !strings.Contains(text, "authority revoke 5`") || strings.Contains(text, "77") {
		t.Errorf("the faults are described as %q, expected a command that revokes only meter 5", text)
	}
	text := strings.Join(report.DescribeSuspicions(), "\n")
	if strings.Count(text, ": 77") != len(control.SuspicionKinds) || strings.Contains(text, "authority revoke") {
		t.Errorf("the suspicions are described as %q, expected meter 77 once per kind and no command", text)
	}
}
