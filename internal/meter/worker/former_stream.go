package worker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/meter/spool"
)

// mergeFormerStream adds the rows of standard input that follow the last stored hour, which arrived after the last refresh of that
// source. It changes no earlier hour, because the file may have corrected those.
func (h *home) mergeFormerStream(ctx context.Context, view *spool.View, now time.Time) error {
	current := &h.history.series[0]
	former := &home{Options: h.Options, source: source{Options: h.Options}, spool: &spoolSource{Spool: spool.New(h.StateDirectory)}}
	former.history = historyFile{history: history{series: []series{*current}}, erasure: h.history.erasure}
	if err := (&spoolMerge{home: former, now: now, view: view}).mergeView(ctx); isReadFailure(err) {
		return fmt.Errorf("the last rows of standard input are not used: %w", err)
	} else if former.file == nil {
		return nil
	}
	merged, firstHour := former.history.series[0], clockHour(0)
	if len(current.hours) > 0 {
		firstHour = current.hours[len(current.hours)-1].hour + 1
	}
	if getClockHour(former.file.End) < firstHour {
		return nil
	}
	h.history.tailRows = former.history.tailRows
	if count, _ := findHour(merged.hours, firstHour); count < len(merged.hours) {
		merged.hours = limitHours(slices.Concat(current.hours, merged.hours[count:]), h.Options)
		merged.offsets = listOffsets(merged.hours, h.Readings.TimeZone)
		*current, h.history.isUnsaved = merged, true
	}
	return nil
}
