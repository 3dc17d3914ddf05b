package scenario

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
)

const repositoryRoot = "../../.."

// readExamples returns the contents of the included scenarios by file name.
func readExamples(t testing.TB) map[string][]byte {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, "scenarios", "*.toml"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios, error = %v", len(paths), err)
	}
	examples := map[string][]byte{}
	for _, path := range paths {
		if examples[filepath.Base(path)], err = os.ReadFile(path); err != nil {
			t.Fatal(err)
		}
	}
	return examples
}

func TestExamplesUseEveryFaultValue(t *testing.T) {
	used := map[string]bool{}
	for fileName, data := range readExamples(t) {
		s, err := Parse(data)
		if err != nil {
			t.Fatalf("%s: %v", fileName, err)
		}
		assertEqual(t, "name", s.Name+".toml", fileName)
		for _, fault := range s.Faults {
			used[string(fault.Phase)], used[string(fault.Action)], used[string(fault.Target.Kind)] = true, true, true
		}
	}
	for _, description := range []string{phaseType.description, actionType.description, targetType.description} {
		for value := range strings.SplitSeq(strings.TrimPrefix(description, "one of "), ", ") {
			if !used[value] {
				t.Errorf("no scenario has a fault with %s", value)
			}
		}
	}
}

func TestEveryKeyHasExampleAndReference(t *testing.T) {
	reference, err := os.ReadFile(filepath.Join(repositoryRoot, "docs", "spec", "scenarios.md"))
	if err != nil {
		t.Fatal(err)
	}
	arrayIndex := regexp.MustCompile(`\[\d+\]`)
	hasExample := map[[2]string]bool{} // by table and key
	for _, data := range readExamples(t) {
		var values map[string]any
		if err := toml.Unmarshal(data, &values); err != nil {
			t.Fatal(err)
		}
		d := &document{}
		readScenario(d.newTable("", values))
		for _, table := range d.tables {
			for key := range table.knownKeys {
				path := [2]string{arrayIndex.ReplaceAllString(table.path, ""), key}
				hasExample[path] = hasExample[path] || table.hasKey(key)
			}
		}
	}
	for path, found := range hasExample {
		if !found {
			t.Errorf("no scenario sets %s", joinPath(path[0], path[1]))
		}
		if !strings.Contains(string(reference), "`"+path[1]) {
			t.Errorf("docs/spec/scenarios.md omits %s", joinPath(path[0], path[1]))
		}
	}
}
