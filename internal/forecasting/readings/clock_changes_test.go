package readings

import (
	"archive/zip"
	"io/fs"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// The test reads the database that the program embeds, because that of the machine may have another version.
func TestListedZonesHaveEveryClockChange(t *testing.T) {
	t.Parallel()
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	database, err := zip.OpenReader(filepath.Join(strings.TrimSpace(string(root)), "lib", "time", "zoneinfo.zip"))
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	listChanges := func(name string) (changes []string) {
		content, err := fs.ReadFile(database, name)
		if err != nil {
			t.Fatal(err)
		}
		zone, err := time.LoadLocationFromTZData(name, content)
		if err != nil {
			t.Fatal(err)
		}
		for instant := time.Date(2010, time.January, 2, 0, 0, 0, 0, zone); instant.Year() < 2037; instant = instant.Add(24 * time.Hour) {
			_, offsetBefore := instant.Zone()
			next := instant.Add(24 * time.Hour)
			if _, offsetAfter := next.Zone(); offsetAfter != offsetBefore {
				change, _ := next.ZoneBounds()
				changes = append(changes, change.Format(time.RFC3339))
			}
		}
		return changes
	}
	isListed := map[string]bool{}
	for _, zone := range loadClockChangeZones() {
		for _, change := range listChanges(zone.String()) {
			isListed[change] = true
		}
	}
	for _, file := range database.File {
		for _, change := range listChanges(file.Name) {
			if !isListed[change] {
				t.Fatalf("clockChangeZoneNames lacks the change of %s at %s", file.Name, change)
			}
		}
	}
}
