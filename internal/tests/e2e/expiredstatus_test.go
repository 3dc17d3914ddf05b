package e2e_test

import (
	"net/http"
	"os"
	"testing"
	"time"

	"blindcohort/internal/tests/clustertest"
)

func TestExpiredCertificatesAreNamed(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	coordinator := s.Layout.Groups[0]
	for _, member := range coordinator {
		s.StopServer(member)
		content, err := os.ReadFile(member.CertificateFile)
		s.Check(err)
		content, err = s.Authority.Renew(content, 5*time.Second)
		s.Check(err)
		s.Check(os.WriteFile(member.CertificateFile, content, 0o600))
		s.StartServer(member)
	}
	for _, member := range coordinator {
		s.waitForPage(member, "/readyz", http.StatusServiceUnavailable, "its certificate has expired")
	}
	s.expectFailure("status --timeout 500ms", "Certificates have expired", "`blindcohort authority renew")
}
