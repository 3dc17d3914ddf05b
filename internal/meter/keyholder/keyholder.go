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

	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/platform/secret"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
)

// maxResponseSize exceeds the largest message to a holder, the 20 deals.
const maxResponseSize = 8 << 20

// NewTicket returns the meter's application for the committee of round, or nil if the meter has
// already finished its service in that round. The ticket's secrets are durable when it returns.
func NewTicket(meter *device.Device, state *State, round *protocol.Round) (ticket *protocol.Ticket, err error) {
	err = secret.RunWithErasure(func() error {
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
	countDeal := newCountDeal(round, state.seed)
	defer countDeal.Erase()
	piece := append(secrets.ComputePiece(), countDeal.ComputeCommitment()...)
	ticket := &protocol.Ticket{EncryptionKey: encryptionKey, PieceHash: sha256.Sum256(piece)}
	ticket.Vote = meter.NewVote(round, round.HashTicket(ticket))
	return ticket, nil
}

// holder is one run of a member. Its fields are progress that a reboot may lose.
type holder struct {
	*device.Device
	RunState
	state       *State
	round       *protocol.Round
	coordinator []string
	connection  *client.Session
	progress    protocol.Progress // the latest

	cancelCheckpoints func() // nil unless [holder.startCheckpoints] has started a goroutine

	membership       *protocol.Membership       // nil until its digest is the stored decision
	committeeContext *protocol.CommitteeContext // likewise
	deal             *protocol.Deal             // this member's, unsigned; nil until it is computed

	manifest   *protocol.Manifest
	headerSum  []byte
	countSum   []byte         // of the records' encrypted counts
	gateShares map[int][]byte // verified, by member index
}

// Serve acts as a member of round's committee, if the ticket in state was selected, until its
// release is stored or the round ends. It then erases the secrets. It reports whether the meter was
// a member. After an error the secrets remain, and Serve may be called again.
func Serve(ctx context.Context, meter *device.Device, state *State, round *protocol.Round, coordinator []string) (bool, error) {
	h := &holder{
		Device: meter, state: state, round: round, gateShares: map[int][]byte{},
		coordinator: coordinator, connection: meter.Client.NewSession(coordinator),
	}
	defer h.connection.Close()
	err := h.run(ctx)
	h.eraseGateShares()
	if err != nil && protocol.GetCode(err) != protocol.Closed && !errors.Is(err, errNotSelected) {
		return h.membership != nil, fmt.Errorf("key holder in round %v: %w", round.ID, err)
	}
	return h.membership != nil, state.EraseThrough(round.ID)
}

var (
	errNotSelected = errors.New("ticket was not selected")
	// errDeferred means that an action may succeed after the progress has changed.
	errDeferred = errors.New("the action is deferred")
)

// run returns nil when the release is stored, and an error with code [protocol.Closed] if the round ends first.
func (h *holder) run(ctx context.Context) (err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer h.stopCheckpoints()
	for err == nil {
		h.startCheckpoints(ctx, fail)
		progress := h.progress
		switch action := ChooseAction(h.state, &h.RunState, &progress); {
		case action == ActionFinish:
			return nil
		case action == ActionWait:
			err = h.waitForProgress(ctx)
		case action == ActionSendShares || action == ActionSendDeal && !progress.HasSharesOf(h.MemberIndex):
			err = h.runTransfer(ctx, action, &progress)
		default:
			err = h.recordResult(action, &progress, h.performAction(ctx, action, &progress))
		}
	}
	if cause := context.Cause(ctx); !errors.Is(cause, ctx.Err()) {
		return cause
	}
	return err
}

func (h *holder) waitForProgress(ctx context.Context) error {
	progress, err := device.WaitForProgress(ctx, h.connection, h.round.ID, h.progress.Revision)
	if err != nil {
		return err
	}
	if progress.Phase > protocol.PhaseDeal && progress.Certificate == (wire.Digest{}) {
		return fmt.Errorf("the coordinator is in phase %v without a certificate", progress.Phase)
	}
	h.progress = *progress
	return nil
}

// recordResult returns err if it ends the service. [protocol.Closed] may only mean that the round has moved on
// to a later phase; if it has ended, the next poll says so.
func (h *holder) recordResult(action Action, progress *protocol.Progress, err error) error {
	switch {
	case err == nil:
		h.Complete(action, progress)
	case errors.Is(err, errDeferred) || protocol.GetCode(err) == protocol.Closed:
		h.Defer(progress)
	default:
		return err
	}
	return nil
}

// runTransfer performs an action that uploads the shares, and follows the progress meanwhile. The upload can
// take minutes, and is interrupted as soon as enough others have arrived.
func (h *holder) runTransfer(ctx context.Context, action Action, progress *protocol.Progress) (err error) {
	transferContext, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- h.performAction(transferContext, action, progress) }()
	for err == nil && len(result) == 0 && h.IsDealNeeded(&h.progress) && !h.progress.HasSharesOf(h.MemberIndex) {
		err = h.waitForProgress(ctx)
	}
	if cancel(); <-result == nil {
		h.Complete(action, progress)
	} else {
		h.Defer(progress) // the coordinator has the shares, or asks other members, or this one again
	}
	return err
}

func (h *holder) performAction(ctx context.Context, action Action, progress *protocol.Progress) error {
	switch action {
	case ActionJoinMembers:
		return h.fetchMembers(ctx)
	case ActionSendShares:
		return h.sendShares(ctx)
	case ActionJoinCommittee:
		return h.fetchCommittee(ctx)
	case ActionSendDeal:
		return h.sendDeal(ctx, progress)
	case ActionReview:
		return h.reviewDeals(ctx, progress)
	case ActionSign:
		return h.signCertificate(ctx)
	case ActionConfirm:
		return h.confirmCertificate(ctx, progress)
	case ActionEndorse:
		return h.endorseManifest(ctx, progress.Certificate)
	case ActionSendGate:
		return h.sendGateShare(ctx)
	case ActionRelease:
		return h.sendRelease(ctx)
	default:
		return fmt.Errorf("action %d has nothing to perform", action)
	}
}

// computeWithSecrets schedules work, and clears the stack that it has used.
func (h *holder) computeWithSecrets(ctx context.Context, work func() error) error {
	return h.Compute(ctx, device.HoldKey, func() error { return secret.RunWithErasure(work) })
}

// newRequest wraps message in a signed envelope.
func (h *holder) newRequest(kind protocol.MessageKind, message []byte) client.Request {
	envelope := protocol.Envelope{MemberIndex: h.MemberIndex, MessageHash: sha256.Sum256(message)}
	envelope.Signature = h.Keys.Signer.Sign(h.membership.HashEnvelope(kind, &envelope))
	return client.Request{
		Route:           protocol.RouteMessage,
		Arguments:       []any{h.round.ID, kind},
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
