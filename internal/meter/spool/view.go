package spool

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"blindcohort/internal/forecasting/readings"
)

// maxWindowRowCount is the number of rows that fit a meter's memory. It holds 400 days of 5-minute intervals.
const maxWindowRowCount = 120_000

// View is the content of a spool at one time.
type View struct {
	// Digest changes with the content.
	Digest [sha256.Size]byte
	// IntervalDigest changes with the readings of [Spool.AddReadings]. It is zero if there is neither their log nor a table.
	IntervalDigest [sha256.Size]byte

	spool    *Spool
	log      openLog
	table    *openFile
	segments []segment   // with the log, if that is a stream's
	merged   []*openFile // opened on demand
}

type segment struct {
	*openFile
	stem  string
	label label
}

// OpenView fails with [fs.ErrNotExist] if the spool has neither a log nor a segment.
func (s *Spool) OpenView(ctx context.Context) (*View, error) {
	for ctx.Err() == nil {
		names, err := s.listFiles()
		if err != nil {
			return nil, err
		}
		v := &View{spool: s}
		err = v.openFiles(names)
		laterNames, listErr := s.listFiles()
		isStable := slices.Equal(names.listStems(labelSuffix, segmentSuffix), laterNames.listStems(labelSuffix, segmentSuffix))
		if err = errors.Join(err, listErr); err == nil && isStable {
			return v, nil
		}
		if v.Close(); isStable || listErr != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

func (v *View) openFiles(names listing) error {
	s := v.spool
	log, err := s.openLog()
	if err != nil {
		return err
	}
	v.log = log
	// The table is opened after the log, so it has every row that has left the log.
	if v.table, err = s.openFile(tableName); err != nil {
		return err
	}
	for _, stem := range names.listStems(segmentSuffix) {
		next := segment{stem: stem}
		if next.label, err = s.loadLabel(stem); err != nil {
			return err
		}
		if next.openFile, err = s.openFile(stem + segmentSuffix); err != nil {
			return err
		} else if next.openFile != nil {
			v.segments = append(v.segments, next)
		}
	}
	if log.openFile != nil && log.intervals == nil {
		v.segments = append(v.segments, segment{log.openFile, log.stem, log.label})
	} else if log.openFile == nil && len(v.segments) == 0 {
		return &fs.PathError{Op: "open", Path: s.getPath(logName), Err: fs.ErrNotExist}
	}
	return v.computeDigest()
}

// computeDigest needs only the ends of the files: a log grows, and every page of the table has the table's generation.
func (v *View) computeDigest() error {
	digest, intervalDigest := sha256.New(), sha256.New()
	for _, s := range v.segments {
		_, _ = fmt.Fprintln(digest, s.stem, s.name)
	}
	for _, file := range []*openFile{v.log.openFile, v.table} {
		if file != nil {
			head, headErr := file.readRange(0, pageSize)
			tail, tailErr := file.readRange(file.Size()-pageSize, file.Size())
			if err := errors.Join(headErr, tailErr); err != nil {
				return err
			}
			ends := fmt.Appendf(nil, "%s %d %s%s", file.name, file.Size(), head, tail)
			if digest.Write(ends); file == v.table || v.HasIntervals() {
				intervalDigest.Write(ends)
				intervalDigest.Sum(v.IntervalDigest[:0])
			}
		}
	}
	digest.Sum(v.Digest[:0])
	return nil
}

// Close closes the files of v.
func (v *View) Close() {
	v.log.closeFile()
	v.table.closeFile()
	for _, file := range v.merged {
		file.closeFile()
	}
	for _, s := range v.segments {
		if s.openFile != v.log.openFile {
			s.closeFile()
		}
	}
}

// CheckCapacity returns an error that wraps [ErrFull] if a stream cannot add rows.
func (v *View) CheckCapacity() error {
	if v.log.openFile != nil {
		return nil
	}
	names, err := v.spool.listFiles()
	if err == nil {
		_, err = v.spool.measureFreeSize(names)
	}
	return err
}

// Run is consecutive segments with the same settings and header. Its rows continue each other.
type Run struct {
	Settings Settings
	Parts    []Part
	header   []byte
}

// Part is whole rows of a segment. Only the log of 39375743 can be large enough for several.
type Part struct {
	// ID identifies the content.
	ID PartID
	// Path is that of the segment.
	Path string
	file *openFile
}

// PartID is a range of bytes in a segment.
type PartID struct {
	stem       string
	start, end int64
}

// ListRuns returns the rows of all streams, oldest first. defaultOptions find the header of a segment without options.
func (v *View) ListRuns(defaultOptions *readings.Options) (runs []Run, err error) {
	for index, s := range v.segments {
		run := Run{Settings: s.label.decodeSettings()}
		options := run.Settings.Options
		if options == nil {
			options = defaultOptions
		}
		if run.header, err = readHeader(s.openFile, options); err != nil {
			return nil, err
		}
		if run.Parts, err = v.splitSegment(s, int64(len(run.header))); err != nil {
			return nil, err
		}
		if last := len(runs) - 1; last >= 0 && runs[last].Settings.ID == run.Settings.ID && bytes.Equal(runs[last].header, run.header) &&
			parseSequence(v.segments[index-1].stem)+1 == parseSequence(s.stem) {
			runs[last].Parts = append(runs[last].Parts, run.Parts...)
		} else {
			runs = append(runs, run)
		}
	}
	return runs, nil
}

// readHeader returns the lines of file above its first row.
func readHeader(file *openFile, options *readings.Options) ([]byte, error) {
	h, lines := header{options: options}, bufio.NewReader(file.openRange(0, bufferSize))
	for {
		line, err := lines.ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		} else if err != nil || !h.addLine(line) {
			return h.lines, nil
		}
	}
}

// splitSegment returns at least one part. It leaves out the partial line of an interrupted write.
func (v *View) splitSegment(s segment, start int64) (parts []Part, err error) {
	for isLast := false; !isLast; {
		end := start + v.spool.LogSize
		if isLast = end+v.spool.LogSize > s.Size(); isLast {
			end = s.Size()
		}
		offset := max(end-bufferSize, start)
		tail, err := s.readRange(offset, end)
		if err != nil {
			return nil, err
		}
		if end = offset + int64(bytes.LastIndexByte(tail, '\n')) + 1; end > start || isLast {
			parts = append(parts, Part{PartID{s.stem, start, end}, v.spool.getPath(s.name), s.openFile})
		} else {
			end = offset + int64(len(tail))
		}
		start = end
	}
	return parts, nil
}

// IsEmpty reports whether p has no row.
func (p *Part) IsEmpty() bool { return p.ID.start == p.ID.end }

// MeasureParts returns the bytes of all parts.
func MeasureParts(lists ...[]Part) (size int64) {
	for _, p := range slices.Concat(lists...) {
		size += p.ID.end - p.ID.start
	}
	return size
}

// SelectWindow returns the parts from index on that one load can hold. They are two or more, unless the run ends.
func (r *Run) SelectWindow(index int) ([]Part, error) {
	parts, rowCount := r.Parts[index:], 0
	for count := 0; count < len(parts) && len(parts) > 2; count++ {
		p := &parts[count]
		if _, err := io.Copy(lineCounter{&rowCount}, p.file.openRange(p.ID.start, p.ID.end)); err != nil {
			return nil, err
		} else if rowCount > maxWindowRowCount {
			return parts[:max(count, 2)], nil
		}
	}
	return parts, nil
}

type lineCounter struct{ count *int }

func (c lineCounter) Write(data []byte) (int, error) {
	*c.count += bytes.Count(data, []byte("\n"))
	return len(data), nil
}

// OpenParts returns a readings file with the rows of parts. It can seek only to its start.
func (r *Run) OpenParts(parts []Part) io.ReadSeeker {
	w := &windowReader{header: r.header, parts: parts}
	_, _ = w.Seek(0, io.SeekStart) // cannot fail
	return w
}

type windowReader struct {
	io.Reader
	header []byte
	parts  []Part
}

func (w *windowReader) Seek(offset int64, whence int) (int64, error) {
	if offset != 0 || whence != io.SeekStart {
		return 0, errors.ErrUnsupported
	}
	inputs := []io.Reader{bytes.NewReader(w.header)}
	for _, p := range w.parts {
		inputs = append(inputs, p.file.openRange(p.ID.start, p.ID.end))
	}
	w.Reader = io.MultiReader(inputs...)
	return 0, nil
}

// dateOrderName is the file of the order that the dates of a run have shown. The days of one window may not show it.
const dateOrderName = "date-order"

func (r *Run) formatDateOrderPrefix() []byte {
	return fmt.Appendf(nil, "%s %x ", r.Settings.ID, sha256.Sum256(r.header))
}

// LoadDateOrder returns what [View.SaveDateOrder] has stored for the settings and the header of run, or "".
func (v *View) LoadDateOrder(run *Run) (string, error) {
	file, err := v.spool.openFile(dateOrderName)
	if file == nil {
		return "", err
	}
	defer file.closeFile()
	content, err := file.readRange(0, pageSize)
	if order, isFound := bytes.CutPrefix(content, run.formatDateOrderPrefix()); isFound {
		return string(order), nil
	}
	return "", err
}

// SaveDateOrder durably stores the value of [readings.Options.DateOrder] that the rows of run have shown.
func (v *View) SaveDateOrder(run *Run, order string) error {
	return v.spool.writeFile(dateOrderName, append(run.formatDateOrderPrefix(), order...))
}
