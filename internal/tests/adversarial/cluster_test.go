package adversarial

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
)

// clusterMeterCount keeps the large group 9 sigmas above the release threshold.
const clusterMeterCount = 400

func newRound(cluster *clustertest.Cluster, id protocol.RoundID) (*protocol.Round, error) {
	return protocol.NewRound(id, cluster.Task, cluster.Trust.GetKey())
}

// uploadForgery takes a stolen meter through a round of the real servers, and has the breached replica
// log its ciphertext without a proof.
func uploadForgery(ctx context.Context, cluster *clustertest.Cluster, breached *breachedReplica, id protocol.RoundID, stolen enrollee, forge forgery) error {
	round, err := newRound(cluster, id)
	if err != nil {
		return err
	}
	parameters, err := round.DeriveParameters(clusterMeterCount)
	if err != nil {
		return err
	}
	shard := client.New(client.Options{TLS: cluster.Trust.NewClientTLS()}).NewSession(cluster.Layout.ListPublicAddresses())
	defer shard.Close()
	newRequest := func(route protocol.Route, body []byte, arguments ...any) client.Request {
		return client.Request{Route: route, Arguments: append([]any{id}, arguments...), Body: [][]byte{body}, MaxResponseSize: 1 << 20}
	}
	var announcement protocol.Announcement
	if err := shard.Poll(ctx, newRequest(protocol.RouteAnnouncement, nil, protocol.PhaseCheckIn), &announcement, func() bool { return announcement.Round == id }); err != nil {
		return err
	}
	shard.SetAddresses(announcement.Directory.Shards[0])

	ciphertext := forge(parameters)
	if _, err := shard.Send(ctx, newRequest(protocol.RouteCheckIn, wire.Marshal(new(stolen.newCheckIn(round, parameters, ciphertext))))); err != nil {
		return err
	}
	var key protocol.RoundKey
	if err := shard.Fetch(ctx, newRequest(protocol.RouteRoundKey, nil), &key); err != nil {
		return err
	}
	return breached.addUpload(ctx, id, stolen.newRecord(round, &key, ciphertext), ciphertext)
}

func TestGarbageOfBreachedReplicaPublishesNothingAndHaltsTraining(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	// No round may be sealed without the stolen meter's ciphertext.
	cluster := clustertest.Start(t, clustertest.Options{MeterCount: clusterMeterCount, EditRequest: clustertest.RequireEveryUpload})
	breached := breachReplica(t, cluster)
	ctx := cluster.NewContext()
	stolen := enrollee{cluster.Homes[0].Config.Keys, cluster.Homes[0].Config.Credential}
	cluster.Homes = cluster.Homes[1:]
	runRound := func(forge forgery, isLast bool) (control.RoundSummary, protocol.Bundle) {
		id := cluster.OpenRound(ctx)
		if isLast { // only the halt can then keep another round from opening
			cluster.Check(control.Retry(ctx, func() error { return cluster.AllowRounds(ctx, control.Unlimited) }))
		}
		wait := cluster.StartHomes(ctx)
		cluster.Check(uploadForgery(ctx, cluster, breached, id, stolen, forge))
		summary := cluster.WaitForSummary(ctx, id)
		wait()
		return summary, fetchBundle(ctx, cluster, id)
	}

	initial := fetchBundle(ctx, cluster, 0)
	summary, published := runRound(forgeZero, false)
	if summary.Outcome != control.Published || bytes.Equal(published.Models, initial.Models) {
		t.Fatalf("control: summary is %+v, expected a published round that changes the models", summary)
	}
	tests := []struct {
		name  string
		forge forgery
		cause error
	}{
		{"body", forgeBody, lattice.ErrNorm},
		{"key coefficients", forgeKey, lattice.ErrNorm},
		{"constant in c1", forgeConstant, lattice.ErrCanary},
	}
	for index, test := range tests {
		summary, bundle := runRound(test.forge, index == len(tests)-1)
		if summary.Outcome != control.Refused || !strings.Contains(summary.Reason, test.cause.Error()) {
			t.Errorf("%s: outcome is %q with reason %q, expected a refusal because %v", test.name, summary.Outcome, summary.Reason, test.cause)
		}
		if !bytes.Equal(bundle.Models, published.Models) || bundle.Step != published.Step {
			t.Errorf("%s: the spoiled round changed the models or the step", test.name)
		}
	}

	status, err := cluster.WaitForStatus(ctx, func(status *control.Status) bool {
		return status.Phase != protocol.PhaseIdle.String() || strings.Contains(status.WaitingFor, "operator resume")
	})
	cluster.Check(err)
	if status.Phase != protocol.PhaseIdle.String() || !strings.Contains(status.HaltReason, lattice.ErrCanary.Error()) ||
		!strings.Contains(status.WaitingFor, status.HaltReason) {
		t.Errorf("halt reason is %q and the round waits for %q, expected a halt that names the canaries", status.HaltReason, status.WaitingFor)
	}
}

// fetchBundle returns the published bundle once its version is above version.
func fetchBundle(ctx context.Context, cluster *clustertest.Cluster, version protocol.RoundID) (bundle protocol.Bundle) {
	session := client.New(client.Options{TLS: cluster.Trust.NewClientTLS()}).NewSession(cluster.Layout.ListPublicAddresses())
	defer session.Close()
	cluster.Check(session.Fetch(ctx, client.Request{Route: protocol.RouteBundle, Arguments: []any{version}, MaxResponseSize: 1 << 20}, &bundle))
	return bundle
}
