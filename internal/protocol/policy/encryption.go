package policy

import (
	"fmt"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/protocol/privacy"
)

// GetLatticeSpec returns the input of [lattice.Derive] for a round with the given roster size. It leaves
// room for every stolen key of the round to upload at the proved bounds, and for all dealers but one to deal at theirs.
func (p *Policy) GetLatticeSpec(rosterSize int) lattice.Spec {
	spec := lattice.Spec{
		Seed:              p.Seed,
		SlotCount:         p.Recipe.SlotCount,
		Dimension:         p.Recipe.GetUploadDimension(),
		MaxRosterSize:     p.MaxRosterSize,
		RosterSize:        rosterSize,
		StolenKeyBound:    p.GetRoundKeyBound(),
		NoiseMultiplier:   p.NoiseMultiplier,
		MinUploadFraction: p.MinUploadFraction,
	}
	if !p.IsVersion1 { // stored logs hold ciphertexts of version 1 policies, which had no such room
		spec.DishonestUploadBound, spec.DishonestDealBound = spec.StolenKeyBound, lattice.Threshold-1
	}
	if !p.IsVersion1 && !p.IsVersion2 { // and of version 2 policies, which had neither a common key nor rounding
		spec.IsCompact, spec.MinRosterSize = true, p.MinRosterSize
	}
	return spec
}

// deriveExtremeParameters derives the encryption parameters at both roster bounds. The noise per meter
// is highest at the lower bound, and the sums are widest at the upper.
func (p *Policy) deriveExtremeParameters() (smallest, largest *lattice.Parameters, err error) {
	if largest, err = lattice.Derive(p.GetLatticeSpec(p.MaxRosterSize)); err == nil {
		smallest, err = lattice.Derive(p.GetLatticeSpec(p.MinRosterSize))
	}
	if err != nil {
		return nil, nil, fmt.Errorf("no secure encryption parameters for rosters of %d to %d: %w; lower stolen_key_bound, "+
			"max_roster_size, slot_count, the model size or the noise", p.MinRosterSize, p.MaxRosterSize, err)
	}
	return smallest, largest, nil
}

func (p *Policy) checkEncryption() error {
	smallest, largest, err := p.deriveExtremeParameters()
	if err != nil {
		return err
	}
	// A proof for the smallest roster implies one for every larger roster.
	if _, err := validity.ComputeSizes(smallest); err != nil {
		return fmt.Errorf("uploads in a roster of min_roster_size %d have too much noise for the validity proof: %w; raise "+
			"min_roster_size or epsilon, or lower max_participations, slot_count or the model size", p.MinRosterSize, err)
	}
	for _, parameters := range []*lattice.Parameters{smallest, largest} {
		rosterSize := parameters.GetSpec().RosterSize
		// A home's data reaches two slots: its own, and the one that it has in the adjacent input.
		gap := privacy.SumGap(parameters.GetNoiseSigma(), rosterSize, 2*(p.Recipe.GetUploadDimension()+1))
		if gap > privacy.SumGapAllowance {
			return fmt.Errorf("noise of sigma %v per meter costs an extra rho of %g in a roster of %d, above the allowance %g",
				parameters.GetNoiseSigma(), gap, rosterSize, privacy.SumGapAllowance)
		}
	}
	return nil
}
