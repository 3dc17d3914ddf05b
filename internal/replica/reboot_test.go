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
	restart := func(step string, expected bool, editFiles func()) {
		c.kill(s)
		editFiles()
		c.start(s)
		if c.waitUntilServing(s); s.node.Load().Status().HasRebooted != expected {
			t.Fatalf("HasRebooted is %t after %s", !expected, step)
		}
	}
	removeWitnessFiles := func() {
		paths, err := filepath.Glob(filepath.Join(c.getConfig(s).WitnessDirectory, "witness-*"))
		c.requireNoError(err)
		for _, path := range paths {
			c.requireNoError(os.RemoveAll(path))
		}
	}
	restart("a restart in a new group", false, func() {})
	restart("a reboot", true, removeWitnessFiles)
	restart("a reboot and a restart", true, func() {})
	c.requireNoError(s.node.Load().AcknowledgeReboot())
	restart("an acknowledged reboot and a restart", false, func() {})
	c.requireNoError(s.node.Load().RevokeRebootAcknowledgement())
	restart("a revoked acknowledgement and a restart", true, func() {})
	c.requireNoError(s.node.Load().AcknowledgeReboot())
	restart("a bootstrap in a group that has entries", true, func() {
		removeWitnessFiles()
		c.requireNoError(os.RemoveAll(s.directory))
		c.requireNoError(replica.Bootstrap(c.getConfig(s)))
	})
}
