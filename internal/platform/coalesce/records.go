package coalesce

import (
	"crypto/tls"
	"slices"
)

// RecordSize keeps the input buffer of a crypto/tls receiver at 20 KB. That buffer grows to twice a record, and stays with its
// connection. Full records would save 0.2% of the bytes, and cost each end of a short connection 30 KB of fresh memory.
const RecordSize = 7 << 10

// WriteSmallRecords is [tls.Conn.Write] with records of at most [RecordSize].
func WriteSmallRecords(secure *tls.Conn, data []byte) (size int, err error) {
	for record := range slices.Chunk(data, RecordSize) {
		count, err := secure.Write(record)
		if size += count; err != nil {
			return size, err
		}
	}
	return size, nil
}
