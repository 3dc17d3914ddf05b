package operator

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/tests/releasedtest"
)

func TestWeightsWithAByteOrderMark(t *testing.T) {
	var r recipe.Recipe
	r.WeightCount, r.WeightLimit = 2, 8
	for _, content := range []string{"\ufeff[1,2]\r\n", "\xff\xfe[\x001\x00,\x002\x00]\x00"} {
		path := filepath.Join(t.TempDir(), "weights.json")
		releasedtest.Check(t, os.WriteFile(path, []byte(content), 0o600))
		if weights, err := ReadWeights(path, r); err != nil || !slices.Equal(weights, []float32{1, 2}) {
			t.Errorf("%q gives %v with the error %v, expected [1 2]", content, weights, err)
		}
	}
}
