package keyholder

import (
	"bytes"
	"context"
	"net/http"
	"testing"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/counts/prover"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRound(t *testing.T) *protocol.Round {
	t.Helper()
	task := protocoltest.NewTask(1)
	task.Policy.SigningUnixNano = 1 // a child process must derive the same round
	round, err := protocol.NewRound(protocol.NewRoundID(1, 1), task, identity.PublicKey{})
	requireNoError(t, err)
	return round
}

// newHolder returns a member that has its ticket, but has not joined a committee.
func newHolder(t *testing.T, index int, storage store.Store) (*holder, *protocol.Ticket) {
	t.Helper()
	keys := identity.NewMeterKeys([32]byte{byte(index)})
	credential := identity.Credential{MeterID: identity.MeterID(index), SigningKey: keys.Signer.GetPublicKey()}
	state, err := LoadState(storage)
	requireNoError(t, err)
	h := &holder{Device: &device.Device{Keys: keys, Credential: credential, Compute: device.RunDirectly}, state: state, round: newRound(t), RunState: RunState{MemberIndex: index}}
	ticket, err := NewTicket(h.Device, state, newRound(t))
	requireNoError(t, err)
	return h, ticket
}

// joinCommittee omits the check of the tickets, whose credentials no authority has signed.
func (h *holder) joinCommittee(t *testing.T, committee *protocol.Committee) {
	t.Helper()
	var err error
	h.committeeContext, err = newRound(t).NewCommitteeContext(committee)
	requireNoError(t, err)
	h.membership = h.committeeContext.Membership
}

// newCommittee returns all members of a committee. Member 0 has firstStorage.
func newCommittee(t *testing.T, firstStorage store.Store) (holders []*holder) {
	t.Helper()
	committee := &protocol.Committee{RosterSize: protocoltest.RosterSize, RosterDigests: make([]wire.Digest, 1)}
	for index, storage := 0, firstStorage; index < lattice.CommitteeSize; index, storage = index+1, new(store.Memory) {
		h, ticket := newHolder(t, index, storage)
		holders, committee.Tickets = append(holders, h), append(committee.Tickets, *ticket)
	}
	for _, h := range holders {
		h.joinCommittee(t, committee)
	}
	return holders
}

// makeDealing returns what the member sends to the coordinator as its deal.
func (h *holder) makeDealing(t *testing.T) (dealing protocol.Dealing) {
	t.Helper()
	var body bytes.Buffer
	h.Client = client.New(client.Options{Intercept: func(ctx context.Context, request *client.Request, _ client.Sender) (client.Response, error) {
		body.Grow(request.GetBodySize())
		body.Write(request.Body[1])
		return client.Response{Status: http.StatusOK}, request.Stream.WriteTo(ctx, &body)
	}})
	h.coordinator = []string{"coordinator.invalid:1"}
	requireNoError(t, h.sendDeal(t.Context(), new(protocol.Progress)))
	requireNoError(t, wire.Unmarshal(body.Bytes(), &dealing))
	if body.Len() != h.committeeContext.GetDealingSize() {
		t.Fatalf("dealing has %d bytes, expected %d", body.Len(), h.committeeContext.GetDealingSize())
	}
	return dealing
}

func selectInbox(dealings []protocol.Dealing, memberIndex int) (inbox protocol.DealInbox) {
	for _, dealing := range dealings {
		inbox = append(inbox, protocol.Dealing{Deal: dealing.Deal, Shares: dealing.Shares[memberIndex : memberIndex+1]})
	}
	return inbox
}

// makeGateShares combines the deals and returns the member's gate shares of an empty sum.
func (h *holder) makeGateShares(t *testing.T, inbox protocol.DealInbox) (sealed protocol.Sealed) {
	t.Helper()
	h.manifest = &protocol.Manifest{Summaries: []protocol.RangeSummary{{ContributorCount: protocoltest.RosterSize}}}
	h.headerSum, h.gateShares = h.committeeContext.Parameters.NewSum().GetHeader(), map[int][]byte{}
	h.countSum = newCountSum(t, h.committeeContext, inbox)
	requireNoError(t, h.computeWithSecrets(t.Context(), func() (err error) {
		if _, _, err = h.combineDeals(inbox); err == nil {
			sealed, err = h.sealGateShare()
		}
		return err
	}))
	return sealed
}

// newCountSum returns an encryption of zeros under the count key of the deals. It is equal for all members.
func newCountSum(t *testing.T, committeeContext *protocol.CommitteeContext, inbox protocol.DealInbox) []byte {
	t.Helper()
	var deals []*protocol.Deal
	for index := range inbox {
		deals = append(deals, &inbox[index].Deal)
	}
	key, err := committeeContext.NewRoundKey(deals)
	requireNoError(t, err)
	countContext, err := committeeContext.NewCountContext(key)
	requireNoError(t, err)
	encrypted, err := prover.New(countContext.Statement).Encrypt(wire.Digest{}, make([]int32, committeeContext.GetSlotCount()), [32]byte{})
	requireNoError(t, err)
	return encrypted[:counts.GetSumSize(committeeContext.GetSlotCount())]
}
