package vectors

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"
	"slices"

	"github.com/zeebo/blake3"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol/wire"
)

// This file is a direct transcription of docs/spec/wire/proof.md, without any transform. It shares none
// of the product's arithmetic.

const (
	proofModulus    = 1<<50 - 16383
	rowLength       = 512
	columnCount     = 8192
	projectionCount = 63
	groupLength     = 32 // of the projections that share a candidate
	openingCount    = 33
)

func multiplyAdd(addend, left, right uint64) uint64 {
	high, low := bits.Mul64(left, right)
	_, product := bits.Div64(high, low, proofModulus)
	return (addend + product) % proofModulus
}

func toElement[T int32 | int64 | int](value T) uint64 {
	return uint64(int64(value)%proofModulus+proofModulus) % proofModulus
}

func negateElement(element uint64) uint64 { return (proofModulus - element) % proofModulus }

func raiseElement(base, exponent uint64) uint64 {
	return new(big.Int).Exp(toBig(base), toBig(exponent), toBig(proofModulus)).Uint64()
}

func toBig(value uint64) *big.Int { return new(big.Int).SetUint64(value) }

// sumProducts sums over the indexes of left, of which there are fewer than 2^28.
func sumProducts(left, right []uint64) uint64 {
	var sumHigh, sumLow, carry uint64
	for index, value := range left {
		high, low := bits.Mul64(value, right[index])
		sumLow, carry = bits.Add64(sumLow, low, 0)
		sumHigh += high + carry
	}
	return bits.Rem64(sumHigh, sumLow, proofModulus)
}

func addMultiple(sum, addend []uint64, factor uint64) {
	for index, value := range addend {
		sum[index] = multiplyAdd(sum[index], value, factor)
	}
}

func listPowers(base uint64, count int) []uint64 {
	powers := []uint64{1}
	for len(powers) < count {
		powers = append(powers, multiplyAdd(0, powers[len(powers)-1], base))
	}
	return powers
}

var psi = raiseElement(11, (proofModulus-1)/16384)

func interpolateRows(entries []uint64) (polynomials [][]uint64) {
	matrix := make([][]uint64, rowLength) // h[i]^-k / 512, by k and i
	scale := raiseElement(rowLength, proofModulus-2)
	for i := range uint64(rowLength) {
		for k, power := range listPowers(raiseElement(psi, 16384-32*(bits.Reverse64(i)>>55)), rowLength) {
			matrix[k] = append(matrix[k], multiplyAdd(0, power, scale))
		}
	}
	for row := range slices.Chunk(entries, rowLength) {
		polynomials = append(polynomials, mapValues(matrix, func(weights []uint64) uint64 { return sumProducts(weights, row) }))
	}
	return polynomials
}

// affineForm is the sum of each term's coefficients times the entries from its start on, minus target.
type affineForm struct {
	terms  []linearTerm
	target uint64
}

type linearTerm struct {
	start        int
	coefficients []uint64
}

func (a affineForm) evaluateEntries(entries []uint64) uint64 {
	value := negateElement(a.target)
	for _, term := range a.terms {
		value = multiplyAdd(value, 1, sumProducts(term.coefficients, entries[term.start:]))
	}
	return value
}

// referenceProof is the input, the intermediate values and the result of one attempt.
type referenceProof struct {
	*reference
	*encryption
	validity.Transcript
	randomness validitytest.Randomness

	projectionBound, candidateCount int

	entries                                       []uint64
	blocks                                        []block
	countBits                                     []linearTerm
	valueStarts, remainderStarts, keyStarts       []int // by slot
	commonStart                                   int
	uStart, e1Start, rStart, bitStart, countStart int
	roundedKey, c0                                []*big.Int // b', and c0 from index 16 on
	residuals                                     []affineForm
	rows, linearRows                              [][]uint64 // P and L
	maskF, z, weights, alpha, linear, projected   []uint64
	columns                                       [][]uint64
	salts, tree                                   [][]byte
	selectors                                     []uint64
	candidates                                    [2]int
	maskG, g                                      [2][]uint64
	f                                             []uint64
	openedColumns                                 []int
	polynomials, proof                            []byte
}

// block is a range of rows with a bound on its squared norm.
type block struct {
	start, end, bound int
	slackBits         linearTerm
}

