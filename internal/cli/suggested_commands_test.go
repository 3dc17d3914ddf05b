package cli

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/authority"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server"
	"blindcohort/internal/server/overview"
)

var suggestedCommandPattern = regexp.MustCompile("`blindcohort (authority|operator|server|status)[^`\\[\n]*`")

// listSuggestedCommands returns every command for a cluster or its authority that the program's source quotes.
func listSuggestedCommands(s offlineSession) []string {
	commands := suggestedCommandPattern.FindAllString(control.FormatNewTaskRemedy([]string{"d.example:1"}), -1)
	s.requireNoError(filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if extension := filepath.Ext(path); err != nil || extension != ".go" && extension != ".html" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		commands = append(commands, suggestedCommandPattern.FindAllString(string(source), -1)...)
		return err
	}))
	// Without the quotes, `operator task` precedes `operator task --restore`, which it would conflict with while that is queued.
	slices.SortFunc(commands, func(first, second string) int {
		return strings.Compare(strings.Trim(first, "`"), strings.Trim(second, "`"))
	})
	return slices.Compact(commands)
}

// clusterSession is an [offlineSession] with a cluster in the directory "cluster".
type clusterSession struct {
	offlineSession
	layout             *localcluster.Layout
	authorityDirectory string
}

func newClusterSession(t *testing.T, authorityDirectory string) clusterSession {
	s, command := newOfflineSession(t), new(cobra.Command)
	command.SetOut(io.Discard)
	issuer, err := authority.Create(authorityDirectory)
	s.requireNoError(err)
	layout, err := createAllowedLayout(command, localcluster.Spec{Directory: "cluster", Authority: issuer, ShardCount: 1, ReplicaCount: 3}, authorityDirectory)
	s.requireNoError(err)
	session := clusterSession{s, layout, authorityDirectory}
	session.startServers(layout.ListServers()...)
	return session
}

func (s clusterSession) startServers(members ...*localcluster.Server) {
	var servers sync.WaitGroup
	s.Cleanup(servers.Wait)
	for _, member := range members {
		servers.Go(func() {
			defer member.RemoveWitnessDirectory()
			if err := server.Run(s.Context(), member.Config, server.NewEnvironment(slog.New(slog.DiscardHandler))); s.Context().Err() == nil {
				s.Errorf("server %s stopped: %v", member.GetName(), err)
			}
		})
	}
}

// createReplica configures a replica that would replace replica 3 of shard-0.
func (s clusterSession) createReplica(id uint64) *localcluster.Server {
	issuer, err := authority.Open(s.authorityDirectory)
	s.requireNoError(err)
	member, err := localcluster.NewMember(id)
	s.requireNoError(err)
	created, err := s.layout.CreateServer(issuer, "shard-0", id, append(slices.Clone(s.layout.Groups[1][0].Members[:2]), member))
	s.requireNoError(err)
	return created
}

// executeQuoted runs a command as a message quotes it, after replacing its placeholders and expanding its wildcards.
func executeQuoted(ctx context.Context, command string) error {
	command = strings.NewReplacer("%s", "d.example:2", "%d", "3", "POLICY_FILE", "policy.toml", "TASK_FILE", "first.bin", "BACKUP_FILE", "models.backup",
		"WEATHER_FILE", "weather.csv", "CERTIFICATE_FILE", "cluster/operator.pem", "NEW_CONFIG_FILE", "cluster/shard-0/4/server.toml", "CONFIG_FILE", "cluster/shard-0/5/server.toml",
		"FILE", "policy.toml", "--cluster", "--timeout 5m --cluster").Replace(strings.Trim(command, "`"))
	var arguments []string
	for _, word := range strings.Fields(command)[1:] {
		if paths, _ := filepath.Glob(word); len(paths) > 0 {
			arguments = append(arguments, paths...)
		} else {
			arguments = append(arguments, word)
		}
	}
	root := NewRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(arguments)
	return root.ExecuteContext(ctx)
}

