package readings

// maxThinnedStepSeconds is the longest step beside a reading that thinRegister may remove.
const maxThinnedStepSeconds = 30

// thinRegister removes the frequent readings that change no hour: those that lie between their
// two neighbors in time and in value, with no jump and no bound of an hour between these. The samples are in the file's order.
func thinRegister(ch *channel) {
	// UTC offsets are multiples of 15 minutes, so this grid has the bounds of the hours in any time base.
	const gridMinutes = 15
	mayBeJump := func(start, end *sample) bool {
		return computeStepKW(end.value-start.value, end.getSecond()-start.getSecond()) > maxHomeKW
	}
	isSmoothStep := func(start, end *sample) bool {
		step := end.getSecond() - start.getSecond()
		return step > 0 && step <= maxThinnedStepSeconds && start.value <= end.value && !mayBeJump(start, end) && start.getSecond()/60/gridMinutes == end.getSecond()/60/gridMinutes
	}
	samples, previous := ch.samples, ch.samples[0]
	ch.samples = samples[:1]
	var removedChange []sample // the first reading with the current value, unless it or a later reading is kept
	for index := 1; index < len(samples); index++ {
		s, next := samples[index], &samples[min(index+1, len(samples)-1)]
		isRedundant := isSmoothStep(&previous, &s) && isSmoothStep(&s, next) || isSmoothStep(next, &s) && isSmoothStep(&s, &previous)
		isChange := s.value != previous.value
		if previous = s; !isRedundant {
			if mayBeJump(&s, next) { // faultScan measures it from the previous change
				ch.samples = append(ch.samples, removedChange...)
			}
			ch.samples, removedChange = append(ch.samples, s), removedChange[:0]
		} else if isChange {
			removedChange = append(removedChange[:0], s)
		}
	}
}
