package meter

import (
	"context"
	"net/http"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
)

func TestUploadOfVersion1TaskIsNeverSent(t *testing.T) {
	issuer, err := authority.Open(releasedtest.First.GetPath("authority"))
	releasedtest.Check(t, err)
	for name, run := range map[string]func(*Meter) error{
		"resolved at once": func(m *Meter) error {
			_, err := m.ResolveUpload(t.Context())
			return err
		},
		"resolved after the next task": func(m *Meter) error { return m.updateTask(t.Context()) },
	} {
		storage := store.Directory(releasedtest.First.CopyDirectory(t, "meter"))
		m := openReleasedMeter(t, releasedtest.First, storage)
		before, taskPolicy := m.GetLedger(), m.view.task.Policy
		taskPolicy.IsVersion1, taskPolicy.Sequence, taskPolicy.NoiseMultiplier = false, taskPolicy.Sequence+1, 2*taskPolicy.NoiseMultiplier
		taskPolicy.DrawInterval = time.Hour
		next := *m.view.task
		next.Policy = taskPolicy
		task, err := issuer.SignLease(&next, authority.LeaseChange{})
		releasedtest.Check(t, err)
		m.shard = client.New(client.Options{Intercept: func(_ context.Context, request *client.Request, _ client.Sender) (client.Response, error) {
			if request.Route != protocol.RouteTask {
				t.Fatalf("%s: the meter sent %s", name, request.Route)
			}
			return client.Response{Status: http.StatusOK, Body: wire.Marshal(task)}, nil
		}}).NewSession(m.config.Servers)
		releasedtest.Check(t, run(m))
		if after := openReleasedMeter(t, releasedtest.First, storage).GetLedger(); before.Pending == nil || after.Pending != nil || after.SpentRho != before.SpentRho {
			t.Errorf("%s: an upload is pending: %v, and rho is %v; expected none, and %v", name, after.Pending != nil, after.SpentRho, before.SpentRho)
		}
	}
}

func TestVersion1TaskLoadsDespiteStricterPolicyCheck(t *testing.T) {
	issuer, err := authority.Open(releasedtest.First.GetPath("authority"))
	releasedtest.Check(t, err)
	storage := store.Directory(releasedtest.First.CopyDirectory(t, "meter"))
	stored, _ := openReleasedMeter(t, releasedtest.First, storage).GetBundle()
	unsafe := *stored
	unsafe.Policy.NoiseMultiplier /= 2
	task, err := issuer.SignRevocations(&unsafe, unsafe.Revocations)
	releasedtest.Check(t, err)
	releasedtest.Check(t, store.Save(storage, taskName, new(encodedValue(wire.Marshal(task)))))
	if loaded, bundle := openReleasedMeter(t, releasedtest.First, storage).GetBundle(); bundle == nil || loaded.Policy.Validate() == nil {
		t.Error("expected the stored bundle, under a policy that the check refuses")
	}
}

func TestUploadOfVersion3TaskRecoversItsReceipt(t *testing.T) {
	m := openReleasedMeter(t, releasedtest.Third, store.Directory(releasedtest.Third.CopyDirectory(t, "meter")))
	expected, err := protocol.ParseReceiptFile(releasedtest.Third.ReadFile(t, "meter.receipt"))
	releasedtest.Check(t, err)
	m.shard = client.New(client.Options{Intercept: func(_ context.Context, request *client.Request, _ client.Sender) (client.Response, error) {
		if request.Route != protocol.RouteRecord || m.ledger.getWitness() != nil {
			t.Fatalf("the meter sent %s, expected only the record, after the erasure of the witness", request.Route)
		}
		return client.Response{Status: http.StatusOK, Body: wire.Marshal(&protocol.UploadStatus{Receipt: expected})}, nil
	}}).NewSession(m.config.Servers)
	if actual, err := m.ResolveUpload(t.Context()); actual == nil || *actual != *expected {
		t.Errorf("the receipt is %+v with error %v, expected %+v", actual, err, expected)
	}
}
