package simulation

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/wal"
)

const (
	stepsPerTick   = 2
	stepDuration   = core.TickInterval / stepsPerTick
	stepsPerSecond = int(time.Second / stepDuration)
)

// mutation breaks the system on purpose, to show that the checks can fail.
type mutation struct {
	changeMessage func(*core.Message)
	wrapDisk      func(vfs.FS) vfs.FS
}

// world is one schedule in progress.
type world struct {
	checker
	mutation mutation
	random   *rand.Rand
	logger   *slog.Logger
	counts   map[string]int // of notable events, to show what the schedules cover
	step     int

	groupSize   int
	usesWitness bool
	limits      core.Limits
	machines    []*machine // by ID - 1
	// members is the newest membership that a serving replica has shown, at the index membersIndex.
	members           []core.Member
	membersIndex      uint64
	lastCommandNumber uint32
	// isWatermark selects the commands that advance the watermark.
	isWatermark func(commandNumber uint32) bool

	packets      map[int][]core.Message // by the step of their arrival
	blockedLinks map[[2]uint64]bool
	// The probabilities that a message is lost, that it is duplicated or delayed, and that a piece of
	// local work is postponed by one step.
	lossRate, reorderRate, delayRate float64
	extraDelayStepCount              int // of every message
}

func newWorld(seed uint64, groupSize int, logger *slog.Logger) *world {
	w := &world{
		checker: checker{leaderIDs: map[uint64]uint64{}}, random: rand.New(rand.NewPCG(seed, 0)), logger: logger,
		counts: map[string]int{}, groupSize: groupSize, packets: map[int][]core.Message{}, blockedLinks: map[[2]uint64]bool{},
	}
	w.isWatermark = func(commandNumber uint32) bool { return commandNumber%32 == 0 }
	w.usesWitness = w.random.IntN(4) != 0
	w.limits = core.Limits{
		PendingBytes: 64 << 10, BatchBytes: 1 << (10 + w.random.IntN(5)), InflightBytes: 16 << 10,
		CacheBytes: 1 << (10 + w.random.IntN(7)), SnapshotBytes: 1 << (14 + w.random.IntN(5)),
	}
	for range groupSize {
		w.members = append(w.members, newMember(w.addMachine().id))
	}
	return w
}

func (w *world) bootstrap() {
	for _, m := range w.machines {
		options := m.getLogOptions()
		options.FS = m.disk
		requireNoError(wal.Bootstrap(options, w.members))
		m.start()
	}
}

func (w *world) addMachine() *machine {
	m := &machine{world: w, id: uint64(len(w.machines) + 1), disk: memfs.New(), tmpfs: memfs.New()}
	w.machines = append(w.machines, m)
	return m
}

func (w *world) listMembers() []*machine {
	machines := make([]*machine, len(w.members))
	for index, member := range w.members {
		machines[index] = w.machines[member.ID-1]
	}
	return machines
}

// findLeader returns nil if no running replica is a leader.
func (w *world) findLeader() *machine {
	index := slices.IndexFunc(w.machines, func(m *machine) bool { return m.isRunning() && m.process.status.IsLeader })
	if index < 0 {
		return nil
	}
	return w.machines[index]
}

func (w *world) trace(event string, attributes ...any) {
	w.counts[event]++
	w.logger.Info(event, append(attributes, "step", w.step)...)
}

func (w *world) wrapDisk(disk vfs.FS) vfs.FS {
	if w.mutation.wrapDisk != nil {
		return w.mutation.wrapDisk(disk)
	}
	return disk
}

func (w *world) drawBool(probability float64) bool { return w.random.Float64() < probability }

func (w *world) isDelayed() bool { return w.drawBool(w.delayRate) }

func (w *world) send(message core.Message) {
	if w.blockedLinks[[2]uint64{message.From, message.To}] || w.drawBool(w.lossRate) {
		return
	}
	delay := 1 + w.extraDelayStepCount
	for w.drawBool(w.reorderRate) {
		delay += w.random.IntN(1 << w.random.IntN(8))
		if w.drawBool(0.2) {
			w.schedule(message, delay)
		}
	}
	w.schedule(message, delay)
}

// schedule delivers a copy of message that has passed through its encoding.
func (w *world) schedule(message core.Message, delay int) {
	var received core.Message
	requireNoError(wire.Unmarshal(wire.Append(make([]byte, 0, 128), &message), &received))
	received.From, received.To = message.From, message.To
	for index := range message.Entries {
		if entry := &message.Entries[index]; message.CarriesCommand(entry) {
			received.Entries[index].Command = entry.Command
		}
	}
	if message.Snapshot != nil {
		received.Snapshot.Data = message.Snapshot.Data
		w.counts["snapshots sent"]++
	}
	if w.mutation.changeMessage != nil {
		w.mutation.changeMessage(&received)
	}
	w.packets[w.step+delay] = append(w.packets[w.step+delay], received)
}

func (w *world) runStep() {
	w.step++
	for _, message := range w.packets[w.step] {
		switch m := w.machines[message.To-1]; {
		case m.isRunning():
			m.process.receiveMessage(message)
		case m.process != nil:
			w.packets[m.pausedUntil] = append(w.packets[m.pausedUntil], message)
		case m.refusesConnections:
			w.machines[message.From-1].reportDisconnect(m)
		}
	}
	delete(w.packets, w.step)
	for _, m := range w.machines {
		m.runStep()
	}
}

// runUntil requires isDone to become true within timeout.
func (w *world) runUntil(description string, timeout time.Duration, isDone func() bool) {
	for elapsed := time.Duration(0); !isDone(); elapsed += stepDuration {
		if elapsed >= timeout {
			var details strings.Builder
			for _, m := range w.machines {
				if m.process != nil {
					s := m.process.status
					fmt.Fprintf(&details, "\nmember %d: term %d, leader %d, applied %d, joining %d, leaving %d, %d requests: %s",
						s.ID, s.Term, s.LeaderID, s.AppliedIndex, s.JoiningID, s.LeavingID, len(m.process.requests), s.Reason)
				}
			}
			require(false, "progress", "not true after %v: %s%s", timeout, description, &details)
		}
		w.runStep()
	}
}

// isEveryMember reports whether every member is up and satisfies condition.
func (w *world) isEveryMember(condition func(*process) bool) bool {
	return !slices.ContainsFunc(w.listMembers(), func(m *machine) bool { return m.process == nil || !condition(m.process) })
}
