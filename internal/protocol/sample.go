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
	return new(keys.VRF.Prove(r.Task.Policy.SortitionInput(r.ID.Number())))
}

// verifySample checks that the holder of credential may join the round. The caller verifies the credential.
func (r *Round) verifySample(credential *identity.Credential, proof *vrf.Proof) error {
	switch isSampled := r.Task.Policy.IsSampled(); {
	case proof == nil && isSampled:
		return Errorf(Unauthorized, "meter %d has no proof that it is in the sample of round %v", credential.MeterID, r.ID)
	case proof == nil:
		return nil
	case !isSampled:
		return Errorf(Unauthorized, "meter %d has a sample proof, but round %v has no sample", credential.MeterID, r.ID)
	}
	_, err := r.verifyDraw(credential, *proof)
	return err
}

// verifyDraw returns the meter's VRF output for the round, or an error unless that puts it in the sample.
func (r *Round) verifyDraw(credential *identity.Credential, proof vrf.Proof) (vrf.Output, error) {
	output, err := vrf.Verify(credential.VRFKey, r.Task.Policy.SortitionInput(r.ID.Number()), proof)
	if err != nil {
		return output, Errorf(Unauthorized, "sortition proof of meter %d: %v", credential.MeterID, err)
	}
	if !r.Task.Policy.IsInSample(credential, output) {
		return output, Errorf(Unauthorized, "meter %d is not in the sample of round %v", credential.MeterID, r.ID)
	}
	return output, nil
}
