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

	"blindcohort/internal/forecasting/readings"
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
	if s.MissingHourCount != 0 && strings.HasPrefix(arguments, "25-") {
		t.Errorf("%d hours are missing, expected 0", s.MissingHourCount)
	}
	if actual := strings.Fields(fmt.Sprintf("%d %d %d %.3f", s.MeterCount, s.IntervalMinutes, s.ReadingCount, s.TotalKWh)); !slices.Equal(actual, expected) {
		t.Errorf("meters, interval, readings and total are %v, expected %v", actual, expected)
	}
}

func TestFieldReadings(t *testing.T) {
	t.Chdir(fieldDirectory)
	// These files are refused with a cause, and are read with the option that the error suggests.
	refusals := map[string]struct{ cause, option string }{
		"16-windows-1252-header.csv": {"not UTF-8", "--encoding windows-1252"},
		"26-hours-1-to-24.csv":       {"24:00", "--timestamps end"},
		"27-gas-meter-in-kwh.csv":    {"may be a gas meter", `--skip-rows "EAN=540000000000000028"`},
		"30-utf-16-without-bom.csv":  {"UTF-16", "--encoding utf-16le"},
	}
	for _, row := range readExpectedRows(t) {
		t.Run(row[0], func(t *testing.T) {
			arguments := row[0] + " " + row[1]
			if refusal, isRefused := refusals[row[0]]; isRefused {
				_, _, err := executeCommandLine("readings inspect " + arguments)
				if err == nil || !strings.Contains(err.Error(), refusal.cause) || !strings.Contains(err.Error(), refusal.option) {
					t.Errorf("error = %v, expected %+v", err, refusal)
				}
				arguments += " " + strings.ReplaceAll(refusal.option, `"`, "'")
			}
			checkInspection(t, arguments, row[2:6])
		})
	}
}

func TestSavingAsUTF8IsARemedy(t *testing.T) {
	t.Chdir(fieldDirectory)
	const path = "16-windows-1252-header.csv"
	rows := readExpectedRows(t)
	row := rows[slices.IndexFunc(rows, func(row []string) bool { return row[0] == path })]
	arguments, expected := row[1], row[2:6]
	if _, _, err := executeCommandLine("readings inspect " + path + " " + arguments); err == nil || !strings.Contains(err.Error(), "save it as UTF-8") {
		t.Errorf("error = %v, expected the remedy", err)
	}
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

func TestBigEndianUTF16WithoutByteOrderMark(t *testing.T) {
	t.Chdir(t.TempDir())
	var content []byte
	for _, character := range []byte("time,kwh\n2025-01-13T00:00Z,1\n2025-01-13T01:00Z,2\n") {
		content = append(content, 0, character)
	}
	if err := os.WriteFile("home.csv", content, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := executeCommandLine("readings inspect home.csv"); err == nil || !strings.Contains(err.Error(), "utf-16be") {
		t.Errorf("error = %v, expected the remedy", err)
	}
	checkInspection(t, "home.csv --encoding utf-16be", []string{"1", "60", "2", "3.000"})
}

func TestInspectPrintsWarnings(t *testing.T) {
	t.Chdir(fieldDirectory)
	_, stderr, err := executeCommandLine("readings inspect 01-undetected-register.csv")
	if err != nil || !strings.Contains(stderr, "cumulative register") || !strings.Contains(stderr, "line 63: the reading 0 kWh") {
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
