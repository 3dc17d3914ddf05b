package synthetic

import (
	"math"
	"time"
)

const (
	// levelPeriodDays is the distance between the random values that a home's level interpolates.
	levelPeriodDays = 10
	// tripPeriodDays is the length of the blocks of days in each of which at most one trip starts.
	tripPeriodDays = 14
)

// routine is the part of a home's load that its occupants cause: standby, lighting, cooking, laundry.
type routine struct {
	random     stream
	standbyKW  float32
	activityKW float32
	// eventKWh and eventRate are the mean size of a run of a large appliance, and its probability in
	// an hour of activity 1.
	eventKWh, eventRate float32
	// irregularity is the probability that a day's schedule is shifted by an hour, and twice the
	// probability that it follows the other day type.
	irregularity    float32
	lightingShare   float32
	levelSigma      float32
	tripProbability float32
	isHolidayHome   bool
	workdays        uint8 // bit i is set if time.Weekday(i) is a workday
	workday, dayOff hourly
}

// peak is a Gaussian bump of activity on the 24-hour circle.
type peak struct{ hour, width, height float32 }

var (
	commuterPeaks   = []peak{{7, 0.9, 1.3}, {13, 3.5, 0.15}, {18.5, 1.3, 1.9}, {21, 1.6, 1.5}}
	daytimePeaks    = []peak{{8, 1.3, 1.0}, {12.5, 2.4, 1.1}, {18, 1.5, 1.6}, {21, 1.6, 1.1}}
	nightShiftPeaks = []peak{{6.8, 1.0, 1.4}, {15.5, 1.8, 1.4}, {19.5, 1.1, 1.8}, {1, 2.5, 0.2}}
	dayOffPeaks     = []peak{{9.5, 1.4, 1.2}, {13, 2.4, 1.1}, {18.5, 1.6, 1.6}, {21.5, 1.7, 1.2}}
)

// newRoutine draws the same values for every profile, so a home that changes its profile keeps its size.
func newRoutine(home stream, profile Profile) routine {
	random := home.derive(domainRoutine, 0)
	sizeKW := random.drawLogNormal(0.36, 0.45)
	r := routine{
		random:          home,
		standbyKW:       sizeKW * random.drawUniform(0.2, 0.5),
		activityKW:      sizeKW * random.drawUniform(0.45, 0.75),
		eventKWh:        random.drawUniform(0.6, 1.4),
		eventRate:       min(0.25, sizeKW*random.drawUniform(0.1, 0.3)),
		irregularity:    random.drawUniform(0.1, 0.6),
		lightingShare:   random.drawUniform(0.15, 0.55),
		levelSigma:      random.drawUniform(0.06, 0.22),
		tripProbability: random.drawUniform(0.02, 0.3),
		isHolidayHome:   profile == HolidayHome,
		workdays:        0b0111110,
	}
	workdayPeaks := daytimePeaks
	if random.drawBool(0.58) {
		workdayPeaks = commuterPeaks
	}
	offsetHours, rotation := random.drawNormal(0, 0.9), random.drawIndex(7)
	dayOffOffsetHours := offsetHours
	if profile == NightShift {
		workdayPeaks = nightShiftPeaks
		r.workdays = r.workdays<<rotation | r.workdays>>(7-rotation)
		dayOffOffsetHours += 3.5
	}
	r.workday = drawActivity(&random, workdayPeaks, offsetHours)
	r.dayOff = drawActivity(&random, dayOffPeaks, dayOffOffsetHours)
	return r
}

// drawActivity varies the time, width and height of each peak and returns their sum by hour.
func drawActivity(random *stream, peaks []peak, offsetHours float32) (activity hourly) {
	for _, p := range peaks {
		center := random.drawNormal(p.hour+offsetHours, 0.6)
		width, height := p.width*random.drawUniform(0.75, 1.3), random.drawLogNormal(p.height, 0.35)
		for hour := range activity {
			distance := float64(float32(hour) + 0.5 - center)
			distance = (distance - hoursPerDay*math.Round(distance/hoursPerDay)) / float64(width)
			activity[hour] += height * float32(math.Exp(-distance*distance/2))
		}
	}
	return activity
}

// isOccupied reports whether anyone is at home on the day.
func (r *routine) isOccupied(day *calendarDay) bool {
	if !r.isHolidayHome {
		return !r.isOnTrip(day.index, r.tripProbability)
	}
	// The owners' trips lead to a holiday home. They also spend some weekends there, more in summer.
	if r.isOnTrip(day.index, 0.25+r.tripProbability) {
		return true
	}
	random := r.random.derive(domainAbsence, -2-day.week)
	return (day.weekday == time.Saturday || day.weekday == time.Sunday) && random.drawBool(0.45+0.3*day.seasonalFactor)
}

// isOnTrip reports whether a trip of 2 to 14 days, mostly short, covers dayIndex.
func (r *routine) isOnTrip(dayIndex int, probability float32) bool {
	for block := dayIndex/tripPeriodDays - 1; block <= dayIndex/tripPeriodDays; block++ {
		random := r.random.derive(domainAbsence, block)
		if !random.drawBool(probability) {
			continue
		}
		start, fraction := block*tripPeriodDays+random.drawIndex(tripPeriodDays), random.drawUniform(0, 1)
		if dayIndex >= start && dayIndex < start+2+int(fraction*fraction*(tripPeriodDays-1)) {
			return true
		}
	}
	return false
}

// computeLevel returns a factor near 1 that changes slowly from day to day.
func (r *routine) computeLevel(dayIndex int) float32 {
	before := r.random.derive(domainLevel, dayIndex/levelPeriodDays)
	after := r.random.derive(domainLevel, dayIndex/levelPeriodDays+1)
	weight := float32(dayIndex%levelPeriodDays) / levelPeriodDays
	return (1-weight)*before.drawNormal(1, r.levelSigma) + weight*after.drawNormal(1, r.levelSigma)
}

// setLoad overwrites load with the day's household load.
func (r *routine) setLoad(load *hourly, day *calendarDay, isOccupied bool) {
	random := r.random.derive(domainLoad, day.index)
	level := r.computeLevel(day.index)
	standbyKW := r.standbyKW * (1 + level) / 2
	if r.isHolidayHome && !isOccupied {
		standbyKW *= 0.4
	}
	activity := &r.dayOff
	if isWorkday := r.workdays>>day.weekday&1 == 1; isWorkday != random.drawBool(r.irregularity/2) && !r.isHolidayHome {
		activity = &r.workday
	}
	source := 0
	if random.drawBool(r.irregularity) {
		source = 1 + (hoursPerDay-2)*random.drawIndex(2)
	}
	level *= narrowFactors[random.drawIndex(quantileCount)]
	if !isOccupied {
		level = 0
	}
	previousFactor := float32(1)
	for hour := range load {
		bits := random.drawBits()
		intensity := level * activity[source]
		if source++; source == hoursPerDay {
			source = 0
		}
		// Activity persists, so part of each hour's factor comes from the hour before.
		factor := 0.7*wideFactors[bits%quantileCount] + 0.3*previousFactor
		previousFactor = factor
		kWh := standbyKW*narrowFactors[bits>>10%quantileCount] +
			r.activityKW*intensity*factor*(1+r.lightingShare*(day.darkness[hour]-0.5))
		if float32(int32(bits>>48)) < intensity*r.eventRate*(1<<16) {
			kWh += r.eventKWh * wideFactors[bits>>20%quantileCount]
		}
		load[hour] = kWh
	}
}
