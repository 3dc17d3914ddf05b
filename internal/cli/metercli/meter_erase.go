package metercli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/meter/daemon"
)

func newMeterEraseHistoryCommand(stateDirectory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "erase-history",
		Short: "Erase the home's stored readings and its forecast, as after a move-out",
		Long: `Erase the hourly readings that the meter has stored, and its forecast, whether or not the meter runs.
The meter then ignores the earlier rows of its readings file, which the command does not change.
The rows that it has kept from standard input are erased.
The keys, the receipts and the spent privacy budget stay.`,
		Example: `  blindcohort meter erase-history
  blindcohort meter erase-history --read-from 2026-03-01`,
		Args: cobra.NoArgs,
	}
	date := command.Flags().String("read-from", "", "use the rows of the readings file from this local `date` on (default: from now on)")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		now, readFrom := time.Now(), time.Time{}
		if command.Flags().Changed("read-from") {
			if readFrom, err = time.Parse(time.DateOnly, *date); err != nil {
				return fmt.Errorf("--read-from is %q, expected a date such as 2026-03-01", *date)
			}
		}
		if err := daemon.EraseHistory(command.Context(), *stateDirectory, now, readFrom); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Erased the history and the forecast. The meter ignores readings before %s. The readings file is unchanged.\n",
			cmp.Or(*date, now.Format(time.RFC3339)))
		return err
	}
	return command
}