func countLevels(modulusBits int) int { return 1 + int(math.Ceil(float64(max(modulusBits-26, 0))/25)) }

func (r *referenceProof) getC1Variance() float64 {
	return 31.74 + float64(64*(int(1)<<(2*r.extraBits)-1)/3)
}

func (r *referenceProof) deriveMaskParameters() {
	header, slotCount, sigma, clipNorm := r.GetHeaderScheme(), float64(r.GetSpec().SlotCount), r.GetValueSigma(), float64(r.GetClipNorm())
	lq, lc := float64(countLevels(header.ModulusBits)), float64(countLevels(header.C0Bits+8))
	keyTerm, keyCount := 1791.5466666666666, slotCount*1016
	if r.hasCommonKey {
		keyTerm, keyCount = 2242.96, 1016+slotCount*256
	}
	values := float64(slotCount * float64(r.GetSpec().Dimension) * (float64(1.25*(sigma*sigma)) + keyTerm))
	update := float64(clipNorm * clipNorm * (1.25 + lc/4))
	keys := float64(keyCount * 21.16 * (1 + lc/4))
	first := 4096 * (1 + r.getC1Variance() + float64(lq*(227.55555555555554+r.getC1Variance()/4)))
	second := 4096 * (5688.888888888889 + float64(lc*1649.7777777777778))
	bound, acceptance := math.Ceil(10*math.Sqrt((values+update+keys+first+second)/2)), 1.0
	for range groupLength {
		acceptance = float64(acceptance * ((1 << 22) / (1<<22 + bound)))
	}
	r.projectionBound = int(bound)
	for failure := 1.0; failure > 1.0/(1<<12); failure *= 1 - acceptance {
		r.candidateCount++
	}
}

func centerValue(value, modulus *big.Int) int32 {
	half := new(big.Int).Rsh(modulus, 1)
	shifted := new(big.Int).Add(value, half)
	return int32(shifted.Sub(shifted.Mod(shifted, modulus), half).Int64())
}

// getScale returns the multiplier of the message in r.c0[index].
func (r *referenceProof) getScale(index int) int64 {
	if index >= len(r.keys) && index < len(r.counts) {
		return r.GetHeaderScheme().CoarseScale
	}
	return r.GetHeaderScheme().MessageScale
}

// computeErrorTerms returns E1 and r.
func (r *referenceProof) computeErrorTerms() (e1, errors []int32) {
	header := r.GetHeaderScheme()
	for index, product := range r.computeSample(r.a, r.u, make([]int32, headerDegree)) {
		e1 = append(e1, centerValue(product.Sub(new(big.Int).Lsh(r.c1[index], uint(4+r.extraBits)), product), r.q))
	}
	modulus := getPowerOfTwo(header.C0Bits + 8)
	r.roundedKey = mapValues(r.b, func(b *big.Int) *big.Int {
		scaled := new(big.Int).Mul(b, modulus)
		return scaled.Div(scaled.Add(scaled, new(big.Int).Rsh(r.q, 1)), r.q)
	})
	lowProduct := multiplyNegacyclic(mapValues(reduceValues(r.roundedKey, getPowerOfTwo(40)), (*big.Int).Int64), r.u)
	highProduct := multiplyNegacyclic(mapValues(r.roundedKey, func(b *big.Int) int64 { return new(big.Int).Rsh(b, 40).Int64() }), r.u)
	r.c0, errors = slices.Concat(r.counts, r.commonC0, slices.Concat(r.keyC0...)), slices.Clone(r.e0[:canaryCount])
	counts := slices.Repeat(r.noisedCounts, len(r.counts)/len(r.keys))
	for index, message := range slices.Concat(widenValues(counts), widenValues(r.commonKey), slices.Concat(r.keyMessages...)) {
		value := new(big.Int).Sub(r.c0[index], big.NewInt(message*r.getScale(index)))
		value.Lsh(value, 8).Sub(value, big.NewInt(lowProduct[canaryCount+index]))
		errors = append(errors, centerValue(value.Sub(value, new(big.Int).Lsh(big.NewInt(highProduct[canaryCount+index]), 40)), modulus))
	}
	return e1, errors
}

func (r *referenceProof) padRow() {
	r.entries = append(r.entries, make([]uint64, -len(r.entries)&(rowLength-1))...)
}

