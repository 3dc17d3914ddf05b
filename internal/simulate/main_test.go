package simulate_test

import (
	"testing"

	"blindcohort/internal/tests/clustertest"
)

func TestMain(m *testing.M) {
	defer clustertest.RemoveProgram()
	m.Run()
}
