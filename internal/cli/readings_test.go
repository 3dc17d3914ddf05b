package cli

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"

	"blindcohort/internal/readings"
)

const fieldDirectory = "../../testdata/field"

func readExpectedRows(t *testing.T) [][]string {
	t.Helper()
	content, err := os.ReadFile("expected.csv")
	if err != nil {
		t.Fatal(err)
	}
	rows, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	return rows[1:]
}

// executeCommandLine splits commandLine at spaces outside single quotes.
func executeCommandLine(commandLine string) (stdout, stderr string, err error) {
	arguments := regexp.MustCompile(`'[^']*'|\S+`).FindAllString(commandLine, -1)
	for index := range arguments {
		arguments[index] = strings.Trim(arguments[index], "'")
	}
	var output, diagnostics strings.Builder
	root := NewRootCommand()
	root.SetOut(&output)
	root.SetErr(&diagnostics)
	root.SetArgs(arguments)
	err = root.Execute()
	return output.String(), diagnostics.String(), err
}

func checkInspection(t *testing.T, arguments string, expected []string) {
	t.Helper()
	stdout, _, err := executeCommandLine("readings inspect --json " + arguments)
	if err != nil {
		t.Fatal(err)
	}
	var s readings.Summary
	if err := json.Unmarshal([]byte(stdout), &s); err != nil {
		t.Fatal(err)
	}
	if actual := strings.Fields(fmt.Sprintf("%d %d %d %.3f", s.MeterCount, s.IntervalMinutes, s.ReadingCount, s.TotalKWh)); !slices.Equal(actual, expected) {
		t.Errorf("meters, interval, readings and total are %v, expected %v", actual, expected)
	}
}

func TestFieldReadings(t *testing.T) {
	t.Chdir(fieldDirectory)
	for _, row := range readExpectedRows(t) {
		t.Run(row[0], func(t *testing.T) {
			if row[0] == "16-windows-1252-header.csv" {
				checkEncodingRemedies(t, row[0], row[1], row[2:6])
				return
			}
			checkInspection(t, row[0]+" "+row[1], row[2:6])
		})
	}
}

func checkEncodingRemedies(t *testing.T, path, arguments string, expected []string) {
	t.Helper()
	_, _, err := executeCommandLine("readings inspect " + path + " " + arguments)
	if err == nil || !strings.Contains(err.Error(), "not UTF-8; save it as UTF-8") || !strings.Contains(err.Error(), "--encoding windows-1252") {
		t.Errorf("error = %v, expected the cause and both remedies", err)
	}
	checkInspection(t, path+" --encoding windows-1252 "+arguments, expected)
	content, err := os.ReadFile(path)
	if err == nil {
		content, err = charmap.Windows1252.NewDecoder().Bytes(content)
	}
	converted := filepath.Join(t.TempDir(), "converted.csv")
	if err != nil || os.WriteFile(converted, content, 0o600) != nil {
		t.Fatalf("cannot convert %s: %v", path, err)
	}
	checkInspection(t, "'"+converted+"' "+arguments, expected)
}

func TestInspectPrintsWarnings(t *testing.T) {
	t.Chdir(fieldDirectory)
	_, stderr, err := executeCommandLine("readings inspect 01-undetected-register.csv")
	if err != nil || !strings.Contains(stderr, "cumulative register") || !strings.Contains(stderr, "line 63: the register reading 0 kWh") {
		t.Errorf("stderr = %q, error %v", stderr, err)
	}
}

func TestFieldWeather(t *testing.T) {
	t.Chdir(filepath.Join(fieldDirectory, "weather"))
	reportPath := "'" + filepath.Join(t.TempDir(), "report.json") + "'"
	runEvaluate := func(row []string, weatherPath string) string {
		stdout, _, err := executeCommandLine(strings.NewReplacer("REPORT", reportPath, row[0], weatherPath).Replace(row[1]))
		if err != nil {
			t.Errorf("%s: %v", weatherPath, err)
		}
		return stdout
	}
	rows := readExpectedRows(t)
	expected := runEvaluate(rows[0], "reference.csv")
	for _, row := range rows {
		if actual := runEvaluate(row, row[0]); actual != expected {
			t.Errorf("%s gives\n%s\nexpected\n%s", row[0], actual, expected)
		}
	}
}
