package vectors

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/crypto/vrf"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// describeEncoding returns the type and the encoding of a case, and the product's verdict on decoding it.
func describeEncoding(prototype wire.Message, encoding []byte) (object, error) {
	messageType := reflect.TypeOf(prototype).Elem()
	decoded, _ := reflect.TypeAssert[wire.Message](reflect.New(messageType))
	return object{"type": messageType.Name(), "encoding": encoding}, wire.Unmarshal(encoding, decoded)
}

func (f *fixture) generateMessages(t *testing.T) object {
	announcement := &protocol.Announcement{
		Cursor: protocol.Cursor{Round: f.round.ID, Phase: protocol.PhaseUpload}, TaskDigest: f.round.Task.ComputeDigest(), BundleDigest: f.bundle.ComputeDigest(),
		Directory: protocol.Directory{
			Coordinator: []string{"c.example:7400"},
			Shards:      [][]string{{"a.example:7400", "192.0.2.1:7400"}, {"[2001:db8::1]:7400"}},
		},
		RangeCount: 2, UploadTime: 45 * time.Second,
	}
	attempt := f.newAttempt()
	status, credential := &attempt.status, &f.contributor.credential
	version1Credential := *credential
	version1Credential.IsVersion1 = true
	version1Credential.Signature = f.authority.Sign(version1Credential.ComputeDigest())
	version4Task := *f.round.Task
	version4Task.Policy.IsVersion4, version4Task.Policy.DrawInterval, version4Task.Chain = true, 0, policy.Chain{}
	version4Task.Sign(f.authority)
	version2Task := version4Task
	version2Task.Policy.IsVersion4 = false
	version2Task.Policy.IsVersion2, version2Task.Policy.SigningUnixNano, version2Task.PilotMeters = true, 0, nil
	version2Task.Sign(f.authority)
	version3Task := version4Task
	version3Task.Policy.IsVersion4 = false
	version3Task.Policy.IsVersion3, version3Task.Policy.SigningUnixNano = true, 0
	version3Task.Sign(f.authority)
	var cases []object
	for _, c := range []struct {
		name    string
		message wire.Message
	}{
		{"announcement", announcement},
		{"credential", credential},
		{"credential of version 1", &version1Credential},
		{"task", f.round.Task},
		{"task of version 2", &version2Task},
		{"task of version 3", &version3Task},
		{"task of version 4", &version4Task},
		{"bundle", f.bundle},
		{"certificate", &f.roundKey.Certificate},
		{"vote", &f.roundKey.Confirmations[0]},
		{"check-in without a ticket", f.checkIn},
		{"record", f.record},
		{"commitment", &attempt.commitment},
		{"projections", &attempt.projections},
		{"polynomial hash", &attempt.polynomialHash},
		{"admission", &attempt.admission},
		{"upload status without a receipt", status},
		{"upload status with a receipt", &protocol.UploadStatus{Receipt: f.receipt}},
	} {
		fields, err := describeEncoding(c.message, wire.Marshal(c.message))
		fields["fields"] = c.message
		cases = append(cases, declareValid(t, c.name, err, fields))
	}
	const directoryOffset = 8 + 1 + 32 + 32
	for _, c := range []struct {
		name, cause string
		prototype   wire.Message
		encoding    []byte
	}{
		{"empty", "truncated", status, nil},
		{"truncated", "truncated", f.receipt, wire.Marshal(f.receipt)[:107]},
		{"trailing byte", "trailing", f.receipt, append(wire.Marshal(f.receipt), 0)},
		{"unknown version", "version", credential, replaceByte(wire.Marshal(credential), 0, 3)},
		{"bool is 2", "boolean", status, replaceByte(wire.Marshal(status), 0, 2)},
		{"int is not below 2^31", "out of range", status, replaceByte(wire.Marshal(status), 1, 0x80)},
		{"element count exceeds the input", "truncated", announcement, replaceByte(wire.Marshal(announcement), directoryOffset, 0x7f)},
	} {
		fields, err := describeEncoding(c.prototype, c.encoding)
		cases = append(cases, declareInvalid(t, c.name, err, c.cause, fields))
	}
	return object{"cases": cases}
}

