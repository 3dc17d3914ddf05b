package coordinator

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/machine"
)

// operatorFixture is a leader without a running driver, its log, and an operator's connection to it.
type operatorFixture struct {
	control.Group
	t         *testing.T
	authority *authority.Authority
	service   *Service
	mux       *http.ServeMux
	// Each hook runs once, at the next barrier or proposal. Its error fails that operation.
	barrierHook, proposalHook atomic.Pointer[func() error]
	firstEntry                atomic.Pointer[[]byte] // proposed since it was last cleared
}

func newOperatorFixture(t *testing.T) *operatorFixture {
	signer, err := authority.New()
	requireNoError(err)
	f := &operatorFixture{t: t, authority: signer, service: NewService(signer.GetTrust().GetKey(), nil, slog.New(slog.DiscardHandler)), mux: http.NewServeMux()}
	f.service.Attach(f)
	f.service.driver.Store(&driver{Service: f.service, monitor: new(monitor)})
	f.service.driver.Load().hasComparedShard.Store(true)
	route := httpapi.NewRouter(f.mux)
	f.service.Register(httpapi.Routers{Public: route, Server: route, Operator: route, Peer: route})
	server := httptest.NewTLSServer(f.mux)
	t.Cleanup(server.Close)
	client := control.NewClient(server.Client().Transport.(*http.Transport).TLSClientConfig, control.DialTCP)
	t.Cleanup(client.Close)
	f.Group = client.NewGroup(server.Listener.Addr().String())
	return f
}

func runHook(hook *atomic.Pointer[func() error]) error {
	if run := hook.Swap(nil); run != nil {
		return (*run)()
	}
	return nil
}

// Propose implements [machine.Log], as do the next four methods.
func (f *operatorFixture) Propose(_ context.Context, parts ...[]byte) error {
	entry := slices.Concat(parts...)
	f.firstEntry.CompareAndSwap(nil, &entry)
	if err := runHook(&f.proposalHook); err != nil {
		return err
	}
	return f.service.machine.Apply(entry)
}

func (f *operatorFixture) Barrier(context.Context) error { return runHook(&f.barrierHook) }
func (f *operatorFixture) RequestSnapshot()              {}
func (f *operatorFixture) AdvanceWatermark()             {}

func (f *operatorFixture) GetStatus() (status replica.Status) {
	status.IsLeader = true
	return status
}

func (f *operatorFixture) applyCommand(next command) error {
	return f.service.machine.Apply(f.service.machine.Encode(next))
}

func (f *operatorFixture) getStatus() *control.Status {
	status, err := f.Group.GetStatus(f.t.Context(), 1)
	requireNoError(err)
	return status
}

func TestStatusReflectsACommandThatAFollowerHasConfirmed(t *testing.T) {
	f := newOperatorFixture(t)
	f.barrierHook.Store(new(func() error { return f.applyCommand(&setRemainingRoundCount{Count: 0}) }))
	if remainingRoundCount := f.getStatus().RemainingRoundCount; remainingRoundCount != 0 {
		t.Errorf("the allowance is %d after a committed pause", remainingRoundCount)
	}
}

func TestDeposedLeaderServesNoStatus(t *testing.T) {
	f := newOperatorFixture(t)
	f.barrierHook.Store(new(func() error { return replica.ErrUnavailable }))
	if _, err := f.Group.GetStatus(t.Context(), 0); protocol.GetCode(err) != protocol.Unavailable {
		t.Errorf("error is %v, expected code %d", err, protocol.Unavailable)
	}
}

// captureRequest runs call, and returns a function that delivers a copy of its request to the log.
func (f *operatorFixture) captureRequest(call func()) (deliverCopy func() error) {
	requireNoError(f.service.synchronizeState(f.t.Context()))
	f.firstEntry.Store(nil)
	call()
	entry := *f.firstEntry.Load()
	return func() error { return f.service.machine.Apply(entry) }
}

func TestDelayedRequestCannotUndoALaterCommand(t *testing.T) {
	f := newOperatorFixture(t)
	deliverResume := f.captureRequest(func() {
		f.proposalHook.Store(new(func() error { return context.DeadlineExceeded }))
		require(f.AllowRounds(t.Context(), control.Unlimited) != nil, "the request did not time out")
	})
	requireNoError(f.AllowRounds(t.Context(), control.Unlimited))
	requireNoError(f.AllowRounds(t.Context(), 0))
	if verdict := deliverResume(); f.getStatus().RemainingRoundCount != 0 {
		t.Errorf("the delayed request has undone the pause, with verdict %v", verdict)
	}
}

