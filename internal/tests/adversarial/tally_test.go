package adversarial

import (
	"errors"
	"math"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// editEntries returns an attack's edit that changes a copy of the entries of range 0.
func editEntries(edit func(s *script, entries []protocol.RosterEntry) []protocol.RosterEntry) func(*script) {
	return func(s *script) {
		s.buildRanges()
		s.ranges[0].Entries = edit(s, s.ranges[0].Entries)
	}
}

func TestServerForgesRange(t *testing.T) {
	t.Parallel()
	type entries = []protocol.RosterEntry
	getRecording(t).attested.runAttacks(t, probeAttestation,
		attack{"one meter 200 times", editEntries(func(_ *script, list entries) entries {
			return slices.Repeat(list[:1], lattice.MinGroupSize)
		}), "repeated"},
		attack{"meters of another range", editEntries(func(s *script, _ entries) entries { return s.ranges[1].Entries }), "does not belong"},
		attack{"one record under two credentials", editEntries(func(_ *script, list entries) entries {
			list[1].Record = list[0].Record
			return list
		}), "has the record of"},
		attack{"invented meter", editEntries(func(s *script, list entries) entries {
			invented, parameters := enroll(newAuthority(s.t), list[0].Credential.MeterID, true), s.session.Parameters
			list[0].Credential = invented.credential
			list[0].Record = new(invented.newRecord(s.round, &s.key, forgeZero(parameters)))
			return list
		}), "signature"},
		attack{"header hash that cancels the others", editEntries(func(_ *script, list entries) entries {
			list[0].Record.HeaderHash = list[1].Record.HeaderHash
			return list
		}), "signature"},
		attack{"altered counts", editEntries(func(_ *script, list entries) entries {
			list[0].Record.Counts = list[1].Record.Counts
			return list
		}), "signature"},
		attack{"records of another certificate", func(s *script) { s.ranges[0].CertificateDigest[0]++ }, "signature"})
}

func TestServerAsksToDecryptOneMeter(t *testing.T) {
	t.Parallel()
	const targetMeterID = identity.MeterID(0)
	// isolateTarget leaves only the target's upload, with true attestations.
	isolateTarget := func(s *script) {
		s.dropUploads(listHonestMeters()[1:]...)
		s.attestRanges()
	}
	repeatTarget := func(count int) func(*script) {
		return func(s *script) {
			s.tally.HeaderSum = s.sumCiphertexts(slices.Repeat([][]byte{s.ciphertexts[targetMeterID]}, count)...).GetHeader()
		}
	}
	getRecording(t).attested.runAttacks(t, probeEndorsement,
		attack{"attested truthfully", isolateTarget, "contributor count is 1,"},
		attack{"attested count overstated", func(s *script) {
			isolateTarget(s)
			s.tally.Attestations[0].Summary.ContributorCount = honestCount - 1
		}, "is invalid"},
		attack{"with everyone's attestations", repeatTarget(1), "header sum"},
		attack{"200 times", repeatTarget(lattice.MinGroupSize), "header sum"},
		attack{"with everyone's attestations and counts", func(s *script) {
			size := len(s.tally.HeaderSum) - s.session.Parameters.GetCountsSize()
			copy(s.tally.HeaderSum[:size], s.sumCiphertexts(s.ciphertexts[targetMeterID]).GetHeader())
		}, "hash of the summed c1"})
}

func TestServerForgesAttestations(t *testing.T) {
	t.Parallel()
	signSummary := func(s *script, role policy.Role) {
		attestation := &s.tally.Attestations[0]
		attestation.Votes[0] = s.meters[s.listMeters(s.round, role)[0]].newVote(s.round, s.round.HashRangeSummary(&attestation.Summary))
	}
	getRecording(t).attested.runAttacks(t, probeEndorsement,
		attack{"17 verifiers", func(s *script) { s.tally.Attestations[0].Votes = s.tally.Attestations[0].Votes[1:] }, "vote count is 17"},
		attack{"one verifier twice", func(s *script) { s.tally.Attestations[0].Votes[0] = s.tally.Attestations[0].Votes[1] }, "listed twice"},
		attack{"verifier of another range", func(s *script) { signSummary(s, protocol.NewVerifierRole(1)) }, "did not draw"},
		attack{"key holder as verifier", func(s *script) { signSummary(s, protocol.KeyHolderRole) }, "did not draw"},
		attack{"one range twice", func(s *script) { s.tally.Attestations[1] = s.tally.Attestations[0] }, "range 1 is attested for another"},
		attack{"range omitted", func(s *script) { s.tally.Attestations = s.tally.Attestations[:1] }, "tally has 1 ranges"})
}

// A meter that could choose its c1 after seeing the others could cancel or repeat them.
func TestStolenMeterChoosesHeaderLate(t *testing.T) {
	t.Parallel()
	probeWithStolenUpload := func(s *script) (bool, error) {
		if s.ciphertexts[zeroMeter] == nil {
			s.addUpload(zeroMeter, forgeZero(s.session.Parameters))
		}
		s.attestRanges()
		return probeEndorsement(s)
	}
	getRecording(t).attested.runAttacks(t, probeWithStolenUpload,
		attack{"copy of a target's ciphertext", func(s *script) { s.addUpload(zeroMeter, s.ciphertexts[0]) }, "another certificate or roster"})
}

// decryptWithStolenUpload lets a stolen meter upload the ciphertext that it committed to, and runs the
// rest of the round honestly.
func (s *script) decryptWithStolenUpload(meterID identity.MeterID) result {
	s.t.Helper()
	s.addUpload(meterID, stolenForgeries[meterID](s.session.Parameters))
	s.endorseUploads()
	return s.decrypt()
}

func TestStolenMeterSendsMalformedHeader(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	attested := getRecording(t).attested
	t.Run("control", func(t *testing.T) {
		attested.resume(t, func(s *script) { s.checkExactTotal(s.decryptWithStolenUpload(zeroMeter)) })
	})
	for name, meterID := range map[string]identity.MeterID{"constant in c1": constantMeter, "garbage counts": countsMeter} {
		t.Run(name, func(t *testing.T) {
			attested.resume(t, func(s *script) {
				released := s.decryptWithStolenUpload(meterID)
				if len(released.shares) != lattice.AgreementQuorum || len(released.verdict.Passed)+len(released.verdict.Counts) > 0 {
					s.t.Errorf("%d members sent the verdict %+v, expected %d verdicts without slots", len(released.shares), released.verdict, lattice.AgreementQuorum)
				}
				for memberIndex, share := range released.shares {
					if len(share) > 0 {
						s.t.Fatalf("member %d released a share of %d bytes", memberIndex, len(share))
					}
				}
			})
		})
	}
}

// checkNoise checks that samples of single meters' noise, summed over the fewest honest contributors
// that a round may have, reach the policy's noise multiplier. The tolerance is 6.5 standard errors.
func (from *snapshot) checkNoise(t *testing.T, name string, samples []int32) {
	t.Helper()
	var squareSum float64
	for _, sample := range samples {
		squareSum += float64(sample) * float64(sample)
	}
	parameters, taskPolicy, sampleCount := from.session.Parameters, &from.task.Policy, float64(len(samples))
	minHonestCount := float64(parameters.GetMinContributorCount() - taskPolicy.StolenKeyBound)
	multiplier := math.Sqrt(squareSum/sampleCount*minHonestCount) / float64(parameters.GetClipNorm())
	if multiplier < taskPolicy.NoiseMultiplier*(1-6.5/math.Sqrt(2*sampleCount)) {
		t.Errorf("noise on %s has a multiplier of %.3f, expected at least %.3f", name, multiplier, taskPolicy.NoiseMultiplier)
	}
}

func TestCountsAreNoisedAndGated(t *testing.T) {
	t.Parallel()
	recorded := getRecording(t)
	// The recording has checked that the released count is the sum of these plaintexts.
	t.Run("every count is noised", func(t *testing.T) {
		for slot := range slotCount {
			var samples []int32
			for _, upload := range recorded.finished.plaintexts {
				noise := upload.noised.Counts[slot]
				if upload.contribution.Slot == slot {
					noise -= int32(recorded.finished.session.Parameters.GetClipNorm())
				}
				samples = append(samples, noise)
			}
			recorded.finished.checkNoise(t, "a count", samples)
		}
	})
	t.Run("groups of 199 and 0 stay closed", func(t *testing.T) {
		recorded.finished.resume(t, func(s *script) {
			parameters, released := s.session.Parameters, recorded.result
			s.checkExactTotal(released)
			for _, slot := range []int{thinSlot, emptySlot} {
				passed := slices.Clone(released.verdict.Passed)
				passed[slot] = true
				_, err := parameters.DecodeTotals(s.sumUploads(), passed, released.shares)
				if count := released.verdict.Counts[slot]; count != 0 || !errors.Is(err, lattice.ErrNeedMoreShares) {
					s.t.Errorf("slot %d has count %d and decoding error %v, expected no count and no share", slot, count, err)
				}
			}
		})
	})
	t.Run("server inflates a count", func(t *testing.T) {
		recorded.attested.runAttacks(t, probeEndorsement,
			attack{"in the header sum", func(s *script) {
				s.tally.HeaderSum[len(s.tally.HeaderSum)-s.session.Parameters.GetCountsSize()+2]++
			}, "has the counts"},
			attack{"in an attestation", func(s *script) { s.tally.Attestations[0].Summary.CountSum[0]++ }, "is invalid"})
	})
}

func TestNoiseDoesNotDependOnGroupSize(t *testing.T) {
	t.Parallel()
	recorded := getRecording(t)
	t.Run("every meter noises every slot", func(t *testing.T) {
		for _, upload := range recorded.finished.plaintexts {
			for slot, values := range upload.noised.Values {
				noise := slices.Clone(values)
				if slot == upload.contribution.Slot {
					for index, value := range upload.contribution.Values {
						noise[index] -= value
					}
				}
				recorded.finished.checkNoise(t, "a slot", noise)
			}
		}
	})
	t.Run("server drops uploads to remove noise", func(t *testing.T) {
		probeAtMinimum := func(s *script) (bool, error) {
			s.dropUploads(listHonestMeters()[s.session.Parameters.GetMinContributorCount():]...)
			s.attestRanges()
			return probeEndorsement(s)
		}
		recorded.attested.runAttacks(t, probeAtMinimum, attack{"one below the minimum", func(s *script) { s.dropUploads(0) }, "contributor count is"})
	})
}
