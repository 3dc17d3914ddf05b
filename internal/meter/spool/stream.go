package spool

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"unicode"

	"blindcohort/internal/forecasting/readings"
)

const (
	// bufferSize limits a line, and the lines above the first row.
	bufferSize = 64 << 10
	// maxBatchSize is the size from which a write takes no further rows.
	maxBatchSize = 2 * bufferSize
	// maxBacklogSize limits the rows that wait in memory while the spool cannot be written.
	maxBacklogSize = 4 << 20
	// maxTitleCount limits the titles of a later header, which may follow any number of log messages.
	maxTitleCount = 8
)

// rowPattern matches a line with a cell that starts with a digit.
var rowPattern = regexp.MustCompile(`(^|[,;\t|])[ "]*\d`)

// timePattern matches a line with a cell that starts like a date or a time. A header may have others, such as 1.8.0.
var timePattern = regexp.MustCompile(`(^|[,;\t|])[ "]*(\d{4}|\d\d?[-/: ]\w|\d\d?\.\d\d?\.\d\d)| \d\d?:\d\d`)

// tornRowPattern matches a number or a time that runs into several names.
var tornRowPattern = regexp.MustCompile(`(?:\d\dZ|\d[.:-]?)(\pL{4}\D*[,;\t|]\D*)$`)

var errNoHeader = errors.New("it has no CSV header with a time column, such as timestamp,kwh; pass --time-column, or give other formats as a file")

// header collects the lines above the first row.
type header struct {
	options                *readings.Options
	lines                  []byte
	titleSize              int // of the lines above that of the columns
	hasColumns, isFinished bool
}

// addLine reports whether line belongs to the header.
func (h *header) addLine(line []byte) bool {
	if h.isFinished = h.isFinished || h.hasColumns && rowPattern.Match(line); !h.isFinished {
		if !h.hasColumns {
			h.titleSize = len(h.lines)
		}
		h.lines, h.hasColumns = append(h.lines, line...), h.hasColumns || readings.IsTimeHeader(line, h.options)
	}
	return !h.isFinished
}

// findReplacement returns the end of line if that starts a table with other columns, as after a restart of the source, and
// otherwise nil. The source may have stopped inside a row, which then precedes the header in line.
func (h *header) findReplacement(line []byte) []byte {
	if !h.isFinished {
		return nil
	}
	if rest := h.trimTornRow(line); rest != nil && !timePattern.Match(rest) && readings.IsTimeHeader(rest, h.options) {
		if readings.IsHeaderChange(h.lines, rest, h.options) {
			return rest
		} else if rowPattern.Match(line) {
			return nil
		}
	}
	if timePattern.Match(line) || !readings.IsHeaderChange(h.lines, line, h.options) {
		return nil
	}
	return line
}

// getColumns returns the header from the line of its columns on, and the first cell of that line with its separator.
func (h *header) getColumns() (columns, firstCell []byte) {
	columns = h.lines[h.titleSize:]
	return columns, columns[:bytes.IndexAny(columns, ",;\t|\n")+1]
}

// findResizedHeader returns the end of line that is the header of the next row, if row has another number of cells than the current
// header, and otherwise nil. Only row shows how many cells at the start of line are those of a torn row.
func (h *header) findResizedHeader(line, row []byte) []byte {
	columns, firstCell := h.getColumns()
	separator := firstCell[len(firstCell)-1:]
	count, headerCount := bytes.Count(row, separator), bytes.Count(columns, separator)
	if count == headerCount || count > bytes.Count(line, separator) || !timePattern.Match(row) {
		return nil
	}
	cells := bytes.SplitAfter(line, separator)
	if cells = cells[len(cells)-count-1:]; timePattern.Match(bytes.Join(cells[1:], nil)) || !bytes.ContainsFunc(cells[0], unicode.IsLetter) {
		return nil
	}
	if count < headerCount && bytes.HasSuffix(line, columns) && readings.HasTimestamp(columns, row, h.options) { // Rows may omit their last cells.
		return nil
	}
	return h.trimTornCell(cells, func(names []byte) bool { return readings.HasTimestamp(names, row, h.options) })
}

// mayEndWithHeader reports whether line has too many cells for a row, and may be a torn row with a header behind it.
func (h *header) mayEndWithHeader(line []byte) bool {
	columns, firstCell := h.getColumns()
	separator := firstCell[len(firstCell)-1:]
	if bytes.Count(line, separator) <= bytes.Count(columns, separator) || !rowPattern.Match(line) {
		return false
	}
	cells := bytes.SplitAfter(line, separator)
	for index := len(cells) - 2; index >= 0 && !rowPattern.Match(cells[index+1]) && bytes.ContainsFunc(cells[index+1], unicode.IsLetter); index-- {
		if h.trimTornCell(slices.Clone(cells[index:]), func([]byte) bool { return true }) != nil {
			return true
		}
	}
	return false
}

