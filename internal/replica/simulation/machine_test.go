package simulation

import (
	"errors"
	"slices"
	"strconv"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/wal"
)

const dataDirectory = "/data"

// machine is the host of one member. It outlives the member's processes.
type machine struct {
	*world
	id          uint64
	disk, tmpfs *memfs.FS
	backups     []*memfs.FS
	contacts    []core.Member // nil means the current members
	bootCount   int
	process     *process // nil while down
	// refusesConnections is true if the peers learn that the process is down whenever they send to it.
	refusesConnections bool

	// hasLostState is true from a disk fault until a later incarnation serves.
	hasLostState bool
	// expectsWitness is true if the next start must skip the rejoin rule.
	expectsWitness bool

	// The steps until which the process, its disk and its state machine do not run.
	pausedUntil, diskStalledUntil, applyStalledUntil int
	// The steps that the disk takes to store an entry and the inbound link takes to carry one; normally 0.
	diskStepsPerEntry, linkStepsPerEntry int
	linkBusyUntil                        int
}

// process is one incarnation. It drives a core as package replica does, one piece of work at a time.
type process struct {
	core          *core.Core
	log           *wal.Log
	state         *sequence
	status        core.Status
	writes        []core.Write
	tasks         []core.Task
	snapshots     []*core.Snapshot
	requests      map[uint64]request
	bulkQueues    map[uint64][]core.Message // by recipient
	receivedBytes map[uint64]uint64         // by sender

	startLength      int // of the history
	hasServed        bool
	isForeign        bool // its disk has another history
	hasDiskFault     bool // since this process started
	successfulWrites int
	lastErr          error // of the request that ended last
}

func newMember(id uint64) core.Member {
	return core.Member{ID: id, PeerAddress: "peer-" + strconv.FormatUint(id, 10)}
}

func (m *machine) getLogOptions() wal.Options {
	options := wal.Options{
		FS: m.wrapDisk(m.disk), Directory: dataDirectory, Identity: wal.Identity{Group: "simulation", ID: m.id},
		Incarnation: m.random.Uint64() | 1, SegmentBytes: 4 * vfs.BlockSize, Logger: m.logger.With("member", m.id),
	}
	if m.usesWitness {
		options.Witness = wal.WitnessOptions{FS: m.tmpfs, Directory: "/run", BootID: strconv.Itoa(m.bootCount)}
	}
	return options
}

func (m *machine) start() {
	options := m.getLogOptions()
	log, state, err := wal.Open(options)
	if errors.Is(err, memfs.ErrInjected) {
		m.disk.FailAfter(-1)
		return
	}
	requireNoError(err)
	m.trace("start", "member", m.id, "witnessed", state.IsWitnessed, "state", state.HardState,
		"snapshot", state.Snapshot.Position, "entries", len(state.Entries))
	require(state.IsWitnessed || !m.expectsWitness, "an intact disk is witnessed", "member %d", m.id)
	m.refusesConnections = false
	contacts := m.contacts
	if contacts == nil {
		contacts = m.members
	}
	m.process = &process{
		log: log, state: &sequence{checker: &m.checker}, requests: map[uint64]request{}, startLength: len(m.history),
		bulkQueues: map[uint64][]core.Message{}, receivedBytes: map[uint64]uint64{}, isForeign: m.hasForeignEntries(&state),
		core: core.New(core.Config{
			ID: m.id, Incarnation: options.Incarnation, Contacts: contacts, Limits: m.limits, Logger: options.Logger,
			EncodeStateLoss: m.encodeStateLoss,
		}, state),
	}
	if m.process.isForeign {
		m.process.state.checker = new(checker) // it replays its own log
	}
	m.flush()
}

// kill ends the process. The page cache and the witness survive.
func (m *machine) kill() {
	if m.process == nil {
		return
	}
	m.trace("kill", "member", m.id)
	requireNoError(m.process.log.Close())
	m.process, m.pausedUntil = nil, 0
	m.disk.FailAfter(-1)
}

// cutPower interrupts the pending writes at a random operation and reboots. The witness file is kept,
// as on a misconfigured machine; the boot ID must invalidate it.
func (m *machine) cutPower() {
	m.trace("power loss", "member", m.id)
	if p := m.process; p != nil && len(p.writes) > 0 {
		m.disk.FailAfter(m.random.IntN(4))
		_ = p.log.Append(p.writes)
	}
	disk := m.disk.CloneAfterPowerLoss(m.random)
	m.kill()
	m.disk, m.expectsWitness = disk, false
	m.bootCount++
}

// checkDiskError stops the process, as the real driver does, and returns false if err is not nil.
func (m *machine) checkDiskError(err error) bool {
	if err != nil {
		require(errors.Is(err, memfs.ErrInjected) || m.process.hasDiskFault, "no unexpected error", "member %d: %v", m.id, err)
		m.kill()
	}
	return err == nil
}

func (m *machine) isRunning() bool { return m.process != nil && m.step >= m.pausedUntil }

// runStep lets each part of the process make some progress.
func (m *machine) runStep() {
	for _, work := range []func(*process){m.runTimer, m.runLogWriter, m.runStateMachine, m.runSnapshotWriter, m.runFileRemover} {
		if m.isRunning() {
			work(m.process)
		}
	}
	if m.isRunning() {
		m.flush()
	}
}

func (p *process) receiveMessage(message core.Message) {
	for _, entry := range message.Entries {
		p.receivedBytes[message.From] += uint64(len(entry.Command))
	}
	p.core.ReportReceivedBytes(message.From, p.receivedBytes[message.From])
	p.core.Step(message)
}

