package main

import (
	"math"
	"math/rand/v2"
	"slices"
)

const timeStep = 0.1

type link struct {
	name                                  string
	share, up, down, sigma, rtt, slowdown float64 // kbit/s; 0 is unlimited
	metersPerSegment, segmentRate         float64
}

type scenario struct {
	name                    string
	onlineCount             int
	links                   []link
	drawArrival             func(*rand.Rand) float64
	dropoutFraction         float64
	minRosterFraction       float64
	stolenFraction          float64 // withhold the last byte
	checkInRate, uploadRate float64 // meters per second that the shared cores permit
}

type stage int

const (
	arriving stage = iota
	fetchingBundle
	hashing
	checkingIn
	waiting
	fetchingKey
	encrypting
	proving
	uploading
	committing
	receipted
	stopped
)

type meter struct {
	link                                     *link
	up, down                                 float64
	segment, replica                         int
	stage                                    stage
	readyTime, remaining, transferStart      float64
	dropoutPosition                          float64 // in [0, 5), or 9
	hasStarted, isInRoster, hasKey, isStolen bool
}

// computeKeyTime returns the time from 100 tickets to 20 stored share sets, and from there to 60 reviews.
func computeKeyTime(random *rand.Rand, l *link, dropoutFraction float64) (float64, float64) {
	if l.up == 0 {
		return 1.2, 0.7
	}
	var dealTimes, reviewTimes []float64
	for index := range 100 {
		if random.Float64() < dropoutFraction/2 {
			continue
		}
		factor := math.Exp(l.sigma * random.NormFloat64())
		askTime := []float64{0, 1.5, 4.5, 10.5}[index/26]
		dealTimes = append(dealTimes, askTime+0.093*l.slowdown+15.3e6/(l.up*125*factor))
		reviewTimes = append(reviewTimes, 0.021*l.slowdown+3.9e6/(l.down*125*factor)+4*l.rtt)
	}
	slices.Sort(dealTimes)
	slices.Sort(reviewTimes)
	return 0.5 + dealTimes[19], reviewTimes[59]
}

type result struct {
	checkInClose, keyReady, uploadOpen, uploadClose, rosterFraction, receiptFraction, cutFraction, wastedFraction float64
	isRefused                                                                                                     bool
	byLink                                                                                                        []float64
}

