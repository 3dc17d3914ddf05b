package lattice_test

import (
	"bytes"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/crypto/pedersen"
)

func overwriteBytes(data []byte, offset int, patch []byte) []byte {
	data = bytes.Clone(data)
	copy(data[offset:], patch)
	return data
}

func TestMalformedCiphertextChangesNothing(t *testing.T) {
	f := getFixture(t)
	p, scheme, before := f.Parameters, f.Parameters.GetHeaderScheme(), f.sum.Marshal()
	canariesOffset := 1 + scheme.C1Format.GetSize()
	slotsOffset := canariesOffset + scheme.CanaryFormat.GetSize() + p.GetCountsSize()
	for expectedText, ciphertext := range map[string][]byte{
		"has 0 bytes":           nil,
		"bytes, expected":       append(bytes.Clone(f.Ciphertext), 0),
		"format version is 2":   overwriteBytes(f.Ciphertext, 0, []byte{2}),
		"not below the modulus": overwriteBytes(f.Ciphertext, canariesOffset, bytes.Repeat([]byte{0xff}, 8)),
		"counts: padding":       overwriteBytes(f.Ciphertext, slotsOffset-1, []byte{0x80}),
		"body of slot 3":        overwriteBytes(f.Ciphertext, len(f.Ciphertext)-1, []byte{0x80}),
	} {
		requireErrorContaining(t, p.CheckCiphertext(ciphertext), expectedText)
		requireErrorContaining(t, f.sum.Add(ciphertext), expectedText)
	}
	if !bytes.Equal(f.sum.Marshal(), before) {
		t.Error("a rejected ciphertext changed the sum")
	}
	if err := new(pedersen.Sum).Add(p.HashHeaders(f.Ciphertext[1:])); err == nil {
		t.Error("HashHeaders of a truncated ciphertext is a valid digest")
	}
	requireErrorContaining(t, p.AddCounts(make([]byte, p.GetCountsSize()), p.GetCounts(nil)), "counts have 0 bytes")
}

func TestSumAndHashDoNotDependOnOrder(t *testing.T) {
	f := getFixture(t)
	p := f.Parameters
	var ciphertexts [][]byte
	var hashes pedersen.Sum
	forward, backward := p.NewSum(), p.NewSum()
	for slot := range 4 {
		upload := f.Encrypt(t, newExtremeContribution(p, slot))
		ciphertexts = append(ciphertexts, upload.Ciphertext)
		requireNoError(t, hashes.Add(upload.HeaderHash))
		requireNoError(t, forward.Add(upload.Ciphertext))
	}
	for _, ciphertext := range slices.Backward(ciphertexts) {
		single := p.NewSum()
		requireNoError(t, single.Add(ciphertext))
		backward.Merge(single)
	}
	if !bytes.Equal(forward.Marshal(), backward.Marshal()) || len(forward.Marshal()) != p.SumSize() {
		t.Error("the encoding of a sum depends on the order of its terms or has the wrong size")
	}
	if p.HashHeaders(ciphertexts...) != hashes.ComputeDigest() {
		t.Error("HashHeaders differs from the sum of the header hashes")
	}
}

func TestCombinePiecesNeedsThresholdValidPieces(t *testing.T) {
	p := latticetest.Derive(t, referenceSpec)
	pieces := slices.Repeat([][]byte{keyshare.NewPiece(p, keyshare.Seed{})}, lattice.Threshold)
	requireErrorContaining(t, getError(p.CombinePieces(pieces[1:])), "19 pieces")
	pieces[5] = overwriteBytes(pieces[5], 1, bytes.Repeat([]byte{0xff}, 8))
	requireErrorContaining(t, getError(p.CombinePieces(pieces)), "piece 5: residue 0")
	requireErrorContaining(t, p.CheckPiece(pieces[5]), "residue 0")
}

// FuzzDecoders overwrites part of each valid message, so that inputs get past the size checks.
func FuzzDecoders(f *testing.F) {
	fixture := getFixture(f)
	p, piece := fixture.Parameters, keyshare.NewPiece(fixture.Parameters, keyshare.Seed{})
	releaseShares := fixture.ReleaseShares(f, fixture.sum.GetHeader(), fixturePassed)
	scheme := p.GetHeaderScheme()
	messages := [][]byte{fixture.Ciphertext, fixture.sum.Marshal(), piece}
	// The fuzzer changes an integer by small steps, so the seeds start at the ends of the sections. The
	// arguments have fixed sizes, because minimizing a byte slice would take nearly all of the time.
	for messageIndex, message := range messages {
		slotsOffset := len(message) - (p.SumSize() - p.GetHeaderSumSize())
		countsOffset := slotsOffset - p.GetCountsSize()
		for _, end := range []int{
			1, countsOffset - scheme.CanaryFormat.GetSize(), countsOffset, slotsOffset, slotsOffset + scheme.KeyFormat.GetSize(), len(message) / 2, len(message),
		} {
			f.Add(uint8(messageIndex), uint32(max(end-1, 0)), byte(0xff), uint16(8), uint8(0))
		}
		f.Add(uint8(messageIndex), uint32(1), byte(0xff), uint16(9000), uint8(0))
		f.Add(uint8(messageIndex), uint32(0), byte(0), uint16(0), uint8(3))
	}
	f.Fuzz(func(t *testing.T, messageIndex uint8, offset uint32, value byte, length uint16, truncatedSize uint8) {
		message := messages[int(messageIndex)%len(messages)]
		message = overwriteBytes(message, int(offset%uint32(len(message))), bytes.Repeat([]byte{value}, int(length)))
		message = message[:len(message)-int(truncatedSize)]
		switch int(messageIndex) % len(messages) {
		case 0:
			sum := p.NewSum()
			if err := sum.Add(message); (err == nil) != (p.CheckCiphertext(message) == nil) {
				t.Fatalf("Add and CheckCiphertext disagree: %v", err)
			} else if err == nil {
				counts := make([]byte, p.GetCountsSize())
				requireNoError(t, p.AddCounts(counts, p.GetCounts(message)))
				requireNoError(t, p.VerifyHeaderSum(sum.GetHeader(), 1, p.HashHeaders(message), counts))
			}
		case 1:
			if parsed, err := p.ParseSum(message); err == nil {
				if !bytes.Equal(parsed.Marshal(), message) {
					t.Fatal("an accepted sum is not canonical")
				}
				requireNoError(t, getError(p.DecodeTotals(parsed, fixturePassed, releaseShares)))
			}
		default:
			if _, err := p.CombinePieces(slices.Repeat([][]byte{message}, lattice.Threshold)); (err == nil) != (p.CheckPiece(message) == nil) {
				t.Fatalf("CombinePieces and CheckPiece disagree: %v", err)
			}
		}
	})
}

// The keys of the shared fixture fill their last byte, so this test needs another layout.
func TestPaddingOfAKeyMustBeZero(t *testing.T) {
	spec := latticetest.NewLegacySpec(4, 301, fixtureRosterSize)
	p := latticetest.Derive(t, spec)
	scheme, ciphertext := p.GetHeaderScheme(), latticetest.NewCommittee(t, p).EncryptNoised(t, newZeroPlaintext(spec)).Ciphertext
	ciphertext[scheme.C1Format.GetSize()+scheme.CanaryFormat.GetSize()+p.GetCountsSize()+scheme.KeyFormat.GetSize()] = 0x80
	requireErrorContaining(t, p.CheckCiphertext(ciphertext), "key of slot 0")
	requireErrorContaining(t, p.NewSum().Add(ciphertext), "key of slot 0")
}
