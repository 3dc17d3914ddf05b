package wire_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"strings"
	"testing"

	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/protocol/wire/wiretest"
)

// record has one field of every kind.
type record struct {
	Byte   uint8
	Signed int32
	Wide   uint64
	Count  int
	Flag   bool
	Single float32
	Double float64
	Fixed  [2]byte
	Data   []byte
	Text   string
	List   []record
	Next   *wire.Digest
}

func (r *record) Code(c *wire.Codec) {
	c.Version(1)
	wire.Uint8(c, &r.Byte)
	wire.Uint32(c, &r.Signed)
	wire.Uint64(c, &r.Wide)
	c.Int(&r.Count)
	c.Bool(&r.Flag)
	c.Float32(&r.Single)
	c.Float64(&r.Double)
	c.Fixed(r.Fixed[:])
	c.Bytes(&r.Data)
	c.String(&r.Text)
	c.LimitList(2)
	wire.List(c, &r.List)
	wire.Optional(c, &r.Next)
}

const encodedRecord = "01 02 fffffffd 0000000000000004 00000005 01 3f800000 c000000000000000 0607 0000000108 0000000161 00000000 00"

func parseHex(t *testing.T, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestEncodingMatchesTheDocumentedFormat(t *testing.T) {
	value := record{Byte: 2, Signed: -3, Wide: 4, Count: 5, Flag: true, Single: 1, Double: -2, Fixed: [2]byte{6, 7}, Data: []byte{8}, Text: "a"}
	if actual := wire.Marshal(&value); string(actual) != string(parseHex(t, encodedRecord)) {
		t.Errorf("encoding is %x, expected %s", actual, encodedRecord)
	}
}

func TestUnmarshalNamesTheCause(t *testing.T) {
	for cause, text := range map[string]string{
		"format version is 2":  "02" + encodedRecord[2:],
		"out of range":         strings.Replace(encodedRecord, "00000005", "80000000", 1),
		"boolean has value 2":  strings.Replace(encodedRecord, " 01 ", " 02 ", 1),
		"field has 2147483647": strings.Replace(encodedRecord, "0000000108", "7fffffff08", 1),
		"the limit is 2":       strings.Replace(encodedRecord, "00000000 00", "00000003 00", 1),
		"1 trailing bytes":     encodedRecord + "00",
	} {
		if err := wire.Unmarshal(parseHex(t, text), new(record)); !errors.Is(err, wire.ErrMalformed) || !strings.Contains(err.Error(), cause) {
			t.Errorf("error is %v, expected %q", err, cause)
		}
	}
	valid := parseHex(t, encodedRecord)
	for size := range valid {
		if err := wire.Unmarshal(valid[:size], new(record)); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("error for the first %d bytes is %v", size, err)
		}
	}
}

func TestFalseElementCountAllocatesLittle(t *testing.T) {
	var digests []wire.Digest
	err := wire.Unmarshal([]byte{0x7F, 0xFF, 0xFF, 0xFF}, wire.Func(func(c *wire.Codec) { wire.List(c, &digests) }))
	if err == nil || cap(digests) > 1 {
		t.Errorf("error is %v and capacity is %d", err, cap(digests))
	}
}

func TestHashMatchesItsDefinition(t *testing.T) {
	const expected = "daaa66eac130298fa99820ef66dab63e27a31f0abb1f4c3167df8d020ba94c51" // printf 'blindcohort/1/label\0\1' | sha256sum
	if actual := wire.Hash("label", wire.Func(func(c *wire.Codec) { c.Version(1) })); actual.String() != expected {
		t.Errorf("digest is %v, expected %s", actual, expected)
	}
}

func FuzzUnmarshal(f *testing.F) { wiretest.Fuzz(f, &record{List: []record{{Byte: 1}}}) }

func TestAppendDoesNotClearTheCallersBuffer(t *testing.T) {
	prefix := []byte{1, 2}
	value := bytes.Repeat([]byte{3}, 1000)
	encoded := wire.Append(prefix[:2:2], wire.Func(func(c *wire.Codec) {
		c.Fixed(value)
		c.Fixed(value)
	}))
	if expected := append([]byte{1, 2}, bytes.Repeat(value, 2)...); !bytes.Equal(encoded, expected) || !bytes.Equal(prefix, expected[:2]) {
		t.Errorf("Append returned %x and left the prefix %x", encoded, prefix)
	}
}

func TestMeasureSizeMatchesTheEncoding(t *testing.T) {
	message := wire.Func(func(c *wire.Codec) {
		c.Fixed(make([]byte, 3))
		c.Bytes(new(make([]byte, 1000)))
		c.String(new("text"))
		c.Bool(new(true))
	})
	if actual, expected := wire.MeasureSize(message), len(wire.Marshal(message)); actual != expected {
		t.Errorf("size is %d, expected %d", actual, expected)
	}
}

func TestIntegerOutOfRangeDoesNotDecodeAsAnother(t *testing.T) {
	for _, value := range []int{-1, math.MinInt, math.MinInt + 600} {
		var decoded int
		encoded := wire.Marshal(wire.Func(func(c *wire.Codec) { c.Int(&value) }))
		if err := wire.Unmarshal(encoded, wire.Func(func(c *wire.Codec) { c.Int(&decoded) })); err == nil {
			t.Errorf("%d decodes as %d, expected an error", value, decoded)
		}
	}
}
