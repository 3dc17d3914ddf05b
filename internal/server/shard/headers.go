package shard

import (
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/pedersen"
)

// findHeaderMismatches returns the uploads whose ciphertexts do not match their header hashes. One
// evaluation checks many uploads, and a mismatch is located by bisection. An upload is in at most 7
// evaluations, so a wrong hash passes with probability below 2^-23, and otherwise ends its attempt.
func findHeaderMismatches(parameters *lattice.Parameters, uploads []*verifiedUpload) (mismatches []*verifiedUpload) {
	var bisect func([]*verifiedUpload)
	bisect = func(part []*verifiedUpload) {
		ciphertexts, hashes := make([][]byte, len(part)), make([]pedersen.Digest, len(part))
		for index, upload := range part {
			ciphertexts[index], hashes[index] = upload.ciphertext, upload.record.HeaderHash
		}
		switch {
		case parameters.AreHeaderHashesValid(ciphertexts, hashes):
		case len(part) == 1:
			mismatches = append(mismatches, part[0])
		default:
			bisect(part[:len(part)/2])
			bisect(part[len(part)/2:])
		}
	}
	for part := range slices.Chunk(uploads, lattice.MaxHeaderBatchSize) {
		bisect(part)
	}
	return mismatches
}
