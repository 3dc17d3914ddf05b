package server_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/server"
	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedDirectoryOpensOnlyUnderItsAuthority(t *testing.T) {
	errNoNetwork := errors.New("the test has no network")
	environment := server.NewEnvironment(slog.New(slog.DiscardHandler))
	environment.Listen = func(string) (net.Listener, error) { return nil, errNoNetwork }
	environment.Dial = func(context.Context, string) (net.Conn, error) { return nil, errNoNetwork }
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		layout, err := localcluster.LoadLayout(release.ExtractArchive(t, "cluster.zip"))
		releasedtest.Check(t, err)
		own, err := authority.Open(release.GetPath("authority"))
		releasedtest.Check(t, err)
		other, err := authority.New()
		releasedtest.Check(t, err)
		runServer := func(member *localcluster.Server, issuer *authority.Authority) error {
			certificate, err := issuer.IssueServer("test")
			releasedtest.Check(t, err)
			releasedtest.Check(t, os.WriteFile(member.CertificateFile, certificate, 0o600))
			releasedtest.Check(t, os.WriteFile(member.TrustFile, issuer.GetTrust().EncodePEM(), 0o600))
			return server.Run(t.Context(), member.Config, environment)
		}
		for _, member := range layout.ListServers() {
			if err := runServer(member, other); err == nil || !strings.Contains(err.Error(), "another deployment, move it away") {
				t.Errorf("%s under another authority: error = %v, expected a refusal of the directory", member.GetName(), err)
			}
			if err := runServer(member, own); !errors.Is(err, errNoNetwork) {
				t.Errorf("%s under its own authority: error = %v, expected the start to reach the listeners", member.GetName(), err)
			}
		}
	})
}
