// Package uploadtest builds the requests of an upload one by one, so that tests can repeat, reorder and
// edit them.
package uploadtest

import (
	"errors"
	"slices"

	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// Responder has the answers of a prover.Prover.
type Responder interface {
	GetCommitment() wire.Digest
	ComputeProjections(seed validity.Seed) (validity.Projections, error)
	ComputePolynomialHash(seed validity.Seed) (wire.Digest, error)
	OpenColumns(seed validity.Seed) ([]byte, error)
}

// Attempt is a meter's side of one proof attempt. Set the first six fields, and the transcript's Binding.
type Attempt struct {
	Round      protocol.RoundID
	Signer     *identity.Signer
	Record     protocol.Record
	Ciphertext []byte
	Prover     Responder
	// Send returns a replica's answer to one request.
	Send func(request client.Request) ([]byte, error)

	Status     protocol.UploadStatus
	Transcript validity.Transcript
	Offset     int // of the last admission
	Proof      []byte
}

func (a *Attempt) newRequest(route protocol.Route, message wire.Message) client.Request {
	return client.Request{Route: route, Arguments: []any{a.Round}, Body: [][]byte{wire.Marshal(message)}}
}

func (a *Attempt) getID() protocol.AttemptID {
	return protocol.AttemptID{MeterID: a.Record.MeterID, ProjectionSeed: a.Transcript.ProjectionSeed}
}

// NewRecordRequest returns the first request.
func (a *Attempt) NewRecordRequest() client.Request {
	return a.newRequest(protocol.RouteRecord, &a.Record)
}

// NewCommitmentRequest signs the transcript's commitment for the attempt that Status offers.
func (a *Attempt) NewCommitmentRequest() client.Request {
	message := protocol.Commitment{
		Record: a.Record, ReplicaNonce: a.Status.ReplicaNonce, AttemptIndex: a.Status.AttemptCount, Commitment: a.Transcript.Commitment,
	}
	message.Signature = a.Signer.Sign(message.Hash(a.Transcript.Binding))
	return a.newRequest(protocol.RouteCommitment, &message)
}

// NewProjectionsRequest signs the transcript's projections.
func (a *Attempt) NewProjectionsRequest() client.Request {
	message := protocol.Projections{Attempt: a.getID(), Projections: a.Transcript.Projections}
	message.Signature = a.Signer.Sign(message.Hash())
	return a.newRequest(protocol.RouteProjections, &message)
}

// NewPolynomialHashRequest signs the transcript.
func (a *Attempt) NewPolynomialHashRequest() client.Request {
	return a.newRequest(protocol.RoutePolynomialHash, &protocol.PolynomialHash{
		Attempt: a.getID(), Hash: a.Transcript.PolynomialHash, Signature: a.Signer.Sign(a.Transcript.Hash()),
	})
}

// NewCiphertextRequest returns the last request, with a copy of the ciphertext and the proof from offset on.
func (a *Attempt) NewCiphertextRequest(offset int) client.Request {
	body := slices.Concat(a.Ciphertext, a.Proof)
	return client.Request{
		Route:     protocol.RouteCiphertext,
		Arguments: []any{a.Round, a.Record.MeterID, a.Record.CiphertextHash, wire.Digest(a.Transcript.ProjectionSeed), offset},
		Body:      [][]byte{body[min(offset, len(body)):]},
	}
}

func (a *Attempt) exchangeMessage(request client.Request, answer wire.Message) error {
	body, err := a.Send(request)
	if err != nil {
		return err
	}
	return wire.Unmarshal(body, answer)
}

// SendRecord sets Status.
func (a *Attempt) SendRecord() error { return a.exchangeMessage(a.NewRecordRequest(), &a.Status) }

// SendCommitment obtains the first seed, and computes its answer.
func (a *Attempt) SendCommitment() (err error) {
	t := &a.Transcript
	t.Commitment = a.Prover.GetCommitment()
	if err = a.exchangeMessage(a.NewCommitmentRequest(), &t.ProjectionSeed); err == nil {
		t.Projections, err = a.Prover.ComputeProjections(t.ProjectionSeed)
	}
	return err
}

// SendProjections obtains the second seed, and computes its answer.
func (a *Attempt) SendProjections() (err error) {
	t := &a.Transcript
	if err = a.exchangeMessage(a.NewProjectionsRequest(), &t.WeightSeed); err == nil {
		t.PolynomialHash, err = a.Prover.ComputePolynomialHash(t.WeightSeed)
	}
	return err
}

// SendPolynomialHash obtains the third seed and Offset, and computes Proof.
func (a *Attempt) SendPolynomialHash() (err error) {
	var admission protocol.Admission
	if err = a.exchangeMessage(a.NewPolynomialHashRequest(), &admission); err == nil {
		a.Transcript.ColumnSeed, a.Offset = admission.ColumnSeed, admission.Offset
		a.Proof, err = a.Prover.OpenColumns(admission.ColumnSeed)
	}
	return err
}

// SendCiphertext sends the rest from Offset on, and expects a receipt in Status.
func (a *Attempt) SendCiphertext() error {
	err := a.exchangeMessage(a.NewCiphertextRequest(a.Offset), &a.Status)
	if err == nil && a.Status.Receipt == nil {
		return errors.New("the answer to the ciphertext has no receipt")
	}
	return err
}

// The steps of an attempt, in their order.
const (
	RecordStep = iota
	CommitmentStep
	ProjectionsStep
	PolynomialHashStep
	CiphertextStep
)

// RunSteps sends the requests from firstStep to lastStep inclusive, and stops at the first error.
func (a *Attempt) RunSteps(firstStep, lastStep int) error {
	steps := []func() error{a.SendRecord, a.SendCommitment, a.SendProjections, a.SendPolynomialHash, a.SendCiphertext}
	for _, runStep := range steps[firstStep : lastStep+1] {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

// BlankProver needs no witness. Its messages are well-formed up to the proof, which is all zeros.
type BlankProver struct{ ProofSize int }

// GetCommitment implements prover.Responder.
func (BlankProver) GetCommitment() wire.Digest { return wire.Digest{} }

// ComputeProjections implements prover.Responder.
func (BlankProver) ComputeProjections(validity.Seed) (validity.Projections, error) {
	const formatVersion = 1
	return validity.Projections{formatVersion}, nil
}

// ComputePolynomialHash implements prover.Responder.
func (BlankProver) ComputePolynomialHash(validity.Seed) (wire.Digest, error) {
	return wire.Digest{}, nil
}

// OpenColumns implements prover.Responder.
func (p BlankProver) OpenColumns(validity.Seed) ([]byte, error) {
	return make([]byte, p.ProofSize), nil
}

// Erase implements prover.Responder.
func (BlankProver) Erase() {}
