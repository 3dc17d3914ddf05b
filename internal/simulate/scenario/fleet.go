package scenario

import (
	"math"

	"blindcohort/internal/forecasting/synthetic"
)

// shareTolerance admits shares that were rounded to three decimals.
const shareTolerance = 0.005

// defaultGroups is the fleet of a scenario without groups, largest first.
var defaultGroups = []Group{
	{Profile: synthetic.Standard, Share: 0.36},
	{Profile: synthetic.HeatPump, Share: 0.21},
	{Profile: synthetic.RooftopSolar, Share: 0.17},
	{Profile: synthetic.ElectricVehicle, Share: 0.12},
	{Profile: synthetic.StorageHeater, Share: 0.075},
	{Profile: synthetic.NightShift, Share: 0.042},
	{Profile: synthetic.SolarBattery, Share: 0.02},
	{Profile: synthetic.HolidayHome, Share: 0.003},
}

var profileType = newEnumType(listProfiles()...)

func listProfiles() []synthetic.Profile {
	profiles := make([]synthetic.Profile, synthetic.ProfileCount)
	for index := range profiles {
		profiles[index] = synthetic.Profile(index)
	}
	return profiles
}

func (s *Scenario) readChurn(t *table) {
	transitionCount := max(s.RoundCount-1, 1)
	s.Churn = Churn{
		TurnoverFraction:  readValue(t, "turnover_fraction", fractionType, 0),
		DropoutFraction:   readValue(t, "dropout_fraction", fractionType, 0),
		HasSilentDropouts: readValue(t, "silent_dropouts", booleanType, false),
		RebootFraction:    readValue(t, "reboot_fraction", fractionType, 0),
		JoinCount:         readValue(t, "join_count", newIntegerType(0, (maxMeterCount-s.EnrolledCount)/transitionCount), 0),
		LeaveCount:        readValue(t, "leave_count", newIntegerType(0, s.EnrolledCount), 0),
	}
}

func (s *Scenario) checkOnlineCount(root *table) {
	enrolledCount, sessionCount := s.EnrolledCount, 0
	for round := 1; round <= s.RoundCount; round++ {
		onlineCount := s.OnlineCount.GetValue(round)
		if onlineCount > enrolledCount {
			root.rejectKey("online_count", "%d exceeds the %d meters enrolled in round %d", onlineCount, enrolledCount, round)
			return
		}
		if sessionCount += onlineCount; sessionCount > maxSessionCount {
			root.rejectKey("online_count", "the sum over round_count = %d rounds exceeds the limit of %d", s.RoundCount, maxSessionCount)
			return
		}
		enrolledCount += s.Churn.JoinCount - s.Churn.LeaveCount
	}
}

func (s *Scenario) readGroups(root *table) {
	tables := root.readTables("groups")
	if len(tables) == 0 {
		s.setDefaultGroups()
		return
	}
	shareSum := 0.0
	for _, t := range tables {
		t.requireKeys("profile", "share")
		group := Group{
			Profile:     readValue(t, "profile", profileType, synthetic.Standard),
			Share:       readValue(t, "share", fractionType, 0),
			IDRange:     readValue(t, "id_range", newIDRangeType(s.EnrolledCount), AllIDs),
			OnlineCount: readPerRound(t, "online_count", newIntegerType(0, maxMeterCount), s.RoundCount),
		}
		if index := s.FindGroup(group.Profile); index >= 0 {
			t.rejectKey("profile", "groups[%d] has the same profile", index)
		}
		if memberCount := int(group.Share * float64(s.EnrolledCount)); memberCount > group.IDRange.End-group.IDRange.Start {
			t.rejectKey("id_range", "too small for the %d members that share = %g gives", memberCount, group.Share)
		}
		shareSum += group.Share
		s.Groups = append(s.Groups, group)
	}
	checkShareSum(root, "groups", shareSum)
}

// setDefaultGroups keeps as many of the default groups as there are slots.
func (s *Scenario) setDefaultGroups() {
	groups, shareSum := defaultGroups[:min(len(defaultGroups), s.SlotCount)], 0.0
	for _, group := range groups {
		shareSum += group.Share
	}
	for _, group := range groups {
		s.Groups = append(s.Groups, Group{Profile: group.Profile, Share: group.Share / shareSum, IDRange: AllIDs})
	}
}

