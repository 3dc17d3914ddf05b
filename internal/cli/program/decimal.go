package program

import (
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerTypePattern = regexp.MustCompile(`^u?int\d*$`)
	leadingZeroPattern = regexp.MustCompile(`^([+-]?)0+(.)`)
)

// decimalValue is an integer flag for which leading zeros select no other base, as they do for pflag.
type decimalValue struct{ pflag.Value }

func (d decimalValue) Set(text string) error {
	return d.Value.Set(leadingZeroPattern.ReplaceAllString(text, "$1$2"))
}

// makeIntegerFlagsDecimal applies [decimalValue] to command and all its subcommands.
func makeIntegerFlagsDecimal(command *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if integerTypePattern.MatchString(flag.Value.Type()) {
				flag.Value = decimalValue{flag.Value}
			}
		})
	}
	for _, subcommand := range command.Commands() {
		makeIntegerFlagsDecimal(subcommand)
	}
}
