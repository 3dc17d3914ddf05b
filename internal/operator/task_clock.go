package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/server/overview"
)

const (
	// maxSigningLead is how far the clock of an offline authority may be ahead. Its task starts that much later.
	maxSigningLead = 5 * time.Minute
	// maxSigningAge is the age above which a task file suggests a slow clock, which costs the task draws and lease time.
	maxSigningAge = time.Hour
)

// checkSigningTime compares the signing time of task with the clocks of a majority of the coordinator.
func (c *Client) checkSigningTime(ctx context.Context, task *policy.Task, warn func(string, error)) error {
	report, err := c.waitForReport(ctx, 0, func(report *overview.Report) error {
		if report.Time.IsZero() {
			return errors.New("the coordinator's leader has not read a majority's clocks yet")
		}
		return nil
	})
	if err != nil {
		return err
	}
	warning, err := compareSigningTime(task, report.Time)
	if warning != nil {
		warn(fmt.Sprintf("task %d", task.Policy.Sequence), warning)
	}
	return err
}

func compareSigningTime(task *policy.Task, clusterTime time.Time) (warning, err error) {
	signingTime := time.Unix(0, max(task.Policy.SigningUnixNano, task.GetSigningUnixNano()))
	times := fmt.Sprintf("it was signed at %s by the authority's clock, and the cluster's clocks read %s",
		signingTime.UTC().Format(time.RFC3339), clusterTime.UTC().Format(time.RFC3339))
	const remedy = "correct the wrong clock, and if that is the authority's, sign a new task"
	switch lead := signingTime.Sub(clusterTime); {
	case task.Policy.IsObsolete(): // the coordinator refuses it
	case lead > maxSigningLead:
		err = protocol.Errorf(protocol.Conflict, "task %d is from the future: %s; %s with `blindcohort authority task`", task.Policy.Sequence, times, remedy)
	case lead > control.MaxClockError:
		warning = fmt.Errorf("%s, so a new policy starts only in %v", times, lead.Round(time.Second))
	case lead < -maxSigningAge:
		warning = fmt.Errorf("%s; unless the file is that old, %s", times, remedy)
	}
	return warning, err
}
