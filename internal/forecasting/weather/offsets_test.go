package weather

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestStatedOffsetsNeedTheZoneWithoutReadings(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		offset        string
		stepHours     int
		zone          *time.Location
		expectedError error
	}{
		{"-08:00", 1, nil, ErrUnconfirmedOffsets},
		{"-08:00", 1, time.FixedZone("", 3600), nil},
		{"-08:00", 24, nil, nil},
		{"", 1, nil, nil},
	} {
		content, path := []byte("timestamp,temperature_c\n"), filepath.Join(t.TempDir(), "weather.csv")
		for hour := 0; hour < 72; hour += test.stepHours {
			content = fmt.Appendf(content, "2027-01-%02dT%02d:00:00%s,4.5\n", 1+hour/24, hour%24, test.offset)
		}
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadWithoutReadings(path, test.zone); !errors.Is(err, test.expectedError) {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
