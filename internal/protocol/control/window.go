package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	_ "time/tzdata" // every replica must know the zone, whatever its machine has installed

	"blindcohort/internal/platform/memo"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// RouteWindow is the operator's route of [Group.ChangeWindow].
const RouteWindow protocol.Route = "POST /window/{request}/after/{previous}"

const minutesPerDay = 24 * 60

// Window limits when rounds open. The zero value does not. A round that has opened may end after the window.
type Window struct {
	// StartMinute and EndMinute count from local midnight. If they are equal, the window lasts all day.
	StartMinute int `json:"start_minute"`
	EndMinute   int `json:"end_minute"`
	// TimeZone is an IANA name.
	TimeZone string `json:"time_zone"`
	// RoundsPerDay is the most rounds from one StartMinute to the next, or 0 for any number.
	RoundsPerDay int `json:"rounds_per_day"`
}

// Code implements [wire.Message].
func (w *Window) Code(c *wire.Codec) {
	c.Int(&w.StartMinute)
	c.Int(&w.EndMinute)
	c.String(&w.TimeZone)
	c.Int(&w.RoundsPerDay)
}

// IsLimiting reports whether the window can delay a round.
func (w *Window) IsLimiting() bool { return w.StartMinute != w.EndMinute || w.RoundsPerDay > 0 }

// FormatHours returns the form that [WindowChange.ParseHours] reads.
func (w *Window) FormatHours() string {
	if w.StartMinute == w.EndMinute {
		return "always"
	}
	return fmt.Sprintf("%02d:%02d-%02d:%02d", w.StartMinute/60, w.StartMinute%60, w.EndMinute/60, w.EndMinute%60)
}

var zones = memo.New[string, *time.Location](1)

func (w *Window) loadZone() (*time.Location, error) {
	return zones.Get(w.TimeZone, func() (*time.Location, error) { return time.LoadLocation(w.TimeZone) })
}

// ComputeDelay returns the time from now until a round may open. countRounds returns the number that have opened since a time.
func (w *Window) ComputeDelay(now time.Time, countRounds func(since time.Time) int) time.Duration {
	if !w.IsLimiting() {
		return 0
	}
	zone, err := w.loadZone()
	if err != nil {
		zone = time.UTC // WindowChange.Validate has loaded it from the same embedded database
	}
	year, month, day := now.In(zone).Date()
	getTime := func(day, minute int) time.Time { return resolveLocalTime(year, month, day, minute, zone) }
	if getTime(day, w.StartMinute).After(now) {
		day--
	}
	end := getTime(day, w.EndMinute)
	if w.EndMinute <= w.StartMinute {
		end = getTime(day+1, w.EndMinute)
	}
	if now.Before(end) && (w.RoundsPerDay == 0 || countRounds(getTime(day, w.StartMinute)) < w.RoundsPerDay) {
		return 0
	}
	return max(getTime(day+1, w.StartMinute).Sub(now), 0)
}

// resolveLocalTime is [time.Date], except that a local time which the clocks skip becomes the instant at which they do so.
func resolveLocalTime(year int, month time.Month, day, minute int, zone *time.Location) time.Time {
	resolved := time.Date(year, month, day, 0, minute, 0, 0, zone)
	_, offset := resolved.Zone()
	start, end := resolved.ZoneBounds()
	switch resolved.Add(time.Duration(offset) * time.Second).Compare(time.Date(year, month, day, 0, minute, 0, 0, time.UTC)) {
	case -1:
		return end
	case 1:
		return start
	}
	return resolved
}

// WindowChange replaces some fields of a window. An empty TimeZone stays unchanged.
type WindowChange struct {
	Values                    Window
	HasHours, HasRoundsPerDay bool
}

// Code implements [wire.Message].
func (w *WindowChange) Code(c *wire.Codec) {
	w.Values.Code(c)
	c.Bool(&w.HasHours)
	c.Bool(&w.HasRoundsPerDay)
}

// ParseHours sets the hours from text, which is "always" or has the form 01:00-05:00.
func (w *WindowChange) ParseHours(text string) error {
	if w.HasHours, w.Values.StartMinute, w.Values.EndMinute = true, 0, 0; text == "always" {
		return nil
	}
	startText, endText, _ := strings.Cut(strings.ReplaceAll(text, " ", ""), "-")
	start, startErr := time.Parse("15:04", startText)
	end, endErr := time.Parse("15:04", strings.Replace(endText, "24:00", "00:00", 1))
	if errors.Join(startErr, endErr) != nil || startText == endText {
		return errors.New(`expected two different times in the form 01:00-05:00, or "always"`)
	}
	w.Values.StartMinute, w.Values.EndMinute = 60*start.Hour()+start.Minute(), 60*end.Hour()+end.Minute()
	return nil
}

// Validate reports the first field that is out of range.
func (w *WindowChange) Validate() error {
	v := &w.Values
	if _, err := v.loadZone(); err != nil || v.TimeZone == "Local" {
		return fmt.Errorf("the time zone is %.64q, expected an IANA name such as Europe/Berlin", v.TimeZone)
	} else if min(v.StartMinute, v.EndMinute) < 0 || max(v.StartMinute, v.EndMinute) >= minutesPerDay {
		return fmt.Errorf("the window is from minute %d to %d, expected 0 to %d", v.StartMinute, v.EndMinute, minutesPerDay-1)
	} else if v.RoundsPerDay < 0 || v.RoundsPerDay > minutesPerDay {
		return fmt.Errorf("the rounds per day are %d, expected 1 to %d, or 0 for no limit", v.RoundsPerDay, minutesPerDay)
	}
	return nil
}

// MergeInto returns window with the replaced fields.
func (w *WindowChange) MergeInto(window Window) (Window, error) {
	if w.HasHours {
		window.StartMinute, window.EndMinute = w.Values.StartMinute, w.Values.EndMinute
	}
	if w.HasRoundsPerDay {
		window.RoundsPerDay = w.Values.RoundsPerDay
	}
	if window.TimeZone = cmp.Or(w.Values.TimeZone, window.TimeZone); window.TimeZone == "" && window.StartMinute != window.EndMinute {
		return Window{}, errors.New("a window needs --time-zone, such as Europe/Berlin")
	}
	return window, nil
}

// ChangeWindow limits when rounds open. It neither resumes training nor clears a halt.
func (g Group) ChangeWindow(ctx context.Context, change *WindowChange) error {
	return g.postChange(ctx, change, RouteWindow)
}
