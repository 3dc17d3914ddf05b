// Package csvfile is the one reader of the lines, numbers and timestamps of the files that users supply,
// as people, spreadsheets and other programs save them.
//
// [OpenText] decompresses and decodes a file, and [Text.FindHeader] finds its separator and header.
// [NumberParser] and [TimestampParser] read the cells. Where a cell has two readings, they decide
// by the other cells of the file, or fail. [NewReader] combines these steps for columns with fixed names.
package csvfile

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxRecordSize is the limit for one row, or for the text between two calls of [Text.StartRecord].
	MaxRecordSize = 1 << 20
	// headSize is the length of the prefix in which the header must start.
	headSize       = 64 << 10
	maxMemberCount = 1000
)

// TextOptions configures [OpenText].
type TextOptions struct {
	// MaxSize limits the bytes after decompression.
	MaxSize int64
	// Encoding applies to a file without a byte order mark. The default is UTF-8.
	Encoding encoding.Encoding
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
	lastByte             byte
}

// OpenText reads plain text, gzip or, if input is an [io.ReaderAt] and an [io.Seeker], a ZIP archive.
func OpenText(input io.Reader, options TextOptions) (*Text, error) {
	t := &Text{options: options}
	options.Encoding = cmp.Or(options.Encoding, encoding.Nop)
	buffered := bufio.NewReader(input)
	var content io.Reader
	var err error
	if magic, _ := buffered.Peek(4); string(magic) == "PK\x03\x04" {
		content, t.MemberNames, err = openArchive(input, options.Encoding)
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
	t.source = text
	return t, nil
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

func openArchive(input io.Reader, fallback encoding.Encoding) (content io.Reader, names []string, err error) {
	file, isSeekable := input.(interface {
		io.ReaderAt
		io.Seeker
	})
	if !isSeekable {
		return nil, nil, errors.New("the input is a ZIP archive in a stream; extract it")
	}
	size, seekErr := file.Seek(0, io.SeekEnd)
	archive, err := zip.NewReader(file, size)
	if err = cmp.Or(seekErr, err); err != nil {
		return nil, nil, fmt.Errorf("the ZIP archive or spreadsheet is unreadable (%w); extract it or save it as CSV", err)
	}
	members, err := selectMembers(archive.File)
	var parts []io.Reader
	for index, member := range members {
		if index > 0 {
			parts = append(parts, strings.NewReader("\n"))
		}
		parts, names = append(parts, &memberReader{member: member, fallback: fallback}), append(names, member.Name)
	}
	return io.MultiReader(parts...), names, err
}

// selectMembers returns an archive's data files, without the documents and metadata beside them.
func selectMembers(files []*zip.File) ([]*zip.File, error) {
	if slices.ContainsFunc(files, func(f *zip.File) bool { return f.Name == "[Content_Types].xml" || f.Name == "mimetype" }) {
		return nil, errors.New("the file is a spreadsheet; save it as CSV")
	}
	files = slices.DeleteFunc(files, func(f *zip.File) bool {
		return f.FileInfo().IsDir() || strings.HasPrefix(path.Base(f.Name), ".") || strings.HasPrefix(NormalizeName(path.Base(f.Name)), "readme")
	})
	if len(files) > 1 {
		files = slices.DeleteFunc(files, func(f *zip.File) bool {
			return !slices.Contains([]string{".csv", ".tsv", ".xml", ".nem12", ".gz"}, strings.ToLower(path.Ext(f.Name)))
		})
	}
	if len(files) == 0 || len(files) > maxMemberCount {
		return nil, fmt.Errorf("the ZIP archive has %d CSV or XML files, expected 1 to %d; extract the file to read", len(files), maxMemberCount)
	}
	return files, nil
}

// memberReader opens its member at the first read, so that one decompressor is in memory at a time.
type memberReader struct {
	member   *zip.File
	fallback encoding.Encoding
	content  io.Reader
}

func (r *memberReader) Read(buffer []byte) (int, error) {
	if r.content == nil {
		stream, err := r.member.Open() // It holds no descriptor, so it needs no Close.
		if err == nil {
			r.content, err = decodeStream(bufio.NewReader(stream), r.fallback)
		}
		if err != nil {
			return 0, fmt.Errorf("ZIP member %.80q: %w", r.member.Name, err)
		}
	}
	return r.content.Read(buffer)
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

func (t *Text) Read(buffer []byte) (int, error) {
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
	t.recordSize += int64(size)
	if size > 0 {
		t.lastByte = buffer[size-1]
	}
	return size, err
}