func TestCopyOfARefusedRequestHasNoEffect(t *testing.T) {
	f, backup := newTrainedFixture(t)
	requireNoError(f.queueChange(control.TaskChange{Task: f.signTask(2), Backup: backup}))
	deliverTask := f.captureRequest(func() { expectConflict(t, f.queueChange(control.TaskChange{Task: f.signTask(3)}), "--restore") })
	f.publishChanges()
	if verdict := deliverTask(); len(f.getStatus().QueuedChanges) > 0 {
		t.Errorf("the refused task is queued, with verdict %v", verdict)
	}
}

func TestConcurrentScheduleChangesBothTakeEffect(t *testing.T) {
	f := newOperatorFixture(t)
	requireNoError(f.service.synchronizeState(t.Context()))
	f.proposalHook.Store(new(func() error {
		return f.ChangeSchedule(t.Context(), &control.ScheduleChange{Values: control.Schedule{RoundInterval: time.Hour}, FieldMask: 1})
	}))
	requireNoError(control.Retry(t.Context(), func() error {
		return f.ChangeSchedule(t.Context(), &control.ScheduleChange{Values: control.Schedule{CheckInMinimum: time.Minute}, FieldMask: 2})
	}))
	expected := control.DefaultSchedule
	expected.RoundInterval, expected.CheckInMinimum = time.Hour, time.Minute
	if actual := f.getStatus().Schedule; actual != expected {
		t.Errorf("the schedule is %+v, expected %+v", actual, expected)
	}
}

func TestAbandonCountsTheReceiptsThatPrecedeItsCommit(t *testing.T) {
	f, _ := newTrainedFixture(t)
	round := f.openRound()
	f.proposalHook.Store(new(func() error {
		_ = machine.Query(f.service.machine, func(s *State) error { s.round.phase = protocol.PhaseUpload; return nil })
		requireNoError(f.applyCommand(f.service.getState().newExtension(0, control.Checkpoint{RosterCount: 8, ReceiptBitmap: []byte{0b111}})))
		return f.applyCommand(newPresentation(round, f.service.getState().round.chain.getLatestID(), 0, protocol.CheckpointQuorum))
	}))
	requireNoError(f.AbandonRound(t.Context(), round))
	if count := f.getStatus().History[0].ReceiptCount; count != 3 {
		t.Errorf("the summary has %d receipts, expected 3", count)
	}
}

func TestReplacedRoundDoesNotCountTowardRemainingRounds(t *testing.T) {
	for name, test := range map[string]struct {
		countsDuringRound []int
		expected          int
	}{
		"no later command": {nil, 1},
		"a pause":          {[]int{0}, 0},
		"further rounds":   {[]int{2}, 2},
		"unlimited rounds": {[]int{control.Unlimited}, control.Unlimited},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newTrainedFixture(t)
			requireNoError(f.AllowRounds(t.Context(), 1))
			f.openRound()
			for _, count := range test.countsDuringRound {
				requireNoError(f.AllowRounds(t.Context(), count))
			}
			requireNoError(f.service.machine.Restore(f.service.machine.Snapshot()))
			requireNoError(f.applyCommand(&replaceCommittee{*f.service.getState().newFinish(control.Abandoned, control.ReplacementReason)}))
			if remainingRoundCount := f.getStatus().RemainingRoundCount; remainingRoundCount != test.expected {
				t.Errorf("the allowance is %d, expected %d", remainingRoundCount, test.expected)
			}
		})
	}
}

func TestResumeSucceedsWhileAChangeIsPublished(t *testing.T) {
	f, _ := newTrainedFixture(t)
	requireNoError(f.applyCommand(&queueWeather{[]byte{1}}))
	publication, err := f.service.getState().preparePublication()
	requireNoError(err)
	f.proposalHook.Store(new(func() error { return f.applyCommand(publication) }))
	if err := f.AllowRounds(t.Context(), 1); err != nil || f.getStatus().RemainingRoundCount != 1 {
		t.Errorf("error is %v and the allowance is %d, expected 1", err, f.getStatus().RemainingRoundCount)
	}
}
