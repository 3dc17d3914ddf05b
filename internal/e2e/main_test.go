package e2e_test

import (
	"testing"

	"blindcohort/internal/clustertest"
)

func TestMain(m *testing.M) {
	defer clustertest.RemoveProgram()
	m.Run()
}
