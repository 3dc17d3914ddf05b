// Package csvfile is the one reader of the lines, numbers and timestamps of the files that users supply,
// as people, spreadsheets and other programs save them.
//
// [OpenText] decompresses and decodes a file, and [Text.FindHeader] finds its separator and header.
// [NumberParser] and [TimestampParser] read the cells. Where a cell has two readings, they decide
// by the other cells of the file, or fail. [NewReader] combines these steps for columns with fixed names.
package csvfile

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxRecordSize is the limit for one row, or for the text between two calls of [Text.StartRecord].
	MaxRecordSize = 1 << 20
	// headSize is the length of the prefix in which the header must start.
	headSize = 64 << 10
)

// ErrUTF16 is the error of [OpenText] for text that starts with zero bytes among its characters.
var ErrUTF16 = errors.New("the text has zero bytes, as in UTF-16 without a byte order mark; save it as UTF-8")

// TextOptions configures [OpenText].
type TextOptions struct {
	// MaxSize limits the bytes after decompression.
	MaxSize int64
	// Encoding applies to a file without a byte order mark. The default is UTF-8.
	Encoding encoding.Encoding
	// SkipMember, unless it is nil, selects the files of a ZIP archive that has several, apart from a PDF or a README.
	// By default, those for which isData is false are skipped.
	SkipMember func(name string, isData bool) bool
	// CheckCanceled, unless it is nil, is called before each read of a few kilobytes and can fail it.
	CheckCanceled func() error
}

// Text is the content of a file in UTF-8, with every line ending as "\n".
type Text struct {
	// Head is a prefix of the content. It is valid until the first read.
	Head []byte
	// MemberNames lists the files of a ZIP archive, which the content concatenates.
	MemberNames []string

	options              TextOptions
	source               io.Reader
	fileSize, recordSize int64
	endsWithZero         bool
}

// OpenText reads plain text, gzip or, if input is an [io.ReaderAt] and an [io.Seeker], a ZIP archive.
func OpenText(input io.Reader, options TextOptions) (*Text, error) {
	t := &Text{options: options}
	options.Encoding = cmp.Or(options.Encoding, encoding.Nop)
	buffered := bufio.NewReader(input)
	err := skipLeadingZeros(buffered, options.CheckCanceled)
	if err != nil {
		return nil, err
	}
	var content io.Reader
	if magic, _ := buffered.Peek(4); string(magic) == "PK\x03\x04" {
		content, t.MemberNames, err = openArchive(input, options)
	} else {
		content, err = decodeStream(buffered, options.Encoding)
	}
	if err != nil {
		return nil, err
	}
	text := bufio.NewReaderSize(&lineEndingReader{source: content}, headSize)
	if t.Head, err = text.Peek(headSize); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if bytes.IndexByte(t.Head[:min(len(t.Head), 4)], 0) >= 0 {
		return nil, ErrUTF16
	}
	t.source = text
	return t, nil
}

// skipLeadingZeros skips the zero bytes that precede the rows of a program which has kept its offset in a truncated file. No encoding
// starts with four.
func skipLeadingZeros(buffered *bufio.Reader, checkCanceled func() error) error {
	if start, _ := buffered.Peek(4); string(start) != "\x00\x00\x00\x00" {
		return nil
	}
	for checkCanceled == nil || checkCanceled() == nil {
		start, err := buffered.Peek(buffered.Size())
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if count, _ := buffered.Discard(len(start) - len(bytes.TrimLeft(start, "\x00"))); count < buffered.Size() {
			return nil
		}
	}
	return checkCanceled()
}

func decodeStream(buffered *bufio.Reader, fallback encoding.Encoding) (content io.Reader, err error) {
	content = buffered
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		if content, err = gzip.NewReader(buffered); err != nil {
			return nil, fmt.Errorf("gzip header: %w", err)
		}
	}
	return transform.NewReader(content, unicode.BOMOverride(fallback.NewDecoder())), nil
}

// lineEndingReader replaces "\r\n" and "\r" with "\n".
type lineEndingReader struct {
	source        io.Reader
	followsReturn bool
}

func (r *lineEndingReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	if !r.followsReturn && bytes.IndexByte(buffer[:size], '\r') < 0 {
		return size, err
	}
	output := buffer[:0]
	for remainder := buffer[:size]; len(remainder) > 0; {
		if r.followsReturn {
			remainder = bytes.TrimPrefix(remainder, []byte("\n"))
		}
		var line []byte
		line, remainder, r.followsReturn = bytes.Cut(remainder, []byte("\r"))
		if output = append(output, line...); r.followsReturn {
			output = append(output, '\n')
		}
	}
	return len(output), err
}

// StartRecord restarts the count toward MaxRecordSize, which keeps a parser from buffering the file.
func (t *Text) StartRecord() {
	t.recordSize = 0
}

// Read shortens a run of zero bytes, which a power loss can leave in a file, so that it damages only its row.
func (t *Text) Read(buffer []byte) (int, error) {
	for {
		size, err := t.readWithinLimits(buffer)
		if size == 0 || err != nil || !t.endsWithZero || len(bytes.TrimLeft(buffer[:size], "\x00")) > 0 {
			t.recordSize, t.endsWithZero = t.recordSize+int64(size), size > 0 && buffer[size-1] == 0
			return size, err
		}
	}
}

func (t *Text) readWithinLimits(buffer []byte) (int, error) {
	if t.fileSize > t.options.MaxSize {
		return 0, fmt.Errorf("the file exceeds the limit of %d MiB; split it", t.options.MaxSize>>20)
	}
	if t.recordSize > MaxRecordSize {
		return 0, fmt.Errorf("a record exceeds the limit of %d bytes", MaxRecordSize)
	}
	if t.options.CheckCanceled != nil {
		if err := t.options.CheckCanceled(); err != nil {
			return 0, err
		}
	}
	size, err := t.source.Read(buffer)
	t.fileSize += int64(size)
	return size, err
}
