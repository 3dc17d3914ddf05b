package daemon

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"blindcohort/internal/meter"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol"
)

const receiptsName = "receipts"

// recordUpload copies the ledger's receipt and the outcome of its last charge to their files, unless they are
// there. The ledger holds only one of each, so this must succeed before the next charge. It logs the outcome
// when it creates the first of those records, so that neither a later failure nor a restart affects the log.
func (d *daemon) recordUpload(ledger meter.Ledger) error {
	isCreated, err := d.saveReceipt(ledger.Receipt)
	if err != nil {
		return fmt.Errorf("save the receipt of round %v: %w", ledger.Receipt.Round, err)
	}
	if ledger.Pending != nil || ledger.LastRound == d.listed {
		return nil
	}
	result := ledger.GetLastResult()
	outcome := d.newRoundOutcome(result)
	if isCreated && result.Receipt != nil {
		d.logOutcome(outcome, ledger.SpentRho)
	}
	outcomes, _ := loadOutcomes(d.StateDirectory) // a damaged list starts again
	if lacksCharge(outcomes, result) || d.attemptedOutcomeRound == result.Round {
		d.attemptedOutcomeRound = result.Round
		if err := saveOutcome(d.StateDirectory, outcome); err != nil {
			return fmt.Errorf("save the outcome of round %v: %w", result.Round, err)
		}
		if result.Receipt == nil {
			d.logOutcome(outcome, ledger.SpentRho)
		}
	}
	d.listed = result.Round
	return nil
}

// saveReceipt writes receipt, which may be nil, to a file of its own, if it is new.
func (d *daemon) saveReceipt(receipt *protocol.Receipt) (isCreated bool, err error) {
	if receipt == nil || receipt.Round == d.saved {
		return false, nil
	}
	directory, content := filepath.Join(d.StateDirectory, receiptsName), protocol.MarshalReceiptFile(receipt)
	path := filepath.Join(directory, receipt.Round.String()+".receipt")
	if stored, _ := os.ReadFile(path); bytes.Equal(stored, content) { // an unreadable file is replaced
		err = vfs.OS.SyncDirectory(directory) // its writer may have been killed before the sync
	} else {
		d.attemptedReceiptRound = receipt.Round
		err = errors.Join(vfs.OS.MakeDirectory(directory), vfs.WriteFileAtomic(vfs.OS, path, content))
	}
	if err != nil {
		return false, err
	}
	if d.saved, isCreated = receipt.Round, d.attemptedReceiptRound == receipt.Round; isCreated {
		d.Logger.Info("receipt saved", "path", path)
	}
	return isCreated, nil
}
