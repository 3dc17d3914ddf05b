package keyshare

import (
	"blindcohort/internal/crypto/gaussian"
	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/protocol/wire"
)

// Seed is a dealer's uniformly random secret for one round.
type Seed [32]byte

func (s *Seed) newStream(label string, messages ...wire.Message) *keystream.Stream {
	key := wire.Hash(label, append([]wire.Message{(*wire.Digest)(s)}, messages...)...)
	defer clear(key[:])
	return keystream.New(key)
}

// Secrets holds a dealer's terms of the round's key and of the flooding noise.
type Secrets struct {
	Key, KeyError []int32 // s and e
	Flooding      []int64

	scheme *header.Scheme
	seed   *Seed // determines the sharing polynomials
}

// SampleSecrets returns the secrets that seed determines. They refer to seed until they are erased.
func SampleSecrets(p *lattice.Parameters, seed *Seed) *Secrets {
	scheme := p.GetHeaderScheme()
	s := &Secrets{
		Key: make([]int32, header.Degree), KeyError: make([]int32, header.Degree), Flooding: make([]int64, scheme.GetUsedLength()),
		scheme: scheme, seed: seed,
	}
	stream, keySampler := seed.newStream("lattice dealer secret", &wire.Digest{}), gaussian.NewSampler(header.SecretSigma)
	defer stream.Erase()
	gaussian.Fill(keySampler, stream, s.Key)
	gaussian.Fill(keySampler, stream, s.KeyError)
	for _, part := range scheme.Deal.FloodingParts {
		gaussian.Fill(gaussian.NewSampler(part.Sigma), stream, s.Flooding[part.Start:part.End])
	}
	return s
}

// Erase overwrites the secrets with zeros. The seed belongs to the caller of [SampleSecrets].
func (s *Secrets) Erase() {
	clear(s.Key)
	clear(s.KeyError)
	clear(s.Flooding)
}

// ComputePiece returns the dealer's term -a*s + e of the public key.
func (s *Secrets) ComputePiece() []byte {
	negatedKey, piece := make([]int32, header.Degree), header.NewResidues(header.Degree)
	defer clear(negatedKey)
	for index, value := range s.Key {
		negatedKey[index] = -value
	}
	s.scheme.AddSmall(piece, negatedKey)
	s.scheme.Transform(piece)
	s.scheme.Multiply(piece, piece, s.scheme.GetPublicFactor())
	s.scheme.AddSmall(piece, s.KeyError)
	return s.scheme.PieceFormat.Marshal(piece)
}

// NewPiece returns the piece of the secrets that seed determines.
func NewPiece(p *lattice.Parameters, seed Seed) []byte {
	defer clear(seed[:])
	secrets := SampleSecrets(p, &seed)
	defer secrets.Erase()
	return secrets.ComputePiece()
}

// computeWitness returns the values that the dealer shares, in constant time. They satisfy the
// constraints only if the secrets are within their bounds.
func (s *Secrets) computeWitness() header.Residues {
	layout := &s.scheme.Deal
	entries := make([]int64, layout.Entries.LowDigits.End)
	defer clear(entries)
	selectEntries := func(span header.Span) []int64 { return entries[span.Start:span.End] }
	key, keyError := selectEntries(layout.Entries.Key), selectEntries(layout.Entries.KeyError)
	for index := range header.Degree {
		key[index], keyError[index] = int64(s.Key[index]), int64(s.KeyError[index])
	}
	high, low := selectEntries(layout.Entries.HighDigits), selectEntries(layout.Entries.LowDigits)
	for _, part := range layout.FloodingParts {
		for index := part.Start; index < part.End; index++ {
			high[index] = (s.Flooding[index] + 1<<(part.Shift-1)) >> part.Shift
			low[index] = s.Flooding[index] - high[index]<<part.Shift
		}
	}
	roots := selectEntries(layout.Entries.Roots)
	for index, bound := range layout.NormBounds {
		slack := bound.SquaredNorm
		for _, value := range selectEntries(bound.Span) {
			slack -= value * value
		}
		decomposeSlack(roots[index*header.SquareCount:][:header.SquareCount], slack)
	}

	witness := header.NewResidues(layout.WitnessFormat.GetLength())
	s.scheme.SetLarge(witness.Select(layout.Witness.Key), key)
	s.scheme.SetLarge(witness.Select(layout.Witness.Flooding), s.Flooding)
	s.scheme.SetLarge(witness.Select(layout.Witness.HighDigits), high)
	s.scheme.SetLarge(witness.Select(layout.Witness.Roots), roots)
	return witness
}

// decomposeSlack sets each root to the largest integer whose square fits in what remains of slack, or
// to zero if slack is negative. It finds a root bit by bit, with masks instead of branches.
func decomposeSlack(roots []int64, slack int64) {
	for index := range roots {
		var root int64
		for bit := int64(1) << 30; bit > 0; bit >>= 1 {
			candidate := root | bit
			root |= bit &^ ((slack - candidate*candidate) >> 63)
		}
		roots[index], slack = root, slack-root*root
	}
}
