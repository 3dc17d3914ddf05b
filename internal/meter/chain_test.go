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

func TestAcceptedTaskIsRefusedAfterAPilotOfOtherMeters(t *testing.T) {
	t.Parallel()
	issuer, err := authority.New()
	releasedtest.Check(t, err)
	first, pilot := protocoltest.NewTask(1), protocoltest.NewTask(2)
	first.Chain = policy.NewChain(time.Unix(1, 0))
	first, err = issuer.SignTask(*first)
	releasedtest.Check(t, err)
	pilot.PilotMeters, pilot.Chain = policy.MeterRanges{{First: 2, Last: 5}}, policy.NewChain(time.Unix(2, 0), first)
	pilot, err = issuer.SignTask(*pilot)
	releasedtest.Check(t, err)
	var served *policy.Task
	keys := identity.NewMeterKeys([32]byte{1})
	config := Config{
		Keys: keys, Credential: issuer.Enroll(1, keys.GetPublicKeys(), false), Trust: issuer.GetTrust(), Servers: []string{"unused:1"}, Store: new(store.Memory),
		Network: client.Options{Intercept: func(context.Context, *client.Request, client.Sender) (client.Response, error) {
			return client.Response{Status: http.StatusOK, Body: wire.Marshal(served)}, nil
		}},
	}
	announceTask := func(m *Meter, task *policy.Task) error {
		served, m.announcement.TaskDigest = task, task.ComputeDigest()
		return m.updateTask(t.Context())
	}
	running, err := New(config)
	releasedtest.Check(t, err)
	releasedtest.Check(t, announceTask(running, first))
	if announceTask(running, pilot) == nil {
		t.Fatal("the meter has accepted a pilot of other meters")
	}
	restarted, err := New(config)
	releasedtest.Check(t, err)
	for _, m := range []*Meter{running, restarted} {
		if err := announceTask(m, first); err == nil || !strings.Contains(err.Error(), "task 1 is older than task 2") {
			t.Errorf("the error is %v, expected a refusal of the replaced task", err)
		}
	}
}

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
