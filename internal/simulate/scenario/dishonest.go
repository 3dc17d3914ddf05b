package scenario

const (
	// maxBadDealerCount is the number of dishonest key holders that a committee tolerates.
	maxBadDealerCount = 19
	maxFactor         = 1e6
)

// Behavior is the one change that a dishonest meter makes to the client.
type Behavior string

// The values of the behavior key.
const (
	BehaviorGarbage       Behavior = "garbage"        // signs a ciphertext with a random body
	BehaviorBitFlip       Behavior = "bit_flip"       // flips a high bit of its encrypted keys
	BehaviorScaledUpdate  Behavior = "scaled_update"  // adds Factor clip norms to every slot
	BehaviorInflatedCount Behavior = "inflated_count" // adds Factor meters to every count
	BehaviorAtBound       Behavior = "at_bound"       // sends a valid upload with every count and norm at its bound
	BehaviorBadDeal       Behavior = "bad_deal"       // deals oversized flooding noise, and uploads honestly
	BehaviorSelectiveDeal Behavior = "selective_deal" // corrupts the shares of members that review late, and withholds its endorsement
)

var behaviorType = newEnumType(BehaviorGarbage, BehaviorBitFlip, BehaviorScaledUpdate, BehaviorInflatedCount, BehaviorAtBound, BehaviorBadDeal, BehaviorSelectiveDeal)

// HasFactor reports whether the behavior uses [Dishonest.Factor].
func (b Behavior) HasFactor() bool { return b == BehaviorScaledUpdate || b == BehaviorInflatedCount }

// ChangesDeal reports whether the behavior is that of a key holder.
func (b Behavior) ChangesDeal() bool { return b == BehaviorBadDeal || b == BehaviorSelectiveDeal }

// ChangesUpload is false for a bad dealer, and for the empty behavior of an honest meter.
func (b Behavior) ChangesUpload() bool { return b != "" && !b.ChangesDeal() }

// Dishonest gives Count online meters of every round a behavior.
type Dishonest struct {
	Behavior Behavior
	Count    int
	Factor   float64
}

// CountDishonest returns the number of meters per round that have behavior.
func (s *Scenario) CountDishonest(behavior Behavior) (count int) {
	for _, dishonest := range s.Dishonest {
		if dishonest.Behavior == behavior {
			count += dishonest.Count
		}
	}
	return count
}

// CountBadDealers returns the number of meters per round whose behavior changes their deal.
func (s *Scenario) CountBadDealers() int {
	return s.CountDishonest(BehaviorBadDeal) + s.CountDishonest(BehaviorSelectiveDeal)
}

func (s *Scenario) readDishonest(root *table) {
	totalCount := 0
	for _, t := range root.readTables("dishonest") {
		t.requireKeys("behavior")
		dishonest := Dishonest{
			Behavior: readValue(t, "behavior", behaviorType, BehaviorGarbage),
			Count:    readValue(t, "count", newIntegerType(0, maxMeterCount), 1),
			Factor:   readValue(t, "factor", newNumberType(-maxFactor, maxFactor), 0),
		}
		t.restrictKeys(dishonest.Behavior.HasFactor(), `behavior = "scaled_update" or "inflated_count"`, "factor")
		if dishonest.Behavior.HasFactor() {
			if t.requireKeys("factor"); dishonest.Factor == 0 {
				t.rejectKey("factor", "expected a number other than 0")
			}
		}
		s.Dishonest, totalCount = append(s.Dishonest, dishonest), totalCount+dishonest.Count
		if count := s.CountBadDealers(); count > maxBadDealerCount {
			t.rejectKey("count", "%d meters have behavior bad_deal or selective_deal, but a committee tolerates %d dishonest key holders", count, maxBadDealerCount)
		}
		for index, onlineCount := range s.OnlineCount {
			if totalCount > onlineCount {
				t.rejectKey("count", "%d dishonest meters exceed the %d online meters of round %d", totalCount, onlineCount, index+1)
			}
		}
	}
}
