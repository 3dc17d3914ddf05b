package simulation

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/replica/core"
)

// throttle carries the bulk messages of each selected link at bytesPerSecond, in order. Heartbeats are small and
// have their own connection, so they pass.
type throttle struct {
	*world
	isSelected     func(from, to uint64) bool
	bytesPerSecond int
	queues         map[[2]uint64][]core.Message
	credits        map[[2]uint64]int
}

func (w *world) newThrottle(bytesPerSecond int, isSelected func(from, to uint64) bool) *throttle {
	return &throttle{w, isSelected, bytesPerSecond, map[[2]uint64][]core.Message{}, map[[2]uint64]int{}}
}

func (m *machine) isLinkEnd(from, to uint64) bool { return from == m.id || to == m.id }

func measureBulkMessage(message *core.Message) int {
	size := 100 + int(message.PaddingSize)
	for _, entry := range message.Entries {
		size += len(entry.Command)
	}
	return size
}

// delayMessages is called before each step.
func (t *throttle) delayMessages() {
	packets := slices.DeleteFunc(t.packets[t.step+1], func(message core.Message) bool {
		link, isDelayed := [2]uint64{message.From, message.To}, message.IsBulk() && t.isSelected(message.From, message.To)
		if isDelayed {
			t.queues[link] = append(t.queues[link], message)
		}
		return isDelayed
	})
	for _, from := range t.machines {
		for _, to := range t.machines {
			link := [2]uint64{from.id, to.id}
			queue, credit := t.queues[link], t.credits[link]+t.bytesPerSecond/stepsPerSecond
			for ; len(queue) > 0 && measureBulkMessage(&queue[0]) <= credit; queue = queue[1:] {
				packets, credit = append(packets, queue[0]), credit-measureBulkMessage(&queue[0])
			}
			if t.queues[link], t.credits[link] = queue, credit; len(queue) == 0 {
				t.credits[link] = 0
			}
		}
	}
	t.packets[t.step+1] = packets
}

// grayFault returns a function that keeps the fault on m in effect, and is called before each step.
type grayFault func(m *machine) (apply func())

// newPeriodicFault calls start every period, and end after duration.
func newPeriodicFault(period, duration time.Duration, start, end func(*machine)) grayFault {
	return func(m *machine) func() {
		elapsed := -stepDuration
		return func() {
			if elapsed += stepDuration; elapsed%period == 0 {
				start(m)
			} else if elapsed%period == duration {
				end(m)
			}
		}
	}
}

// newClientFault gives counts to one member, and a few clients with bad links to each other one.
func newClientFault(counts core.ClientCounts) grayFault {
	return func(m *machine) func() {
		return func() {
			for _, other := range m.machines {
				other.process.core.ReportClients(core.ClientCounts{TotalCount: 30, LossPermille: 20, BusyCount: 2})
			}
			m.process.core.ReportClients(counts)
		}
	}
}

var grayFaults = map[string]struct {
	start   grayFault
	cause   core.Cause
	timeout time.Duration
}{
	"dropped large packets": {func(m *machine) func() { return m.newThrottle(0, m.isLinkEnd).delayMessages }, core.CauseLink, 5 * time.Second},
	"slow link":             {func(m *machine) func() { return m.newThrottle(10_000, m.isLinkEnd).delayMessages }, core.CauseLink, 5 * time.Second},
	"slow outbound link": {func(m *machine) func() {
		return m.newThrottle(10_000, func(from, _ uint64) bool { return from == m.id }).delayMessages
	}, core.CauseLink, 5 * time.Second},
	"slow fsync": {newPeriodicFault(time.Second, stepDuration, func(m *machine) { m.diskStalledUntil = m.step + stepsPerSecond - 1 }, func(*machine) {}),
		core.CauseDisk, 8 * time.Second},
	"starved process": {newPeriodicFault(500*time.Millisecond, stepDuration, func(m *machine) { m.pausedUntil = m.step + 15 }, func(*machine) {}),
		core.CauseStalls, 10 * time.Second},
	"loss toward the clients":  {newClientFault(core.ClientCounts{TotalCount: 40, LossPermille: 250}), core.CauseClientLink, 5 * time.Second},
	"slow link to the clients": {newClientFault(core.ClientCounts{TotalCount: 40, BusyCount: 20}), core.CauseClientLink, 5 * time.Second},
	"restarts":                 {newPeriodicFault(3*time.Second, 300*time.Millisecond, (*machine).killAndDisconnect, (*machine).start), core.CauseFlapping, 8 * time.Second},
	"flapping link": {newPeriodicFault(5*time.Second, 2*time.Second, (*machine).isolate, func(m *machine) { clear(m.blockedLinks) }),
		core.CauseFlapping, 14 * time.Second},
}

// runLoadUntil proposes commands on m and calls applyFault, until isDone.
func (m *machine) runLoadUntil(description string, timeout time.Duration, applyFault func(), isDone func() bool) {
	m.runUntil(description, timeout, func() bool {
		if applyFault(); m.step%loadSteps == 0 {
			m.propose()
		}
		return isDone()
	})
}

