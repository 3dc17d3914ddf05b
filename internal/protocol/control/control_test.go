package control_test

import (
	"testing"

	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/protocol/wire/wiretest"
)

func newBackup() *control.Backup {
	taskPolicy := protocoltest.NewTask(1).Policy
	return &control.Backup{Version: 1, Optimizer: *optimizer.NewState(taskPolicy.Recipe, taskPolicy.Seed, nil), Ancestors: make([]wire.Digest, 4)}
}

// storedSummary has both parts of a summary's encoding in a snapshot.
type storedSummary struct{ control.RoundSummary }

func (s *storedSummary) Code(c *wire.Codec) {
	s.RoundSummary.Code(c)
	s.CodeStepAndTimes(c)
}

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f, new(control.Directive), new(control.Roster), new(control.Sum), new(control.Totals), new(control.ScheduleChange),
		new(storedSummary), newBackup(), &control.TaskChange{Task: *protocoltest.NewTask(1), Backup: newBackup()})
}

func TestDamagedBackupIsRefused(t *testing.T) {
	encoded := wire.Marshal(newBackup())
	for index := 0; index < len(encoded); index += 97 {
		encoded[index] ^= 1
		if wire.Unmarshal(encoded, new(control.Backup)) == nil {
			t.Errorf("a backup with a changed byte at offset %d is accepted", index)
		}
		encoded[index] ^= 1
	}
}

func TestParseShardGroupAcceptsOnlyCanonicalNames(t *testing.T) {
	for name, expected := range map[string]bool{"shard-0": true, "shard-12": true, "shard-01": false, "shard--1": false, "shard-+1": false, "3": false, "coordinator": false} {
		if _, ok := control.ParseShardGroup(name); ok != expected {
			t.Errorf("ParseShardGroup(%q) reports %v", name, ok)
		}
	}
}
