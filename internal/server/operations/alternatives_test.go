package operations

import "testing"

func TestAlternativeIsReachableFromElsewhere(t *testing.T) {
	for addresses, expected := range map[[2]string][2]string{
		{"b.example:7401", "127.0.0.1:8401"}:  {"http://localhost:8400/", "ssh -N -L 8400:127.0.0.1:8401 b.example"},
		{"b.example:7401", ":8401"}:           {"http://b.example:8401/"},
		{"b.example:7401", "192.0.2.2:8401"}:  {"http://192.0.2.2:8401/"},
		{"127.0.0.1:7401", "127.0.0.1:8402"}:  {"http://127.0.0.1:8402/"},
		{"b.example:7401", ""}:                {},
		{"b.example:7401", "127.0.0.1:1; id"}: {},
	} {
		if a := newAlternative(2, addresses[0], addresses[1]); [2]string{a.URL, a.TunnelCommand} != expected {
			t.Errorf("addresses %q give %+v, expected %q", addresses, a, expected)
		}
	}
}
