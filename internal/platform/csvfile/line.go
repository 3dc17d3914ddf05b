package csvfile

import (
	"bufio"
	"errors"
	"io"
)

// lineReader returns at most one line per read, and adds the line break that the last line may lack.
type lineReader struct {
	source  *bufio.Reader
	pending []byte
	// stopsAtLineEnd makes a read fail with io.EOF while isLineEnded is set, and hasStopped records that.
	stopsAtLineEnd, isLineEnded, hasStopped bool
	isInsideLine, isUnterminated            bool
}

func (r *lineReader) Read(buffer []byte) (int, error) {
	if r.stopsAtLineEnd && r.isLineEnded {
		r.hasStopped = true
		return 0, io.EOF
	}
	if len(r.pending) == 0 {
		line, err := r.source.ReadSlice('\n')
		switch {
		case err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull), len(line) == 0 && !r.isInsideLine:
			return 0, err
		case len(line) == 0:
			line, r.isUnterminated = []byte("\n"), true
		}
		r.pending, r.isInsideLine = line, line[len(line)-1] != '\n'
	}
	size := copy(buffer, r.pending)
	r.pending = r.pending[size:]
	r.isLineEnded = len(r.pending) == 0 && !r.isInsideLine
	return size, nil
}
