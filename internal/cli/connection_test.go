package cli

import (
	"testing"

	"github.com/spf13/pflag"
)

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
