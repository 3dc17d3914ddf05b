package localcluster_test

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedConfigurationsAndCertificates(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		directory := release.ExtractArchive(t, "cluster.zip")
		layout, err := localcluster.LoadLayout(directory)
		releasedtest.Check(t, err)
		fields := releasedtest.Fields{"serverCount": len(layout.ListServers())}
		member := layout.Groups[2][1]
		config := *member.Config
		for _, path := range []*string{&config.DataDirectory, &config.WitnessDirectory, &config.TrustFile, &config.CertificateFile} {
			*path, err = filepath.Rel(directory, *path)
			releasedtest.Check(t, err)
			*path = filepath.ToSlash(*path)
		}
		fields["config"] = config

		synctest.Test(t, func(t *testing.T) {
			// The simulated clock moves to a day on which the certificates are valid.
			time.Sleep(time.Until(time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)))
			trust, err := identity.LoadTrust(member.TrustFile)
			releasedtest.Check(t, err)
			server, err := identity.LoadNode(member.CertificateFile, trust)
			releasedtest.Check(t, err)
			operator, err := identity.LoadNode(filepath.Join(directory, localcluster.OperatorFileName), trust)
			releasedtest.Check(t, err)
			for name, node := range map[string]*identity.Node{"server": server, "operator": operator} {
				fields[name] = releasedtest.Fields{"name": node.GetName(), "role": node.GetRole().String(), "expiry": node.GetExpiry().UTC().String()}
			}
			fields["receiptKey"] = server.GetReceiptSigner().GetPublicKey()
		})
		release.CheckFields(t, "layout", fields)
	})
}
