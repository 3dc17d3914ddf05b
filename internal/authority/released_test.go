package authority

import (
	"os"
	"path/filepath"
	"testing"

	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedDirectory(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		registry, err := openConfirmedRegistry(release.CopyDirectory(t, "authority"))
		releasedtest.Check(t, err)
		defer registry.Close()
		var (
			tasks       taskState
			enrollments enrollmentList
		)
		releasedtest.Check(t, registry.loadState(tasksFileName, &tasks))
		releasedtest.Check(t, registry.loadState(enrollmentsFileName, &enrollments))
		summary, err := registry.Summarize()
		releasedtest.Check(t, err)
		release.CheckFields(t, "authority", releasedtest.Fields{
			"rootKey": registry.GetTrust().GetKey(), "receiptKey": registry.authority.GetReceiptKey(),
			"tasks": tasks, "enrollments": enrollments, "summary": summary,
		})
	})
}

func TestReleasedTaskFile(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		task, err := policy.LoadTask(release.GetPath("authority/"+TaskFileName), release.LoadTrust(t).GetKey())
		releasedtest.Check(t, err)
		release.CheckFields(t, "task", releasedtest.Fields{"task": task, "digest": task.ComputeDigest()})
	})
}

func TestReleasedPolicyFile(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		taskPolicy, err := policy.LoadFile(release.GetPath("policy.toml"))
		releasedtest.Check(t, err)
		if release == releasedtest.First {
			if taskPolicy.NoiseMultiplier != 7.8206 {
				t.Errorf("NoiseMultiplier is %v, expected the file's 7.7511 raised to 7.8206", taskPolicy.NoiseMultiplier)
			}
			taskPolicy.NoiseMultiplier = 7.7511
		}
		release.CheckFields(t, "policy", taskPolicy)
	})
}

func TestReleasedPilot(t *testing.T) {
	releasedtest.RunFor(t, []releasedtest.Release{releasedtest.Third, releasedtest.Fourth, releasedtest.Fifth}, func(t *testing.T, release releasedtest.Release) {
		directory := release.CopyDirectory(t, "authority")
		releasedtest.Check(t, os.WriteFile(filepath.Join(directory, tasksFileName), release.ReadFile(t, "pilot/"+tasksFileName), 0o600))
		registry, err := OpenRegistry(directory)
		releasedtest.Check(t, err)
		defer registry.Close()
		var tasks taskState
		releasedtest.Check(t, registry.loadState(tasksFileName, &tasks))
		task, err := policy.LoadTask(release.GetPath("pilot/"+TaskFileName), release.LoadTrust(t).GetKey())
		releasedtest.Check(t, err)
		release.CheckFields(t, "pilot", releasedtest.Fields{"tasks": tasks, "task": task, "digest": task.ComputeDigest()})
	})
}

func TestReleasedTaskIsSupersededAfterTheUpgrade(t *testing.T) {
	releasedtest.RunFor(t, []releasedtest.Release{releasedtest.Third, releasedtest.Fourth, releasedtest.Fifth}, func(t *testing.T, release releasedtest.Release) {
		registry, err := openConfirmedRegistry(release.CopyDirectory(t, "authority"))
		releasedtest.Check(t, err)
		defer registry.Close()
		task, err := policy.LoadTask(release.GetPath("authority/"+TaskFileName), registry.GetTrust().GetKey())
		releasedtest.Check(t, err)
		releasedtest.Check(t, registry.ChangeLease(LeaseChange{AddedAddresses: []string{"new.example:1"}}))
		if isChanged, err := registry.RecoverTask(task, false); isChanged || err != nil {
			t.Errorf("isChanged is %v with error %v, expected no change", isChanged, err)
		}
	})
}
