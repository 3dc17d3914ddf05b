package totals

import (
	"strings"
	"testing"
	"time"
)

func TestStartColumnMustAgreeWithTheTimestamp(t *testing.T) {
	hourStarts := []time.Time{time.Date(2026, 1, 6, 1, 0, 0, 0, time.UTC)}
	for start, isValid := range map[string]bool{"2026-01-06 01:00": true, "01:00": true, "2026-01-06 00:00": false, "00:00": false} {
		if totals, err := readTotals(strings.NewReader("timestamp,start,kwh\n2026-01-06 01:00,"+start+",7\n"), nil, hourStarts); (err == nil) != isValid {
			t.Errorf("the start %s gives %v and the error %v", start, totals, err)
		}
	}
}
