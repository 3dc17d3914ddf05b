package validitytest

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestTurnVectorKeepsTheNormAndFollowsTheDirection(t *testing.T) {
	checkTurnVector(t, 1, 0.995)
	checkTurnVector(t, 16, 0.93)
}

func checkTurnVector(t *testing.T, step, minFraction float64) {
	t.Helper()
	const norm = 876
	values, direction, random := make([]int32, 4096), make([]float32, 4096), rand.New(rand.NewPCG(1, 1))
	for index := range direction {
		direction[index] = float32(random.NormFloat64())
	}
	values[0] = norm
	turnVector(values, direction, step)
	var valueSquares, directionSquares, product float64
	for index, value := range values {
		if (int(value)-norm*(1-min(index, 1)))%int(step) != 0 {
			t.Fatalf("value %d is %d, expected a change by a multiple of %g", index, value, step)
		}
		valueSquares += float64(value) * float64(value)
		directionSquares += float64(direction[index]) * float64(direction[index])
		product += float64(value) * float64(direction[index])
	}
	if component := product / math.Sqrt(directionSquares); valueSquares > norm*norm || component < minFraction*norm {
		t.Errorf("the norm is %.1f and the component in the direction is %.1f, expected %d", math.Sqrt(valueSquares), component, norm)
	}
}
