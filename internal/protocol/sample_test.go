package protocol_test

import (
	"strings"
	"testing"

	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/crypto/vrf"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

// TestMeterOutsideTheSampleCountsNowhere gives a meter's valid keys to a breached server, which needs it in a roster,
// a range or a committee.
func TestMeterOutsideTheSampleCountsNowhere(t *testing.T) {
	issuer, task := identity.NewSigner([32]byte{2}), protocoltest.NewTask(1)
	task.Policy.SampleFraction = 0.5
	round, err := protocol.NewRound(protocol.NewRoundID(1, 8), task, issuer.GetPublicKey())
	if err != nil {
		t.Fatal(err)
	}
	// findKeyHolder returns a meter whose output has the role of a key holder.
	findKeyHolder := func(isSampled bool) (*identity.MeterKeys, identity.Credential) {
		for seed := byte(0); ; seed++ {
			keys := identity.NewMeterKeys([32]byte{seed})
			credential := identity.Credential{MeterID: 5, SigningKey: keys.Signer.GetPublicKey(), VRFKey: keys.VRF.GetPublicKey(), Eligible: true}
			credential.Signature = issuer.Sign(credential.ComputeDigest())
			output := keys.VRF.Evaluate(task.Policy.GetSortitionInput(8))
			if task.Policy.DrawRole(output) == protocol.KeyHolderRole && task.Policy.IsInSample(&credential, output) == isSampled {
				return keys, credential
			}
		}
	}
	insider, insiderCredential := findKeyHolder(true)
	outsider, outsiderCredential := findKeyHolder(false)
	lateCredential := insiderCredential // its VRF key may have been generated with knowledge of the seed
	lateCredential.FirstSequence = task.Policy.Sequence + 1
	lateCredential.Signature = issuer.Sign(lateCredential.ComputeDigest())
	for name, test := range map[string]struct {
		keys       *identity.MeterKeys
		credential identity.Credential
		proof      *vrf.Proof
		cause      string
	}{
		"sampled":               {insider, insiderCredential, round.ProveSample(insider), ""},
		"its own proof":         {outsider, outsiderCredential, round.ProveSample(outsider), "not in the sample"},
		"a late enrollment":     {insider, lateCredential, round.ProveSample(insider), "not in the sample"},
		"no proof":              {outsider, outsiderCredential, nil, "has no proof"},
		"another meter's proof": {outsider, outsiderCredential, round.ProveSample(insider), "invalid VRF proof"},
		"another draw's proof":  {insider, insiderCredential, new(insider.VRF.Prove(task.Policy.HashDraw(1))), "invalid VRF proof"},
	} {
		checkVerdict := func(step string, err error, cause string) {
			if (err == nil) != (cause == "") || err != nil && !strings.Contains(err.Error(), cause) {
				t.Errorf("%s: %s gives the error %v, expected %q", name, step, err, cause)
			}
		}
		var checkIn protocol.CheckIn
		sent := protocol.CheckIn{Credential: test.credential, Signature: test.keys.Signer.Sign(round.HashCheckIn(wire.Digest{})), SampleProof: test.proof}
		checkVerdict("decoding", wire.Unmarshal(wire.Marshal(&sent), &checkIn), "")
		checkVerdict("the check-in", round.VerifyCheckIn(&checkIn), test.cause)
		checkVerdict("the batch", round.VerifyCheckIns([]*protocol.CheckIn{&checkIn})[0], test.cause)

		record := &protocol.Record{MeterID: 5, HeaderHash: new(pedersen.Sum).ComputeDigest()}
		record.Signature = test.keys.Signer.Sign(round.HashRecord(wire.Digest{}, record))
		page := &protocol.RangePage{
			RangeHeader: protocol.RangeHeader{RangeCount: 1, EntryCount: 1},
			Entries:     []protocol.RangeEntry{{RosterEntry: protocol.RosterEntry{Credential: test.credential, Record: record, SampleProof: test.proof}}},
		}
		verifier, err := round.NewRangeVerifier(0)
		checkVerdict("the verifier", err, "")
		if test.cause == "" {
			checkVerdict("the range", verifier.AddPage(page, true), "without the key") // the check that follows all those of the entries
		} else {
			checkVerdict("the range", verifier.AddPage(page, true), test.cause)
		}
		if test.proof != nil && task.Policy.IsEligible(&test.credential) {
			vote := protocol.Vote{Credential: test.credential, Proof: *test.proof, Signature: test.keys.Signer.Sign(wire.Digest{})}
			checkVerdict("the vote", round.VerifyVote(&vote, protocol.KeyHolderRole, wire.Digest{}), test.cause)
		}
	}
}