func (r *referenceProof) appendBlock(values []int32, bound int) (start int) {
	start, r.entries = len(r.entries), append(r.entries, mapValues(values, toElement)...)
	r.padRow()
	r.blocks = append(r.blocks, block{start: start, end: len(r.entries), bound: bound})
	return start
}

// appendBits returns the position and the weights of the bits.
func (r *referenceProof) appendBits(value, maximum int) linearTerm {
	last, term := bits.Len(uint(maximum))-1, linearTerm{start: len(r.entries)}
	lastBit, lastWeight := min(value>>last, 1), maximum-1<<last+1
	for index := range last {
		r.entries, term.coefficients = append(r.entries, uint64((value-lastBit*lastWeight)>>index&1)), append(term.coefficients, 1<<index)
	}
	r.entries, term.coefficients = append(r.entries, uint64(lastBit)), append(term.coefficients, uint64(lastWeight))
	return term
}

func (r *referenceProof) buildWitness() {
	sigma, clipNorm, whole := r.GetValueSigma(), float64(r.GetClipNorm()), r.GetSpec().Dimension/rowLength*rowLength
	boundNorm := func(n int, variance float64) int {
		return int(math.Ceil(variance * (float64(n) + float64(8.5*math.Sqrt(2*float64(n))) + 72.25)))
	}
	boundValues := func(n int) int {
		return boundNorm(n, sigma*sigma) + int(math.Ceil(clipNorm*(clipNorm+float64(17*sigma))))
	}
	var remainders []int32
	for _, values := range r.roundedValues {
		r.valueStarts = append(r.valueStarts, r.appendBlock(values[:whole], boundValues(whole)))
		r.remainderStarts = append(r.remainderStarts, len(r.noisedValues)*whole+len(remainders))
		remainders = append(remainders, values[whole:]...)
	}
	r.appendBlock(remainders, boundValues(len(remainders)))
	appendKeyRows := func(values []int32) (start int) {
		start = len(r.entries)
		for row := range slices.Chunk(values, rowLength) {
			r.appendBlock(row, boundNorm(rowLength, 21.16))
		}
		return start
	}
	if r.commonStart = appendKeyRows(r.commonKey); r.hasCommonKey {
		start := appendKeyRows(slices.Concat(r.keys...))
		for slot, key := range r.keys {
			r.keyStarts = append(r.keyStarts, start+slot*len(key))
		}
	} else {
		r.keyStarts = mapValues(r.keys, appendKeyRows)
	}
	e1, errors := r.computeErrorTerms()
	r.uStart, r.e1Start = r.appendBlock(r.u, 3003), r.appendBlock(e1, boundNorm(headerDegree, r.getC1Variance()))
	r.rStart = len(r.entries)
	for row := range slices.Chunk(errors, rowLength) {
		r.appendBlock(row, boundNorm(rowLength, 5688.888888888889))
	}

	r.bitStart = len(r.entries)
	for index, b := range r.blocks {
		values := r.entries[b.start:b.end]
		r.blocks[index].slackBits = r.appendBits(b.bound-int(sumProducts(values, values)), b.bound)
	}
	margin := int(math.Ceil(8.5 * r.GetNoiseSigma()))
	for _, count := range r.noisedCounts {
		r.countBits = append(r.countBits, r.appendBits(int(count)+margin, r.GetClipNorm()+2*margin))
	}
	r.padRow()
	r.countStart, r.entries = len(r.entries), append(r.entries, mapValues(r.noisedCounts, toElement)...)
	limit := 1<<22 + r.projectionBound
	for _, value := range drawElements(keystream.New(r.randomness.Masks), r.candidateCount*projectionCount, uint64(2*limit)) {
		r.entries = append(r.entries, toElement(int(value)-limit))
	}
	r.padRow()
}

func drawElements(stream *keystream.Stream, count int, modulus uint64) (values []uint64) {
	for len(values) < count {
		if value := binary.LittleEndian.Uint64(stream.Next(8)) % (1 << bits.Len64(modulus-1)); value < modulus {
			values = append(values, value)
		}
	}
	return values
}

// lifter is the function lift for one modulus and level.
type lifter struct {
	modulus *big.Int
	level   int
}

