package readings

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestSettingsErrorDoesNotDependOnChannelsOrValues(t *testing.T) {
	t.Parallel()
	for header, cells := range map[string]string{
		"time,kwh": ",1", "time,a_kwh,b_kwh": ",1,2", "time,register,kwh": ",1.8.0,1", "time,kwh,solar": ",1,2", "time,import_kwh": ",x",
	} {
		for layout, isExpected := range map[string]bool{time.DateTime: true, "01/02/2006 15:04": true, time.RFC3339: false} {
			_, err := LoadGrowingFile(t.Context(), writeFile(t, formatTable(header, monday, time.Hour, 48, layout, cells)), Options{}, time.Time{})
			if errors.Is(err, ErrSettings) != isExpected {
				t.Errorf("%s in the layout %s: error = %v, expected ErrSettings: %v", header, layout, err, isExpected)
			}
		}
	}
}

func TestUnusablePathOrOptionIsASettingsError(t *testing.T) {
	t.Parallel()
	for path, options := range map[string]Options{
		os.DevNull: {}, t.TempDir(): {}, filepath.Join(t.TempDir(), "absent"): {}, "testdata/green-button.xml": {}, "testdata/nem12.csv": {Unit: "BTU"},
	} {
		if _, err := LoadGrowingFile(t.Context(), path, options, time.Time{}); !errors.Is(err, ErrSettings) {
			t.Errorf("%s: error = %v, expected ErrSettings", path, err)
		}
	}
}
