package server

import (
	"reflect"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
)

const validConfig = `group = "shard-0"
id = 1
data_directory = "data"
trust_file = "trust.pem"
certificate_file = "server.pem"
members = [
  {id = 1, peer_address = "a:1", public_address = "a:2"},
  {id = 2, peer_address = "b:1", public_address = "b:2"},
  {id = 3, peer_address = "c:1", public_address = "c:2"},
]
`

func TestParseConfigNamesTheCause(t *testing.T) {
	for cause, edit := range map[string][2]string{
		`line 2: key "replica" is unknown`: {"id = 1\n", "replica = 1\n"},
		"line 2":                           {"id = 1\n", "id = one\n"},
		`group is "shard"`:                 {"shard-0", "shard"},
		"are required":                     {`"data"`, `""`},
		"id 4 is not among":                {"id = 1\n", "id = 4\n"},
		"members has 2 entries":            {"  {id = 3", "#"},
		"member id 2 is zero or repeated":  {"id = 3", "id = 2"},
		`address "c" of member 3`:          {"c:1", "c"},
		`address "a:1" of member 3`:        {"c:1", "a:1"},
		"upload_buffer_mib is -1":          {"id = 1\n", "id = 1\nupload_buffer_mib = -1\n"},
	} {
		if _, err := parseConfig([]byte(strings.Replace(validConfig, edit[0], edit[1], 1))); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error is %v, expected %q", err, cause)
		}
	}
}

func TestParseConfigAcceptsAWindowsFile(t *testing.T) {
	config, err := parseConfig([]byte("\ufeff" + strings.ReplaceAll(validConfig, "\n", "\r\n")))
	if err != nil || config.PublicListenAddress != "a:2" || config.MaxConnectionCount != defaultMaxConnectionCount {
		t.Errorf("configuration is %+v with error %v", config, err)
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(validConfig))
	f.Fuzz(func(t *testing.T, data []byte) {
		config, err := parseConfig(data)
		if err != nil {
			return
		}
		encoded, err := toml.Marshal(config)
		if err != nil {
			t.Fatal(err)
		}
		if decoded, err := parseConfig(encoded); err != nil || !reflect.DeepEqual(decoded, config) {
			t.Errorf("%+v became %+v in a round trip, with error %v", config, decoded, err)
		}
	})
}
