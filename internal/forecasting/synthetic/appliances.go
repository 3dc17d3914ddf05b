package synthetic

// addConstantPower adds a run at powerKW that starts at startHour and delivers energyKWh. Only the
// part within the day is added; a negative startHour lies in the previous day.
func addConstantPower(load *hourly, startHour, powerKW, energyKWh float32) {
	endHour := startHour + energyKWh/powerKW
	for hour := max(0, int(startHour)); hour < hoursPerDay && float32(hour) < endHour; hour++ {
		load[hour] += powerKW * (min(endHour, float32(hour+1)) - max(startHour, float32(hour)))
	}
}

// heatPump heats rooms in proportion to the temperature deficit, and a water tank once a day.
type heatPump struct {
	lossKWPerC, balanceC float32
	schedule             hourly // thermostat factor
	waterHour, waterKWh  float32
}

func newHeatPump(random *stream) *heatPump {
	p := &heatPump{
		lossKWPerC: random.drawLogNormal(0.19, 0.35),
		balanceC:   random.drawNormal(15, 1.3),
		waterHour:  random.drawUniform(1, 15),
		waterKWh:   random.drawUniform(1, 3),
	}
	setback, startHour, endHour := random.drawUniform(0.45, 1), 4+random.drawIndex(4), 21+random.drawIndex(3)
	for hour := range p.schedule {
		switch {
		case hour < startHour || hour >= endHour:
			p.schedule[hour] = setback
		case hour < startHour+2:
			p.schedule[hour] = 2 - setback
		default:
			p.schedule[hour] = 1
		}
	}
	return p
}

func (p *heatPump) addLoad(load *hourly, random stream, day *calendarDay, isOccupied bool) {
	lossKWPerC, balanceC := p.lossKWPerC*random.drawNormal(1, 0.1), p.balanceC
	if isOccupied {
		addConstantPower(load, p.waterHour+random.drawUniform(-1, 1), 1.5, p.waterKWh*random.drawUniform(0.6, 1.4))
	} else {
		balanceC -= 5
	}
	for hour := range load {
		if deficitC := balanceC - day.envelopeC[hour]; deficitC > 0 {
			load[hour] += lossKWPerC * deficitC * p.schedule[hour] * day.inverseCOP[hour] * narrowFactors[random.drawBits()%quantileCount]
		}
	}
}

// storageHeater charges bricks and a water tank at full power during a seven-hour night tariff.
type storageHeater struct {
	startHour, powerKW, kWhPerC, balanceC, waterKWh float32
}

func newStorageHeater(random *stream) *storageHeater {
	powerKW := random.drawLogNormal(5, 0.3)
	return &storageHeater{
		startHour: float32(random.drawIndex(4)) / 2,
		powerKW:   powerKW,
		kWhPerC:   powerKW * random.drawUniform(0.3, 0.55),
		balanceC:  random.drawNormal(14.5, 1.3),
		waterKWh:  random.drawUniform(2, 5),
	}
}

func (s *storageHeater) addLoad(load *hourly, random stream, day *calendarDay, isOccupied bool) {
	const tariffHours = 7
	energyKWh := s.kWhPerC * max(0, s.balanceC-day.envelopeC[3]-1.5) * random.drawNormal(1, 0.15)
	if isOccupied {
		addConstantPower(load, s.startHour, 2.8, s.waterKWh*random.drawUniform(0.6, 1.4))
	} else {
		energyKWh *= 0.4
	}
	addConstantPower(load, s.startHour, s.powerKW, min(energyKWh, tariffHours*s.powerKW))
}

// vehicle charges on some days, either on arrival or from a timer.
type vehicle struct {
	powerKW, probability, medianKWh, startHour, startSigma float32
}

func newVehicle(random *stream) *vehicle {
	v := &vehicle{
		powerKW:     [...]float32{2.3, 3.6, 7.2, 7.2, 11}[random.drawIndex(5)],
		probability: random.drawUniform(0.25, 0.8),
		startHour:   random.drawNormal(18.5, 1.2),
		startSigma:  random.drawUniform(0.7, 2),
	}
	v.medianKWh = random.drawLogNormal(6, 0.35) / v.probability
	if random.drawBool(0.45) {
		v.startHour, v.startSigma = 22+float32(random.drawIndex(8))/2, 0
	}
	return v
}

// addSession adds the session, if any, that random describes. dayOffset is 0 for a session of this
// day and -1 for one of the previous day, which may run past midnight.
func (v *vehicle) addSession(load *hourly, random stream, dayOffset int) {
	if random.drawBool(v.probability) {
		startHour := random.drawNormal(v.startHour, v.startSigma) + float32(dayOffset*hoursPerDay)
		addConstantPower(load, startHour, v.powerKW, min(60, v.medianKWh*wideFactors[random.drawIndex(quantileCount)]))
	}
}

// solarArray generates in proportion to the irradiance, weighted toward the side that the roof faces.
type solarArray struct {
	yieldKW hourly // at 1 kW/m2
}

func newSolarArray(random *stream) *solarArray {
	var s solarArray
	peakKW, westwardSlope := random.drawLogNormal(3.6, 0.35), random.drawUniform(-0.08, 0.08)
	for hour := range s.yieldKW {
		s.yieldKW[hour] = peakKW * (1 + westwardSlope*(float32(hour)-11.5))
	}
	return &s
}

func (s *solarArray) addLoad(load *hourly, random stream, day *calendarDay) {
	localFactor := random.drawNormal(1, 0.08)
	for hour := range load {
		if irradiance := day.irradiance[hour]; irradiance > 0 {
			load[hour] -= s.yieldKW[hour] * irradiance * localFactor * narrowFactors[random.drawBits()%quantileCount]
		}
	}
}

// battery stores surplus generation and covers later load.
type battery struct {
	capacityKWh, powerKW float32
}

func newBattery(random *stream) *battery {
	return &battery{capacityKWh: random.drawUniform(4, 12), powerKW: random.drawUniform(2.5, 5)}
}

// dispatch replaces load with what the meter sees when the day starts with chargeKWh stored. It
// returns the charge for the next day as if this one had started empty, so that a day depends on one
// earlier day and not on the whole history.
func (b *battery) dispatch(load *hourly, chargeKWh float32) (nextChargeKWh float32) {
	// The controller lags, so a small part of every flow still crosses the meter.
	const coveredFraction = 0.95
	for hour, kWh := range load {
		demandKWh := clamp(coveredFraction*kWh, -b.powerKW, b.powerKW)
		remainingKWh := clamp(chargeKWh-demandKWh, 0, b.capacityKWh)
		load[hour] -= chargeKWh - remainingKWh
		chargeKWh = remainingKWh
		nextChargeKWh = clamp(nextChargeKWh-demandKWh, 0, b.capacityKWh)
	}
	return nextChargeKWh
}

// clamp uses comparisons because the built-in min and max also order NaN and signed zeros, which
// makes them several times slower on floats.
func clamp(value, low, high float32) float32 {
	if value < low {
		return low
	}
	if value > high {
		return high
	}
	return value
}