func (l lifter) liftValue(scale int64, value *big.Int) uint64 {
	return l.liftScaled(big.NewInt(scale), value)
}

func (l lifter) liftScaled(scale, value *big.Int) uint64 {
	high, low := new(big.Int).DivMod(value, getPowerOfTwo(64), new(big.Int))
	sum := new(big.Int)
	for index, word := range []*big.Int{low, high} {
		fraction := new(big.Int).Lsh(scale, uint(25*l.level+128+64*index))
		fraction.Div(fraction, l.modulus).Mod(fraction, getPowerOfTwo(128))
		sum.Add(sum, fraction.Rsh(fraction.Mul(fraction, word), 64))
	}
	sum.Mod(sum, getPowerOfTwo(64)).Mul(sum, toBig(proofModulus)).Add(sum, getPowerOfTwo(63))
	return sum.Rsh(sum, 64).Uint64() % proofModulus
}

// newTerm returns lift(scale, 1) times one entry.
func (l lifter) newTerm(entry int, scale *big.Int) linearTerm {
	return linearTerm{entry, []uint64{l.liftScaled(scale, big.NewInt(1))}}
}

// liftProduct returns a function that gives coefficient k of lift(public) times the length entries
// from start on.
func (l lifter) liftProduct(public []*big.Int, start, length int) func(k int) linearTerm {
	reversed := mapValues(reduceValues(public, l.modulus), func(value *big.Int) uint64 { return l.liftValue(1, value) })
	slices.Reverse(reversed)
	extended := slices.Concat(reversed, mapValues(reversed, negateElement))
	return func(k int) linearTerm { return linearTerm{start, extended[len(public)-1-k:][:length]} }
}

func (r *referenceProof) buildResiduals() {
	header, one := r.GetHeaderScheme(), big.NewInt(1)
	addResidual := func(target uint64, terms ...linearTerm) { r.residuals = append(r.residuals, affineForm{terms, target}) }
	for _, equation := range []struct {
		public, left []*big.Int
		scale        int64
		errorStart   int
	}{
		{r.computeSample(r.a, []int32{1}, make([]int32, headerDegree)), r.c1, 16 << r.extraBits, r.e1Start},
		{r.b, r.mask[:canaryCount], 1, r.rStart},
	} {
		for level := range countLevels(header.ModulusBits) {
			l := lifter{r.q, level}
			getProduct := l.liftProduct(equation.public, r.uStart, headerDegree)
			for i, value := range equation.left {
				addResidual(l.liftValue(equation.scale, value), getProduct(i), l.newTerm(equation.errorStart+i, one))
			}
		}
	}
	for level := range countLevels(header.C0Bits + 8) {
		l := lifter{getPowerOfTwo(header.C0Bits + 8), level}
		getProduct := l.liftProduct(r.roundedKey, r.uStart, headerDegree)
		for index, value := range r.c0 {
			terms := []linearTerm{getProduct(canaryCount + index), l.newTerm(r.rStart+canaryCount+index, one)}
			scale := new(big.Int).Lsh(big.NewInt(r.getScale(index)), 8)
			switch offset := index - len(r.counts) - len(r.commonKey); {
			case index < len(r.counts):
				terms = append(terms, l.newTerm(r.countStart+index%len(r.keys), scale))
			case offset < 0:
				terms = append(terms, l.newTerm(r.commonStart+index-len(r.counts), scale))
			default:
				for k := offset % header.GetSlotLength(); k < len(r.keys[0]); k += header.GetSlotLength() {
					terms = append(terms, l.newTerm(r.keyStarts[offset/header.GetSlotLength()]+k, scale))
					scale.Mul(scale, big.NewInt(header.LaneRadix))
				}
			}
			addResidual(l.liftValue(256, value), terms...)
		}
	}
	r.buildBodyResiduals()
}

