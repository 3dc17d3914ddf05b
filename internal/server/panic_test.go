package server

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestPanicOfAHandlerEndsTheProcess(t *testing.T) {
	const variable, cause = "BLINDCOHORT_TEST_PANIC", "seeded fault of a handler"
	if os.Getenv(variable) != "" {
		s := &server{environment: Environment{Logger: slog.New(slog.DiscardHandler)}}
		child := httptest.NewUnstartedServer(nil)
		child.Config = s.newHTTPServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(cause) }))
		child.Start()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, child.URL, http.NoBody)
		if response, err := child.Client().Do(request); err == nil {
			_ = response.Body.Close()
		}
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1")
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "panic: "+cause) {
		t.Errorf("the process ended with %v and the output %q, expected the panic", err, output)
	}
}
