package daemon

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"blindcohort/internal/tests/releasedtest"
)

func TestStartRemovesInterruptedWrites(t *testing.T) {
	directory := t.TempDir()
	if _, err := Initialize(directory, 7); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"ledger.tmp", "key-holder.tmp"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte("secret"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := Run(t.Context(), &Options{StateDirectory: directory, TrustPath: releasedtest.First.GetPath("authority/trust.pem")}); err == nil {
		t.Fatal("the meter has run without a credential")
	}
	if paths, _ := filepath.Glob(filepath.Join(directory, "*")); !slices.Contains(paths, filepath.Join(directory, "secret")) ||
		slices.ContainsFunc(paths, func(path string) bool { return filepath.Ext(path) == ".tmp" }) {
		t.Errorf("the files are %v, expected the secret and no temporary file", paths)
	}
}