func (f *fixture) generateIdentity(t *testing.T) object {
	taskPolicy := &f.round.Task.Policy
	input := taskPolicy.GetSortitionInput(f.round.ID.GetNumber())
	var meters, partitions, invalidProofs []object
	for _, c := range []struct {
		roleName string
		role     policy.Role
	}{
		{"key_holder", protocol.KeyHolderRole},
		{"verifier", protocol.NewVerifierRole(0)},
		{"verifier", protocol.NewVerifierRole(1)},
		{"none", policy.Role{}},
	} {
		m := f.findMeter(1, c.role)
		proof := m.keys.VRF.Prove(input)
		output, err := vrf.Verify(m.credential.VRFKey, input, proof)
		requireNoError(t, err)
		meters = append(meters, object{
			"meter_id": m.credential.MeterID, "seed": m.seed, "signing_key": m.credential.SigningKey, "vrf_key": m.credential.VRFKey,
			"credential": wire.Marshal(&m.credential), "credential_digest": m.credential.ComputeDigest(),
			"proof": proof, "output": output, "role": c.roleName, "range_index": c.role.RangeIndex,
		})
	}
	vote, otherVote := f.roundKey.Confirmations[0], f.roundKey.Confirmations[1]
	for _, c := range []struct {
		name, cause string
		key         vrf.PublicKey
		proof       vrf.Proof
	}{
		{"proof of another key", "challenge mismatch", vote.Credential.VRFKey, otherVote.Proof},
		{"proof for another round", "challenge mismatch", vote.Credential.VRFKey, f.keyHolders[0].keys.VRF.Prove(taskPolicy.GetSortitionInput(1))},
		{"s is not below the group order", "group order", vote.Credential.VRFKey, vrf.Proof(replaceByte(vote.Proof[:], 79, 0xff))},
		{"key of small order", "small order", vrf.PublicKey{1}, vote.Proof},
	} {
		_, err := vrf.Verify(c.key, input, c.proof)
		invalidProofs = append(invalidProofs, declareInvalid(t, c.name, err, c.cause, object{"vrf_key": c.key, "proof": c.proof}))
	}
	for _, meterID := range []identity.MeterID{0, 1, contributorID, math.MaxUint32} {
		for _, count := range []int{2, 3, 250} {
			partitions = append(partitions, object{"meter_id": meterID, "count": count, "partition": protocol.AssignPartition(meterID, count)})
		}
	}
	var numbers []object
	const numbersPerInterval = policy.DrawIndexCount * 45 * 60
	for _, number := range []uint32{0, 1, 7, 8, numbersPerInterval - 1, numbersPerInterval, 80*numbersPerInterval - 8, 80*numbersPerInterval - 7, math.MaxUint32} {
		numbers = append(numbers, object{
			"round_number": number, "time_unix": taskPolicy.GetRoundTime(number).Unix(), "draw": taskPolicy.GetDraw(number), "valid": taskPolicy.CheckNumber(number) == nil,
		})
	}
	return object{
		"round_numbers": numbers, "authority_key": f.authority.GetPublicKey(), "meters": meters, "invalid_proofs": invalidProofs, "partitions": partitions,
		"sortition": object{
			"seed": taskPolicy.Seed, "sequence": taskPolicy.Sequence, "round_number": f.round.ID.GetNumber(),
			"signing_unix_nano": taskPolicy.SigningUnixNano, "draw_interval": taskPolicy.DrawInterval, "max_round": taskPolicy.MaxRound,
			"min_eligible_count": taskPolicy.MinEligibleCount, "range_limit": taskPolicy.GetRangeLimit(), "sortition_input": input,
		},
	}
}

