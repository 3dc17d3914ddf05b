package history

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"blindcohort/internal/protocol"
)

// The entries of a history's directory.
const (
	// DriverPart is the name of the driver's part. A load process's is "load-" and its index.
	DriverPart = "driver"
	// ClusterDirectory holds the servers' directories and logs as the run left them.
	ClusterDirectory = "cluster"
	// DiskCopyDirectory holds copies of servers' data directories, taken during uploads.
	DiskCopyDirectory = "disks"
	// MetricsDirectory holds the servers' metrics after each round.
	MetricsDirectory = "metrics"
	// TrafficDirectory holds what servers received and sent inside TLS.
	TrafficDirectory = "traffic"

	partSuffix = ".jsonl.gz"
	// formatVersion rises with the wire version, because a history holds routes and messages verbatim.
	formatVersion = protocol.WireVersion
)

// header is the first line of a part.
type header struct {
	Version int `json:"history_version"`
}

// Writer appends records to one part. It is safe for concurrent use. A nil Writer discards them.
type Writer struct {
	mutex      sync.Mutex
	file       *os.File
	buffer     *bufio.Writer
	compressor *gzip.Writer
	err        error // the first failure
}

// Create starts the part with the given name in directory. It refuses to replace one.
func Create(directory, name string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, name+partSuffix), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, buffer: bufio.NewWriterSize(file, 256<<10)}
	w.compressor, _ = gzip.NewWriterLevel(w.buffer, gzip.BestSpeed) // the level is valid
	w.writeLine(header{formatVersion})
	return w, nil
}

// Write appends record, with the current time if it has none. [Writer.Close] reports any failure.
func (w *Writer) Write(record Record) {
	if w == nil {
		return
	}
	if record.Time.IsZero() {
		record.Time = time.Now()
	}
	w.writeLine(&record)
}

func (w *Writer) writeLine(value any) {
	line, err := json.Marshal(value)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		_, err = w.compressor.Write(append(line, '\n'))
	}
	w.err = cmp.Or(w.err, err)
}

// Close completes the part and returns the first error of any write.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return cmp.Or(w.err, w.compressor.Close(), w.buffer.Flush(), w.file.Close())
}

// ListParts returns the names of the parts in directory, sorted, so that the driver's is first.
func ListParts(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		if name, isPart := strings.CutSuffix(entry.Name(), partSuffix); isPart {
			names = append(names, name)
		}
	}
	return names, err
}

// Read calls visit with each record of a part, in the order of writing, until visit returns an error.
// It migrates records of an earlier version. A part that is truncated or damaged is an error.
func Read(directory, name string, visit func(*Record) error) error {
	path := filepath.Join(directory, name+partSuffix)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	content, err := gzip.NewReader(file)
	if err == nil {
		err = decodeLines(content, visit)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decodeLines(content io.Reader, visit func(*Record) error) error {
	decoder := json.NewDecoder(content)
	var first header
	if err := decoder.Decode(&first); err != nil {
		return fmt.Errorf("line 1: %w", err)
	}
	if first.Version < 1 || first.Version > formatVersion {
		return fmt.Errorf("history_version is %d, expected 1 to %d: check this history with the build that recorded it", first.Version, formatVersion)
	}
	for lineNumber := 2; ; lineNumber++ {
		record := new(Record)
		err := decoder.Decode(record)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = record.migrate(first.Version)
		}
		if err == nil {
			err = visit(record)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}
