package sizing

import (
	"fmt"
	"math"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/learning/weights"
	"blindcohort/internal/protocol/policy"
)

// The assumptions about servers and messages.
const (
	// ServerCoreCount is the size of the machines to which the capacities apply. Each runs one replica of one
	// shard, and the first three also run the coordinator.
	ServerCoreCount = 8
	// ShardUploadsPerSecond is a tenth below the rate that one shard sustained. With one of its servers down it takes two
	// thirds of that, and the phase lasts longer. A second shard on the same servers added nothing; see docs/performance.md.
	ShardUploadsPerSecond = 3400
	// ReplicaCount is the number of replicas of a shard, and of the coordinator.
	ReplicaCount = 3

	// SevereDropoutFraction is the loss of key holders that rounds are designed to survive.
	SevereDropoutFraction = 0.3

	certificateBytes = 5_900  // a round certificate with its confirmations
	overheadBytes    = 11_000 // TLS, HTTP, the task, the check-in, the record twice, the challenges and the receipt

	// warningProbability is the chance of a stalled round from which a report warns.
	warningProbability = 0.05
)

// Report holds a policy and its estimates. Unless stated, they are for a roster of RoundSize meters.
type Report struct {
	Policy         policy.Policy `json:"policy"`
	FleetSize      int           `json:"fleet_size"`
	OnlineCount    int           `json:"online_count"`
	RoundSize      int           `json:"round_size"`       // online meters in a round's sample
	LastRosterSize int           `json:"last_roster_size"` // those with budget in the last round
	// PopulationLimit is the most meters that the policy's task may admit.
	PopulationLimit policy.Population `json:"population_limit"`
	Pace            *Pace             `json:"pace,omitempty"`
	Noise           Noise             `json:"noise"`
	Committee       Committee         `json:"committee"`
	BytesPerMeter   Traffic           `json:"bytes_per_meter"`
	ShardCount      int               `json:"shard_count"`  // for the largest roster
	ServerCount     int               `json:"server_count"` // machines of ServerCoreCount cores
	Warnings        []string          `json:"warnings"`
}

// Noise describes the noise on a slot's total when the whole roster uploads.
type Noise struct {
	ClipNorm   int     `json:"clip_norm"`
	MeterSigma float64 `json:"meter_sigma"` // what one meter adds to each integer
	// TotalSigma is in clip norms. It is also the standard deviation of a noised count, in meters.
	TotalSigma float64 `json:"total_sigma"`
	// ReleaseThreshold is the noised count that a group needs.
	ReleaseThreshold float64 `json:"release_threshold"`
	// ReliableGroupSize is the true size from which a refusal is as unlikely as a release under 200.
	ReliableGroupSize int `json:"reliable_group_size"`
}

// Committee holds the probabilities that sortition fails. All but the first are per round, for the
// smallest roster, and cost only that round.
type Committee struct {
	CaptureProbability              float64 `json:"capture_probability"` // over the whole task
	TicketShortfallProbability      float64 `json:"ticket_shortfall_probability"`
	DropoutFraction                 float64 `json:"dropout_fraction"`
	QuorumLossProbability           float64 `json:"quorum_loss_probability"`
	SevereQuorumLossProbability     float64 `json:"severe_quorum_loss_probability"`    // at SevereDropoutFraction
	AttestationShortfallProbability float64 `json:"attestation_shortfall_probability"` // per range
}

// Traffic is the bytes that a meter without a committee duty moves in one round.
type Traffic struct {
	Ciphertext  int `json:"ciphertext"`
	Proof       int `json:"proof"`
	PublicKey   int `json:"public_key"`
	Certificate int `json:"certificate"`
	Models      int `json:"models"`
	Overhead    int `json:"overhead"`
	Total       int `json:"total"`
}

func newReport(request *Request, p policy.Policy) (*Report, error) {
	rosterSize := min(request.RoundSize, p.MaxRosterSize)
	parameters, err := lattice.Derive(p.GetLatticeSpec(rosterSize))
	if err != nil {
		return nil, fmt.Errorf("encryption parameters for a roster of %d: %w", rosterSize, err)
	}
	proof, err := validity.ComputeSizes(parameters)
	if err != nil {
		return nil, fmt.Errorf("validity proof for a roster of %d: %w", rosterSize, err)
	}
	shardCapacity := min(policy.ShardRosterLimit, ShardUploadsPerSecond*request.UploadWindow.Seconds())
	shardCount := int(math.Ceil(float64(min(p.MaxRosterSize, request.FleetSize)) / shardCapacity))
	report := &Report{
		Policy:          p,
		FleetSize:       request.FleetSize,
		OnlineCount:     request.OnlineCount,
		RoundSize:       request.RoundSize,
		LastRosterSize:  request.estimateLastRosterSize(),
		PopulationLimit: p.ComputePopulationLimit(),
		Pace:            estimatePace(request, &p),
		Noise:           estimateNoise(parameters, rosterSize),
		Committee:       estimateCommittee(&p, request.Policy.EligibleFraction, request.DropoutFraction),
		BytesPerMeter:   estimateTraffic(&p, parameters, proof),
		ShardCount:      shardCount,
		ServerCount:     shardCount * ReplicaCount,
	}
	if err := checkLifetime(&p, request.DayCount); err != nil {
		return nil, err
	}
	if threshold := report.Noise.ReleaseThreshold; threshold > float64(rosterSize) {
		return nil, fmt.Errorf("the release threshold %.0f is above the roster of %d meters, so every group would be refused: "+
			"raise epsilon %v, lower max_participations %d, or have more meters online", threshold, rosterSize, p.Epsilon, p.MaxParticipations)
	}
	report.Warnings = report.listWarnings()
	if err := p.CheckPopulation(request.getFleet()); err != nil {
		report.Warnings = append(report.Warnings, fmt.Sprintf("%v, so this is a pilot's policy: "+
			"name its meters with `authority task --pilot-meters`, raise min_roster_size, or sample the rounds with --round-size", err))
	}
	return report, nil
}

