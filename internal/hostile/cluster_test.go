package hostile

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"blindcohort/internal/client"
	"blindcohort/internal/clustertest"
	"blindcohort/internal/control"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/localcluster"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/uploadtest"
	realserver "blindcohort/internal/server"
	"blindcohort/internal/wire"
)

// clusterMeterCount keeps the large group 9 sigmas above the release threshold.
const clusterMeterCount = 400

func newRound(cluster *clustertest.Cluster, id protocol.RoundID) (*protocol.Round, error) {
	return protocol.NewRound(id, cluster.Task, cluster.Trust.Key())
}

// uploadForgery takes a stolen meter through a round of the real servers, up to its receipt.
func uploadForgery(ctx context.Context, cluster *clustertest.Cluster, id protocol.RoundID, stolen enrollee, forge forgery) error {
	round, err := newRound(cluster, id)
	if err != nil {
		return err
	}
	parameters, err := round.DeriveParameters(clusterMeterCount)
	if err != nil {
		return err
	}
	shard := client.New(client.Options{TLS: cluster.Trust.ClientTLS()}).NewSession(cluster.Layout.ListPublicAddresses())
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
	sizes, err := validity.ComputeSizes(parameters)
	if err != nil {
		return err
	}
	certificate := round.HashCertificate(&key.Certificate)
	attempt := uploadtest.Attempt{
		Round: id, Signer: stolen.keys.Signer, Record: stolen.newRecord(round, parameters, certificate, ciphertext),
		Ciphertext: ciphertext, Prover: uploadtest.BlankProver{ProofSize: sizes.ProofSize},
		Send: func(request client.Request) ([]byte, error) {
			response, err := shard.Try(ctx, request)
			return response.Body, err
		},
	}
	attempt.Transcript.Binding = round.HashRecord(certificate, &attempt.Record)
	return shard.Retry(ctx, func() error { return attempt.RunSteps(uploadtest.RecordStep, uploadtest.CiphertextStep) })
}

// skipProofs makes a replica admit every upload, as a breached one can.
func skipProofs(_ *localcluster.Server, environment *realserver.Environment) {
	environment.VerifyProof = func(*validity.Statement, *validity.Transcript, []byte, []byte) error { return nil }
}

