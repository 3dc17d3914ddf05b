package authority

import (
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"blindcohort/internal/platform/csvfile"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

const (
	meterIDColumn    = "meter_id"
	signingKeyColumn = "signing_key"
	vrfKeyColumn     = "vrf_key"
	eligibleColumn   = "eligible"

	// maxCSVSize allows about seven million meters per file.
	maxCSVSize = 1 << 30
)

var enrollmentSchema = csvfile.Schema{Columns: []string{meterIDColumn, signingKeyColumn, vrfKeyColumn, eligibleColumn}, MaxSize: maxCSVSize}

// ReadEnrollments parses a CSV file with the columns meter_id, signing_key, vrf_key and eligible, in any
// layout that package csvfile accepts. It skips the repeated header of concatenated `meter init` outputs.
func ReadEnrollments(input io.Reader) ([]Enrollment, error) {
	reader, err := csvfile.NewReader(input, enrollmentSchema)
	if err != nil {
		return nil, err
	}
	var enrollments []Enrollment
	err = reader.VisitRows(func(line int, fields []string) error {
		enrollments = append(enrollments, Enrollment{Line: line})
		return enrollments[len(enrollments)-1].parseFields(fields)
	})
	if err != nil {
		return nil, err
	}
	if len(enrollments) == 0 {
		return nil, fmt.Errorf("no meters follow the header on line %d", reader.HeaderLine)
	}
	return enrollments, nil
}

// parseFields sets e from the columns of enrollmentSchema.
func (e *Enrollment) parseFields(fields []string) (err error) {
	if e.MeterID, err = ParseMeterID(fields[0]); err != nil {
		return err
	}
	if e.Keys.SigningKey, err = parseKey(signingKeyColumn, fields[1]); err != nil {
		return err
	}
	if e.Keys.VRFKey, err = parseKey(vrfKeyColumn, fields[2]); err != nil {
		return err
	}
	e.Eligible, err = parseEligible(fields[3])
	return err
}

// ParseMeterID parses a decimal meter ID.
func ParseMeterID(text string) (identity.MeterID, error) {
	id, isValid := csvfile.ParseUint32(text)
	if !isValid {
		return 0, fmt.Errorf("%s is %.40q, expected an integer from 0 to %d", meterIDColumn, text, uint32(math.MaxUint32))
	}
	return identity.MeterID(id), nil
}

// ParseMeterIDArgument is [ParseMeterID] for a command line, where a comma or a space separates IDs and not thousands.
func ParseMeterIDArgument(text string) (identity.MeterID, error) {
	if strings.Trim(text, "0123456789") != "" {
		return 0, fmt.Errorf("%s is %.40q, expected only digits; separate several IDs with spaces", meterIDColumn, text)
	}
	return ParseMeterID(text)
}

// ParseMeterRange parses "FIRST-LAST" or a single meter ID.
func ParseMeterRange(text string) (policy.MeterRange, error) {
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := ParseMeterIDArgument(strings.TrimSpace(firstText))
	last, lastErr := ParseMeterIDArgument(strings.TrimSpace(lastText))
	if firstErr != nil || lastErr != nil || first > last {
		return policy.MeterRange{}, fmt.Errorf("meter range is %.40q, expected an ID or FIRST-LAST with FIRST at most LAST", text)
	}
	return policy.MeterRange{First: first, Last: last}, nil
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
	case "true", "yes", "y", "t", "1":
		return true, nil
	case "false", "no", "n", "f", "0":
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
