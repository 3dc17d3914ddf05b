package daemon

import (
	"testing"

	"blindcohort/internal/releasedtest"
)

func TestReleasedIdentity(t *testing.T) {
	for _, credentialsPath := range []string{"", releasedtest.GetPath("credentials.csv")} {
		options := &Options{StateDirectory: releasedtest.CopyDirectory(t, "meter"), CredentialsPath: credentialsPath}
		keys, credential, err := loadIdentity(options, releasedtest.LoadTrust(t).Key())
		releasedtest.Check(t, err)
		releasedtest.CheckFields(t, "meter-identity", releasedtest.Fields{"keys": keys.PublicKeys(), "credential": credential})
	}
}