// simulateRound steps every meter through its stages.
//
//nolint:gocyclo // one time loop over the state of the whole model
func simulateRound(s scenario, r rules, seed uint64) (out result) {
	random := rand.New(rand.NewPCG(seed, 7))
	meters := make([]meter, s.onlineCount)
	segmentRates := []float64{0}
	index := 0
	for linkIndex := range s.links {
		l := &s.links[linkIndex]
		count, base := int(math.Round(l.share*float64(s.onlineCount))), len(segmentRates)
		segmentCount := 0
		if l.metersPerSegment > 0 { // 2 in 15 enrolled meters are online
			segmentCount = int(float64(count) * 7.5 / l.metersPerSegment)
			for range segmentCount {
				segmentRates = append(segmentRates, l.segmentRate*125)
			}
		}
		for ; count > 0 && index < len(meters); count, index = count-1, index+1 {
			factor := math.Exp(l.sigma * random.NormFloat64())
			m := meter{link: l, up: 1e9, down: 1e9, replica: random.IntN(12), dropoutPosition: 9, readyTime: s.drawArrival(random) + 4*l.rtt}
			if l.up > 0 {
				m.up, m.down = l.up*125*factor, l.down*125*factor
			}
			if segmentCount > 0 {
				m.segment = base + random.IntN(segmentCount)
			}
			if random.Float64() < s.dropoutFraction {
				m.dropoutPosition = 5 * random.Float64()
			}
			m.isStolen = random.Float64() < s.stolenFraction
			meters[index] = m
		}
	}
	meters = meters[:index]
	const bundleSize, keySize, certificateSize, uploadSize = 42e3, 42.5e3, 14e3, 183e3
	keyDuration, reviewDuration := computeKeyTime(random, &s.links[0], s.dropoutFraction)
	eligibleCount := s.links[0].share * float64(s.onlineCount)
	ticketRate := 140 / (0.85 * s.minRosterFraction * eligibleCount)
	out.keyReady, out.uploadOpen = math.Inf(1), math.Inf(1)
	startCount := 0
	var eventHistory []int
	var (
		isCheckInOpen, hasKilled                         = true, false
		rosterCount, ticketCount, requestCount, receipts int
		history                                          []int
		queue                                            []*meter
		credit                                           float64
		shares                                           = make([]float64, len(segmentRates))
		activeCounts                                     = make([]int, len(segmentRates))
		unusedRates                                      = make([]float64, len(segmentRates))
		limitedCounts                                    = make([]int, len(segmentRates))
	)
	for now := 0.0; now < 1500; now += timeStep {
		clear(activeCounts)
		clear(unusedRates)
		clear(limitedCounts)
		getRate := func(m *meter) float64 {
			if m.stage == uploading {
				if m.isStolen && m.remaining <= 1 {
					return 0
				} else if m.isStolen {
					return min(m.up, (m.remaining-0.5)/timeStep)
				}
				return m.up
			}
			return m.down
		}
		isTransferring := func(m *meter) bool {
			return m.remaining > 0 && (m.stage == fetchingBundle || m.stage == fetchingKey || m.stage == uploading || m.stage == waiting)
		}
		if len(segmentRates) > 1 { // one pass of max-min fairness
			for index := range meters {
				if m := &meters[index]; m.segment > 0 && isTransferring(m) {
					activeCounts[m.segment]++
				}
			}
			for index := range meters {
				if m := &meters[index]; m.segment > 0 && isTransferring(m) && getRate(m) < segmentRates[m.segment]/float64(activeCounts[m.segment]) {
					unusedRates[m.segment] += getRate(m)
					limitedCounts[m.segment]++
				}
			}
			for index := range shares {
				shares[index] = math.Inf(1)
				if count := activeCounts[index] - limitedCounts[index]; count > 0 {
					shares[index] = (segmentRates[index] - unusedRates[index]) / float64(count)
				}
			}
		}
		uploadAge := now - out.uploadOpen
		horizon := max(uploadAge / *horizonDivisor, 5)
		activeCount, onTimeCount := 0, 0
		for index := range meters {
			m := &meters[index]
			if m.stage >= receipted || now < m.readyTime && m.stage != proving && m.stage != committing {
				continue
			}
			if isTransferring(m) {
				rate := getRate(m)
				if m.segment > 0 {
					rate = min(rate, shares[m.segment])
				}
				m.remaining -= rate * timeStep
			}
			dropsAt := func(stage int, size float64) bool {
				if int(m.dropoutPosition) == stage && 1-m.remaining/size >= m.dropoutPosition-float64(stage) {
					m.stage = stopped
				}
				return m.stage == stopped
			}
			switch m.stage {
			case arriving:
				m.stage, m.remaining, m.transferStart = fetchingBundle, bundleSize, now
				requestCount++
			case fetchingBundle:
				if !dropsAt(0, bundleSize) && m.remaining <= 0 {
					if (now-m.transferStart)/bundleSize*(keySize+uploadSize) > 300 || !isCheckInOpen {
						m.stage = stopped
					} else {
						m.stage, m.readyTime, queue = hashing, math.Inf(1), append(queue, m)
					}
				}
			case checkingIn:
				if m.stage = stopped; isCheckInOpen && int(m.dropoutPosition) != 1 {
					m.stage, m.isInRoster, m.remaining = waiting, true, 0
					rosterCount++
					if m.link == &s.links[0] && random.Float64() < ticketRate {
						if ticketCount++; ticketCount == 100 && r.overlaps {
							out.keyReady = now + keyDuration
						}
					}
				}
			case waiting:
				if r.prefetches && !m.hasKey && now >= out.keyReady-2 {
					m.hasKey, m.remaining = true, keySize
				}
				if now >= out.uploadOpen {
					m.stage, m.remaining, m.readyTime = fetchingKey, max(m.remaining, 0)+certificateSize, now+m.link.rtt
					if !m.hasKey {
						m.remaining += keySize
					}
				}
			case fetchingKey:
				if !dropsAt(2, keySize+certificateSize) && m.remaining <= 0 {
					m.stage, m.readyTime, queue = encrypting, math.Inf(1), append(queue, m)
				}
			case encrypting:
				if !m.hasStarted {
					m.hasStarted = true
					startCount++
				}
				m.stage, m.readyTime = proving, now+0.007*m.link.slowdown+4*m.link.rtt
			case proving:
				activeCount, onTimeCount = activeCount+1, onTimeCount+1
				if now >= m.readyTime {
					m.stage, m.remaining, m.transferStart = uploading, uploadSize, now
				}
			case uploading:
				if dropsAt(3, uploadSize) {
					break
				}
				activeCount++
				if elapsed := now - m.transferStart; elapsed < 1 || m.remaining*elapsed/(uploadSize-m.remaining) <= horizon {
					onTimeCount++
				}
				if m.remaining <= 0 {
					m.stage, m.readyTime = committing, now+0.3
				}
			case committing:
				activeCount, onTimeCount = activeCount+1, onTimeCount+1
				if now >= m.readyTime {
					m.stage = receipted
					receipts++
				}
			default: // it waits for a core
			}
		}
		for credit = min(credit, 0) + timeStep; credit > 0 && len(queue) > 0; queue = queue[1:] {
			if m := queue[0]; m.stage == hashing {
				m.stage, m.readyTime, credit = checkingIn, now+0.003*m.link.slowdown+m.link.rtt+600/m.up, credit-1/s.checkInRate
			} else {
				m.readyTime, credit = now+0.016*m.link.slowdown, credit-1/s.uploadRate
			}
		}
		if isCheckInOpen {
			history = append(history, rosterCount)
			o := observation{age: now, count: rosterCount, minCount: int(s.minRosterFraction * float64(s.onlineCount)),
				pendingCount: requestCount - rosterCount, isKeyReady: now >= out.keyReady, history: history}
			if r.closeCheckIn(&o) {
				isCheckInOpen, out.checkInClose, history = false, now, nil
				if !r.overlaps {
					out.keyReady = now + keyDuration
				}
				out.uploadOpen = max(now, out.keyReady) + reviewDuration + 0.5
				if r.overlaps { // the pieces are sent after the roster
					out.uploadOpen += 0.4
				}
				if out.isRefused = rosterCount < o.minCount; out.isRefused {
					break
				}
			}
		} else if uploadAge >= 0 {
			if !hasKilled && receipts >= rosterCount/2 { // one of 12 replicas loses its transfers
				hasKilled = true
				for index := range meters {
					if m := &meters[index]; m.replica == 0 && m.stage >= proving && m.stage <= uploading {
						m.stage, m.readyTime = encrypting, now+1.5+0.016*m.link.slowdown
					}
				}
			}
			history = append(history, receipts)
			eventHistory = append(eventHistory, receipts+startCount)
			o := observation{age: uploadAge, count: receipts, minCount: int(0.7 * float64(rosterCount)), rosterSize: rosterCount,
				pendingCount: rosterCount - receipts - activeCount, activeCount: activeCount, onTimeCount: onTimeCount, history: history, eventHistory: eventHistory}
			if r.closeUpload(&o) {
				out.uploadClose, out.isRefused = now, receipts < o.minCount
				out.cutFraction = float64(onTimeCount) / float64(rosterCount)
				out.wastedFraction = float64(activeCount-onTimeCount) / float64(rosterCount)
				break
			}
		}
	}
	var eligible, inRoster, hasReceipt float64
	for linkIndex := range s.links {
		var linkEligible, linkReceipts float64
		for index := range meters {
			if m := &meters[index]; m.link == &s.links[linkIndex] && m.dropoutPosition == 9 && !m.isStolen {
				linkEligible++
				if m.stage == receipted {
					linkReceipts++
				}
				if m.isInRoster && m.link.name != "nb_iot" {
					inRoster++
				}
			}
		}
		out.byLink = append(out.byLink, 100*linkReceipts/linkEligible)
		if s.links[linkIndex].name != "nb_iot" {
			eligible, hasReceipt = eligible+linkEligible, hasReceipt+linkReceipts
		}
	}
	out.rosterFraction, out.receiptFraction = inRoster/eligible, hasReceipt/eligible
	return out
}