func (m *machine) listDegradedMembers() []core.Suspicion { return m.process.status.DegradedMembers }

func (w *world) requireNoDegradedMember() {
	for _, m := range w.machines {
		if m.process != nil {
			require(len(m.listDegradedMembers()) == 0, "no degraded member", "member %d reports %v", m.id, m.listDegradedMembers())
		}
	}
}

func TestLeadershipAndClientsLeaveADegradedMember(t *testing.T) {
	for name, fault := range grayFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, test := range []struct {
				groupSize int
				isLeader  bool
			}{{3, true}, {3, false}, {5, true}} {
				runScenarioWithSeeds(t, 4, test.groupSize, func(w *world, leader *machine, followers []*machine) {
					w.runFor(time.Second)
					degraded, healthy := leader, followers[0]
					if !test.isLeader {
						degraded = followers[1]
					}
					applyFault := fault.start(degraded)
					healthy.runLoadUntil("the member diverts its clients", fault.timeout, applyFault, func() bool {
						return degraded.process != nil && degraded.process.status.DivertsClients && len(healthy.listDegradedMembers()) > 0 &&
							healthy.process.status.Serving && healthy.process.status.LeaderID != degraded.id
					})
					require(!degraded.process.core.AdmitsClients(), "no clients", "member %d admits clients", degraded.id)
					actual, expected := healthy.listDegradedMembers(), []core.Suspicion{{ID: degraded.id, Cause: fault.cause}}
					require(slices.Equal(actual, expected), "the diagnosis", "got %v, expected %v", actual, expected)

					term, writeCount := healthy.process.status.Term, healthy.process.successfulWrites+100
					healthy.runLoadUntil("the others commit at the full rate", 12*time.Second, applyFault, func() bool { return healthy.process.successfulWrites >= writeCount })
					require(healthy.process.status.Term == term, "no further election", "term %d follows %d", healthy.process.status.Term, term)
				})
			}
		})
	}
}

func TestFaultOfAllMembersOrOfOneLinkDegradesNone(t *testing.T) {
	faults := map[string]grayFault{
		"all links": func(m *machine) func() {
			return m.newThrottle(10_000, func(_, _ uint64) bool { return true }).delayMessages
		},
		"few clients":                      newClientFault(core.ClientCounts{TotalCount: 10, LossPermille: 500, BusyCount: 10}),
		"moderate loss toward the clients": newClientFault(core.ClientCounts{TotalCount: 200, LossPermille: 180}),
		"bad links of all clients": func(m *machine) func() {
			return func() {
				for _, member := range m.machines {
					member.process.core.ReportClients(core.ClientCounts{TotalCount: 100, LossPermille: 100 * uint32(member.id), BusyCount: 30 * uint32(member.id)})
				}
			}
		},
		"one link": func(m *machine) func() {
			return m.newThrottle(10_000, func(from, to uint64) bool { return m.isLinkEnd(from, to) && m.machines[m.id%3].isLinkEnd(from, to) }).delayMessages
		},
	}
	for _, name := range []string{"slow fsync", "starved process"} {
		faults[name] = func(m *machine) func() {
			var functions []func()
			for _, member := range m.machines {
				functions = append(functions, grayFaults[name].start(member))
			}
			startStep := m.step
			return func() {
				for index, apply := range functions {
					if m.step >= startStep+7*index { // the members stall at different moments
						apply()
					}
				}
			}
		}
	}
	for name, start := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenarioWithSeeds(t, 4, 3, func(w *world, leader *machine, _ []*machine) {
				w.runFor(time.Second)
				applyFault, term := start(leader), leader.process.status.Term
				leader.runLoad(40*time.Second, func() { applyFault(); w.requireNoDegradedMember() })
				require(leader.process.status.Term == term, "no election", "term %d follows %d", leader.process.status.Term, term)
			})
		})
	}
}

// On an overloaded machine, any goroutine can wait for seconds while another happens to run.
func TestOverloadedObserversNeedLongerDelays(t *testing.T) {
	runScenarioWithSeeds(t, 2, 3, func(w *world, leader *machine, followers []*machine) {
		w.runFor(time.Second)
		applyFault := grayFaults["dropped large packets"].start(leader)
		applyFaults := func() {
			applyFault()
			for _, m := range w.machines {
				m.process.core.ReportTickDelay(400 * time.Millisecond)
			}
		}
		leader.runLoad(8*time.Second, func() { applyFaults(); w.requireNoDegradedMember() })
		followers[0].runLoadUntil("the leader is degraded", 5*time.Second, applyFaults, func() bool { return leader.process.status.DivertsClients })
	})
}

