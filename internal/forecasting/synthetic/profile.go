package synthetic

import "fmt"

// Profile is a home's true group: its main appliance or its routine.
type Profile uint8

// The profiles. Their values are the indexes 0 to ProfileCount-1.
const (
	Standard Profile = iota
	HeatPump
	RooftopSolar
	ElectricVehicle
	NightShift
	StorageHeater
	SolarBattery
	HolidayHome

	// ProfileCount is the number of profiles.
	ProfileCount = 8
)

var profileNames = [ProfileCount]string{
	"standard", "heat_pump", "rooftop_solar", "electric_vehicle",
	"night_shift", "storage_heater", "solar_battery", "holiday_home",
}

// defaultShares is the fraction of homes with each profile in a fleet that no scenario describes.
var defaultShares = [ProfileCount]float32{0.36, 0.21, 0.17, 0.12, 0.042, 0.075, 0.02, 0.003}

// String returns the name that scenarios use, such as "heat_pump".
func (p Profile) String() string {
	if p >= ProfileCount {
		return fmt.Sprintf("Profile(%d)", p)
	}
	return profileNames[p]
}

// DrawProfile returns the profile of meterID in a fleet with the shares of the reference scenario.
func (f *Fleet) DrawProfile(meterID uint32) Profile {
	random := newStream(f.seed, meterID).derive(domainProfile, 0)
	remainder := random.drawUniform(0, 1)
	for profile, share := range defaultShares {
		if remainder -= share; remainder < 0 {
			return Profile(profile)
		}
	}
	return Standard
}
