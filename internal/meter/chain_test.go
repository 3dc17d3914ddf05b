package meter

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
)

// A rebuilt or breached cluster serves whatever the authority has signed.
func TestMeterRefusesATaskThatOmitsItsNewestOne(t *testing.T) {
	t.Parallel()
	for name, pilotMeters := range map[string]policy.MeterRanges{"in the pilot": {{First: 1, Last: 5}}, "outside the pilot": {{First: 2, Last: 5}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			issuer, err := authority.New()
			releasedtest.Check(t, err)
			keys, storage := identity.NewMeterKeys([32]byte{1}), new(store.Memory)
			// serveTask restarts the meter, and reports whether it then follows the new task's lease.
			serveTask := func(sequence uint32, pilotMeters policy.MeterRanges, chain policy.Chain) (task *policy.Task, isNewest bool, err error) {
				task = protocoltest.NewTask(sequence)
				task.PilotMeters, task.Chain = pilotMeters, chain
				task, err = issuer.SignTask(*task)
				releasedtest.Check(t, err)
				m, err := New(Config{
					Keys: keys, Credential: issuer.Enroll(1, keys.GetPublicKeys(), false), Trust: issuer.GetTrust(), Servers: []string{"unused:1"}, Store: storage,
					Network: client.Options{Intercept: func(context.Context, *client.Request, client.Sender) (client.Response, error) {
						return client.Response{Status: http.StatusOK, Body: wire.Marshal(task)}, nil
					}},
				})
				releasedtest.Check(t, err)
				err = m.updateTask(t.Context())
				return task, m.getNewestTask().ComputeDigest() == task.ComputeDigest(), err
			}
			first, _, err := serveTask(1, nil, policy.NewChain(time.Unix(1, 0)))
			releasedtest.Check(t, err)
			pilot, _, _ := serveTask(3, pilotMeters, policy.NewChain(time.Unix(2, 0), first))
			stale, isNewest, err := serveTask(4, nil, policy.NewChain(time.Unix(3, 0), first))
			if isNewest || err == nil || !strings.Contains(err.Error(), "does not descend from task 3") {
				t.Errorf("isNewest is %t with the error %v, expected a refusal of the older copy's task", isNewest, err)
			}
			override := policy.NewChain(time.Unix(5, 0))
			override.OverrideUnixNano = override.SigningUnixNano
			// The pilot would remain the newest task, and with it the lease that the override replaces.
			if _, _, err = serveTask(2, nil, override); err == nil || !strings.Contains(err.Error(), "older than task 3") {
				t.Errorf("the error is %v, expected a refusal of an override that is numbered below the pilot", err)
			}
			_, _, err = serveTask(5, nil, policy.NewChain(time.Unix(4, 0), stale, pilot))
			releasedtest.Check(t, err)
			_, _, err = serveTask(6, nil, override)
			releasedtest.Check(t, err)
		})
	}
}