func estimateNoise(parameters *lattice.Parameters, rosterSize int) Noise {
	threshold := parameters.ReleaseThreshold(rosterSize)
	return Noise{
		ClipNorm:          parameters.GetClipNorm(),
		MeterSigma:        parameters.GetNoiseSigma(),
		TotalSigma:        parameters.GetNoiseSigma() * math.Sqrt(float64(rosterSize)) / float64(parameters.GetClipNorm()),
		ReleaseThreshold:  threshold,
		ReliableGroupSize: int(math.Ceil(2*threshold - lattice.MinGroupSize)),
	}
}

func estimateCommittee(p *policy.Policy, eligibleFraction, dropoutFraction float64) Committee {
	return Committee{
		CaptureProbability:              p.ComputeCaptureProbability(),
		TicketShortfallProbability:      p.ComputeTicketShortfallProbability(p.MinRosterSize, eligibleFraction),
		DropoutFraction:                 dropoutFraction,
		QuorumLossProbability:           policy.ComputeQuorumLossProbability(dropoutFraction),
		SevereQuorumLossProbability:     policy.ComputeQuorumLossProbability(SevereDropoutFraction),
		AttestationShortfallProbability: p.ComputeAttestationShortfallProbability(p.MinRosterSize, eligibleFraction, dropoutFraction),
	}
}

func estimateTraffic(p *policy.Policy, parameters *lattice.Parameters, proof validity.Sizes) Traffic {
	traffic := Traffic{
		Ciphertext:  parameters.GetCiphertextSize(),
		Proof:       proof.ProofSize,
		PublicKey:   parameters.GetPublicKeySize() + counts.GetPublicKeySize(p.Recipe.SlotCount),
		Certificate: certificateBytes,
		Models:      weights.ComputeEncodedSize(p.Recipe),
		Overhead:    overheadBytes,
	}
	traffic.Total = traffic.Ciphertext + traffic.Proof + traffic.PublicKey + traffic.Certificate + traffic.Models + traffic.Overhead
	return traffic
}

// listWarnings names the choices that are safe for privacy but likely to disappoint.
func (r *Report) listWarnings() []string {
	p, warnings := &r.Policy, []string{}
	warnf := func(format string, arguments ...any) { warnings = append(warnings, fmt.Sprintf(format, arguments...)) }
	if r.LastRosterSize < p.MinRosterSize {
		warnf("only %d online meters still have budget in round %d, fewer than min_roster_size %d, so training ends early: "+
			"lower round_count or min_roster_size", r.LastRosterSize, p.Recipe.RoundCount, p.MinRosterSize)
	}
	if int64(p.MaxRound) < int64(p.Recipe.RoundCount) {
		warnf("max_round %d ends the task before round_count %d: raise it", p.MaxRound, p.Recipe.RoundCount)
	}
	if groupSize := p.MinRosterSize / p.Recipe.SlotCount; groupSize < r.Noise.ReliableGroupSize {
		remedy := "raise epsilon or min_roster_size"
		if p.Recipe.SlotCount > 1 {
			remedy = "lower slot_count, or " + remedy
		}
		warnf("an average group of the smallest roster has %d meters, and groups under %d may be refused: %s", groupSize, r.Noise.ReliableGroupSize, remedy)
	}
	if p.IsStolenKeyBoundLimitedByEncryption() {
		warnf("stolen_key_bound %d is under 1%% of the smallest roster, because the encryption has room for no more: "+
			"a lower slot_count or max_roster_size allows more", p.StolenKeyBound)
	}
	if p.IsStolenKeyBoundLimitedByProofs() {
		warnf("stolen_key_bound %d is under 1%% of the smallest roster, because more keys would have too many attempts at an invalid upload: "+
			"a lower max_participations allows more", p.StolenKeyBound)
	}
	if 1-r.Committee.DropoutFraction < p.MinUploadFraction {
		warnf("at dropout_fraction %v fewer meters upload than min_upload_fraction %v requires: lower the latter",
			r.Committee.DropoutFraction, p.MinUploadFraction)
	}
	if r.Committee.QuorumLossProbability > warningProbability {
		warnf("at dropout_fraction %v a round loses its quorum of key holders with probability %.2g: "+
			"make only better connected meters eligible", r.Committee.DropoutFraction, r.Committee.QuorumLossProbability)
	}
	return warnings
}
