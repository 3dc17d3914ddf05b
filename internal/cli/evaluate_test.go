package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"blindcohort/internal/learning/evaluate"
	"blindcohort/internal/readings"
	"blindcohort/internal/synthetic"
)

func executeEvaluate(flags string) (string, error) {
	var output bytes.Buffer
	root := NewRootCommand()
	root.SetOut(&output)
	root.SetArgs(strings.Fields("evaluate " + flags))
	err := root.Execute()
	return output.String(), err
}

func TestEvaluateWritesBothReports(t *testing.T) {
	s := newOfflineSession(t)
	fleet := synthetic.NewFleet(1, 1, 20)
	var homes []*readings.Hourly
	for meterID := range uint32(6) {
		homes = append(homes, fleet.Generate(synthetic.Home{MeterID: meterID}, 0, fleet.DayCount()))
	}
	var file bytes.Buffer
	s.requireNoError(synthetic.WriteCSV(&file, 60, homes...))
	s.requireNoError(os.WriteFile("pilot.csv", file.Bytes(), 0o600))

	output, err := executeEvaluate("--readings pilot.csv --report out.json --round-count 3 --epsilon 2")
	if err != nil || !strings.Contains(output, "clustered_private") {
		t.Fatalf("output is %q, error %v", output, err)
	}
	files := s.readAllFiles()
	var report evaluate.Report
	s.requireNoError(json.Unmarshal([]byte(files["out.json"]), &report))
	if report.Epsilon != 2 || report.NoiseScaling == "" || report.Methods[evaluate.MethodClusteredPrivate].HourCount != 6*5*24 {
		t.Errorf("report is %+v", report)
	}
	if count := strings.Count(files["out.html"], "<svg"); count != 2 {
		t.Errorf("the page has %d line charts, expected 2", count)
	}
}

func TestEvaluateExplainsRefusals(t *testing.T) {
	t.Chdir(t.TempDir())
	for flags, expected := range map[string]string{
		"--report out.json":                          "[readings synthetic]",
		"--synthetic":                                "--report is",
		"--synthetic --report out.html":              "expected different files",
		"--readings pilot.csv --report ./pilot.csv":  "expected different files",
		"--synthetic --report missing/out.json":      "directory of --report",
		"--synthetic --report out.json --epsilon -1": "epsilon is -1",
		"--readings missing.csv --report out.json":   "missing.csv",
	} {
		if _, err := executeEvaluate(flags); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", flags, err, expected)
		}
	}
}
