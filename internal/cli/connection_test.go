package cli

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func TestServerAddressNeedsPort(t *testing.T) {
	for address, isValid := range map[string]bool{"a.example:7400": true, "[::1]:7400": true, "a.example": false, "::1": false, "https://a.example:7400": false} {
		_, _, err := (&publicConnection{trustPath: "trust.pem", addresses: []string{address}}).resolveFlags()
		if (err == nil) != isValid || err != nil && !strings.Contains(err.Error(), "expected HOST:PORT") {
			t.Errorf("--server %s has error %v, expected validity %v", address, err, isValid)
		}
	}
}

func TestConnectionFlagsAreRepeatedForShell(t *testing.T) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	addConnectionFlags(flags, 0)
	if err := flags.Parse([]string{"--coordinator=a:1,b:1", "--trust=it's $HOME.pem", "--timeout=1s"}); err != nil {
		t.Fatal(err)
	}
	if actual, expected := formatConnectionFlags(flags), `--coordinator a:1,b:1 --trust 'it'\''s $HOME.pem'`; actual != expected {
		t.Errorf("the flags are %s, expected %s", actual, expected)
	}
}
