package calendar

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func loadText(t *testing.T, text string) (Holidays, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "holidays.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestLoadReadsCommonLayouts(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		"date\n2026-12-25\n2026-05-01\n2026-12-25\n",
		"Public holidays\r\n\r\nName;Date\r\nLabour Day;01.05.2026\r\nChristmas, first day;25.12.2026\r\n",
		"date,name\n5/1/2026,Labor\n12/25/2026,Christmas",
		"date\n2026-05-01T00:00:00+02:00\n2026-12-25 00:00\n",
	} {
		holidays, err := loadText(t, text)
		encoded, _ := json.Marshal(holidays)
		if err != nil || string(encoded) != `["2026-05-01","2026-12-25"]` {
			t.Fatalf("%q gives %s and error %v", text, encoded, err)
		}
		var decoded Holidays
		if err := json.Unmarshal(encoded, &decoded); err != nil || !slices.Equal(decoded, holidays) {
			t.Errorf("%s decodes to %v with error %v", encoded, decoded, err)
		}
		if holidays.GetWeekday(holidays[0]) != time.Sunday || holidays.GetWeekday(holidays[0]-1) != time.Thursday {
			t.Error("expected the Friday of the holiday, and only it, to count as a Sunday")
		}
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	t.Parallel()
	var longText strings.Builder
	for year := range MaxHolidayCount/10 + 1 {
		for month := range 10 {
			fmt.Fprintf(&longText, "%d-%02d-01\n", 2000+year, 1+month)
		}
	}
	for text, expected := range map[string]string{
		"2026-05-01\n":                 "column named date",
		"date\n":                       "no dates",
		"date\n01/05/2026\n":           "2026-01-31",
		"date\n2026-05-01\nEaster\n":   "line 3",
		"name,date\nEaster\n":          "no date",
		"date\n2026-04-30T22:00:00Z\n": "no time of day",
		"date\n" + longText.String():   "at most 500",
	} {
		if _, err := loadText(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40q has error %v, expected %q", text, err, expected)
		}
	}
}
