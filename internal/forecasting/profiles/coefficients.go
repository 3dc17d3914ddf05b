package profiles

import "math"

// An upload has a fixed norm and the same noise in every direction, so it scales down the directions in which homes differ most.
// Above all they differ in their size, and then in their mean day.
const (
	// responseScale multiplies the coefficients of all regressors but the constant.
	responseScale = 1.5
	// sizeScale multiplies a deviation's component along the group's profile. Large homes are then rarely clipped, which would bias the mean.
	sizeScale = 0.5
)

// coefficients is a profile: the weight of each regressor in each hour, in kWh.
type coefficients [hourCount]vector

func (c *coefficients) computeDot(other *coefficients) (sum float64) {
	for hour := range c {
		sum += c[hour].computeDot(&other[hour])
	}
	return sum
}

func (c *coefficients) computeNorm() float64 { return math.Sqrt(c.computeDot(c)) }

// computeDailyResponseNorms returns the standard deviations that the weather with the season, and the weekday, give a day's kWh.
func (c *coefficients) computeDailyResponseNorms() (weatherNorm, weekdayNorm float64) {
	var sum vector
	for hour := range c {
		sum.addScaled(&c[hour], 1)
	}
	weekdayNorm = math.Hypot(sum[weekendIndex], sum[sundayIndex])
	sum[0], sum[weekendIndex], sum[sundayIndex] = 0, 0, 0
	return math.Sqrt(sum.computeDot(&sum)), weekdayNorm
}

func (c *coefficients) addScaled(other *coefficients, factor float64) {
	for hour := range c {
		c[hour].addScaled(&other[hour], factor)
	}
}

// scaleResponses multiplies the coefficients of all regressors but the constant.
func (c *coefficients) scaleResponses(factor float64) {
	for hour := range c {
		for column := 1; column < regressorCount; column++ {
			c[hour][column] *= factor
		}
	}
}

// scaleComponent multiplies the component along direction, unless that is zero.
func (c *coefficients) scaleComponent(direction *coefficients, factor float64) {
	if squaredNorm := direction.computeDot(direction); squaredNorm > 0 {
		c.addScaled(direction, (factor-1)*c.computeDot(direction)/squaredNorm)
	}
}