func (s clusterSession) runCompleted(commands ...string) {
	s.Helper()
	for _, command := range commands {
		command = overview.CompleteCommands("`blindcohort "+command+"`", overview.DefaultConnectionFlags, "cluster")
		if err := executeQuoted(s.Context(), command); err != nil {
			s.Errorf("%s: %v", command, err)
		}
	}
}

func TestEverySuggestedCommandRunsInBothLayouts(t *testing.T) {
	if testing.Short() {
		t.Skip("starts two clusters")
	}
	commands := listSuggestedCommands(offlineSession{t})
	if !slices.Contains(commands, "`blindcohort operator resume --rounds 1`") {
		t.Fatalf("the source quotes only %q", commands)
	}
	for name, authorityDirectory := range map[string]string{"cluster init": "authority", "cluster": "cluster/authority"} {
		t.Run(name, func(t *testing.T) {
			s := newClusterSession(t, authorityDirectory)
			s.writeMeters("meters.csv", 0, 600)
			s.runCompleted("plan --fleet-size 600 --online-count 600 --slot-count 1 --output policy.toml", "authority enroll meters.csv",
				"authority task policy.toml --output first.bin", "operator pause", "operator add-shard", "operator task first.bin",
				"operator schedule --round-interval 1h")
			s.waitForBackup()
			for _, command := range commands {
				switch command = strings.TrimPrefix(strings.Trim(command, "`"), "blindcohort "); {
				case command == "authority init": // suggested only where no authority exists
					continue
				case command == "operator measure": // it waits for meters, so TestLoadProfilesReachTheOperator runs it
					continue
				case command == "operator abandon": // it needs an open round, so TestOperatorControlsRounds runs it
					continue
				case command == "operator resume --rounds 0": // it needs a measurement, as in TestHaltedMeasurementResumesWithoutATrainingRound
					if err := executeQuoted(s.Context(), "`blindcohort "+command+" --cluster cluster`"); err == nil || !strings.Contains(err.Error(), "none is running") {
						t.Errorf("%s: the error is %v, expected the coordinator's refusal", command, err)
					}
					continue
				case strings.Contains(command, "WEATHER_FILE"):
					s.requireNoError(os.WriteFile("weather.csv", []byte("date,temperature_c\n2025-01-01,4\n"), 0o600))
				case strings.Contains(command, "--restore"):
					s.runCompleted("authority task policy.toml")
				case strings.Contains(command, "NEW_CONFIG_FILE"):
					s.startServers(s.createReplica(4))
				case strings.Contains(command, "CONFIG_FILE"):
					s.createReplica(5)
				}
				s.runCompleted(command)
			}
			s.requireNoError(os.Remove("cluster-task.bin"))
			s.runRemedyOfRefusal("`blindcohort operator task first.bin --cluster cluster`")
		})
	}
}

// waitForBackup writes models.backup once the first task is published.
func (s clusterSession) waitForBackup() {
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Minute)
	defer cancel()
	s.requireNoError(control.Retry(ctx, func() error {
		if err := executeQuoted(ctx, "`blindcohort operator backup models.backup --cluster cluster`"); err != nil {
			return errors.New(err.Error()) // not final
		}
		return nil
	}))
}

// runRemedyOfRefusal runs the commands in the error of command, as they are printed.
func (s clusterSession) runRemedyOfRefusal(command string) {
	refusal := executeQuoted(s.Context(), command)
	if refusal == nil || !suggestedCommandPattern.MatchString(refusal.Error()) {
		s.Fatalf("%s: the error is %v, expected one with a command", command, refusal)
	}
	for _, remedy := range suggestedCommandPattern.FindAllString(refusal.Error(), -1) {
		if err := executeQuoted(s.Context(), remedy); err != nil {
			s.Errorf("%s: %v", remedy, err)
		}
	}
}
