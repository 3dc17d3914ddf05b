package simulation

import (
	"maps"
	"path/filepath"
	"slices"
	"time"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/replica/core"
)

const (
	faultSteps      = 25 * stepsPerSecond
	maxReplacements = 3
	recoveryTimeout = 30 * time.Second
)

// fault is something that can happen to a machine, or to the group as seen from it.
type fault func(*machine)

var faults = []fault{
	(*machine).killAndDisconnect, (*machine).cutPower, (*machine).failDiskSoon, (*machine).cutPowerOfAll,
	(*machine).pause, (*machine).stallDisk, (*machine).stallStateMachine, (*machine).changeSpeeds,
	(*machine).isolate, (*machine).blockRandomLinks, (*machine).reportDisconnectToAll,
	(*machine).eraseDisk, (*machine).restoreBackup, (*machine).corruptFile, (*machine).removeFile,
	(*machine).replaceMember, (*machine).requestSnapshot, (*machine).transferLeadership, (*machine).cancelRequests,
}

// runFaults runs clients under faults. Each seed uses a random subset of the faults, at its own
// rates, which reaches rare states more often than one mixture would.
func (w *world) runFaults(faults []fault) {
	enabled := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return w.drawBool(0.5) })
	drawRate := func(rates ...float64) float64 { return rates[w.random.IntN(len(rates))] }
	faultRate, restartRate, healRate := drawRate(0.01, 0.03, 0.1), drawRate(0.02, 0.1, 0.5), drawRate(0.005, 0.02)
	requestRate := drawRate(0.02, 0.1, 0.3)
	w.lossRate, w.reorderRate, w.delayRate = drawRate(0, 0, 0.02, 0.15), drawRate(0, 0.02, 0.2), drawRate(0, 0.3, 0.8)
	for range faultSteps {
		if len(enabled) > 0 && w.drawBool(faultRate) {
			enabled[w.random.IntN(len(enabled))](w.drawMachine())
		}
		if w.drawBool(healRate) {
			clear(w.blockedLinks)
		}
		for _, m := range w.machines {
			m.runClient(requestRate)
			if w.drawBool(0.002) {
				m.backups = append(m.backups, m.disk.CloneAfterPowerLoss(w.random))
			}
			if m.process == nil && w.drawBool(restartRate) {
				m.restart()
			}
		}
		w.runStep()
	}
}

// drawMachine prefers the leader.
func (w *world) drawMachine() *machine {
	if leader := w.findLeader(); leader != nil && w.drawBool(0.25) {
		return leader
	}
	return w.machines[w.random.IntN(len(w.machines))]
}

// checkRecovery ends all faults. Every member must then serve, and have the whole history.
func (w *world) checkRecovery() {
	w.trace("heal")
	w.lossRate, w.reorderRate, w.delayRate = 0, 0, 0
	clear(w.blockedLinks)
	for _, m := range w.machines {
		m.diskStepsPerEntry, m.linkStepsPerEntry = 0, 0
		if m.disk.FailAfter(-1); m.process != nil && m.process.hasDiskFault {
			m.kill() // an operator's restart is what repairs latent corruption
		}
		if m.process == nil {
			m.start()
		}
	}
	w.runUntil("every member serves and every request has ended", recoveryTimeout, func() bool {
		return len(w.members) == w.groupSize &&
			w.isEveryMember(func(p *process) bool { return p.status.Serving && p.status.JoiningID == 0 && len(p.requests) == 0 })
	})
	for _, m := range w.machines {
		if m.process != nil {
			m.process.successfulWrites = 0
		}
	}
	w.runUntil("every member acknowledges a command and has the whole history", recoveryTimeout, func() bool {
		for _, m := range w.listMembers() {
			if p := m.process; p.successfulWrites == 0 && len(p.requests) == 0 {
				m.propose()
			}
		}
		return w.isEveryMember(func(p *process) bool { return p.successfulWrites > 0 && len(p.state.numbers) == len(w.history) })
	})
}

func (m *machine) runClient(requestRate float64) {
	if m.isRunning() && m.drawBool(requestRate) {
		if m.drawBool(0.25) {
			m.read()
		} else {
			m.propose()
		}
	}
}

func (m *machine) restart() {
	if m.drawBool(0.1) {
		m.disk.FailAfter(m.random.IntN(12)) // a crash during the start, or soon after
	}
	m.start()
}

func (m *machine) killAndDisconnect() {
	m.kill()
	m.refusesConnections = true
	m.reportDisconnectToAll()
}

func (m *machine) reportDisconnectToAll() {
	for _, other := range m.machines {
		other.reportDisconnect(m)
	}
}

func (m *machine) reportDisconnect(peer *machine) {
	if m != peer && m.isRunning() {
		m.process.core.ReportDisconnect(peer.id)
		m.process.core.ReportLoss(peer.id)
	}
}