func TestGarbageOfBreachedReplicaPublishesNothingAndHaltsTraining(t *testing.T) {
	skipIfShort(t)
	cluster := clustertest.Start(t, clustertest.Options{MeterCount: clusterMeterCount, EditRequest: requireEveryUpload, EditEnvironment: skipProofs})
	ctx := cluster.NewContext()
	stolen := enrollee{cluster.Homes[0].Config.Keys, cluster.Homes[0].Config.Credential}
	cluster.Homes = cluster.Homes[1:]
	runRound := func(forge forgery, isLast bool) (control.RoundSummary, protocol.Bundle) {
		id := cluster.OpenRound(ctx)
		if isLast { // only the halt can then keep another round from opening
			cluster.Check(control.Retry(ctx, func() error { return cluster.AllowRounds(ctx, control.Unlimited) }))
		}
		wait := cluster.StartHomes(ctx)
		cluster.Check(uploadForgery(ctx, cluster, id, stolen, forge))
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
	session := client.New(client.Options{TLS: cluster.Trust.ClientTLS()}).NewSession(cluster.Layout.ListPublicAddresses())
	defer session.Close()
	cluster.Check(session.Fetch(ctx, client.Request{Route: protocol.RouteBundle, Arguments: []any{version}, MaxResponseSize: 1 << 20}, &bundle))
	return bundle
}

// dishonestDealer corrupts all shares of the round's first deal. It also delays every other member's
// download of the deals until that dealer's own complaint is stored: members that ask for a proposal
// which no longer exists must still be able to deal its replacement.
type dishonestDealer struct {
	cluster    *clustertest.Cluster
	complained chan struct{}

	dealOnce, complaintOnce sync.Once
	// The next three are written once, in dealOnce.
	home        *clustertest.Home
	memberIndex int
	err         error

	mutex             sync.Mutex
	complaint         []int
	certifiedDealings protocol.DealInbox // the last that any member downloaded
}

func (d *dishonestDealer) intercept(ctx context.Context, home *clustertest.Home, request *client.Request, send client.Sender) (client.Response, error) {
	if request.Route != protocol.RouteMessage {
		return send(ctx, request)
	}
	kind, isFirstDeal := getArgument[protocol.MessageKind](request, 1), false
	if kind != protocol.KindDeal && kind != protocol.KindFetchDeals && kind != protocol.KindReview {
		return send(ctx, request)
	}
	// Other requests wait here until the corrupt deal is stored, so it is among the first 20.
	d.dealOnce.Do(func() {
		isFirstDeal, d.home = true, home
		d.err = control.Retry(ctx, func() error { return d.sendCorruptDeal(ctx, *request, send) })
	})
	if isFirstDeal {
		return client.Response{Status: http.StatusOK}, nil
	}
	if kind == protocol.KindFetchDeals && home != d.home {
		select {
		case <-d.complained:
		case <-ctx.Done():
		}
	}
	response, err := send(ctx, request)
	if err == nil && response.Status == http.StatusOK {
		err = d.observe(kind, request, response)
	}
	return response, err
}

func (d *dishonestDealer) observe(kind protocol.MessageKind, request *client.Request, response client.Response) (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if kind == protocol.KindFetchDeals {
		return wire.Unmarshal(response.Body, &d.certifiedDealings)
	}
	if kind == protocol.KindReview {
		d.complaintOnce.Do(func() {
			var review protocol.Review
			err = wire.Unmarshal(request.Body[1], &review)
			d.complaint = review.InvalidDealers
			close(d.complained)
		})
	}
	return err
}

func (d *dishonestDealer) sendCorruptDeal(ctx context.Context, request client.Request, send client.Sender) error {
	round, err := newRound(d.cluster, getArgument[protocol.RoundID](&request, 0))
	if err != nil {
		return err
	}
	response, err := send(ctx, &client.Request{Route: protocol.RouteCommittee, Arguments: []any{round.ID}, Address: request.Address})
	var (
		committee protocol.Committee
		dealing   protocol.Dealing
	)
	if err := errors.Join(err, wire.Unmarshal(response.Body, &committee), wire.Unmarshal(slices.Clone(request.Body[1]), &dealing)); err != nil {
		return err
	}
	session, err := round.NewSession(&committee)
	if err != nil {
		return err
	}
	for _, share := range dealing.Shares {
		share[len(share)/2]++
	}
	d.memberIndex = dealing.Deal.DealerIndex
	message := wire.Marshal(&dealing)
	envelope := protocol.Envelope{MemberIndex: d.memberIndex, MessageHash: sha256.Sum256(message)}
	envelope.Signature = d.home.Config.Keys.Signer.Sign(session.HashEnvelope(protocol.KindDeal, &envelope))
	request.Body = [][]byte{wire.Marshal(&envelope), message}
	if response, err = send(ctx, &request); err == nil && response.Status != http.StatusOK {
		return protocol.Errorf(protocol.Code(response.Status), "corrupt deal: %s", response.Body)
	}
	return err
}

func TestDealerWithBadSharesIsDiscarded(t *testing.T) {
	skipIfShort(t)
	cluster := clustertest.Start(t, clustertest.Options{MeterCount: clusterMeterCount})
	dealer := &dishonestDealer{cluster: cluster, complained: make(chan struct{})}
	for _, home := range cluster.Homes {
		home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			return dealer.intercept(ctx, home, request, send)
		}
	}
	summary := cluster.RunRound(cluster.NewContext())
	cluster.Check(dealer.err)
	if summary.Outcome != control.Published || !summary.Slots[0].Released {
		t.Errorf("summary is %+v, expected slot 0 to be released", summary)
	}
	if expected := []int{dealer.memberIndex}; !slices.Equal(dealer.complaint, expected) {
		t.Errorf("the first review rejects dealers %v, expected %v", dealer.complaint, expected)
	}
	isCorrupt := func(dealing protocol.Dealing) bool { return dealing.Deal.DealerIndex == dealer.memberIndex }
	if dealings := dealer.certifiedDealings; len(dealings) != lattice.Threshold || slices.ContainsFunc(dealings, isCorrupt) {
		t.Errorf("the key has %d deals, expected %d without that of member %d", len(dealings), lattice.Threshold, dealer.memberIndex)
	}
}

// requireEveryUpload keeps the round from being sealed without the stolen meter's ciphertext.
func requireEveryUpload(request *policy.Request) { request.MinUploadFraction = 1 }
