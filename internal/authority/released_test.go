package authority

import (
	"testing"

	"blindcohort/internal/policy"
	"blindcohort/internal/releasedtest"
)

func TestReleasedDirectory(t *testing.T) {
	registry, err := OpenRegistry(releasedtest.CopyDirectory(t, "authority"))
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
	releasedtest.CheckFields(t, "authority", releasedtest.Fields{
		"rootKey": registry.Trust().Key(), "receiptKey": registry.authority.ReceiptKey(),
		"tasks": tasks, "enrollments": enrollments, "summary": summary,
	})
}

func TestReleasedTaskFile(t *testing.T) {
	task, err := policy.LoadTask(releasedtest.GetPath("authority/"+TaskFileName), releasedtest.LoadTrust(t).Key())
	releasedtest.Check(t, err)
	releasedtest.CheckFields(t, "task", releasedtest.Fields{"task": task, "digest": task.Digest()})
}

func TestReleasedPolicyFile(t *testing.T) {
	terms, err := policy.LoadFile(releasedtest.GetPath("policy.toml"))
	releasedtest.Check(t, err)
	if terms.NoiseMultiplier != 7.8206 {
		t.Errorf("NoiseMultiplier is %v, expected the file's 7.7511 raised to 7.8206", terms.NoiseMultiplier)
	}
	terms.NoiseMultiplier = 7.7511
	releasedtest.CheckFields(t, "policy", terms)
}
