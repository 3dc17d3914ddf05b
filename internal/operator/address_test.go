package operator

import (
	"strings"
	"testing"
)

func TestConnectRefusesAURL(t *testing.T) {
	if _, err := Connect(Settings{CoordinatorAddresses: []string{"https://a.example:7401"}}); err == nil || !strings.Contains(err.Error(), "--coordinator") {
		t.Errorf("the error is %v, expected one that names --coordinator", err)
	}
}
