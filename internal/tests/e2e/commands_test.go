package e2e_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"blindcohort/internal/cli"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
	"blindcohort/internal/tests/clustertest"
)

// operatorShell runs command lines against a cluster, as its operator would.
type operatorShell struct {
	*clustertest.Cluster
	t *testing.T
}

func newOperatorShell(t *testing.T, options clustertest.Options) operatorShell {
	return operatorShell{clustertest.Start(t, options), t}
}

// execute appends --cluster to the command line, unless it names a backup as its source.
func (s operatorShell) execute(commandLine string) (string, error) {
	arguments := strings.Fields(commandLine)
	if !strings.Contains(commandLine, "--backup") {
		arguments = append(arguments, "--cluster", s.Layout.Directory)
	}
	var output bytes.Buffer
	root := cli.NewRootCommand()
	root.SetOut(&output)
	root.SetErr(&output)
	root.SetArgs(arguments)
	err := root.ExecuteContext(s.t.Context())
	return output.String(), err
}

func (s operatorShell) expectSuccess(commandLine string, expectedTexts ...string) string {
	s.t.Helper()
	output, err := s.execute(commandLine)
	if err != nil {
		s.t.Fatalf("%s: %v; it printed:\n%s", commandLine, err, output)
	}
	s.expectTexts(commandLine, output, expectedTexts)
	return output
}

// expectFailure looks for the texts in the output and in the error.
func (s operatorShell) expectFailure(commandLine string, expectedTexts ...string) {
	s.t.Helper()
	output, err := s.execute(commandLine)
	if err == nil {
		s.t.Fatalf("%s succeeded, expected an error; it printed:\n%s", commandLine, output)
	}
	s.expectTexts(commandLine, output+err.Error(), expectedTexts)
}

func (s operatorShell) expectTexts(source, actual string, expectedTexts []string) {
	s.t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(actual, expected) {
			s.t.Errorf("%s: expected %q in:\n%s", source, expected, actual)
		}
	}
}

func (s operatorShell) getReport() *overview.Report {
	s.t.Helper()
	report := new(overview.Report)
	s.Check(json.Unmarshal([]byte(s.expectSuccess("status --json --timeout 1m")), report))
	return report
}

// waitForPage polls a server's operations listener until path has the expected status code and text.
func (s operatorShell) waitForPage(member *localcluster.Server, path string, expectedCode int, expectedText string) {
	s.t.Helper()
	ctx := s.NewContext()
	s.Check(control.Retry(ctx, func() error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+member.OperationsAddress+path, nil)
		s.Check(err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil && (response.StatusCode != expectedCode || !strings.Contains(string(body), expectedText)) {
			return fmt.Errorf("%s of %s has status %d, expected %d with %q:\n%s", path, member.GetName(), response.StatusCode, expectedCode, expectedText, body)
		}
		return err
	}))
}

// writeFile writes a file in a new temporary directory and returns its path.
func (s operatorShell) writeFile(content []byte) string {
	s.t.Helper()
	path := filepath.Join(s.t.TempDir(), "input")
	s.Check(os.WriteFile(path, content, 0o600))
	return path
}

func (s operatorShell) readFile(elements ...string) []byte {
	s.t.Helper()
	content, err := os.ReadFile(filepath.Join(elements...))
	s.Check(err)
	return content
}