func (f *fixture) generateTasks(t *testing.T) object {
	task, authority := f.round.Task, f.authority.GetPublicKey()
	// The last digits depend on the platform's logarithm.
	roundValue := func(value float64) float64 { return math.Round(value*1e11) / 1e11 }
	declareValidTask := func(name string, task *policy.Task) object {
		failureCost, err := task.Policy.ComputeFailureCost()
		requireNoError(t, err)
		return declareValid(t, name, task.Verify(authority), object{
			"task": wire.Marshal(task), "policy_digest": task.Policy.ComputeDigest(), "task_digest": task.ComputeDigest(),
			"cost": roundValue(task.Policy.ComputeParticipationCost()), "budget": roundValue(task.Policy.ComputeBudget()),
			"failure_cost": roundValue(1e6*failureCost) / 1e6,
		})
	}
	cases := []object{declareValidTask("valid", task), declareValidTask("valid with a keyring", f.newTaskWithKeyring(f.authority, newRetiredReceiptKey()))}
	cases = append(cases, declareValidTask("valid with a sample", f.newSampledTask()))
	for _, c := range []struct {
		name, cause string
		isSigned    bool
		modify      func(*policy.Task)
	}{
		{"policy is not signed", "not signed", false, func(t *policy.Task) { t.Policy.MaxRound++ }},
		{"revocations are not signed", "not signed", false, func(t *policy.Task) { t.Revocations.MeterIDs = nil }},
		{"expiry is not signed", "not signed", false, func(t *policy.Task) { t.Lease.ExpiryUnix++ }},
		{"addresses are not signed", "not signed", false, func(t *policy.Task) { t.Lease.Addresses[0] = "192.0.2.0:7400" }},
		{"pilot_meters are not signed", "not signed", false, func(t *policy.Task) { t.PilotMeters = nil }},
		{"pilot_meters overlap", "ascending", true, func(t *policy.Task) { t.PilotMeters[1].First = t.PilotMeters[0].Last }},
		{"share_lifetime is above a day", "share_lifetime", true, func(t *policy.Task) { t.Policy.ShareLifetime = 24*time.Hour + 1 }},
		{"draw_interval is zero", "draw_interval", true, func(t *policy.Task) { t.Policy.DrawInterval = 0 }},
		{"draw_interval is above three hours", "draw_interval", true, func(t *policy.Task) { t.Policy.DrawInterval = 3*time.Hour + time.Second }},
		{"draw_interval is not whole seconds", "draw_interval", true, func(t *policy.Task) { t.Policy.DrawInterval++ }},
		{"lease is signed for another policy", "not signed", false, func(t *policy.Task) {
			t.Policy.Sequence--
			t.PolicySignature = f.authority.Sign(t.Policy.ComputeDigest())
		}},
		{"addresses are out of order", "ascending", true, func(t *policy.Task) { slices.Reverse(t.Lease.Addresses) }},
		{"revocations are older than the policy allows", "needs revocation list", true, func(t *policy.Task) { t.Revocations.Sequence-- }},
		{"revocations are out of order", "ascending", true, func(t *policy.Task) { slices.Reverse(t.Revocations.MeterIDs) }},
		{"receipt_key has small order", "small order", true, func(t *policy.Task) { t.Policy.ReceiptKey = identity.PublicKey{1} }},
		{"epsilon is NaN", "epsilon", true, func(t *policy.Task) { t.Policy.Epsilon = math.NaN() }},
		{"participations exceed the budget", "too low", true, func(t *policy.Task) { t.Policy.MaxParticipations++ }},
		{"min_eligible_count exceeds min_roster_size", "min_eligible_count", true, func(t *policy.Task) { t.Policy.MinEligibleCount++ }},
		{"max_roster_size needs more ranges", "draws verifiers", true, func(t *policy.Task) { t.Policy.MaxRosterSize = 38_401 }},
		{"too much noise for an upload proof", "validity proof", true, func(t *policy.Task) { t.Policy.NoiseMultiplier = 500 }},
		{"failures exceed a tenth of delta", "does not cover", true, func(t *policy.Task) { t.Policy.Delta, t.Policy.NoiseMultiplier = 1e-12, 30 }},
		{"stolen keys can capture a committee", "captures", true, func(t *policy.Task) { t.Policy.StolenKeyBound = 25 }},
		{"sample_fraction is 1", "sample_fraction", true, func(t *policy.Task) { addSample(t); t.Policy.SampleFraction = 1 }},
		{"sampled_key_bound without a sample", "without a sample", true, func(t *policy.Task) { t.Policy.SampledKeyBound = 1 }},
		{"a draw can exceed sampled_key_bound", "is exceeded", true, func(t *policy.Task) { addSample(t); t.Policy.SampledKeyBound = 18 }},
		{"draw_interval is too short for a sample", "with a sample", true, func(t *policy.Task) { addSample(t); t.Policy.DrawInterval = 4 * time.Second }},
		{"invalid recipe", "weight_count", true, func(t *policy.Task) { t.Policy.Recipe.WeightCount = 0 }},
		{"no encryption parameters", "encryption parameters", true, func(t *policy.Task) { t.Policy.Recipe.SlotCount = 17 }},
	} {
		var modified policy.Task
		requireNoError(t, wire.Unmarshal(wire.Marshal(task), &modified))
		if c.modify(&modified); c.isSigned {
			modified.Sign(f.authority)
		}
		cases = append(cases, declareInvalid(t, c.name, modified.Verify(authority), c.cause, object{"task": wire.Marshal(&modified)}))
	}
	return object{"descents": f.listDescents(t), "authority_key": authority, "cases": append(cases, f.listInvalidKeyrings(t)...)}
}
