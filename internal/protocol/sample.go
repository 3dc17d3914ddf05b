package protocol

import (
	"blindcohort/internal/crypto/vrf"
	"blindcohort/internal/protocol/identity"
)

// ProveSample returns the meter's proof for [CheckIn.SampleProof], which is nil unless the policy is sampled.
func (r *Round) ProveSample(keys *identity.MeterKeys) *vrf.Proof {
	if !r.Task.Policy.IsSampled() {
		return nil
	}
	return new(keys.VRF.Prove(r.Task.Policy.GetSortitionInput(r.ID.GetNumber())))
}

// sampleClaim is a meter's claim that it may join the round. Its proof may be nil.
type sampleClaim struct {
	credential *identity.Credential
	proof      *vrf.Proof
}

// verifySamples returns the verdict of each claim. The caller verifies the credentials.
func (r *Round) verifySamples(claims ...sampleClaim) []error {
	var (
		verdicts = make([]error, len(claims))
		indexes  []int
		proofs   []vrf.Claim
	)
	for index, claim := range claims {
		switch isSampled := r.Task.Policy.IsSampled(); {
		case claim.proof == nil && isSampled:
			verdicts[index] = Errorf(Unauthorized, "meter %d has no proof that it is in the sample of round %v", claim.credential.MeterID, r.ID)
		case claim.proof != nil && !isSampled:
			verdicts[index] = Errorf(Unauthorized, "meter %d has a sample proof, but round %v has no sample", claim.credential.MeterID, r.ID)
		case isSampled:
			indexes, proofs = append(indexes, index), append(proofs, vrf.Claim{Key: claim.credential.VRFKey, Proof: *claim.proof})
		}
	}
	if len(proofs) > 0 {
		for position, verdict := range vrf.VerifyClaims(r.Task.Policy.GetSortitionInput(r.ID.GetNumber()), proofs) {
			verdicts[indexes[position]] = r.checkDraw(claims[indexes[position]].credential, verdict.Output, verdict.Err)
		}
	}
	return verdicts
}

// checkDraw returns an error unless the results of [vrf.Verify] put the meter in the sample.
func (r *Round) checkDraw(credential *identity.Credential, output vrf.Output, proofErr error) error {
	if proofErr != nil {
		return Errorf(Unauthorized, "sortition proof of meter %d: %v", credential.MeterID, proofErr)
	}
	if !r.Task.Policy.IsInSample(credential, output) {
		return Errorf(Unauthorized, "meter %d is not in the sample of round %v", credential.MeterID, r.ID)
	}
	return nil
}
