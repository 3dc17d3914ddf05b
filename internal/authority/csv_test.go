package authority

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func formatRequests(requests []Enrollment) string {
	var text strings.Builder
	text.WriteString("meter_id,signing_key,vrf_key,eligible\n")
	for _, request := range requests {
		fmt.Fprintf(&text, "%d,%v,%x,%t\n", request.MeterID, request.Keys.SigningKey, request.Keys.VRFKey[:], request.Eligible)
	}
	return text.String()
}

func TestReadEnrollmentsAcceptsFilesAsUsersSaveThem(t *testing.T) {
	requests := newRequests(7, 3)
	requests[1].Eligible = false
	clean := formatRequests(requests)
	var reordered strings.Builder
	for line := range strings.Lines(clean) {
		fields := append(strings.Split(strings.TrimSpace(line), ","), "Main Street, 5")
		slices.Reverse(fields)
		fmt.Fprintf(&reordered, "\"%s\"\n", strings.Join(fields, `","`))
	}
	for name, text := range map[string]string{
		"clean":                     clean,
		"concatenated files":        formatRequests(requests[:1]) + formatRequests(requests[1:]),
		"carriage returns":          strings.ReplaceAll(clean, "\n", "\r"),
		"formatted IDs":             strings.NewReplacer("\n7,", "\n7.0,", "\n8,", "\n008,").Replace(clean),
		"no final newline":          strings.TrimSpace(clean),
		"spreadsheet export":        "\uFEFF" + strings.NewReplacer(",", ";", "\n", "\r\n").Replace(strings.ToUpper(clean)),
		"tabs":                      strings.ReplaceAll(clean, ",", "\t"),
		"spaces":                    strings.NewReplacer(",", " , ", "_", " ").Replace(clean),
		"title and empty rows":      "Meters, \"batch\" 4\n\n" + strings.ReplaceAll(clean, "\n", "\n,,,\n\n"),
		"other booleans":            strings.NewReplacer("true", "Yes", "false", "0").Replace(clean),
		"quoted, reordered columns": reordered.String(),
	} {
		actual, err := ReadEnrollments(strings.NewReader(text))
		if err != nil || formatRequests(actual) != clean {
			t.Errorf("%s: read %v (error %v)", name, actual, err)
		}
	}
}

func TestReadEnrollmentsNamesTheLineAndCause(t *testing.T) {
	request := newRequests(7, 1)[0]
	valid, key := "Title\n"+formatRequests([]Enrollment{request})+"\n", request.Keys.SigningKey.String()
	for text, expected := range map[string]string{
		"":                                "no header",
		"\xff\xfem\x00e\x00t\x00":         "expected UTF-8",
		strings.Repeat("x", 1<<17):        "no header",
		formatRequests(nil):               "no meters follow the header on line 1",
		"meter_id,signing_key,eligible\n": "line 1: the header has no column vrf_key",
		"8," + key + "," + key + ",true\n" + valid: "line 1: a data row precedes the header",
		"meter_id,meter_id\n":                      "the column meter_id twice",
		valid + "8," + key:                         "line 5: the row has 2 fields and no vrf_key",
		valid + "8,\"" + key:                       "line 5: extraneous or missing \"",
		valid + "1E+05,,,":                         `line 5: meter_id is "1E+05"`,
		valid + "4294967296,,,":                    `line 5: meter_id is "4294967296"`,
		valid + "8,abcd,,":                         "line 5: signing_key: key has 4 characters",
		valid + "8," + key + ",g" + key[1:] + ",1": "line 5: vrf_key: encoding/hex: invalid byte",
		valid + "8," + key + "," + key + ",":       `line 5: eligible is ""`,
	} {
		_, err := ReadEnrollments(strings.NewReader(text))
		expectError(t, err, expected)
	}
}

func FuzzReadEnrollments(f *testing.F) {
	f.Add([]byte(formatRequests(newRequests(7, 2))))
	f.Fuzz(func(t *testing.T, data []byte) {
		requests, err := ReadEnrollments(bytes.NewReader(data))
		if err != nil {
			return
		}
		clean := formatRequests(requests)
		if reread, err := ReadEnrollments(strings.NewReader(clean)); err != nil || formatRequests(reread) != clean {
			t.Errorf("%q is read as %v (error %v)", clean, reread, err)
		}
	})
}

// BenchmarkEnrollFleet times what `authority enroll` does, except writing its output file.
func BenchmarkEnrollFleet(b *testing.B) {
	text := formatRequests(newRequests(0, 300_000))
	for b.Loop() {
		FormatCredentials(mustSucceed(newRegistry(b).Enroll(mustSucceed(ReadEnrollments(strings.NewReader(text))))))
	}
}
