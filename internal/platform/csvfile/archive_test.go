package csvfile

import (
	"archive/zip"
	"strings"
	"testing"
)

func TestEncryptedMemberIsNamed(t *testing.T) {
	_, err := selectMembers([]*zip.File{{FileHeader: zip.FileHeader{Name: "readings.csv", Flags: encryptedFlag}}}, nil)
	if expected := `"readings.csv" is encrypted`; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}
