package profiles

import "math"

// vector has one value per regressor.
type vector [regressorCount]float64

// matrix is a list of rows. A symmetric one has only its lower triangle.
type matrix [regressorCount]vector

func newConstantVector(value float64) (v vector) {
	for index := range v {
		v[index] = value
	}
	return v
}

func newIdentityMatrix() (m matrix) {
	for index := range m {
		m[index][index] = 1
	}
	return m
}

func (v *vector) computeDot(other *vector) (sum float64) {
	for index := range v {
		sum += v[index] * other[index]
	}
	return sum
}

func (v *vector) addScaled(other *vector, factor float64) {
	for index := range v {
		v[index] += factor * other[index]
	}
}

func (m *matrix) addOuterProduct(v *vector, weight float64) {
	for row := range m {
		scaled := weight * v[row]
		for column := range row + 1 {
			m[row][column] += scaled * v[column]
		}
	}
}

func (m *matrix) addScaled(other *matrix, factor float64) {
	for row := range m {
		m[row].addScaled(&other[row], factor)
	}
}

func (m *matrix) multiplyVector(v *vector) (product vector) {
	for row := range m {
		product[row] = m[row].computeDot(v)
	}
	return product
}

// factorize replaces m by the Cholesky factor L of m plus the diagonal matrix of penalties.
func (m *matrix) factorize(penalties *vector) {
	for row := range m {
		for column := range row + 1 {
			sum := m[row][column]
			for index := range column {
				sum -= m[row][index] * m[column][index]
			}
			if column == row {
				m[row][row] = math.Sqrt(sum + penalties[row])
			} else {
				m[row][column] = sum / m[column][column]
			}
		}
	}
}

// solve replaces v by the solution x of L*transpose(L)*x = v.
func (m *matrix) solve(v *vector) {
	m.solveLower(v)
	m.solveUpper(v)
}

// solveLower replaces v by the solution x of L*x = v.
func (m *matrix) solveLower(v *vector) {
	for row := range v {
		for column := range row {
			v[row] -= m[row][column] * v[column]
		}
		v[row] /= m[row][row]
	}
}

// solveUpper replaces v by the solution x of transpose(L)*x = v.
func (m *matrix) solveUpper(v *vector) {
	for row := len(v) - 1; row >= 0; row-- {
		for column := row + 1; column < len(v); column++ {
			v[row] -= m[column][row] * v[column]
		}
		v[row] /= m[row][row]
	}
}
