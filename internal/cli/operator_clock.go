package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/operator"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/server/overview"
)

// printClockWarnings follows the commit of task. It prints nothing if the coordinator does not answer at once.
func printClockWarnings(ctx context.Context, client *operator.Client, command *cobra.Command, task *policy.Task) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if report, err := client.GetReport(ctx); err == nil {
		for _, warning := range listTaskClockWarnings(report.Status, &task.Policy) {
			fmt.Fprintf(controlFilter{command.ErrOrStderr()}, "Warning: %s.\n", warning)
		}
	}
}

func listTaskClockWarnings(status *control.Status, taskPolicy *policy.Policy) []string {
	warnings := overview.ListClockWarnings(status, time.Now())
	if delay := taskPolicy.GetStartTime().Sub(status.Time); !status.Time.IsZero() && delay > control.MaxClockError {
		warnings = append(warnings, fmt.Sprintf("the signing time of task %d is %v ahead of the coordinator's clocks, and the task is published only then. "+
			"If the authority's clock is wrong, correct it and sign a new task", taskPolicy.Sequence, delay.Round(time.Second)))
	}
	return warnings
}