func (m *machine) cutPowerOfAll() {
	if m.drawBool(0.3) {
		for _, other := range m.machines {
			other.cutPower()
		}
	}
}

func (m *machine) failDiskSoon() {
	m.trace("disk error", "member", m.id)
	m.disk.FailAfter(m.random.IntN(10))
}

func (m *machine) drawEndStep() int { return m.step + 1 + m.random.IntN(3*stepsPerSecond) }

func (m *machine) pause() {
	m.trace("pause", "member", m.id)
	m.pausedUntil = m.drawEndStep()
}

func (m *machine) stallDisk() { m.diskStalledUntil = m.drawEndStep() }

func (m *machine) stallStateMachine() { m.applyStalledUntil = m.drawEndStep() }

func (m *machine) changeSpeeds() {
	m.diskStepsPerEntry, m.linkStepsPerEntry = m.random.IntN(2)*m.random.IntN(8), m.random.IntN(2)*m.random.IntN(8)
}

func (m *machine) isolate() {
	m.trace("partition", "member", m.id)
	for _, other := range m.machines {
		m.blockedLinks[[2]uint64{m.id, other.id}], m.blockedLinks[[2]uint64{other.id, m.id}] = true, true
	}
}

func (m *machine) blockRandomLinks() {
	m.trace("partition")
	for _, from := range m.machines {
		for _, to := range m.machines {
			m.blockedLinks[[2]uint64{from.id, to.id}] = m.drawBool(0.3)
		}
	}
}

// beginStateLoss returns false if the loss would exceed the fault model: at most a minority of the
// members have lost state and not yet caught up.
func (m *machine) beginStateLoss(event string) bool {
	lostCount := 0
	for _, other := range m.machines {
		if other.hasLostState || other == m {
			lostCount++
		}
	}
	if lostCount > m.groupSize/2 {
		return false
	}
	m.trace(event, "member", m.id)
	m.hasLostState, m.expectsWitness = true, false
	return true
}

func (m *machine) eraseDisk() {
	if m.beginStateLoss("empty disk") {
		m.kill()
		m.disk = memfs.New()
	}
}

func (m *machine) restoreBackup() {
	if len(m.backups) > 0 && m.beginStateLoss("old disk") {
		m.kill()
		m.disk = m.backups[m.random.IntN(len(m.backups))].CloneAfterPowerLoss(m.random)
	}
}

// drawFile returns "" if the disk is empty.
func (m *machine) drawFile() string {
	names, err := m.disk.ListDirectory(dataDirectory)
	requireNoError(err)
	if len(names) == 0 {
		return ""
	}
	return filepath.Join(dataDirectory, names[m.random.IntN(len(names))])
}

// corruptFile leaves the process running, so that it may be the one to read the damaged record.
func (m *machine) corruptFile() {
	path := m.drawFile()
	data, err := vfs.ReadFile(m.disk, path)
	if err != nil || len(data) == 0 || !m.beginStateLoss("corrupt file") {
		return
	}
	// Most of a block is padding, so the start of one is the likeliest to hold a record.
	offset := m.random.IntN(len(data))/vfs.BlockSize*vfs.BlockSize + m.random.IntN(200)
	m.disk.FlipBit(path, int64(offset%len(data)))
	if m.process != nil {
		m.process.hasDiskFault = true
	}
}

func (m *machine) removeFile() {
	if path := m.drawFile(); path != "" && m.beginStateLoss("missing file") {
		m.kill()
		m.disk.FailAfter(-1)
		requireNoError(m.disk.Remove(path))
	}
}

func (m *machine) replaceMember() {
	if m.isRunning() && m.process.status.Serving && len(m.machines) < m.groupSize+maxReplacements {
		m.requestReplacement(m.listMembers()[m.random.IntN(len(m.members))])
	}
}

// requestReplacement adds a machine and asks for it to replace old.
func (m *machine) requestReplacement(old *machine) *machine {
	added := m.addMachine()
	m.trace("replacement", "old", old.id, "new", added.id)
	sequence := m.process.core.Replace(core.Replacement{OldID: old.id, New: newMember(added.id)})
	m.process.requests[sequence] = request{isReplacement: true}
	return added
}

func (m *machine) requestSnapshot() {
	if m.isRunning() {
		m.process.core.RequestSnapshot()
	}
}

func (m *machine) transferLeadership() {
	if m.isRunning() && m.process.core.TransferLeadership() {
		m.trace("leadership transfer", "member", m.id)
	}
}

func (m *machine) cancelRequests() {
	if !m.isRunning() {
		return
	}
	m.flush()
	if p := m.process; p != nil {
		for _, sequence := range slices.Sorted(maps.Keys(p.requests)) {
			p.core.Cancel(sequence)
		}
		clear(p.requests)
	}
}