// trimTornCell removes bytes from the start of cells[0], which may be the end of a torn row, until cells are a header that isValid accepts.
func (h *header) trimTornCell(cells [][]byte, isValid func(names []byte) bool) []byte {
	for ; len(cells[0]) > 1; cells[0] = cells[0][1:] {
		if names := bytes.Join(cells, nil); !rowPattern.Match(cells[0]) && !timePattern.Match(names) && readings.IsTimeHeader(names, h.options) && isValid(names) {
			return names
		}
	}
	return nil
}

// trimTornRow returns the end of line that may be a header, or nil. That starts with the name of the first column, or directly
// after a number, or follows a number and has as many cells as the current one.
func (h *header) trimTornRow(line []byte) []byte {
	columns, firstCell := h.getColumns()
	if index := bytes.Index(line, firstCell); index > 0 && rowPattern.Match(line[:index]) {
		return line[index:]
	}
	if text := bytes.TrimSpace(line); len(text) == 0 || unicode.IsDigit(rune(text[len(text)-1])) { // Most rows end with a digit, and need no pattern.
		return nil
	}
	if match := tornRowPattern.FindSubmatch(line); match != nil && !bytes.HasPrefix(line, firstCell) { // The first name may have a digit.
		return match[1]
	}
	separator := firstCell[len(firstCell)-1:]
	cells, cellCount := bytes.SplitAfter(line, separator), bytes.Count(columns, separator)+1
	if len(cells) <= cellCount || rowPattern.Match(bytes.Join(cells[len(cells)-cellCount:], nil)) {
		return nil
	}
	if cells = cells[len(cells)-cellCount:]; !rowPattern.Match(line) && !bytes.Equal(cells[0], firstCell) {
		return nil
	}
	return h.trimTornCell(cells, func([]byte) bool { return true })
}

// checkLines fails if the lines so far cannot start a stream. isEnd means that no other follows.
func (h *header) checkLines(isEnd bool) error {
	if len(h.lines) > bufferSize || isEnd && !h.hasColumns {
		return errNoHeader
	} else if !h.isFinished && bytes.HasSuffix(h.lines, []byte(intervalHeaderSuffix)) {
		return errors.New("it is the log of an embedded meter, which only that meter can read")
	}
	return nil
}

// Stream is the argument of [Spool.CopyStream].
type Stream struct {
	Input    io.Reader
	Settings Settings
	// Checkpoint is a file in memory, with which another process continues after this one is killed. It starts empty.
	Checkpoint *os.File
	// LoadErasureID returns the Unix time of the last erasure in nanoseconds, or 0.
	LoadErasureID func() int64
	Logger        *slog.Logger
}

// CopyStream appends the CSV lines of the input to the spool as they arrive, until the input ends. The input never waits for the
// disk. Rows are dropped and logged while [Spool.BacklogCapacity] is unwritten, or maxBacklogSize if the writes fail.
func (s *Spool) CopyStream(ctx context.Context, stream Stream) error {
	unwritten, err := openBacklog(stream.Checkpoint, s.BacklogCapacity)
	if err != nil {
		return err
	}
	w := &streamWriter{Stream: &stream, spool: s, backlog: unwritten, arrivals: make(chan struct{}, 1)}
	reader := &streamReader{Stream: &stream, header: header{options: stream.Settings.Options}}
	var readErr error
	go func() {
		defer close(w.arrivals)
		readErr = reader.readBatches(ctx, w.addBatch)
	}()
	if err := w.writeBatches(ctx); err != nil {
		return err
	}
	return readErr
}

// rowBatch is whole lines, which may be none.
type rowBatch struct{ header, rows []byte }

// The first byte of a checkpoint says whether the reader is inside a line. The header's lines and an empty one follow it.
const (
	betweenLines = iota
	insideLine
)

// streamReader divides the input into batches.
type streamReader struct {
	*Stream
	header   header
	position byte
	// titles holds the lines since the last one with a digit at the start of a cell. They belong to a header that follows.
	titles [][]byte
	// previousLine is the last line that was not empty. If isPreviousPending, the next one decides whether it is a row.
	previousLine      []byte
	isPreviousPending bool
}

