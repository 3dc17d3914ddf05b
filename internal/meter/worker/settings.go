package worker

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"blindcohort/internal/forecasting/readings"
)

// ComputeSettingsID identifies the options that can change an hour's value. It is stored, so it covers only the
// fields that are set, by name: a new field of [readings.Options] changes no ID.
func ComputeSettingsID(options readings.Options) string {
	options.RecentDayCount, options.KeepLastDuplicate = 0, false // on a meter, neither changes a value
	var lines []string
	for field, value := range reflect.ValueOf(options).Fields() {
		if !value.IsZero() {
			lines = append(lines, field.Name+"="+formatSetting(value.Interface()))
		}
	}
	slices.Sort(lines)
	digest := sha256.Sum256([]byte(strings.Join(lines, "\n")))
	return hex.EncodeToString(digest[:6])
}

func formatSetting(value any) string {
	switch value := value.(type) {
	case *time.Location: // a zone has several names, and the name Local has no fixed meaning; [history.selectZone] covers other years
		offsets := make([]int, 365)
		for dayIndex := range offsets {
			_, offsets[dayIndex] = time.Date(settingsYear, time.January, 1+dayIndex, 12, 0, 0, 0, value).Zone()
		}
		return fmt.Sprint(offsets)
	case []string:
		return fmt.Sprintf("%q", slices.Sorted(slices.Values(value)))
	default:
		return fmt.Sprint(value)
	}
}
