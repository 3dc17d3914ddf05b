package daily

import (
	"bytes"
	"math"
	"slices"
	"testing"
)

// newCodedSeries returns one 2-byte record for each code. The code 0 is a missing day.
func newCodedSeries(first Date, codes ...uint8) *Series {
	s := &Series{First: first, RecordSize: 2}
	for _, code := range codes {
		s.Records = append(s.Records, code, 2*code)
	}
	return s
}

func TestMergeByDate(t *testing.T) {
	t.Parallel()
	stored, full := newCodedSeries(100, 1, 2, 3), slices.Repeat([]uint8{5}, MaxDayCount)
	for name, test := range map[string]struct{ stored, newer, expected *Series }{
		"first file":         {new(Series), stored, stored},
		"no new day":         {stored, newCodedSeries(9000, 0), stored},
		"overlap":            {stored, newCodedSeries(102, 7, 8), newCodedSeries(100, 1, 2, 7, 8)},
		"gap":                {stored, newCodedSeries(104, 7), newCodedSeries(100, 1, 2, 3, 0, 7)},
		"earlier days":       {stored, newCodedSeries(99, 7), newCodedSeries(99, 7, 1, 2, 3)},
		"incomplete new day": {stored, newCodedSeries(100, 7, 0, 8), newCodedSeries(100, 7, 2, 8)},
		"size limit":         {newCodedSeries(0, full...), newCodedSeries(MaxDayCount, 5, 5), newCodedSeries(2, full...)},
		"distant days":       {newCodedSeries(math.MinInt32, 1), newCodedSeries(math.MaxInt32-MaxDayCount, full...), newCodedSeries(math.MaxInt32-MaxDayCount, full...)},
	} {
		if merged, err := test.stored.Merge(test.newer); err != nil || !bytes.Equal(merged.Encode(), test.expected.Encode()) {
			t.Errorf("%s: the series is %x with error %v, expected %x", name, merged.Encode(), err, test.expected.Encode())
		}
	}
	if _, err := newCodedSeries(102+MaxDayCount, 1).Merge(stored); err == nil {
		t.Error("Merge accepted a series of which it keeps no day")
	}
	if _, err := stored.Merge(&Series{100, 1, []byte{1}}); err == nil {
		t.Error("Merge accepted records of another size")
	}
}

func TestDecodeReadsBothVersions(t *testing.T) {
	t.Parallel()
	for _, header := range [][]byte{{1, 0, 0, 0, 9, 0, 0, 0, 2}, {2, 0, 0, 0, 9, 4, 0, 0, 0, 8}} {
		s, err := Decode(slices.Concat(header, []byte{0, 0, 0, 0, 1, 2, 3, 4}))
		if err != nil || s.GetCoverage() != (Coverage{10, 10, 1}) || !bytes.Equal(s.FindRecord(10), []byte{1, 2, 3, 4}) {
			t.Errorf("version %d decodes to %+v with error %v", header[0], s, err)
		}
	}
	for _, recordSize := range []byte{0, 2} {
		if _, err := Decode([]byte{2, 0, 0, 0, 9, recordSize, 0, 0, 0, 1, 7}); err == nil {
			t.Errorf("Decode accepted 1 byte as records of %d bytes", recordSize)
		}
	}
}