func (m *machine) runTimer(p *process) {
	if (m.step+int(m.id))%stepsPerTick == 0 {
		p.core.Tick()
	}
}

func (m *machine) runLogWriter(p *process) {
	if len(p.writes) == 0 || m.step < m.diskStalledUntil || m.isDelayed() {
		return
	}
	writes := p.writes
	if m.diskStepsPerEntry > 0 {
		writes = writes[:1]
		m.diskStalledUntil = m.step + len(writes[0].Entries)*m.diskStepsPerEntry
	}
	if m.checkDiskError(p.log.Append(writes)) {
		p.writes = p.writes[len(writes):]
		p.core.FinishWrites(len(writes))
	}
}

func (m *machine) runStateMachine(p *process) {
	for len(p.tasks) > 0 && m.step >= m.applyStalledUntil && !m.isDelayed() {
		previousLength := len(p.state.numbers)
		result, err := p.tasks[0].Run(p.state, p.log)
		if !m.checkDiskError(err) {
			return
		}
		if slices.ContainsFunc(p.state.numbers[previousLength:], m.isWatermark) {
			p.core.AdvanceWatermark()
		}
		p.tasks = p.tasks[1:]
		p.core.FinishTask(result)
		if result.Snapshot != nil {
			p.snapshots = append(p.snapshots, result.Snapshot)
		}
	}
}

func (m *machine) runSnapshotWriter(p *process) {
	if len(p.snapshots) == 0 || m.step < m.diskStalledUntil || m.isDelayed() {
		return
	}
	if snapshot := p.snapshots[0]; m.checkDiskError(p.log.SaveSnapshot(snapshot)) {
		p.snapshots = p.snapshots[1:]
		p.core.FinishSnapshot(*snapshot)
		m.counts["snapshots taken"]++
	}
}

func (m *machine) runFileRemover(p *process) {
	if m.step >= m.diskStalledUntil && m.drawBool(0.1) {
		m.checkDiskError(p.log.RemoveReleasedFiles())
	}
}

func (m *machine) flush() {
	p := m.process
	output := p.core.Flush()
	// A member that was removed before a migration or a loss lacks the group's history too.
	if errors.Is(output.Err, core.ErrForeignHistory) && (p.isForeign || m.mayAddHistoryID && slices.Contains(m.retiredIDs, m.id)) {
		m.kill()
		return
	}
	require(output.Err == nil, "no forgotten acknowledgement", "member %d: %v", m.id, output.Err)
	p.writes, p.tasks = append(p.writes, output.Writes...), append(p.tasks, output.Tasks...)
	m.updateStatus(p)
	m.updateForeignMarker(p)
	p.state.checker.recordRetiredIDs(output.Tasks)
	for _, result := range output.Results {
		r, isPending := p.requests[result.Sequence]
		require(isPending, "one result per request", "member %d, request %d", m.id, result.Sequence)
		delete(p.requests, result.Sequence)
		p.state.checkResult(r, result)
		p.lastErr = result.Err
		if result.IsApplied {
			p.successfulWrites++
			m.counts["acknowledged commands"]++
		}
	}
	for _, message := range output.Messages {
		require(!p.isForeign || slices.Contains([]core.Kind{core.KindQuery, core.KindReport, core.KindPreVote}, message.Kind),
			"a foreign member neither votes nor acknowledges", "member %d sends a message of kind %d", m.id, message.Kind)
		switch err := p.log.LoadMessage(&message); {
		case errors.Is(err, wal.ErrReleased):
			p.core.ReportLoss(message.To)
		case !m.checkDiskError(err):
			return
		case message.IsBulk():
			p.bulkQueues[message.To] = append(p.bulkQueues[message.To], message)
		default:
			m.send(message)
		}
	}
	for _, peer := range m.machines {
		m.sendBulkMessages(p, peer)
	}
}

// sendBulkMessages sends as much of the queue for peer as the peer's link carries in this step.
func (m *machine) sendBulkMessages(p *process, peer *machine) {
	for queue := p.bulkQueues[peer.id]; len(queue) > 0 && m.step >= peer.linkBusyUntil; queue = queue[1:] {
		if len(queue[0].Entries) > 0 {
			peer.linkBusyUntil = m.step + len(queue[0].Entries)*peer.linkStepsPerEntry
		}
		if m.send(queue[0]); queue[0].Snapshot != nil {
			p.core.ReportSnapshotSent(peer.id)
		}
		p.bulkQueues[peer.id] = queue[1:]
	}
}

func (m *machine) updateStatus(p *process) {
	p.status = p.core.GetStatus()
	m.checkLeader(p.status)
	require(!p.isForeign || !p.core.IsAvailable(), "a foreign member does not serve", "member %d", m.id)
	if p.status.Serving && !p.hasServed {
		require(len(p.state.numbers) >= p.startLength, "catch up before serving",
			"member %d has %d commands, expected %d", m.id, len(p.state.numbers), p.startLength)
		p.hasServed = true
		if !p.hasDiskFault {
			m.hasLostState, m.expectsWitness = false, m.usesWitness
		}
	}
	if p.status.Serving && p.status.CommitIndex > m.membersIndex && p.status.AppliedIndex == p.status.CommitIndex {
		m.members, m.membersIndex = p.status.Members, p.status.CommitIndex
	}
}

func (m *machine) propose() {
	m.lastCommandNumber++
	command := newCommand(m.lastCommandNumber)
	m.process.requests[m.process.core.Propose(command, core.ChecksumCommand(command))] = request{commandNumber: m.lastCommandNumber}
}

func (m *machine) read() {
	m.process.requests[m.process.core.Read()] = request{minLength: len(m.history)}
}