// resolvePreviousLine replaces the header if line shows that the line before it ends with a header of another width. Otherwise it
// passes that line to addRow if it is pending.
func (r *streamReader) resolvePreviousLine(line []byte, isEnd bool, addRow func([]byte), sendRows func()) {
	if len(bytes.TrimSpace(line)) == 0 && !isEnd || !r.header.hasColumns {
		return
	}
	if names := r.header.findResizedHeader(r.previousLine, line); names != nil {
		sendRows()
		r.replaceHeader(names)
	} else if r.isPreviousPending {
		addRow(r.previousLine)
	}
	r.previousLine, r.isPreviousPending = append(r.previousLine[:0], line...), false
}

// replaceHeader starts a header whose columns are in line. It keeps the earlier titles, which may state the zone.
func (r *streamReader) replaceHeader(line []byte) {
	lines := slices.Clone(r.header.lines[:r.header.titleSize])
	for _, title := range r.titles {
		if !bytes.Contains(lines, title) {
			lines = append(lines, title...)
		}
	}
	r.header, r.titles = header{options: r.header.options, lines: append(lines, line...), titleSize: len(lines), hasColumns: true}, nil
	r.saveCheckpoint()
}

// recordTitle follows each line below the header.
func (r *streamReader) recordTitle(line []byte) {
	if rowPattern.Match(line) || readings.IsTimeHeader(line, r.header.options) {
		r.titles = nil
	} else {
		r.titles = append(r.titles[max(len(r.titles)+1-maxTitleCount, 0):], slices.Clone(line))
	}
}

// Read records in the checkpoint whether the bytes that it has consumed end inside a line.
func (r *streamReader) Read(buffer []byte) (int, error) {
	size, err := r.Input.Read(buffer)
	if size > 0 && (buffer[size-1] == '\n') != (r.position == betweenLines) {
		r.position ^= insideLine
		r.saveCheckpoint()
	}
	return size, err
}

func (r *streamReader) saveCheckpoint() {
	if len(r.header.lines) <= bufferSize { // A longer one ends the stream.
		_, _ = r.Checkpoint.WriteAt(slices.Concat([]byte{r.position}, r.header.lines, []byte("\n")), 0) // Only a replacement needs it.
	}
}

func (r *streamReader) loadCheckpoint() {
	if content, _ := io.ReadAll(io.NewSectionReader(r.Checkpoint, 0, 1+bufferSize)); len(content) > 0 {
		r.position = content[0]
		for line := range bytes.Lines(content[1:]) {
			if len(line) == 1 { // A longer header may have left further lines.
				break
			}
			r.header.addLine(line)
		}
	}
}

func (r *streamReader) readBatches(ctx context.Context, addBatch func(rowBatch)) error {
	r.loadCheckpoint()
	var rows []byte
	addRow := func(line []byte) {
		rows = append(rows, line...)
		r.recordTitle(line)
	}
	sendRows := func() {
		addBatch(rowBatch{r.header.lines, rows})
		rows = nil
	}
	for lines, isSkipping := bufio.NewReaderSize(r, bufferSize), r.position == insideLine; ; {
		line, err := lines.ReadSlice('\n')
		isEnd, isLong := errors.Is(err, io.EOF), errors.Is(err, bufio.ErrBufferFull)
		r.resolvePreviousLine(line, isEnd, addRow, sendRows)
		switch replacement := r.header.findReplacement(line); {
		case isLong && !r.header.hasColumns:
			return fmt.Errorf("a line has over %d bytes; end each row with a line feed", bufferSize)
		case err != nil && !isEnd && !isLong:
			return err
		case isSkipping || len(bytes.TrimSpace(line)) == 0:
		case isLong:
			r.Logger.Warn("a line of standard input is too long, and is skipped", "max_bytes", bufferSize)
		case isEnd && r.header.hasColumns:
			r.Logger.Warn("the last line of standard input has no line feed, so it may be truncated, and is skipped")
		case isEnd:
			r.header.addLine(slices.Concat(line, []byte("\n")))
		case replacement != nil:
			sendRows()
			r.replaceHeader(replacement)
		case r.header.addLine(line):
			r.saveCheckpoint()
		case r.header.mayEndWithHeader(line):
			r.isPreviousPending = true
		default:
			addRow(line)
		}
		if err := r.header.checkLines(isEnd); err != nil {
			return err
		}
		isSkipping = isLong
		buffered, _ := lines.Peek(lines.Buffered()) // cannot fail
		if r.header.hasColumns && (isEnd || len(rows) >= bufferSize || !bytes.Contains(buffered, []byte("\n"))) {
			if sendRows(); isEnd || ctx.Err() != nil {
				return ctx.Err()
			}
		}
	}
}
