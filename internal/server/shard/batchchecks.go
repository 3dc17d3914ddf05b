package shard

import (
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/protocol"
)

// Two checks of an upload are much cheaper for a whole batch. A failure is located by bisection, and bans its
// meter from the replica for the round.

// findHeaderMismatches returns the uploads whose ciphertexts do not match their header hashes. An upload is in
// at most 8 evaluations, so a wrong hash passes with probability below 2^-49, and otherwise ends its attempt.
func findHeaderMismatches(parameters *lattice.Parameters, uploads []*verifiedUpload) (mismatches []*verifiedUpload) {
	for chunk := range slices.Chunk(uploads, lattice.MaxHeaderBatchSize) {
		mismatches = append(mismatches, findInvalidUploads(chunk, func(part []*verifiedUpload) bool {
			ciphertexts, hashes := make([][]byte, len(part)), make([]pedersen.Digest, len(part))
			for index, upload := range part {
				ciphertexts[index], hashes[index] = upload.ciphertext, upload.record.HeaderHash
			}
			return parameters.AreHeaderHashesValid(ciphertexts, hashes)
		})...)
	}
	return mismatches
}

// findInvalidCountProofs returns the uploads whose records a range verifier would refuse for their counts.
func findInvalidCountProofs(countContext *protocol.CountContext, uploads []*verifiedUpload) []*verifiedUpload {
	return findInvalidUploads(uploads, func(part []*verifiedUpload) bool {
		records := make([]*protocol.Record, len(part))
		for index, upload := range part {
			records[index] = upload.record
		}
		return countContext.VerifyProofs(records...) == nil
	})
}

func findInvalidUploads(uploads []*verifiedUpload, areValid func([]*verifiedUpload) bool) []*verifiedUpload {
	switch middle := len(uploads) / 2; {
	case areValid(uploads):
		return nil
	case middle == 0:
		return uploads
	default:
		return slices.Concat(findInvalidUploads(uploads[:middle], areValid), findInvalidUploads(uploads[middle:], areValid))
	}
}
