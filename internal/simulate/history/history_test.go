package history

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestPartRoundTripsAndDetectsTruncation(t *testing.T) {
	directory := t.TempDir()
	writer, err := Create(directory, DriverPart)
	if err != nil {
		t.Fatal(err)
	}
	expected := Record{Time: time.Unix(5, 0).UTC(), Round: 1<<32 | 2, MeterID: 7, Exchange: &Exchange{Request: NewBody(3, []byte("ab"), []byte("cd"))}}
	writer.Write(expected)
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	if names, err := ListParts(directory); err != nil || !slices.Equal(names, []string{DriverPart}) {
		t.Fatalf("ListParts returned %v, %v", names, err)
	}
	var records []Record
	collectRecord := func(record *Record) error { records = append(records, *record); return nil }
	if err := Read(directory, DriverPart, collectRecord); err != nil || !reflect.DeepEqual(records, []Record{expected}) {
		t.Fatalf("Read returned %+v, %v", records, err)
	}
	if body := records[0].Exchange.Request; body.Size != 4 || string(body.Data) != "abc" {
		t.Errorf("body is %+v, expected size 4 and the prefix abc", body)
	}
	if _, err := Create(directory, DriverPart); err == nil {
		t.Error("Create replaced a part")
	}
	if err := os.Truncate(filepath.Join(directory, DriverPart+partSuffix), 60); err != nil {
		t.Fatal(err)
	}
	if err := Read(directory, DriverPart, collectRecord); err == nil {
		t.Error("Read accepted a truncated part")
	}
}

func TestProjectionIsLinearAndPinned(t *testing.T) {
	sum := Project([]int32{1, -2, 3})
	sum.Add(Project([]int32{10, 20, -30}))
	if expected := Project([]int32{11, 18, -27}); sum != expected {
		t.Errorf("sum of projections is %v, expected %v", sum, expected)
	}
	// The first output of SplitMix64 with seed 0 is 0xe220a8397b1dcdaf.
	if actual, expected := Project([]int32{1}), (Projection{0xcdaf - 0x10000, 0x7b1d, 0xa839 - 0x10000, 0xe220 - 0x10000}); actual != expected {
		t.Errorf("projection of the first unit vector is %v, expected %v", actual, expected)
	}
}

func FuzzDecodeLines(f *testing.F) {
	f.Add([]byte(`{"history_version":2}` + "\n" + `{"round":1,"outcome":{"receipt":"AA=="}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		recordCount := 0
		_ = decodeLines(bytes.NewReader(data), func(*Record) error { recordCount++; return nil })
		if recordCount > len(data)/2 {
			t.Errorf("%d bytes gave %d records", len(data), recordCount)
		}
	})
}