func checkShareSum(root *table, key string, shareSum float64) {
	if math.Abs(shareSum-1) > shareTolerance {
		root.rejectKey(key, "the sum of share is %.6g; expected 1", shareSum)
	}
}

// readDrifts also appends an initially empty group for each new to_profile.
func (s *Scenario) readDrifts(root *table) {
	tables := root.readTables("drift")
	for _, t := range tables {
		t.requireKeys("fraction", "from_profile", "to_profile")
		rounds := readValue(t, "round_range", newRoundRangeType(s.RoundCount), []int{1, s.RoundCount})
		drift := Drift{
			Fraction:    readValue(t, "fraction", fractionType, 0),
			FromProfile: readValue(t, "from_profile", profileType, synthetic.Standard),
			ToProfile:   readValue(t, "to_profile", profileType, synthetic.Standard),
			FirstRound:  rounds[0],
			LastRound:   rounds[1],
		}
		if drift.FromProfile == drift.ToProfile {
			t.rejectKey("to_profile", "equals from_profile")
		}
		if s.FindGroup(drift.ToProfile) < 0 {
			s.Groups = append(s.Groups, Group{Profile: drift.ToProfile, IDRange: AllIDs})
		}
		s.Drifts = append(s.Drifts, drift)
	}
	for index, drift := range s.Drifts {
		if s.FindGroup(drift.FromProfile) < 0 {
			tables[index].rejectKey("from_profile", "no group has this profile")
		}
	}
}

func (s *Scenario) checkGroups(root *table) {
	if s.Assignment == AssignmentFixed && len(s.Groups) > s.SlotCount {
		root.rejectKey("slot_count", `assignment = "fixed" requires a slot for each of the %d groups`, len(s.Groups))
	}
	for round := 1; round <= s.RoundCount && root.document.err == nil; round++ {
		exactCount, allExact := 0, true
		for _, group := range s.Groups {
			exactCount += group.OnlineCount.GetValue(round)
			allExact = allExact && group.OnlineCount.IsSet()
		}
		if onlineCount := s.OnlineCount.GetValue(round); exactCount > onlineCount || allExact && exactCount < onlineCount {
			root.rejectKey("online_count", "the groups' online_count values sum to %d in round %d", exactCount, round)
		}
	}
}

func (s *Scenario) readLinks(root *table) {
	tables := root.readTables("links")
	if len(tables) == 0 {
		s.Links = []Link{{Technology: "unlimited", Share: 1, CPUSlowdown: 1}}
		return
	}
	shareSum := 0.0
	for _, t := range tables {
		if len(tables) > 1 {
			t.requireKeys("share")
		}
		if t.hasKey("meters_per_segment") || t.hasKey("segment_kbit_s") {
			t.requireKeys("meters_per_segment", "segment_kbit_s")
		}
		link := Link{
			Technology:         readValue(t, "technology", stringType, t.path),
			Share:              readValue(t, "share", fractionType, 1),
			UplinkKbitPerS:     readValue(t, "uplink_kbit_s", rateType, 0),
			DownlinkKbitPerS:   readValue(t, "downlink_kbit_s", rateType, 0),
			RateSigma:          readValue(t, "rate_sigma", newNumberType(0, 5), 0),
			RTT:                readValue(t, "rtt_ms", millisecondsType, 0),
			ResetProbability:   readValue(t, "reset_probability", fractionType, 0),
			MetersPerSegment:   readValue(t, "meters_per_segment", newIntegerType(1, maxMeterCount), 0),
			SegmentKbitPerS:    readValue(t, "segment_kbit_s", rateType, 0),
			CPUSlowdown:        readValue(t, "cpu_slowdown", newNumberType(1, 1e6), 1),
			MinReceiptFraction: readPerRound(t, "min_receipt_fraction", fractionType, s.RoundCount),
		}
		shareSum += link.Share
		s.Links = append(s.Links, link)
	}
	checkShareSum(root, "links", shareSum)
}