func (r *referenceProof) buildBodyResiduals() {
	l, whole := lifter{getPowerOfTwo(r.bodyBits), 0}, r.GetSpec().Dimension/rowLength*rowLength
	for slot, body := range r.body {
		var getProduct func(int) linearTerm
		for i, value := range body {
			if i%bodyDegree == 0 {
				getProduct = l.liftProduct(mapValues(r.bodyPolynomials[slot][i/bodyDegree], big.NewInt), 0, bodyDegree)
			}
			entry := r.valueStarts[slot] + i
			if i >= whole {
				entry = r.remainderStarts[slot] + i - whole
			}
			coefficients := getProduct(i % bodyDegree).coefficients
			terms := []linearTerm{{r.keyStarts[slot], coefficients[:keyLength]}}
			if r.hasCommonKey {
				strided := mapValues(slices.Collect(slices.Chunk(coefficients, slotKeyStride)), func(chunk []uint64) uint64 { return chunk[0] })
				terms = []linearTerm{{r.commonStart, coefficients[:keyLength]}, {r.keyStarts[slot], strided}}
			}
			r.residuals = append(r.residuals, affineForm{append(terms, l.newTerm(entry, big.NewInt(1))), l.liftValue(1<<r.droppedBits, value)})
		}
	}
}

func packElements(elements []uint64, width int) []byte {
	return packValues(mapValues(elements, toBig), width)
}

func hashNode(left, right []byte) []byte {
	digest := blake3.Sum256(slices.Concat(left, right))
	return digest[:24]
}

func (r *referenceProof) commitWitness() {
	stream, saltStream := keystream.New(r.randomness.Polynomials), keystream.New(r.randomness.Salts)
	r.rows = interpolateRows(r.entries)
	for k := range openingCount {
		for i, padding := range drawElements(stream, len(r.rows), proofModulus) {
			r.rows[i] = append(r.rows[i], padding)
			r.rows[i][k] = multiplyAdd(r.rows[i][k], padding, proofModulus-1)
		}
	}
	r.maskG = [2][]uint64{drawElements(stream, 545, proofModulus), drawElements(stream, 545, proofModulus)}
	r.maskF = append([]uint64{0}, drawElements(stream, 1088, proofModulus)...)
	r.maskF[0] = negateElement(multiplyAdd(r.maskF[512], 1, r.maskF[1024]))

	polynomials := slices.Concat(r.rows, r.maskG[:], [][]uint64{r.maskF})
	r.tree = make([][]byte, 2*columnCount) // node i has the children 2i and 2i + 1
	for j := range columnCount {
		powers := listPowers(raiseElement(psi, 2*(bits.Reverse64(uint64(j))>>51)+1), len(r.maskF))
		column := mapValues(polynomials, func(polynomial []uint64) uint64 { return sumProducts(polynomial, powers) })
		r.columns, r.salts = append(r.columns, column), append(r.salts, slices.Clone(saltStream.Next(16)))
		r.tree[columnCount+j] = hashNode(packElements(column, 64), r.salts[j])
	}
	for node := columnCount - 1; node >= 32; node-- {
		r.tree[node] = hashNode(r.tree[2*node], r.tree[2*node+1])
	}
	r.Commitment = wire.Hash("validity commitment", wire.Func(func(c *wire.Codec) { c.Fixed(slices.Concat(r.tree[32:64]...)) }))
}

func (r *referenceProof) expandSeed(label string, seed validity.Seed) *keystream.Stream {
	return keystream.New(wire.Hash(label, &r.Binding, &r.Commitment, &seed))
}

func getSelectorCoefficient(selector uint64, j int) uint64 {
	return toElement(int(selector>>j&1) - int(selector>>63))
}

func (r *referenceProof) getMaskIndex(j int) int {
	return r.countStart + len(r.noisedCounts) + r.candidates[j/groupLength]*projectionCount + j
}

func (r *referenceProof) computeProjections() {
	r.projected = slices.Concat(r.entries[:r.countStart], mapValues(r.residuals, func(a affineForm) uint64 { return a.evaluateEntries(r.entries) }))
	stream, projections := r.expandSeed("validity projections", r.ProjectionSeed), make([]uint64, projectionCount)
	for _, value := range r.projected {
		selector := binary.LittleEndian.Uint64(stream.Next(8))
		r.selectors = append(r.selectors, selector)
		for j := range projections {
			projections[j] = multiplyAdd(projections[j], value, getSelectorCoefficient(selector, j))
		}
	}
	r.z = make([]uint64, projectionCount)
	shiftValues := func(z []uint64) []uint64 {
		return mapValues(z, func(z uint64) uint64 { return multiplyAdd(z, 1, 1<<22) })
	}
	for group := range r.candidates {
		start, end := group*groupLength, min((group+1)*groupLength, projectionCount)
		for r.candidates[group] = range r.candidateCount {
			for j := start; j < end; j++ {
				r.z[j] = multiplyAdd(projections[j], 1, r.entries[r.getMaskIndex(j)])
			}
			if slices.Max(shiftValues(r.z[start:end])) < 1<<23 {
				break
			}
		}
	}
	r.Projections = validity.Projections(append([]byte{1, byte(r.candidates[0]), byte(r.candidates[1])}, packElements(shiftValues(r.z), 23)...))
}

