package vectors

import (
	"testing"

	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// addSample makes task sample a quarter of the meters. Without the sample, its stolen keys would capture a committee.
func addSample(task *policy.Task) {
	task.Policy.SampleFraction, task.Policy.StolenKeyBound, task.Policy.SampledKeyBound = 0.25, 25, 21
}

func (f *fixture) newSampledTask() *policy.Task {
	task := *f.round.Task
	addSample(&task)
	task.Sign(f.authority)
	return &task
}

func (f *fixture) generateSample(t *testing.T) object {
	task := f.newSampledTask()
	round, err := protocol.NewRound(f.round.ID, task, f.authority.GetPublicKey())
	requireNoError(t, err)
	var meters []object
	headerHash, sampledID := f.record.HeaderHash, identity.MeterID(0)
	addMeter := func(name string, m meter) (isSampled bool) {
		checkIn := newSampledCheckIn(round, m, headerHash)
		fields, err := object{"seed": m.seed, "credential": wire.Marshal(&m.credential), "check_in": wire.Marshal(checkIn)}, round.VerifyCheckIn(checkIn)
		if err == nil {
			meters = append(meters, declareValid(t, name+", sampled", err, fields))
		} else {
			meters = append(meters, declareInvalid(t, name+", not sampled", err, "not in the sample", fields))
		}
		return err == nil
	}
	for id := range identity.MeterID(10) {
		if addMeter("enrolled before the task", f.enrollMeter(id, false, 0)) {
			sampledID = id
		}
	}
	if sampledID == 0 || addMeter("enrolled after the task", f.enrollMeter(sampledID, false, task.Policy.Sequence+1)) {
		t.Errorf("expected meter %d to be sampled only if it was enrolled before the task", sampledID)
	}
	return object{
		"task": wire.Marshal(task), "round_number": round.ID.GetNumber(), "draw": task.Policy.GetDraw(round.ID.GetNumber()),
		"header_hash": headerHash, "meters": meters,
	}
}

func newSampledCheckIn(round *protocol.Round, m meter, headerHash pedersen.Digest) *protocol.CheckIn {
	commitment := round.HashCommitment(m.credential.MeterID, headerHash)
	return &protocol.CheckIn{
		Credential: m.credential, Commitment: commitment, Signature: m.keys.Signer.Sign(round.HashCheckIn(commitment)), SampleProof: round.ProveSample(m.keys),
	}
}
