package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"blindcohort/internal/identity"
	"blindcohort/internal/protocol"
)

// transferIdleTimeout is how long an interrupted transfer is safe from eviction.
const transferIdleTimeout = 10 * time.Second

// transferTable holds this replica's unfinished uploads, at most one per meter. It is soft state:
// losing it costs only retransmission.
type transferTable struct {
	bufferSize  int
	activeCount atomic.Int64 // transfers that a request holds
	buffers     sync.Pool

	mutex     sync.Mutex
	cursor    protocol.Cursor
	transfers map[identity.MeterID]*transfer
	banned    map[identity.MeterID]bool // sent a wrong header hash, which is expensive to locate
}

// transfer is one unfinished upload. The request that holds it owns the buffer; the table's mutex
// guards the fields after that.
type transfer struct {
	record protocol.Record
	size   int
	buffer []byte

	received      int
	lastUse       time.Time
	released      chan struct{}      // nil unless held
	cancelReading context.CancelFunc // interrupts the holder's read
	isRemoved     bool
}

func newTransferTable(bufferSize int) *transferTable {
	return &transferTable{bufferSize: bufferSize}
}

// reset drops all transfers if the shard has moved to another cursor.
func (t *transferTable) reset(cursor protocol.Cursor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cursor == t.cursor {
		return
	}
	for _, entry := range t.transfers {
		t.removeLocked(entry)
	}
	t.cursor, t.transfers, t.banned = cursor, map[identity.MeterID]*transfer{}, map[identity.MeterID]bool{}
}

// reserve makes room for the ciphertext of a verified record, and returns how many of its bytes are
// already here.
func (t *transferTable) reserve(cursor protocol.Cursor, record *protocol.Record, size int) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cursor != t.cursor {
		return 0, protocol.Errorf(protocol.Unavailable, "the replica has moved to %v", t.cursor)
	}
	if t.banned[record.MeterID] {
		return 0, protocol.Errorf(protocol.Unauthorized, "meter %d sent a header that does not match its hash in this round", record.MeterID)
	}
	// A meter that sends its record again has lost the connection of any transfer in progress.
	if entry := t.transfers[record.MeterID]; entry != nil {
		if entry.released != nil && !t.interruptLocked(entry) {
			return 0, protocol.Errorf(protocol.Overloaded, "an upload of meter %d is being committed", record.MeterID)
		}
		if entry.record.Signature == record.Signature && !entry.isRemoved {
			entry.lastUse = time.Now()
			return entry.received, nil
		}
		t.removeLocked(entry)
		if t.transfers[record.MeterID] != nil {
			return 0, protocol.Errorf(protocol.Overloaded, "meter %d has concurrent uploads", record.MeterID)
		}
	}
	if (len(t.transfers)+1)*size > t.bufferSize && !t.evictIdleLocked() {
		return 0, protocol.Errorf(protocol.Overloaded, "all %d upload buffers are in use", len(t.transfers))
	}
	t.transfers[record.MeterID] = &transfer{record: *record, size: size, lastUse: time.Now()}
	return 0, nil
}

// interruptLocked stops the holder's read, and reports whether the transfer was released soon after.
// It unlocks the table while it waits.
func (t *transferTable) interruptLocked(entry *transfer) bool {
	const releaseTimeout = 500 * time.Millisecond
	entry.cancelReading()
	released := entry.released
	t.mutex.Unlock()
	select {
	case <-released:
	case <-time.After(releaseTimeout):
	}
	t.mutex.Lock()
	return entry.released == nil
}

func (t *transferTable) evictIdleLocked() bool {
	count, now := len(t.transfers), time.Now()
	for _, entry := range t.transfers {
		if entry.released == nil && now.Sub(entry.lastUse) > transferIdleTimeout {
			t.removeLocked(entry)
		}
	}
	return len(t.transfers) < count
}

// acquire gives the caller the reserved transfer of receipt, with a context for reading its bytes
// from offset on. The caller must release it.
func (t *transferTable) acquire(ctx context.Context, receipt *protocol.Receipt, offset int) (context.Context, *transfer, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.transfers[receipt.MeterID]
	if t.cursor.Round != receipt.Round || entry == nil || entry.record.CiphertextHash != receipt.CiphertextHash ||
		entry.released != nil || offset > entry.received {
		return nil, nil, protocol.Errorf(protocol.Unavailable, "no transfer is waiting at offset %d; send the record again", offset)
	}
	if entry.buffer == nil {
		if pooled, ok := t.buffers.Get().(*[]byte); ok && len(*pooled) == entry.size {
			entry.buffer = *pooled
		} else {
			entry.buffer = make([]byte, entry.size)
		}
	}
	ctx, entry.cancelReading = context.WithCancel(ctx)
	entry.released = make(chan struct{})
	t.activeCount.Add(1)
	return ctx, entry, nil
}

// finishReading records how many bytes of the buffer are valid.
func (t *transferTable) finishReading(entry *transfer, received int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry.received = received
	entry.cancelReading()
	entry.cancelReading = func() {}
}

func (t *transferTable) release(entry *transfer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.activeCount.Add(-1)
	close(entry.released)
	entry.released, entry.lastUse = nil, time.Now()
	if entry.isRemoved {
		t.removeLocked(entry)
	}
}

func (t *transferTable) ban(entry *transfer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !entry.isRemoved {
		t.banned[entry.record.MeterID] = true
	}
}

func (t *transferTable) remove(entry *transfer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(entry)
}

// removeLocked takes the transfer out of the table. Its buffer is reused once no request holds it.
func (t *transferTable) removeLocked(entry *transfer) {
	if t.transfers[entry.record.MeterID] == entry {
		delete(t.transfers, entry.record.MeterID)
	}
	entry.isRemoved = true
	if entry.released != nil {
		entry.cancelReading()
	} else if entry.buffer != nil {
		t.buffers.Put(new(entry.buffer))
		entry.buffer = nil
	}
}
