package audit

import (
	"sync/atomic"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/identity"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/releasedtest"
	"blindcohort/internal/wire"
)

func TestVerifyReceiptIgnoresAddressesOfEarlierTask(t *testing.T) {
	issuer, err := authority.New()
	releasedtest.Check(t, err)
	certificate, err := issuer.IssueServer("test")
	releasedtest.Check(t, err)
	node, err := identity.ParseNode(certificate, issuer.Trust())
	releasedtest.Check(t, err)
	terms := protocoltest.NewTask(1).Policy
	terms.ReceiptKey = issuer.ReceiptKey()
	receipt := &protocol.Receipt{Round: protocol.NewRoundID(7, 1)}
	receipt.Signature = node.ReceiptSigner().Sign(receipt.Digest())

	var isDialed atomic.Bool
	removed := []string{startServer(t, node, nil, func() { isDialed.Store(true) })}
	task, err := issuer.SignPolicy(terms, removed...)
	releasedtest.Check(t, err)
	task, err = issuer.SignLease(task, authority.LeaseChange{Expiry: time.Now().AddDate(-1, 0, 0)})
	releasedtest.Check(t, err)
	configured := startServer(t, node, map[protocol.Route]wire.Message{
		protocol.RouteTask: task,
		protocol.RouteAnnouncement: &protocol.Announcement{
			Cursor: protocol.Cursor{Round: receipt.Round + 1}, Directory: protocol.Directory{Coordinator: removed, Shards: [][]string{removed}},
		},
	}, func() {})
	_, err = VerifyReceipt(t.Context(), issuer.Trust(), []string{configured}, receipt)
	if isDialed.Load() {
		t.Errorf("a receipt of task 7 made the auditor dial an address of task 1, which expired a year ago; error: %v", err)
	}
}
