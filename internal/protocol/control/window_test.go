package control

import (
	"errors"
	"testing"
	"time"
)

func TestWindowFollowsTheLocalClock(t *testing.T) {
	for _, test := range []struct {
		hours, now    string
		expectedDelay time.Duration
	}{
		{"always", "2027-01-10T12:00:00+01:00", 0},
		{"01:00-05:00", "2027-01-10T00:59:00+01:00", time.Minute},
		{"1:00 - 5:00", "2027-01-10T04:59:59+01:00", 0},
		{"01:00-05:00", "2027-01-10T05:00:00+01:00", 20 * time.Hour},
		{"22:00-02:00", "2027-01-10T01:00:00+01:00", 0},
		{"22:00-02:00", "2027-01-10T02:00:00+01:00", 20 * time.Hour},
		{"22:00-24:00", "2027-01-10T23:59:00+01:00", 0},
		{"04:00-05:00", "2027-03-27T05:00:00+01:00", 22 * time.Hour}, // the clocks go forward
		{"04:00-05:00", "2027-10-30T05:00:00+02:00", 24 * time.Hour},
	} {
		change := WindowChange{Values: Window{TimeZone: "Europe/Berlin"}}
		now, timeErr := time.Parse(time.RFC3339, test.now)
		if err := errors.Join(timeErr, change.ParseHours(test.hours), change.Validate()); err != nil {
			t.Fatal(err)
		}
		if delay := change.Values.ComputeDelay(now, nil); delay != test.expectedDelay {
			t.Errorf("the window %s has a delay of %v at %s, expected %v", test.hours, delay, test.now, test.expectedDelay)
		}
	}
}

func TestInvalidWindowIsRefused(t *testing.T) {
	for _, hours := range []string{"", "01:00", "1-5", "01:00-01:00", "25:00-26:00"} {
		if new(WindowChange).ParseHours(hours) == nil {
			t.Errorf("the hours %q are accepted", hours)
		}
	}
	for _, values := range []Window{{TimeZone: "Berlin"}, {TimeZone: "Local"}, {RoundsPerDay: -1}, {EndMinute: minutesPerDay}} {
		if (&WindowChange{Values: values}).Validate() == nil {
			t.Errorf("%+v is accepted", values)
		}
	}
	if _, err := (&WindowChange{Values: Window{EndMinute: 60}, HasHours: true}).MergeInto(Window{}); err == nil {
		t.Error("hours without a time zone are accepted")
	}
}

func TestBoundInASkippedHourIsTheInstantOfTheChange(t *testing.T) {
	for _, test := range []struct {
		zone, hours, now string
		expectedDelay    time.Duration
	}{
		{"America/New_York", "02:00-05:00", "2027-03-14T01:10:00-05:00", 50 * time.Minute},
		{"America/New_York", "02:30-05:00", "2027-03-14T03:00:00-04:00", 0},
		{"America/New_York", "01:00-02:30", "2027-03-14T01:45:00-05:00", 0},
		{"Europe/Berlin", "01:00-02:30", "2027-03-28T03:15:00+02:00", 21*time.Hour + 45*time.Minute},
		{"Europe/Berlin", "02:30-05:00", "2027-03-28T03:00:00+02:00", 0},
		{"America/Santiago", "00:00-05:00", "2024-09-07T23:30:00-04:00", 30 * time.Minute},
	} {
		change := WindowChange{Values: Window{TimeZone: test.zone}}
		now, timeErr := time.Parse(time.RFC3339, test.now)
		if err := errors.Join(timeErr, change.ParseHours(test.hours), change.Validate()); err != nil {
			t.Fatal(err)
		}
		if delay := change.Values.ComputeDelay(now, nil); delay != test.expectedDelay {
			t.Errorf("the window %s in %s has a delay of %v at %s, expected %v", test.hours, test.zone, delay, test.now, test.expectedDelay)
		}
	}
}