// collectTerms sets alpha and linear, and returns beta.
func (r *referenceProof) collectTerms() (beta [2][]uint64) {
	stream := r.expandSeed("validity weights", r.WeightSeed)
	drawWeights := func(count int) []uint64 {
		r.weights = append(r.weights, drawElements(stream, count, proofModulus)...)
		return r.weights[len(r.weights)-count:]
	}
	gamma, nu, kappa, mu := drawWeights(projectionCount), drawWeights(len(r.blocks)), drawWeights(len(r.countBits)), drawWeights(1)[0]
	r.alpha, r.linear = make([]uint64, len(r.rows)), make([]uint64, len(r.entries))
	addTerms := func(weight uint64, terms ...linearTerm) {
		for _, term := range terms {
			addMultiple(r.linear[term.start:], term.coefficients, weight)
		}
	}
	for index, selector := range r.selectors {
		var omega uint64
		for j, weight := range gamma {
			omega = multiplyAdd(omega, weight, getSelectorCoefficient(selector, j))
		}
		if index < r.countStart {
			addTerms(omega, linearTerm{index, []uint64{1}})
		} else {
			addTerms(omega, r.residuals[index-r.countStart].terms...)
		}
	}
	for j, weight := range gamma {
		addTerms(weight, linearTerm{r.getMaskIndex(j), []uint64{1}})
	}
	for k, b := range r.blocks {
		addTerms(nu[k], b.slackBits)
		for entry := b.start; entry < b.end; entry++ {
			r.alpha[entry/rowLength] = nu[k]
		}
	}
	for slot, countBits := range r.countBits {
		addTerms(kappa[slot], countBits, linearTerm{r.countStart + slot, []uint64{proofModulus - 1}})
	}
	for entry := r.bitStart; entry < r.countStart; entry++ {
		addTerms(mu, linearTerm{entry, []uint64{proofModulus - 1}})
		r.alpha[entry/rowLength] = mu
	}
	return [2][]uint64{drawWeights(len(r.rows)), drawWeights(len(r.rows))}
}

func (r *referenceProof) computePolynomials() {
	beta := r.collectTerms()
	r.g, r.f, r.linearRows = [2][]uint64{slices.Clone(r.maskG[0]), slices.Clone(r.maskG[1])}, slices.Clone(r.maskF), interpolateRows(r.linear)
	for i, row := range r.rows {
		addMultiple(r.g[0], row, beta[0][i])
		addMultiple(r.g[1], row, beta[1][i])
		factor := slices.Concat(r.linearRows[i], make([]uint64, openingCount))
		addMultiple(factor, row, r.alpha[i])
		for k, coefficient := range factor {
			addMultiple(r.f[k:], row, coefficient)
		}
	}
	r.polynomials = packElements(slices.Concat(r.g[0], r.g[1], r.f), 50)
	r.PolynomialHash = sha256.Sum256(r.polynomials)
}

func (r *referenceProof) drawColumns() (columns []int) {
	stream := r.expandSeed("validity columns", r.ColumnSeed)
	for stratum, offset := range drawElements(stream, 32, 256) {
		columns = append(columns, 256*stratum+int(offset))
	}
	return append(columns, int(drawElements(stream, 1, columnCount)[0]))
}

func (r *referenceProof) openColumns() {
	r.openedColumns, r.proof = r.drawColumns(), append([]byte{1}, r.polynomials...)
	for _, j := range r.openedColumns {
		r.proof = slices.Concat(r.proof, packElements(r.columns[j], 50), r.salts[j])
		for level := range 8 {
			r.proof = append(r.proof, r.tree[(columnCount+j)>>level^1]...)
		}
	}
}
