package meter

import (
	"context"
	"fmt"

	"blindcohort/internal/client"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

// ResolveUpload finishes the meter's last upload, or learns that its round ended without it. It
// returns that upload's receipt, or nil if there is none. [Meter.Participate] does this by itself.
func (m *Meter) ResolveUpload(ctx context.Context) (*protocol.Receipt, error) {
	defer m.shard.Close()
	return m.resolveUpload(ctx)
}

func (m *Meter) resolveUpload(ctx context.Context) (*protocol.Receipt, error) {
	if err := m.discardVersion1Upload(); err != nil {
		return nil, err
	}
	if pending := m.ledger.Pending; pending != nil {
		if m.view.directoryErr != nil {
			return nil, m.view.directoryErr
		}
		// Shards are never removed, but one that was added since may have moved the meter.
		if shards := m.view.directory.Shards; pending.ShardIndex < len(shards) {
			m.shard.SetAddresses(shards[pending.ShardIndex])
			defer m.shard.SetAddresses(m.listShardAddresses())
		}
		ledger := m.ledger
		ledger.Pending = nil
		err := m.shard.Retry(ctx, func() error {
			receipt, err := m.tryUpload(ctx, pending)
			if err == nil {
				ledger.Receipt = receipt
			}
			return err
		})
		switch protocol.GetCode(err) {
		case protocol.Closed, protocol.NotFound, protocol.Conflict: // the round does not include this upload
		default:
			if err != nil {
				return nil, fmt.Errorf("upload of round %v: %w", ledger.LastRound, err)
			}
		}
		if err := m.saveLedger(ledger); err != nil {
			return nil, err
		}
	}
	if receipt := m.ledger.Receipt; receipt != nil && receipt.Round == m.ledger.LastRound {
		return receipt, nil
	}
	return nil, nil
}

// discardVersion1Upload drops an upload that was pending at an upgrade, whose task had neither an expiry
// nor a check against the enrollment. Its charge stays. It must run before the task is replaced.
func (m *Meter) discardVersion1Upload() error {
	if m.ledger.Pending == nil || m.view.task == nil || !m.view.task.Policy.IsVersion1 {
		return nil
	}
	ledger := m.ledger
	ledger.Pending = nil
	return m.saveLedger(ledger)
}

// tryUpload sends the record and then the part of the ciphertext that the replica lacks.
func (m *Meter) tryUpload(ctx context.Context, pending *PendingUpload) (*protocol.Receipt, error) {
	round, record := m.ledger.LastRound, &pending.Record
	var status protocol.UploadStatus
	exchange := func(request client.Request) error {
		response, err := m.shard.Try(ctx, request)
		if err != nil {
			return err
		}
		return wire.Unmarshal(response.Body, &status)
	}
	err := exchange(client.Request{Route: protocol.RouteRecord, Arguments: []any{round}, Body: [][]byte{wire.Marshal(record)}})
	if err == nil && status.Receipt == nil {
		offset := min(status.Offset, len(pending.Ciphertext))
		err = exchange(client.Request{
			Route:      protocol.RouteCiphertext,
			Arguments:  []any{round, record.MeterID, record.CiphertextHash, offset},
			Body:       [][]byte{pending.Ciphertext[offset:]},
			IsSignaled: true,
		})
	}
	if err != nil {
		return nil, err
	}
	receipt := status.Receipt
	if receipt == nil || receipt.Digest() != record.NewReceipt(round).Digest() || !m.view.task.Policy.ReceiptKey.Verify(receipt.Digest(), receipt.Signature) {
		return nil, client.NewReplicaError(fmt.Errorf("the replica sent no valid receipt for ciphertext %v", record.CiphertextHash))
	}
	return receipt, nil
}
