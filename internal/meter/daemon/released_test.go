package daemon

import (
	"testing"

	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedIdentity(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		for _, credentialsPath := range []string{"", release.GetPath("credentials.csv")} {
			options := &Options{StateDirectory: release.CopyDirectory(t, "meter"), CredentialsPath: credentialsPath}
			keys, credential, err := loadIdentity(options, release.LoadTrust(t).GetKey())
			releasedtest.Check(t, err)
			release.CheckFields(t, "meter-identity", releasedtest.Fields{"keys": keys.GetPublicKeys(), "credential": credential})
		}
	})
}
