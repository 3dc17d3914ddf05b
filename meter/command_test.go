package meter

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestListProblemsMatchesTheStatusCommand(t *testing.T) {
	m := newMeter(t)
	if problems, err := m.ListProblems(); err != nil || !slices.ContainsFunc(problems, func(p Problem) bool { return p.Code == "no_models" && p.Message != "" }) {
		t.Errorf("the problems are %v with error %v, expected no_models", problems, err)
	}
	for _, name := range []string{"home.json", "rounds.json"} {
		path := filepath.Join(m.config.StateDirectory, name)
		requireNoError(t, os.WriteFile(path, []byte("{"), 0o600))
		if _, err := m.ListProblems(); err == nil || !strings.Contains(err.Error(), name) || !strings.Contains(err.Error(), "delete it") {
			t.Errorf("error is %v, expected the damaged %s and its remedy", err, name)
		}
		requireNoError(t, os.Remove(path))
	}
}

func TestCreateKeysKeepsExistingKeys(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "-new state")
	first, err := CreateKeys(directory, 17, true)
	requireNoError(t, err)
	if second, err := CreateKeys(directory, 17, false); err != nil || !strings.Contains(first, "\n17,") || second != strings.Replace(first, ",true\n", ",false\n", 1) || second == first {
		t.Errorf("the requests are %q and %q with error %v, expected the same keys", first, second, err)
	}
	if request, err := CreateKeys(directory, 18, true); request != "" || err == nil || !strings.Contains(err.Error(), "keys of meter 17") {
		t.Errorf("the request is %q with error %v, expected a refusal of another ID", request, err)
	}
}
