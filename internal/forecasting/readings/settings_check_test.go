package readings

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestSettingsErrorDoesNotDependOnChannelsOrValues(t *testing.T) {
	t.Parallel()
	for header, cells := range map[string]string{
		"time,kwh": ",1", "time,a_kwh,b_kwh": ",1,2", "time,register,kwh": ",1.8.0,1", "time,kwh,solar": ",1,2",
		"time,import_kwh": ",x", "time,net_kwh": ",", "time,export_kwh": ",-1", "time,value": ",1",
	} {
		for layout, expected := range map[string]error{time.DateTime: ErrNoTimeZone, "01/02/2006 15:04": ErrNoTimeZone, time.RFC3339: nil} {
			for _, options := range []Options{{}, {ExportColumns: []string{"solar"}}} {
				if err := CheckSettings(t.Context(), writeFile(t, formatTable(header, monday, time.Hour, 48, layout, cells)), options); !errors.Is(err, expected) {
					t.Errorf("%s in the layout %s: error = %v, expected %v", header, layout, err, expected)
				}
			}
		}
	}
}

func TestSettingsErrorNamesItsCause(t *testing.T) {
	t.Parallel()
	for path, expected := range map[string]string{
		os.DevNull:                           "regular file",
		t.TempDir():                          "regular file",
		filepath.Join(t.TempDir(), "absent"): "no such file",
		"testdata/green-button.xml":          "--time-zone",
		writeFile(t, "PK\x03\x04"):           "ZIP archive or spreadsheet is unreadable",
		writeFile(t, "\x1f\x8b"):             "gzip header",
		writeFile(t, ""):                     "no readings",
		writeFile(t, "time,kwh\n"):           "no row has a readable timestamp",
		writeFile(t, "instant_of_x,kwh\n2026-01-12T00:00:00+01:00,1\n"): "--time-column",
	} {
		if err := CheckSettings(t.Context(), path, Options{}); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: error = %v, expected %q", path, err, expected)
		}
	}
}

func TestSettingsErrorDoesNotDependOnTheRowCount(t *testing.T) {
	t.Parallel()
	for _, channels := range [][]string{nil, {"import"}, {"import", "export"}} {
		text := "time,register,kwh\n"
		for minute := range 600 { // The logger's clock is not set yet.
			for _, name := range channels {
				text += time.Unix(60*int64(minute), 0).UTC().Format(time.DateTime) + "," + name + ",1\n"
			}
		}
		for _, name := range channels {
			text += "2026-01-12 00:00," + name + ",1\n"
		}
		if err := CheckSettings(t.Context(), writeFile(t, text), Options{TimeZone: time.UTC}); err != nil {
			t.Errorf("with the active channels %q: %v", channels, err)
		}
	}
}

func TestSettingsErrorDoesNotDependOnTheActivityOfASparseLogger(t *testing.T) {
	t.Parallel()
	for path, expected := range map[string]bool{
		filepath.Join(t.TempDir(), "absent"): true, writeFile(t, ""): true, writeFile(t, "time,kwh\n"): true,
		writeFile(t, "time,kwh\n2026-01-12 00:00,1\n"): true, os.DevNull: false,
	} {
		if err := CheckSettings(t.Context(), path, Options{SparseChannels: []string{"all"}}); (err == nil) != expected {
			t.Errorf("%s: error = %v, expected success: %t", path, err, expected)
		}
		if CheckSettings(t.Context(), path, Options{SparseChannels: []string{"none"}}) == nil {
			t.Errorf("%s passes without sparse channels", path)
		}
	}
}
