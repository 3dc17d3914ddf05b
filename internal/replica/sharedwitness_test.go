package replica_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"blindcohort/internal/replica"
)

// Two deployments run a replica with the same group and ID on one machine, and keep the default witness directory.
func TestRebootIsNotAcknowledgedByAnotherDeployment(t *testing.T) {
	c := startCluster(t, 3, nil)
	leader, followers := c.findRoles()
	c.proposeMany(leader, 1, 10)
	s := followers[0]
	c.kill(s)
	otherConfig := c.getConfig(s)
	c.requireNoError(os.RemoveAll(otherConfig.WitnessDirectory))
	otherConfig.Directory = filepath.Join(t.TempDir(), "data")
	otherConfig.Dial = func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	other, err := replica.Open(otherConfig)
	c.requireNoError(err)
	defer other.Close()

	c.start(s)
	c.waitUntilServing(s)
	c.requireNoError(other.AcknowledgeReboot(1))
	c.kill(s)
	c.start(s)
	if c.waitUntilServing(s); s.node.Load().Status().AcknowledgedSequence != 0 {
		t.Error("AcknowledgedSequence is not 0 after the other deployment's acknowledgement")
	}
}
