package daemon

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"

	"blindcohort/internal/platform/csvfile"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// credentialsSchema also accepts a meter's row by itself, as a search of the fleet's file prints it.
var credentialsSchema = csvfile.Schema{Columns: []string{"meter_id", "credential"}, IsHeaderOptional: true, MaxSize: 8 << 30}

// errCredentialFound ends the scan.
var errCredentialFound = errors.New("credential found")

// findCredential scans the authority's CSV file, which may list a whole fleet, for one meter.
func findCredential(path string, meterID identity.MeterID) (credential identity.Credential, err error) {
	file, err := os.Open(path)
	if err != nil {
		return credential, err
	}
	defer file.Close()
	var text string
	reader, err := csvfile.NewReader(file, credentialsSchema)
	if err == nil {
		err = reader.VisitRows(func(_ int, fields []string) error {
			if id, isValid := csvfile.ParseUint32(fields[0]); !isValid || identity.MeterID(id) != meterID {
				return nil
			}
			text = fields[1]
			return errCredentialFound
		})
	}
	if err == nil {
		return credential, fmt.Errorf("%s has no row for meter %d", path, meterID)
	} else if !errors.Is(err, errCredentialFound) {
		return credential, fmt.Errorf("%s is not a credentials file as `authority enroll` writes it: %w", path, err)
	}
	encoded, err := hex.DecodeString(text)
	if err = errors.Join(err, wire.Unmarshal(encoded, &credential)); err != nil {
		return credential, fmt.Errorf("%s: credential of meter %d: %w", path, meterID, err)
	}
	if credential.MeterID != meterID {
		return credential, fmt.Errorf("%s: the row of meter %d has the credential of meter %d", path, meterID, credential.MeterID)
	}
	return credential, nil
}
