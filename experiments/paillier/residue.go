package paillier

import "math/big"

// residue is low + high*n modulo n^2, with both digits in [0, n). In this form a product needs
// three multiplications and two divisions of half the size of n^2.
type residue struct{ low, high big.Int }

// multiplier has the scratch space for products of residues.
type multiplier struct {
	n                       *big.Int
	lowProduct, highProduct big.Int
	scratch                 big.Int
}

// multiply sets result to a*b. The arguments may alias.
func (m *multiplier) multiply(result, a, b *residue) {
	m.lowProduct.Mul(&a.low, &b.low)
	m.highProduct.Mul(&a.low, &b.high)
	m.highProduct.Add(&m.highProduct, m.scratch.Mul(&a.high, &b.low))
	m.scratch.QuoRem(&m.lowProduct, m.n, &result.low)
	m.highProduct.Add(&m.highProduct, &m.scratch)
	m.scratch.QuoRem(&m.highProduct, m.n, &result.high)
}

func (r *residue) toInteger(n *big.Int) *big.Int {
	value := new(big.Int).Mul(&r.high, n)
	return value.Add(value, &r.low)
}
