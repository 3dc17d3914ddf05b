package server

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"strings"
	"testing"
)

func TestRunRefusesLoopbackListenersAmongRemoteMembers(t *testing.T) {
	const wildcards = "public_listen_address = ':2'\npeer_listen_address = ':1'\n"
	debian := map[string]string{"a": "127.0.1.1", "b": "192.0.2.2", "c": "192.0.2.3"}
	for name, test := range map[string]struct {
		hosts     map[string]string
		keys      string
		isRefused bool
	}{
		"own name is loopback":       {debian, "", true},
		"other names do not resolve": {map[string]string{"a": "127.0.1.1"}, "", true},
		"one member is remote":       {map[string]string{"a": "127.0.1.1", "b": "127.0.0.1", "c": "192.0.2.3"}, "", true},
		"only IPv4 is loopback":      {map[string]string{"a": "2001:db8::1 127.0.1.1"}, "", true},
		"IPv6 loopback":              {map[string]string{"a": "::1"}, "", true},
		"only the peer key is set":   {debian, "peer_listen_address = ':1'\n", true},
		"only the public key is set": {debian, "public_listen_address = ':2'\n", true},
		"both keys are set":          {debian, wildcards, false},
		"local proxy":                {debian, strings.ReplaceAll(wildcards, "':", "'127.0.0.1:"), false},
		"own name is routable":       {map[string]string{"a": "192.0.2.1"}, "", false},
		"all members are local":      {map[string]string{"a": "127.0.1.1", "b": "127.0.0.1", "c": "::1"}, "", false},
	} {
		t.Run(name, func(t *testing.T) {
			config, err := parseConfig([]byte(test.keys + validConfig))
			if err != nil {
				t.Fatal(err)
			}
			environment := Environment{Logger: slog.New(slog.DiscardHandler)}
			environment.Resolve = func(_ context.Context, _, host string) (addresses []netip.Addr, _ error) {
				for text := range strings.FieldsSeq(test.hosts[host]) {
					addresses = append(addresses, netip.MustParseAddr(text))
				}
				if addresses == nil {
					return nil, errors.New("no such host")
				}
				return addresses, nil
			}
			err = Run(t.Context(), config, environment)
			if !test.isRefused && !errors.Is(err, os.ErrNotExist) {
				t.Errorf("error is %v, expected the start to continue up to the missing trust file", err)
			} else if expected := `public_listen_address = ":2" and peer_listen_address = ":1"`; test.isRefused && !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected one with %s", err, expected)
			}
		})
	}
}
