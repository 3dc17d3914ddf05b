package totals

import (
	"strings"
	"testing"
	"time"
)

func TestPlaceholderWithAFaultyQualityIsNoTotal(t *testing.T) {
	hourStarts := []time.Time{time.Date(2026, 1, 6, 0, 0, 0, 0, time.UTC)}
	for quality, isValid := range map[string]bool{"ok": true, "missing": false} {
		if totals, err := readTotals(strings.NewReader("timestamp,kwh,status\n2026-01-06 00:00,0,"+quality+"\n"), nil, hourStarts); (err == nil) != isValid {
			t.Errorf("the quality %s gives %v and the error %v", quality, totals, err)
		}
	}
}
