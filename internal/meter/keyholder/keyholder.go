// Package keyholder is a meter's service on a round's committee: key generation, the check of the
// manifest, the count gate and the release of decryption shares.
//
// The coordinator only relays. A holder takes each step from the coordinator's progress as a request,
// verifies everything that the step depends on, and records its one-time decisions in [State] first.
// Every step can be repeated, so a holder that reboots or joins late catches up with the same code.
package keyholder

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"blindcohort/internal/client"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/protocol"
	"blindcohort/internal/secret"
	"blindcohort/internal/wire"
)

// maxResponseSize exceeds the largest message to a holder, the 20 deals.
const maxResponseSize = 8 << 20

// NewTicket returns the meter's application for the committee of round, or nil if the meter has
// already finished its service in that round. The ticket's secrets are durable when it returns.
func NewTicket(meter *device.Device, state *State, round *protocol.Round) (ticket *protocol.Ticket, err error) {
	err = secret.Do(func() error {
		ticket, err = buildTicket(meter, state, round)
		return err
	})
	return ticket, err
}

func buildTicket(meter *device.Device, state *State, round *protocol.Round) (*protocol.Ticket, error) {
	var seed keyshare.Seed
	defer clear(seed[:])
	_, _ = rand.Read(seed[:]) // never fails
	if err := state.Begin(round.ID, seed, round.Task.Policy.ShareLifetime); err != nil || !state.IsActive(round.ID) {
		return nil, err
	}
	parameters, err := round.DeriveHeaderParameters()
	if err != nil {
		return nil, err
	}
	encryptionKey, err := deriveEncryptionKey(state.seed)
	if err != nil {
		return nil, err
	}
	secrets := sampleSecrets(meter, parameters, state.seed)
	defer secrets.Erase()
	ticket := &protocol.Ticket{EncryptionKey: encryptionKey, PieceHash: sha256.Sum256(secrets.ComputePiece())}
	ticket.Vote = meter.NewVote(round, round.HashTicket(ticket))
	return ticket, nil
}

// holder is one run of a member. Its fields are progress that a reboot may lose.
type holder struct {
	*device.Device
	state       *State
	coordinator []string
	connection  *client.Session

	session *protocol.Session
	index   int

	dealer                 dealer
	reviewed               wire.Digest // the last certificate reviewed
	hasSigned, hasEndorsed bool

	manifest   *protocol.Manifest
	headerSum  []byte
	gateShares map[int][]byte // verified, by member index; nil until this member has sent its own
}

// Serve acts as a member of round's committee, if the ticket in state was selected, until its
// release is stored or the round ends. It then erases the secrets. It reports whether the meter was
// a member. After an error the secrets remain, and Serve may be called again.
func Serve(ctx context.Context, meter *device.Device, state *State, round *protocol.Round, coordinator []string) (bool, error) {
	h := &holder{Device: meter, state: state, coordinator: coordinator, connection: meter.Client.NewSession(coordinator)}
	defer h.connection.Close()

	err := h.run(ctx, round)
	h.dealer.stop()
	h.eraseGateShares()
	if err != nil && protocol.GetCode(err) != protocol.Closed && !errors.Is(err, errNotSelected) {
		return h.session != nil, fmt.Errorf("key holder in round %v: %w", round.ID, err)
	}
	return h.session != nil, state.EraseThrough(round.ID)
}

var errNotSelected = errors.New("ticket was not selected")

func (h *holder) run(ctx context.Context, round *protocol.Round) error {
	for revision := uint64(0); ; {
		progress, err := device.WaitForProgress(ctx, h.connection, round.ID, revision)
		if err != nil {
			return err
		}
		revision = progress.Revision
		if progress.Phase < protocol.PhaseDeal {
			continue
		}
		if h.session == nil {
			if err := h.join(ctx, round); err != nil {
				return err
			}
		}
		// Closed may only mean that the round has moved on to a later phase. If the round has
		// ended, the next poll says so.
		if isDone, err := h.step(ctx, progress); isDone || err != nil && protocol.GetCode(err) != protocol.Closed {
			return err
		}
	}
}

// step does the work that progress asks for, and reports whether the service is complete.
func (h *holder) step(ctx context.Context, progress *protocol.Progress) (bool, error) {
	if progress.Phase == protocol.PhaseDeal {
		if h.index < progress.DealerCount {
			h.dealer.start(ctx, h)
		}
		return false, nil
	}
	h.dealer.stop()
	if progress.Certificate == (wire.Digest{}) {
		return false, fmt.Errorf("the coordinator is in phase %v without a certificate", progress.Phase)
	}
	// An endorsement needs no key share, so a dealer cannot withhold those of the members that it cheats.
	if progress.Phase == protocol.PhaseEndorse {
		if err := h.endorseManifest(ctx, progress.Certificate); err != nil && protocol.GetCode(err) != protocol.Closed {
			return false, err
		}
	}
	if err := h.reviewDeals(ctx, progress); err != nil || h.state.certificate != progress.Certificate {
		return false, err
	}
	switch progress.Phase { //nolint:exhaustive // the other phases need nothing from a member
	case protocol.PhaseCertify:
		return false, h.signCertificate(ctx)
	case protocol.PhaseDecrypt:
		return h.decrypt(ctx, progress)
	}
	return false, nil
}

// join verifies the committee and binds this member to it.
func (h *holder) join(ctx context.Context, round *protocol.Round) error {
	var committee protocol.Committee
	request := client.Request{Route: protocol.RouteCommittee, Arguments: []any{round.ID}}
	if err := h.connection.Fetch(ctx, request, &committee); err != nil {
		return err
	}
	encryptionKey, err := deriveEncryptionKey(h.state.seed)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(committee.Tickets, func(ticket protocol.Ticket) bool {
		return ticket.Vote.Credential == h.Credential && ticket.EncryptionKey == encryptionKey
	})
	if index < 0 {
		return errNotSelected
	}
	session, err := round.NewSession(&committee)
	if err != nil {
		return err
	}
	if err := h.Compute(ctx, device.HoldKey, session.VerifyTickets); err != nil {
		return err
	}
	if err := h.state.Decide(DecisionCommittee, session.Digest); err != nil {
		return err
	}
	h.session, h.index = session, index
	return nil
}

// computeWithSecrets schedules work, and clears the stack that it has used.
func (h *holder) computeWithSecrets(ctx context.Context, work func() error) error {
	return h.Compute(ctx, device.HoldKey, func() error { return secret.Do(work) })
}

// newRequest wraps message in a signed envelope.
func (h *holder) newRequest(kind protocol.MessageKind, message []byte) client.Request {
	envelope := protocol.Envelope{MemberIndex: h.index, MessageHash: sha256.Sum256(message)}
	envelope.Signature = h.Keys.Signer.Sign(h.session.HashEnvelope(kind, &envelope))
	return client.Request{
		Route:           protocol.RouteMessage,
		Arguments:       []any{h.session.ID, kind},
		Body:            [][]byte{wire.Marshal(&envelope), message},
		MaxResponseSize: maxResponseSize,
	}
}

// send returns once the coordinator has stored message on a majority of its replicas.
func (h *holder) send(ctx context.Context, kind protocol.MessageKind, message wire.Message) error {
	_, err := h.connection.Send(ctx, h.newRequest(kind, wire.Marshal(message)))
	return err
}

func (h *holder) fetch(ctx context.Context, kind protocol.MessageKind, response wire.Message) error {
	return h.connection.Fetch(ctx, h.newRequest(kind, nil), response)
}
