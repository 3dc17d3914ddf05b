package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	flagCount := 0
	for commands := []*cobra.Command{NewRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int") {
				return
			}
			flagCount++
			for text, expected := range map[string]string{"000123": "123", "089": "89", "100": "100", "0": "0", "000": "0", "0x10": "", "0o17": "", "0b1": ""} {
				if err := flag.Value.Set(text); (err != nil) != (expected == "") || err == nil && flag.Value.String() != expected {
					t.Errorf("%s --%s %s gives %v with error %v, expected %q", commands[0].CommandPath(), flag.Name, text, flag.Value, err, expected)
				}
			}
		})
	}
	if flagCount == 0 {
		t.Error("no command has an integer flag")
	}
}
