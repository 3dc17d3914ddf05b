package adversarial

import (
	"strings"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// A meter that enrolls after the policy's seed is public can generate keys until one wins a chosen round.
func TestLateEnrollmentCannotGrindSortition(t *testing.T) {
	t.Parallel()
	_, registry := newRegistry(t)
	// A third of the keys win, so a batch has no winner with probability below 2^-38.
	const batchSize = 64
	early := enrollBatch(t, registry, 0, batchSize)
	task, err := registry.StartTask(getRecording(t).attested.task.Policy, authority.TaskOptions{})
	requireNoError(t, err)
	late := enrollBatch(t, registry, batchSize, batchSize)
	round, err := protocol.NewRound(protocol.NewRoundID(task.Policy.Sequence, 1), task, registry.GetTrust().GetKey())
	requireNoError(t, err)

	verifyWinner := func(batch []enrollee) error {
		for _, candidate := range batch {
			if candidate.drawRole(round) == protocol.KeyHolderRole {
				return round.VerifyVote(new(candidate.newVote(round, wire.Digest{1})), protocol.KeyHolderRole, wire.Digest{1})
			}
		}
		t.Fatal("no key of the batch drew the key holder role")
		return nil
	}
	requireNoError(t, verifyWinner(early))
	if err := verifyWinner(late); err == nil || !strings.Contains(err.Error(), "not eligible") {
		t.Errorf("error is %v, expected the late meter not to be eligible", err)
	}
}
