package replica_test

import (
	"os"
	"path/filepath"
	"testing"

	"blindcohort/internal/replica"
)

func TestRebootIsReportedUntilItIsAcknowledged(t *testing.T) {
	c := startCluster(t, 3, nil)
	leader, followers := c.findRoles()
	c.proposeMany(leader, 1, 10)
	s := followers[0]
	restart := func(step string, expected uint32, editFiles func()) {
		c.kill(s)
		editFiles()
		c.start(s)
		c.waitUntilServing(s)
		if actual := s.node.Load().Status().AcknowledgedSequence; actual != expected {
			t.Fatalf("AcknowledgedSequence is %d after %s, expected %d", actual, step, expected)
		}
	}
	removeWitnessFiles := func() {
		paths, err := filepath.Glob(filepath.Join(c.getConfig(s).WitnessDirectory, "witness-*"))
		c.requireNoError(err)
		for _, path := range paths {
			c.requireNoError(os.RemoveAll(path))
		}
	}
	restart("a restart in a new group", replica.NeverRebooted, func() {})
	restart("a reboot", 0, removeWitnessFiles)
	restart("a reboot and a restart", 0, func() {})
	c.requireNoError(s.node.Load().AcknowledgeReboot(7))
	restart("an acknowledged reboot and a restart", 7, func() {})
	restart("a second reboot", 0, removeWitnessFiles)
	restart("a second reboot and a restart", 0, func() {})
	c.requireNoError(s.node.Load().AcknowledgeReboot(7))
	restart("an acknowledgement without a sequence", 0, func() {
		paths, err := filepath.Glob(filepath.Join(c.getConfig(s).WitnessDirectory, "acknowledged-*"))
		c.requireNoError(err)
		for _, path := range paths {
			c.requireNoError(os.WriteFile(path, []byte(s.directory), 0o600))
		}
	})
	c.requireNoError(s.node.Load().AcknowledgeReboot(8))
	restart("a bootstrap in a group that has entries", 0, func() {
		removeWitnessFiles()
		c.requireNoError(os.RemoveAll(s.directory))
		c.requireNoError(replica.Bootstrap(c.getConfig(s)))
	})
}
