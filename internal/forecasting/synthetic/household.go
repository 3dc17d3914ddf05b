package synthetic

// crossoverProbability is the probability that a home has a heat pump, a solar array or a vehicle that
// its profile does not name, so that the groups overlap as real ones do.
const crossoverProbability = 0.03

// household is the load model of one home under one profile. Absent appliances are nil.
type household struct {
	random        stream
	routine       routine
	heatPump      *heatPump
	storageHeater *storageHeater
	vehicle       *vehicle
	solarArray    *solarArray
	battery       *battery
}

func newHousehold(random stream, profile Profile) *household {
	h := &household{random: random, routine: newRoutine(random, profile)}
	// Each appliance has its own stream, so adding one leaves the others unchanged.
	deriveStream := func(owner Profile) *stream {
		s := random.derive(domainAppliances, int(owner))
		return &s
	}
	if s := deriveStream(HeatPump); s.drawBool(crossoverProbability) && profile != StorageHeater || profile == HeatPump {
		h.heatPump = newHeatPump(s)
	}
	if s := deriveStream(ElectricVehicle); s.drawBool(crossoverProbability) || profile == ElectricVehicle {
		h.vehicle = newVehicle(s)
	}
	if s := deriveStream(RooftopSolar); s.drawBool(crossoverProbability) || profile == RooftopSolar || profile == SolarBattery {
		h.solarArray = newSolarArray(s)
	}
	if profile == StorageHeater {
		h.storageHeater = newStorageHeater(deriveStream(StorageHeater))
	}
	if profile == SolarBattery {
		h.battery = newBattery(deriveStream(SolarBattery))
	}
	return h
}

// fillDays writes the metered load of days[1:] to kWh. days[0] is the day before, which determines
// the battery's charge and the vehicle's overnight session.
func (h *household) fillDays(kWh []float32, days []calendarDay) {
	var chargeKWh float32
	var wasOccupied bool
	var dayBefore hourly
	for i := range days {
		day, load := &days[i], &dayBefore
		if i > 0 {
			load = (*hourly)(kWh[(i-1)*hoursPerDay:])
		}
		isOccupied := h.routine.isOccupied(day)
		h.routine.setLoad(load, day, isOccupied)
		if h.heatPump != nil {
			h.heatPump.addLoad(load, h.random.derive(domainHeating, day.index), day, isOccupied)
		}
		if h.storageHeater != nil {
			h.storageHeater.addLoad(load, h.random.derive(domainHeating, day.index), day, isOccupied)
		}
		if h.solarArray != nil {
			h.solarArray.addLoad(load, h.random.derive(domainCloud, day.index), day)
		}
		if h.battery != nil {
			chargeKWh = h.battery.dispatch(load, chargeKWh)
		}
		// The charger is wired ahead of the battery, which therefore never discharges into the vehicle.
		if h.vehicle != nil && wasOccupied {
			h.vehicle.addSession(load, h.random.derive(domainCharging, day.index-1), -1)
		}
		if h.vehicle != nil && isOccupied {
			h.vehicle.addSession(load, h.random.derive(domainCharging, day.index), 0)
		}
		wasOccupied = isOccupied
	}
}
