package spool

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/platform/ctxtime"
)

const (
	// bufferSize limits a line, the lines above the first row, and the rows of one write.
	bufferSize = 64 << 10
	retryDelay = 10 * time.Second
)

// rowPattern matches a line with a cell that starts with a digit.
var rowPattern = regexp.MustCompile(`(^|[,;\t|])[ "]*\d`)

var errNoHeader = errors.New("it has no CSV header with a time column, such as timestamp,kwh; pass --time-column, or give other formats as a file")

// stream is the state of [CopyStream].
type stream struct {
	stateDirectory string
	options        *readings.Options
	logger         *slog.Logger

	header             []byte // the lines above the first row
	hasHeader, hasRows bool
	rows               []byte // not yet written
}

// CopyStream appends the CSV lines of input to the spool as they arrive, until input ends. It waits for a full disk.
func CopyStream(ctx context.Context, stateDirectory string, input io.Reader, options *readings.Options, logger *slog.Logger) error {
	s, lines := &stream{stateDirectory: stateDirectory, options: options, logger: logger}, bufio.NewReaderSize(input, bufferSize)
	for {
		line, err := lines.ReadSlice('\n')
		isEnd := errors.Is(err, io.EOF)
		if errors.Is(err, bufio.ErrBufferFull) {
			return fmt.Errorf("a line has over %d bytes; end each row with a line feed", bufferSize)
		} else if err != nil && !isEnd {
			return err
		}
		s.addLine(line)
		if len(s.header) > bufferSize || isEnd && !s.hasHeader {
			return errNoHeader
		}
		buffered, _ := lines.Peek(lines.Buffered()) // cannot fail
		if s.hasHeader && (isEnd || len(s.rows) >= bufferSize || !bytes.Contains(buffered, []byte("\n"))) {
			if err := s.writeRows(ctx); err != nil || isEnd {
				return err
			}
		}
	}
}

func (s *stream) addLine(line []byte) {
	if len(bytes.TrimSpace(line)) == 0 {
		return
	}
	target := &s.rows
	if s.hasRows = s.hasRows || s.hasHeader && rowPattern.Match(line); !s.hasRows {
		target, s.hasHeader = &s.header, s.hasHeader || readings.IsTimeHeader(line, s.options)
	}
	*target = append(append(*target, bytes.TrimSuffix(line, []byte("\n"))...), '\n')
}

// writeRows fails only when ctx is done.
func (s *stream) writeRows(ctx context.Context) error {
	for {
		err := AppendRows(ctx, s.stateDirectory, s.header, s.rows)
		if err == nil {
			s.rows = s.rows[:0]
			return nil
		}
		s.logger.Error("the readings of standard input cannot be stored; retrying", "error", err)
		if err := ctxtime.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
}
