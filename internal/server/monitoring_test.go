package server

import (
	"fmt"
	"strings"
	"testing"
)

func TestOperationsAddressDefaultsToLoopback(t *testing.T) {
	const required = "group = 'shard-0'\nid = 2\ndata_directory = 'data'\ntrust_file = 'trust.pem'\ncertificate_file = 'server.pem'\n"
	var members strings.Builder
	for id := 1; id <= 3; id++ {
		fmt.Fprintf(&members, "[[members]]\nid = %[1]d\npublic_address = 'host%[1]d.invalid:7410'\npeer_address = 'host%[1]d.invalid:7411'\n", id)
	}
	for line, expected := range map[string]string{
		"":                                     "127.0.0.1:8411",
		"peer_listen_address = '0.0.0.0:9000'": "127.0.0.1:10000",
		"operations_address = '[::]:9100'":     "[::]:9100",
		"operations_address = 'off'":           OperationsDisabled,
		"operations_address = '9100'":          `operations_address is "9100", expected HOST:PORT with a port up to 65535`,
		"peer_listen_address = ':65000'":       `operations_address is "127.0.0.1:66000", expected HOST:PORT with a port up to 65535`,
		"public_listen_address = 'any'":        `public_listen_address is "any", expected HOST:PORT with a port up to 65535`,
	} {
		config, err := parseConfig([]byte(required + line + "\n" + members.String()))
		actual := fmt.Sprint(err)
		if err == nil {
			actual = config.OperationsAddress
		}
		if actual != expected {
			t.Errorf("%q gives %q, expected %q", line, actual, expected)
		}
	}
}
