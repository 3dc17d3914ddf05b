package replica_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"blindcohort/internal/replica"
)

// The leader and one follower acknowledge commands that the other follower lacks. The first follower's
// volume, with the witness, is then restored while the leader is down.
func TestMemberRestoredWithItsWitnessWaitsForTheOnlyCopy(t *testing.T) {
	t.Parallel()
	for name, isInTmpfs := range map[string]bool{"disk": false, "tmpfs": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, func(config *replica.Config) {
				volume := config.Directory
				if isInTmpfs {
					volume = filepath.Join(config.WitnessDirectory, filepath.Base(volume))
				}
				config.Directory, config.WitnessDirectory = filepath.Join(volume, "data"), filepath.Join(volume, "witness")
			})
			leader, followers := c.findRoles()
			restored, lagging := followers[0], followers[1]
			volume := filepath.Dir(c.getConfig(restored).Directory)
			c.kill(restored)
			c.requireNoError(os.CopyFS(volume+".old", os.DirFS(volume)))
			c.start(restored)
			c.waitUntilServing(c.servers...)
			c.kill(lagging)
			c.waitUntil("two members commit a command", func() bool { return c.propose(c.newContext(), leader, nil) == nil })
			c.kill(leader)
			c.kill(restored)
			c.requireNoError(errors.Join(os.RemoveAll(volume), os.Rename(volume+".old", volume)))
			c.start(restored)
			c.start(lagging)

			c.waitUntilReason(restored, "to answer")
			for _, s := range followers {
				if err := c.propose(c.newContext(), s, nil); !errors.Is(err, replica.ErrUnavailable) {
					t.Fatalf("error on member %d = %v, expected ErrUnavailable", s.ID, err)
				}
			}
			c.start(leader)
			c.requireAcknowledgedKeys(c.servers...)
		})
	}
}

// A group that is copied while it is stopped runs beside the original's witnesses. The original's machines then reboot.
func TestGroupDisputesTheDiskOfACopyThatUsedItsWitnesses(t *testing.T) {
	t.Parallel()
	suffix := ""
	c := startCluster(t, 3, func(config *replica.Config) { config.Directory += suffix })
	commitCommand := func() {
		c.waitUntil("the group commits a command", func() bool { return c.propose(c.newContext(), c.servers[0], nil) == nil })
		c.requireAcknowledgedKeys(c.servers...)
	}
	commitCommand()
	for _, s := range c.servers {
		c.kill(s)
		directory := c.getConfig(s).Directory
		c.requireNoError(os.CopyFS(directory+".copy", os.DirFS(directory)))
	}
	suffix = ".copy"
	for _, s := range c.servers {
		c.start(s)
	}
	commitCommand()
	for _, s := range c.servers {
		c.kill(s)
	}
	for _, s := range c.servers {
		c.requireNoError(os.RemoveAll(c.getConfig(s).WitnessDirectory))
	}
	for _, s := range c.servers {
		c.start(s)
		suffix = ""
	}
	c.waitUntilReason(c.servers[1], "member 1 follows a restart of the whole group")
}
