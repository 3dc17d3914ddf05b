package cli

import (
	"context"
	"errors"
	"html"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/control"
)

var waitingCommandsPattern = regexp.MustCompile(`<strong>Waiting for</strong>(.*)</p>`)

// waitForDashboard returns the commands that the dashboard suggests once it waits for expected.
func (s clusterSession) waitForDashboard(expected string) (commands []string) {
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.layout.Groups[0][0].OperationsAddress, nil)
	s.requireNoError(err)
	var line string
	s.requireNoError(control.Retry(ctx, func() error {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		if line = waitingCommandsPattern.FindString(string(page)); !strings.Contains(line, expected) {
			return errors.Join(err, errors.New("the dashboard shows "+line))
		}
		return nil
	}))
	for _, match := range regexp.MustCompile(`<code>(.*?)</code>`).FindAllStringSubmatch(line, -1) {
		commands = append(commands, html.UnescapeString(match[1]))
	}
	return commands
}

func TestDashboardCommandsPublishTheFirstTask(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	offline, command := newOfflineSession(t), new(cobra.Command)
	command.SetOut(io.Discard)
	layout, err := openOrCreateLayout(command, localcluster.Spec{Directory: "mytest", FirstPort: 7400, ShardCount: 1, ReplicaCount: 3})
	offline.requireNoError(err)
	s := clusterSession{offlineSession: offline, layout: layout}
	s.startServers(layout.ListServers()...)
	s.requireNoError(executeQuoted(s.Context(), "blindcohort operator pause --cluster mytest"))
	s.requireNoError(executeQuoted(s.Context(), "blindcohort operator add-shard --cluster mytest"))
	for _, command := range s.waitForDashboard("a task") {
		if err := executeQuoted(s.Context(), strings.ReplaceAll(command, "METER_COUNT", "5000")); err != nil {
			t.Fatalf("%s: %v", command, err)
		}
	}
	if commands := s.waitForDashboard("training is paused"); !strings.Contains(commands[0], "resume --rounds 1") {
		t.Errorf("the commands are %q, expected a bounded resume", commands)
	}
}
