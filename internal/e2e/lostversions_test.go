package e2e_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"blindcohort/internal/clustertest"
	"blindcohort/internal/control"
	"blindcohort/internal/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/server"
	"blindcohort/internal/wire"
)

// Only replica 1 of the coordinator keeps its disk, and no shard can say which versions the others have published.
func TestLossOfBothMajoritiesNeedsANewTask(t *testing.T) {
	t.Parallel()
	for name, isShardBootstrapped := range map[string]bool{"one shard replica survives": false, "the shard is bootstrapped again": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newOperatorShell(t, clustertest.Options{})
			ctx, earlierTask := s.NewContext(), s.SignTask(2)
			for _, member := range s.Layout.ListServers() {
				s.StopServer(member)
			}
			for _, member := range s.Layout.ListServers() {
				isBootstrapped := isShardBootstrapped && member.Group != control.CoordinatorGroup
				if member.ID != 1 || isBootstrapped {
					s.Check(os.RemoveAll(member.DataDirectory))
					s.Check(os.RemoveAll(member.WitnessDirectory))
				}
				if isBootstrapped {
					s.Check(server.Bootstrap(member.Config, server.NewEnvironment(slog.New(slog.DiscardHandler))))
				}
				s.StartServer(member)
			}
			status, err := s.WaitForStatus(ctx, func(status *control.Status) bool {
				return status.HaltReason != "" && (strings.HasPrefix(status.WaitingFor, "a new task") || strings.Contains(status.WaitingFor, "operator resume"))
			})
			s.Check(err)
			if status.Round != protocol.NewRoundID(1, 1) {
				t.Fatalf("version %v is published after the loss", status.Round)
			}
			s.expectSuccess("status", "sign a later task than 1")
			s.expectFailure("operator task "+s.writeFile(wire.Marshal(s.Task)), "sign a later task than 1")
			s.expectFailure("operator task "+s.writeFile(wire.Marshal(earlierTask)), "sign a later task than 2")
			s.expectSuccess("operator task " + s.writeFile(wire.Marshal(s.SignTask(2))))
			s.expectSuccess("operator resume --rounds 1")
			_, err = s.WaitForStatus(ctx, func(status *control.Status) bool {
				return status.Round == protocol.NewRoundID(2, 1) && status.Phase == protocol.PhaseCheckIn.String() && localcluster.HasCaughtUp(status)
			})
			s.Check(err)
		})
	}
}

// rebuildAfterSecondTask publishes task 2, bootstraps every server again, and returns the path of that task's file.
func rebuildAfterSecondTask(s operatorShell) (taskPath string) {
	taskPath = s.writeFile(wire.Marshal(s.SignTask(2)))
	s.expectSuccess("operator task " + taskPath)
	s.waitForRound(s.NewContext(), protocol.NewRoundID(2, 1))
	s.expectSuccess("operator task " + taskPath)
	rebuildCluster(s, false)
	return taskPath
}

// rebuildCluster bootstraps every server again. Machines keep their witnesses unless they reboot.
func rebuildCluster(s operatorShell, keepsWitnesses bool) {
	for _, member := range s.Layout.ListServers() {
		s.StopServer(member)
	}
	for _, member := range s.Layout.ListServers() {
		s.Check(os.RemoveAll(member.DataDirectory))
		if !keepsWitnesses {
			s.Check(os.RemoveAll(member.WitnessDirectory))
		}
		s.Check(server.Bootstrap(member.Config, server.NewEnvironment(slog.New(slog.DiscardHandler))))
		s.StartServer(member)
	}
	s.expectSuccess("operator add-shard")
}

func TestKnownIssueRebuildWithoutARebootReportsALoss(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	rebuildCluster(s, true)
	status, err := s.WaitForStatus(s.NewContext(), func(status *control.Status) bool { return status.HaltReason != "" })
	s.Check(err)
	if !strings.Contains(status.HaltReason, "restore what is outdated") || len(status.StateLosses) == 0 || status.StateLosses[0].Round != 0 {
		t.Errorf("HaltReason is %q and StateLosses is %v, expected a halt for a loss in round 0 of task 0", status.HaltReason, status.StateLosses)
	}
}

// openTrustPipe returns the path of a pipe that holds the cluster's trust file.
func openTrustPipe(t *testing.T, s operatorShell) string {
	reader, writer, err := os.Pipe()
	s.Check(err)
	t.Cleanup(func() { _ = reader.Close() })
	trust, err := os.ReadFile(filepath.Join(s.Layout.Directory, localcluster.TrustFileName))
	s.Check(err)
	_, err = writer.Write(trust)
	s.Check(errors.Join(err, writer.Close()))
	return fmt.Sprintf("/dev/fd/%d", reader.Fd())
}

func TestPipeInTrustFindsThePublishedTasksOfTheCluster(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	s.expectFailure("operator task "+rebuildAfterSecondTask(s)+" --trust "+openTrustPipe(t, s), "task 2 was published before")
}

func TestTrustInAnotherDirectoryFindsThePublishedTasksOfBoth(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	trustDirectory := t.TempDir()
	trustPath := filepath.Join(trustDirectory, localcluster.TrustFileName)
	command := "operator task " + rebuildAfterSecondTask(s) + " --trust " + trustPath
	trust, err := os.ReadFile(filepath.Join(s.Layout.Directory, localcluster.TrustFileName))
	s.Check(errors.Join(err, os.WriteFile(trustPath, trust, 0o600)))
	s.expectFailure(command, "task 2 was published before")

	s.Check(os.Rename(filepath.Join(s.Layout.Directory, "published-tasks"), filepath.Join(trustDirectory, "published-tasks")))
	s.Check(errors.Join(os.Remove(trustPath), os.Symlink(openTrustPipe(t, s), trustPath)))
	s.expectFailure(command, "task 2 was published before")
}

func TestRebuiltClusterNeedsANewTask(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	repetition := "operator task " + rebuildAfterSecondTask(s)
	s.expectFailure(repetition, "task 2 was published before")
	s.expectFailure(repetition+" --discard-models", "task 2 was published before")
	command := "operator task " + s.writeFile(wire.Marshal(s.SignTask(3)))
	s.expectFailure(command, "has lost its models")
	s.expectFailure(command+" --restore=", "--restore is empty")
	s.expectSuccess(command + " --discard-models")
	s.waitForRound(s.NewContext(), protocol.NewRoundID(3, 1))
}

// Neither a server nor the operator has a trace of the task, as in a first deployment.
func TestKnownIssueForgottenTaskFileReusesItsVersions(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	taskPath := rebuildAfterSecondTask(s)
	s.Check(os.RemoveAll(filepath.Join(s.Layout.Directory, "published-tasks")))
	s.expectSuccess("operator task " + taskPath)
	s.waitForRound(s.NewContext(), protocol.NewRoundID(2, 1))
}

func TestRemedyNamesTheGivenTaskFileUnlessItSignsAnother(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	s.expectFailure("operator task "+rebuildAfterSecondTask(s), "authority/task.bin")
	taskPath := s.writeFile(wire.Marshal(s.SignTask(3)))
	s.expectFailure("operator task "+taskPath, "--restore BACKUP_FILE "+taskPath+" --")
}
