package e2e_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server"
	"blindcohort/internal/tests/clustertest"
)

// Only replica 1 of the coordinator keeps its disk, and no shard can say which versions the others have published.
func TestLossOfBothMajoritiesReusesNoVersion(t *testing.T) {
	t.Parallel()
	for name, isShardBootstrapped := range map[string]bool{"one shard replica survives": false, "the shard is bootstrapped again": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newOperatorShell(t, clustertest.Options{})
			ctx, earlierTask := s.NewContext(), s.SignTask(2)
			for _, member := range s.Layout.ListServers() {
				s.StopServer(member)
			}
			lossTime := time.Now()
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
			status, err := s.WaitForStatus(ctx, func(status *control.Status) bool { return status.HaltReason != "" })
			s.Check(err)
			expectVersionAfter(t, status.Round, s.Task, lossTime)
			s.expectSuccess("operator task " + s.writeFile(wire.Marshal(earlierTask)))
			version := s.WaitForTask(ctx, 2)
			expectVersionAfter(t, version, earlierTask, lossTime)
			s.expectSuccess("operator resume --rounds 1")
			s.WaitForVersion(ctx, s.WaitForOpening(ctx, version))
		})
	}
}

func expectVersionAfter(t *testing.T, version protocol.RoundID, task *policy.Task, lossTime time.Time) {
	t.Helper()
	if versionTime := task.Policy.GetRoundTime(version.GetNumber()); !versionTime.After(lossTime) {
		t.Errorf("version %v has the time %v, so it may have been published before the loss at %v", version, versionTime, lossTime)
	}
}

// rebuildAfterSecondTask publishes task 2, bootstraps every server again, and returns the path of that task's file.
func rebuildAfterSecondTask(s operatorShell) (taskPath string) {
	taskPath = s.writeFile(wire.Marshal(s.SignTask(2)))
	s.expectSuccess("operator task " + taskPath)
	s.WaitForTask(s.NewContext(), 2)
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

func TestRebuildWithoutARebootReportsNoLoss(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	rebuildCluster(s, true)
	s.expectSuccess("operator task --discard-models " + s.writeFile(wire.Marshal(s.SignTask(2))))
	s.WaitForTask(s.NewContext(), 2)
	if report := s.getReport(); report.HaltReason != "" || len(report.StateLosses) > 0 || len(report.RecordedOwnLosses) == 0 {
		t.Errorf("HaltReason is %q, StateLosses is %v and RecordedOwnLosses is %v, expected only the last", report.HaltReason, report.StateLosses, report.RecordedOwnLosses)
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
	s.expectFailure("operator task "+rebuildAfterSecondTask(s)+" --trust "+openTrustPipe(t, s), "has lost its models")
}

func TestTrustInAnotherDirectoryFindsThePublishedTasksOfBoth(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	trustDirectory := t.TempDir()
	trustPath := filepath.Join(trustDirectory, localcluster.TrustFileName)
	command := "operator task " + rebuildAfterSecondTask(s) + " --trust " + trustPath
	trust, err := os.ReadFile(filepath.Join(s.Layout.Directory, localcluster.TrustFileName))
	s.Check(errors.Join(err, os.WriteFile(trustPath, trust, 0o600)))
	s.expectFailure(command, "has lost its models")

	s.Check(os.Rename(filepath.Join(s.Layout.Directory, "published-tasks"), filepath.Join(trustDirectory, "published-tasks")))
	s.Check(errors.Join(os.Remove(trustPath), os.Symlink(openTrustPipe(t, s), trustPath)))
	s.expectFailure(command, "has lost its models")
}

func TestRebuiltClusterNeedsModelsAndADescendantTask(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	stalePath := s.writeFile(wire.Marshal(s.SignTask(4))) // as by a copy of the authority from before task 2
	s.expectFailure("operator task "+rebuildAfterSecondTask(s), "has lost its models")
	s.expectFailure("operator task --discard-models "+stalePath, "does not descend from task 2")
	command := "operator task " + s.writeFile(wire.Marshal(s.SignTask(3)))
	s.expectFailure(command, "has lost its models")
	s.expectFailure(command+" --restore=", "--restore is empty")
	s.expectSuccess(command + " --discard-models")
	s.WaitForTask(s.NewContext(), 3)
}

// Neither a server nor the operator has a trace of the task, as in a first deployment.
func TestForgottenTaskFileGetsNewVersions(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	taskPath := s.writeFile(wire.Marshal(s.SignTask(2)))
	s.expectSuccess("operator task " + taskPath)
	forgotten := s.WaitForTask(s.NewContext(), 2)
	rebuildCluster(s, false)
	s.Check(os.RemoveAll(filepath.Join(s.Layout.Directory, "published-tasks")))
	s.expectSuccess("operator task " + taskPath)
	if version := s.WaitForTask(s.NewContext(), 2); version <= forgotten {
		t.Errorf("version %v follows the forgotten %v", version, forgotten)
	}
}

func TestRemedyNamesTheGivenTaskFileUnlessItSignsAnother(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	rebuildAfterSecondTask(s)
	taskPolicy := s.SignTask(3).Policy
	taskPolicy.SigningUnixNano += int64(time.Hour)
	future, err := s.Authority.SignPolicy(taskPolicy)
	s.Check(err)
	for _, expected := range []string{"task 3 is from the future", "authority task POLICY_FILE"} {
		s.expectFailure("operator task "+s.writeFile(wire.Marshal(future)), expected)
	}
	taskPath := s.writeFile(wire.Marshal(s.SignTask(3)))
	s.expectFailure("operator task "+taskPath, "--restore BACKUP_FILE "+taskPath+" --")
}
