package e2e_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/meter"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/uploadtest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
)

// heldRound is a round in which the test holds back one meter's check-in and then its upload, and sends
// variations of them by hand.
type heldRound struct {
	*clustertest.Cluster
	t     *testing.T
	ctx   context.Context
	round *protocol.Round
	home  *clustertest.Home

	held     chan *client.Request
	released map[protocol.Route]chan struct{}
	wait     func()

	checkIn     protocol.CheckIn
	upload      *meter.PendingUpload
	certificate wire.Digest
	statement   *validity.Statement
}

// startHeldRound returns when the first home is about to check in. The second home is held too, so that
// a phase stays open after the test has completed the first one's request.
func startHeldRound(t *testing.T, cluster *clustertest.Cluster) *heldRound {
	r := &heldRound{Cluster: cluster, t: t, ctx: cluster.NewContext(), home: cluster.Homes[0], held: make(chan *client.Request, 1)}
	r.released = map[protocol.Route]chan struct{}{protocol.RouteCheckIn: make(chan struct{}), protocol.RouteRecord: make(chan struct{})}
	for _, home := range r.Homes[:2] {
		home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if released := r.released[getHeldRoute(request)]; released != nil && !isClosed(released) {
				if home == r.home {
					r.held <- request
				}
				<-released
			}
			return send(ctx, request)
		}
	}
	var err error
	r.round, err = protocol.NewRound(r.OpenRound(r.ctx), r.Task, r.Trust.GetKey())
	r.Check(err)
	r.wait = r.StartHomes(r.ctx)
	r.Check(wire.Unmarshal((<-r.held).Body[0], &r.checkIn))
	return r
}

// getHeldRoute returns the request's route, and RouteRecord for either request that can start an upload.
func getHeldRoute(request *client.Request) protocol.Route {
	if request.Route.HasRecord() {
		return protocol.RouteRecord
	}
	return request.Route
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// advanceToUpload returns when the home is about to upload. The phase then waits for it.
func (r *heldRound) advanceToUpload() {
	close(r.released[protocol.RouteCheckIn])
	r.KeepUploadsOpen(r.ctx)

	<-r.held
	rebooted, err := meter.New(r.home.Config)
	r.Check(err)
	var key protocol.RoundKey
	r.Check(wire.Unmarshal(r.sendValid(0, r.newRequest(protocol.RouteRoundKey, nil)), &key))
	r.upload, r.certificate = rebooted.GetLedger().Pending, r.round.HashCertificate(&key.Certificate)
	parameters, err := r.round.DeriveParameters(key.Certificate.RosterSize)
	r.Check(err)
	latticeKey, _ := r.round.SplitPublicKey(key.PublicKey)
	r.statement, err = validity.NewStatement(parameters, latticeKey)
	r.Check(err)
}

// finishRound checks that every home, and nothing else, is in the round's exact total.
func (r *heldRound) finishRound() {
	close(r.released[protocol.RouteRecord])
	summary := r.WaitForSummary(r.ctx, r.round.ID)
	_, err := r.WaitForStatus(r.ctx, localcluster.HasCaughtUp)
	r.Check(err)
	r.wait()
	r.CheckTotals(r.ctx, summary)
	if summary.Outcome != control.Published || summary.RosterCount != len(r.Homes) || summary.ReceiptCount != len(r.Homes) {
		r.t.Fatalf("summary is %+v, expected a result from all %d homes", summary, len(r.Homes))
	}
	r.Check(control.Retry(r.ctx, func() error { return r.SetSchedule(r.ctx, clustertest.Schedule) }))
}

func (r *heldRound) getAddress(replicaIndex int) string {
	return r.Layout.Groups[1][replicaIndex].PublicListenAddress
}

func (r *heldRound) newRequest(route protocol.Route, body []byte) client.Request {
	return client.Request{Route: route, Arguments: []any{r.round.ID}, Body: [][]byte{body}, MaxResponseSize: 1 << 20}
}

// newAttempt returns an attempt on one replica that has no witness, and has sent nothing yet.
func (r *heldRound) newAttempt(replicaIndex int, record *protocol.Record, ciphertext []byte) *uploadtest.Attempt {
	sizes := r.statement.GetSizes()
	return &uploadtest.Attempt{
		Round: r.round.ID, Signer: r.home.Config.Keys.Signer, Record: *record, Ciphertext: ciphertext,
		Prover: uploadtest.BlankProver{ProofSize: sizes.ProofSize}, Proof: make([]byte, sizes.ProofSize),
		Send:       func(request client.Request) ([]byte, error) { return r.sendRequest(replicaIndex, request) },
		Transcript: validity.Transcript{Binding: r.round.HashRecord(r.certificate, record)},
	}
}

// proveUpload runs an attempt of the home's own upload up to its admission.
func (r *heldRound) proveUpload(replicaIndex int) *uploadtest.Attempt {
	for {
		attempt := r.newAttempt(replicaIndex, &r.upload.Record, r.upload.Ciphertext)
		var err error
		attempt.Prover, err = prover.New(r.statement, attempt.Transcript.Binding, r.upload.Ciphertext, r.upload.Witness)
		r.Check(err)
		if err := attempt.RunSteps(uploadtest.RecordStep, uploadtest.PolynomialHashStep); !errors.Is(err, prover.ErrRestart) {
			r.Check(err)
			return attempt
		}
	}
}

// sendRequest returns one replica's final answer.
func (r *heldRound) sendRequest(replicaIndex int, request client.Request) ([]byte, error) {
	session := client.New(client.Options{TLS: r.Trust.NewClientTLS()}).NewSession([]string{r.getAddress(replicaIndex)})
	defer session.Close()
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	return session.Send(ctx, request)
}

func (r *heldRound) sendValid(replicaIndex int, request client.Request) []byte {
	r.t.Helper()
	body, err := r.sendRequest(replicaIndex, request)
	r.Check(err)
	return body
}

func (r *heldRound) expectRefusal(name string, replicaIndex int, request client.Request, code protocol.Code, cause string) {
	r.t.Helper()
	if _, err := r.sendRequest(replicaIndex, request); protocol.GetCode(err) != code || !strings.Contains(err.Error(), cause) {
		r.t.Errorf("%s: error is %v, expected status %d and %q", name, err, code, cause)
	}
}

// signRecord returns the home's record after edit, with a valid signature.
func (r *heldRound) signRecord(edit func(*protocol.Record)) *protocol.Record {
	record := r.upload.Record
	edit(&record)
	record.Signature = r.home.Config.Keys.Signer.Sign(r.round.HashRecord(r.certificate, &record))
	return &record
}
