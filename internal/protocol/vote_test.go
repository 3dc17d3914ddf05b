package protocol_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
)

func TestOneInvalidVoteFailsItsBatchAndIsNamed(t *testing.T) {
	issuer := identity.NewSigner([32]byte{2})
	round, err := protocol.NewRound(protocol.NewRoundID(1, 8), protocoltest.NewTask(1), issuer.GetPublicKey())
	if err != nil {
		t.Fatal(err)
	}
	key := protocol.RoundKey{Certificate: protocol.Certificate{PublicKeyHash: sha256.Sum256(nil)}}
	digest := round.HashConfirmation(round.HashCertificate(&key.Certificate))
	var votes, otherRoleVotes []protocol.Vote
	for meterID := identity.MeterID(1); len(votes) < policy.ConfirmationQuorum || len(otherRoleVotes) == 0; meterID++ {
		keys := identity.NewMeterKeys([32]byte{byte(meterID), byte(meterID >> 8)})
		credential := identity.Credential{MeterID: meterID, SigningKey: keys.Signer.GetPublicKey(), VRFKey: keys.VRF.GetPublicKey(), Eligible: true}
		credential.Signature = issuer.Sign(credential.ComputeDigest())
		vote := round.NewVote(keys, credential, digest)
		if round.VerifyVote(&vote, protocol.KeyHolderRole, digest) == nil {
			votes = append(votes, vote)
		} else {
			otherRoleVotes = append(otherRoleVotes, vote)
		}
	}
	key.Confirmations = votes
	if err := round.VerifyRoundKey(&key); err != nil {
		t.Fatal(err)
	}
	for cause, editVote := range map[string]func(*protocol.Vote){
		"credential or signature": func(vote *protocol.Vote) { vote.Signature = votes[1].Signature },
		"is invalid":              func(vote *protocol.Vote) { vote.Credential.Signature = votes[1].Credential.Signature },
		"sortition proof":         func(vote *protocol.Vote) { vote.Proof = votes[1].Proof },
		"did not draw the role":   func(vote *protocol.Vote) { *vote = otherRoleVotes[0] },
		"listed twice":            func(vote *protocol.Vote) { *vote = votes[1] },
	} {
		for _, index := range []int{0, len(votes) / 2, len(votes) - 1} {
			key.Confirmations = slices.Clone(votes)
			editVote(&key.Confirmations[index])
			err, meter := round.VerifyRoundKey(&key), fmt.Sprint("meter ", key.Confirmations[index].Credential.MeterID)
			if err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), meter) {
				t.Errorf("vote %d gives the error %v, expected %q and %q", index, err, cause, meter)
			}
		}
	}
}
