package daemon

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

func TestFindCredentialAcceptsFilesAsUsersSaveThem(t *testing.T) {
	text := hex.EncodeToString(wire.Marshal(&identity.Credential{MeterID: 1007}))
	for name, content := range map[string]string{
		"as written":         "meter_id,credential\n6,00\n1007," + text + "\n",
		"row by itself":      "1007," + text,
		"rows without names": "6,00\n1007," + text,
		"spreadsheet":        "\ufeffBatch 4\r\nCredential;Note;Meter ID\r\n;;\r\n" + strings.ToUpper(text) + ";x;1.007\r\n",
		"carriage returns":   "meter_id\tcredential\r1007\t" + text + "\r",
	} {
		path := filepath.Join(t.TempDir(), "credentials.csv")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if credential, err := findCredential(path, 1007); err != nil || credential.MeterID != 1007 {
			t.Errorf("%s: meter %d, error %v", name, credential.MeterID, err)
		}
		if _, err := findCredential(path, 8); err == nil || !strings.Contains(err.Error(), "no row for meter 8") {
			t.Errorf("%s: error = %v, expected no row for meter 8", name, err)
		}
	}
}
