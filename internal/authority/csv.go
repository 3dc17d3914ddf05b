package authority

import (
	"bufio"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"blindcohort/internal/identity"
	"blindcohort/internal/wire"
)

const (
	meterIDColumn    = "meter_id"
	signingKeyColumn = "signing_key"
	vrfKeyColumn     = "vrf_key"
	eligibleColumn   = "eligible"

	// maxHeaderLine is the last line that may hold the header. Title rows may precede it.
	maxHeaderLine = 20
	// maxCSVSize allows about seven million meters per file.
	maxCSVSize = 1 << 30
)

var enrollmentColumns = [...]string{meterIDColumn, signingKeyColumn, vrfKeyColumn, eligibleColumn}

// csvLayout is what the header says about the rows below it.
type csvLayout struct {
	headerLine    int
	separator     rune
	columnIndexes [len(enrollmentColumns)]int
}

// ReadEnrollments parses a CSV file with the columns meter_id, signing_key, vrf_key and eligible.
// It accepts any column order and letter case, further columns, title rows, empty rows, a byte order
// mark, and commas, semicolons or tabs as separators.
func ReadEnrollments(input io.Reader) ([]Enrollment, error) {
	limited := &io.LimitedReader{R: input, N: maxCSVSize + 1}
	enrollments, err := parseEnrollments(bufio.NewReaderSize(limited, 1<<16))
	if limited.N == 0 {
		return nil, fmt.Errorf("file is larger than %d bytes: split it", maxCSVSize)
	}
	return enrollments, err
}

func parseEnrollments(input *bufio.Reader) ([]Enrollment, error) {
	layout, err := readHeader(input)
	if err != nil {
		return nil, err
	}
	reader := newCSVReader(input, layout.separator)
	var enrollments []Enrollment
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if parseError, found := errors.AsType[*csv.ParseError](err); found {
			return nil, fmt.Errorf("line %d: %w", layout.headerLine+parseError.StartLine, parseError.Err)
		} else if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(record, func(field string) bool { return strings.TrimSpace(field) != "" }) {
			continue
		}
		line, _ := reader.FieldPos(0)
		enrollment := Enrollment{Line: layout.headerLine + line}
		if err := layout.parseRecord(record, &enrollment); err != nil {
			return nil, fmt.Errorf("line %d: %w", enrollment.Line, err)
		}
		enrollments = append(enrollments, enrollment)
	}
	if len(enrollments) == 0 {
		return nil, fmt.Errorf("no meters follow the header on line %d", layout.headerLine)
	}
	return enrollments, nil
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	return reader
}

// readHeader consumes input up to the first line that names the meter_id column and another one.
func readHeader(input *bufio.Reader) (csvLayout, error) {
	for line := 1; line <= maxHeaderLine; line++ {
		text, readErr := input.ReadSlice('\n')
		normalized := strings.ToLower(strings.TrimPrefix(string(text), "\uFEFF"))
		for _, separator := range ",;\t" {
			names, err := newCSVReader(strings.NewReader(normalized), separator).Read()
			for index, name := range names {
				names[index] = strings.ReplaceAll(strings.TrimSpace(name), " ", "_")
			}
			if err == nil && len(names) > 1 && slices.Contains(names, meterIDColumn) {
				return newCSVLayout(line, separator, names)
			}
		}
		if errors.Is(readErr, io.EOF) || errors.Is(readErr, bufio.ErrBufferFull) {
			break
		} else if readErr != nil {
			return csvLayout{}, readErr
		}
	}
	return csvLayout{}, fmt.Errorf("no header in the first %d lines: expected UTF-8 text with the columns %s",
		maxHeaderLine, strings.Join(enrollmentColumns[:], ","))
}

func newCSVLayout(headerLine int, separator rune, names []string) (csvLayout, error) {
	layout := csvLayout{headerLine: headerLine, separator: separator}
	for index, column := range enrollmentColumns {
		columnIndex := slices.Index(names, column)
		if columnIndex < 0 {
			return csvLayout{}, fmt.Errorf("line %d: the header has no column %s", headerLine, column)
		}
		if slices.Contains(names[columnIndex+1:], column) {
			return csvLayout{}, fmt.Errorf("line %d: the header has the column %s twice", headerLine, column)
		}
		layout.columnIndexes[index] = columnIndex
	}
	return layout, nil
}

func (l *csvLayout) parseRecord(record []string, enrollment *Enrollment) error {
	var fields [len(enrollmentColumns)]string
	for index, columnIndex := range l.columnIndexes {
		if columnIndex >= len(record) {
			return fmt.Errorf("the row has %d fields and no %s", len(record), enrollmentColumns[index])
		}
		fields[index] = strings.TrimSpace(record[columnIndex])
	}
	var err error
	if enrollment.MeterID, err = ParseMeterID(fields[0]); err != nil {
		return err
	}
	if enrollment.Keys.SigningKey, err = parseKey(signingKeyColumn, fields[1]); err != nil {
		return err
	}
	if enrollment.Keys.VRFKey, err = parseKey(vrfKeyColumn, fields[2]); err != nil {
		return err
	}
	enrollment.Eligible, err = parseEligible(fields[3])
	return err
}

// ParseMeterID parses a decimal meter ID.
func ParseMeterID(text string) (identity.MeterID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%s is %.40q, expected an integer from 0 to %d", meterIDColumn, text, uint32(math.MaxUint32))
	}
	return identity.MeterID(id), nil
}

func parseKey(column, text string) ([32]byte, error) {
	var key identity.PublicKey
	if err := key.UnmarshalText([]byte(text)); err != nil {
		return key, fmt.Errorf("%s: %w", column, err)
	}
	return key, nil
}

func parseEligible(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "true", "yes", "1":
		return true, nil
	case "false", "no", "0":
		return false, nil
	}
	return false, fmt.Errorf("%s is %.40q, expected true, false, yes, no, 1 or 0", eligibleColumn, text)
}

// FormatCredentials returns a CSV file with the columns meter_id and credential, which is the
// credential's wire encoding in hexadecimal.
func FormatCredentials(credentials []identity.Credential) []byte {
	rowSize := len("4294967295,\n") + hex.EncodedLen(len(wire.Marshal(new(identity.Credential))))
	output := append(make([]byte, 0, (len(credentials)+1)*rowSize), meterIDColumn+",credential\n"...)
	var encoded []byte
	for index := range credentials {
		encoded = wire.Append(encoded[:0], &credentials[index])
		output = strconv.AppendUint(output, uint64(credentials[index].MeterID), 10)
		output = append(hex.AppendEncode(append(output, ','), encoded), '\n')
	}
	return output
}
