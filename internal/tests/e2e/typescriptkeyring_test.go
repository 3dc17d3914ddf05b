package e2e_test

import (
	"bufio"
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/tests/clustertest"
)

func TestTypeScriptClientRefusesRevokedServer(t *testing.T) {
	t.Parallel()
	requireTypeScriptClient(t)
	directory := t.TempDir()
	checkError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	_, err := authority.Create(directory)
	checkError(err)
	registry, err := authority.OpenRegistry(directory)
	checkError(err)
	defer registry.Close()
	checkError(registry.RevokeCertificates(nil, []string{"shard-0.1"}))
	issuer, err := authority.Open(directory)
	checkError(err)
	cluster := clustertest.Start(t, clustertest.Options{Authority: issuer})
	checkError(registry.RevokeCertificates(nil, []string{"shard-0.2"}))
	client := enrollTypeScriptClient(cluster.NewContext(), t, cluster, nil)

	// The certificate of replica 1 is later than the revocation of its name, so the client gets the outdated task from it.
	for index, expected := range []string{"keyring 1 does not succeed keyring 2", "certificate shard-0.2 is revoked"} {
		ctx, cancel := context.WithCancel(cluster.NewContext())
		command := exec.CommandContext(ctx, "node", slices.Concat(
			[]string{typeScriptCommand, "contribute"}, client.flags[:slices.Index(client.flags, "--server")],
			[]string{"--trust", filepath.Join(directory, authority.TrustFileName), "--server", cluster.Layout.Groups[1][index].PublicListenAddress},
		)...)
		log, err := command.StderrPipe()
		checkError(err)
		checkError(command.Start())
		var output string
		for lines := bufio.NewScanner(log); !strings.Contains(output, expected) && lines.Scan(); {
			output += lines.Text() + "\n"
		}
		cancel()
		if _ = command.Wait(); !strings.Contains(output, expected) {
			t.Errorf("expected %q in:\n%s", expected, output)
		}
	}
}