func TestSingleOutageDegradesNoMember(t *testing.T) {
	runScenarioWithSeeds(t, 4, 3, func(w *world, leader *machine, followers []*machine) {
		w.runFor(time.Second)
		followers[0].isolate()
		leader.runLoad(10*time.Second, w.requireNoDegradedMember)
		clear(w.blockedLinks)
		leader.runLoad(5*time.Second, w.requireNoDegradedMember)
		followers[1].killAndDisconnect()
		followers[1].start()
		leader.runLoad(5*time.Second, w.requireNoDegradedMember)
	})
}

// degradeLink keeps the link of m slow until m diverts its clients.
func (m *machine) degradeLink() {
	applyFault := grayFaults["dropped large packets"].start(m)
	m.runUntil("the member diverts its clients", 6*time.Second, func() bool { applyFault(); return m.process.status.DivertsClients })
}

func TestDegradedMemberReturnsLaterAfterARelapse(t *testing.T) {
	runScenarioWithSeeds(t, 4, 3, func(w *world, _ *machine, followers []*machine) {
		for _, holdTime := range []time.Duration{30 * time.Second, time.Minute} {
			followers[0].degradeLink()
			w.runFor(holdTime - 2*time.Second)
			require(followers[0].process.status.DivertsClients, "the hold time", "member %d returns before %v", followers[0].id, holdTime)
			w.runUntil("the member admits clients", 4*time.Second, followers[0].process.core.AdmitsClients)
			w.runFor(10 * time.Second)
		}
	})
}

func TestDegradedMemberReturnsWhenAnotherFails(t *testing.T) {
	runScenarioWithSeeds(t, 4, 3, func(w *world, leader *machine, followers []*machine) {
		followers[0].degradeLink()
		leader.killAndDisconnect()
		w.runUntil("the member admits clients", 2*time.Second, followers[0].process.core.AdmitsClients)
		followers[0].requireCommit(2 * time.Second)
	})
}

func TestOneOfTwoDegradedMembersReturnsWhenAThirdFails(t *testing.T) {
	runScenarioWithSeeds(t, 4, 5, func(w *world, leader *machine, followers []*machine) {
		healthy, failing, lossy, slow := followers[0], followers[1], followers[2], followers[3]
		reportClients := func(m *machine, lossPermille, busyCount uint32) {
			m.process.core.ReportClients(core.ClientCounts{TotalCount: 100, LossPermille: lossPermille, BusyCount: busyCount})
		}
		for _, m := range w.machines {
			reportClients(m, 0, 0)
		}
		reportClients(lossy, 250, 0)
		reportClients(slow, 0, 50)
		w.runUntil("two members divert their clients", 10*time.Second, func() bool {
			return lossy.process.status.DivertsClients && slow.process.status.DivertsClients
		})
		// Each of the two remaining healthy members now has its newest evidence against another suspect.
		reportClients(leader, 0, 10)
		reportClients(healthy, 60, 0)
		w.runFor(time.Second)
		failing.killAndDisconnect()
		hasMajority := func() bool { return lossy.process.core.AdmitsClients() || slow.process.core.AdmitsClients() }
		w.runUntil("a majority admits clients", 7*time.Second, hasMajority)
		for range 60 {
			w.runFor(time.Second)
			require(hasMajority(), "a majority admits clients", "members %d and %d are both degraded again", lossy.id, slow.id)
		}
	})
}

// Stolen keys choose their member, and can start and end their transfers at will.
func TestClientsThatChangeTheirTargetDegradeOneMemberPerHoldTime(t *testing.T) {
	const targetSteps = 3 * stepsPerSecond
	runScenarioWithSeeds(t, 4, 3, func(w *world, leader *machine, _ []*machine) {
		w.runFor(time.Second)
		startStep, degradedIDs := w.step, map[uint64]bool{}
		leader.runLoad(30*time.Second, func() {
			target := w.machines[(w.step-startStep)/targetSteps%3]
			newClientFault(core.ClientCounts{TotalCount: 40, BusyCount: 20})(target)()
			for _, m := range w.machines {
				if m.process.status.DivertsClients {
					degradedIDs[m.id] = true
				}
			}
		})
		require(len(degradedIDs) == 1, "one degraded member", "members %v have diverted their clients", degradedIDs)
	})
}

func TestClientsCannotHideAnotherMembersFault(t *testing.T) {
	runScenarioWithSeeds(t, 2, 3, func(w *world, _ *machine, _ []*machine) {
		w.runFor(time.Second)
		target, healthy, faulty := w.machines[0], w.machines[1], w.machines[2]
		applyClientFault, applyLinkFault := grayFaults["loss toward the clients"].start(target), grayFaults["slow link"].start(faulty)
		healthy.runLoadUntil("the target diverts its clients", 8*time.Second, applyClientFault, func() bool { return target.process.status.DivertsClients })
		healthy.runLoadUntil("the faulty member is degraded", 10*time.Second, func() { applyClientFault(); applyLinkFault() }, func() bool {
			return slices.Equal(healthy.listDegradedMembers(), []core.Suspicion{{ID: faulty.id, Cause: core.CauseLink}})
		})
	})
}
