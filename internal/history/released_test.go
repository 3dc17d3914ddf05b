package history

import (
	"strings"
	"testing"

	"blindcohort/internal/releasedtest"
)

// The checker knows only the current routes, and would report violations that did not occur.
func TestReleasedHistoryIsRefusedWithRemedy(t *testing.T) {
	err := Read(releasedtest.GetPath("history"), DriverPart, func(*Record) error { return nil })
	if err == nil || !strings.Contains(err.Error(), "history_version is 1") || !strings.Contains(err.Error(), "the build that recorded it") {
		t.Errorf("Read returned %v, expected a refusal that names version 1 and the remedy", err)
	}
}
