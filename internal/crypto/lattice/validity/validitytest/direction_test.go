package validitytest

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestTurnVectorKeepsTheNormAndFollowsTheDirection(t *testing.T) {
	const norm = 876
	values, direction, random := make([]int32, 4096), make([]float32, 4096), rand.New(rand.NewPCG(1, 1))
	for index := range direction {
		direction[index] = float32(random.NormFloat64())
	}
	values[0] = norm
	turnVector(values, direction)
	var valueSquares, directionSquares, product float64
	for index, value := range values {
		valueSquares += float64(value) * float64(value)
		directionSquares += float64(direction[index]) * float64(direction[index])
		product += float64(value) * float64(direction[index])
	}
	if component := product / math.Sqrt(directionSquares); valueSquares > norm*norm || component < 0.995*norm {
		t.Errorf("the norm is %.1f and the component in the direction is %.1f, expected %d", math.Sqrt(valueSquares), component, norm)
	}
}
