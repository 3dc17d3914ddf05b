// Package clustertest runs a whole deployment inside a test process, with real sockets, disks and
// encryption, so that the race detector sees the servers and the meters together.
package clustertest

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/server"
)

// Options configures a [Cluster]. The zero value gives the smallest deployment that releases a total.
type Options struct {
	MeterCount int // default 600
	ShardCount int // default 1
	// Authority defaults to a new one in memory.
	Authority *authority.Authority
	// EditRequest adjusts the policy before it is planned and signed.
	EditRequest func(*policy.Request)
	// EditEnvironment adjusts a server's environment or configuration before each start.
	EditEnvironment func(*localcluster.Server, *server.Environment)
	// ExpectsServerFailures lets a server stop with an error. Otherwise that fails the test at once.
	ExpectsServerFailures bool
}

// Cluster is a running deployment with training paused.
type Cluster struct {
	*localcluster.Operator
	Layout    *localcluster.Layout
	Authority *authority.Authority
	Task      *policy.Task
	Homes     []*Home

	t       testing.TB
	options Options
	fleet   fleet
	ctx     context.Context // ends when a server fails unexpectedly
	cancel  context.CancelFunc
	mutex   sync.Mutex
	stops   map[*localcluster.Server]func()
}

// Schedule lets a round finish quickly, and tolerates the race detector on two cores.
var Schedule = control.Schedule{
	CheckInWindow: 5 * time.Minute,
	UploadWindow:  5 * time.Minute,
	StallTimeout:  time.Second,
	RoundTimeout:  time.Hour,
}

// RequireEveryUpload is an [Options.EditRequest] under which no round is published without a receipt for every meter of its roster.
// Otherwise the uploads close without the last 1.5% of the roster if those stall for a second, as they can on a busy machine.
func RequireEveryUpload(request *policy.Request) { request.MinUploadFraction = 1 }

// Start starts a cluster and enrolls its meters. It stops when the test ends.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	ReserveCores(t, clusterCoreCount)
	if options.MeterCount == 0 {
		options.MeterCount = 600
	}
	c := &Cluster{t: t, options: options, stops: map[*localcluster.Server]func(){}}
	c.ctx, c.cancel = context.WithCancel(t.Context())
	var err error
	if c.Authority = options.Authority; c.Authority == nil {
		c.Authority, err = authority.New()
		c.Check(err)
	}
	c.Layout, err = localcluster.CreateLayout(localcluster.Spec{
		Directory: t.TempDir(), Authority: c.Authority, ShardCount: max(options.ShardCount, 1), ReplicaCount: 3,
	})
	c.Check(err)
	for _, member := range c.Layout.ListServers() {
		c.StartServer(member)
	}
	c.Operator, err = c.Layout.NewOperator()
	c.Check(err)
	t.Cleanup(c.Client.Close)

	c.Task = c.SignTask(1)
	c.enrollHomes()
	c.Check(c.Configure(c.NewContext(), Schedule, &control.TaskChange{Task: *c.Task}))
	return c
}

// SignTask returns a task with the given sequence number, whose roster must be the whole fleet unless
// [Options.EditRequest] says otherwise. Check-in then closes without depending on timing.
func (c *Cluster) SignTask(sequence uint32) *policy.Task {
	c.t.Helper()
	training, err := models.NewRecipe(2, 8, 1000)
	c.Check(err)
	request := policy.Request{
		DrawInterval:      time.Second,
		MinRosterSize:     c.options.MeterCount,
		MaxRosterSize:     2 * c.options.MeterCount,
		EligibleFraction:  1,
		Recipe:            training,
		ReceiptKey:        c.Authority.GetReceiptKey(),
		Sequence:          sequence,
		MaxParticipations: 8,
	}
	if c.options.EditRequest != nil {
		c.options.EditRequest(&request)
	}
	planned, err := policy.Plan(request)
	c.Check(err)
	task, err := c.Authority.SignPolicy(planned, c.Layout.ListPublicAddresses()...)
	c.Check(err)
	return task
}

// Check fails the test if err is not nil.
func (c *Cluster) Check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// NewContext returns a context whose timeout ends a test that hangs.
func (c *Cluster) NewContext() context.Context {
	ctx, cancel := context.WithTimeout(c.ctx, 8*time.Minute)
	c.t.Cleanup(cancel)
	return ctx
}

// StartServer starts a server that is not running. It logs to a file in the server's directory.
func (c *Cluster) StartServer(member *localcluster.Server) {
	c.t.Helper()
	logFile, err := os.OpenFile(filepath.Join(member.Directory, localcluster.LogFileName), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	c.Check(err)
	environment := server.NewEnvironment(slog.New(slog.NewJSONHandler(logFile, nil)))
	if c.options.EditEnvironment != nil {
		c.options.EditEnvironment(member, &environment)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := server.Run(ctx, member.Config, environment); err != nil && (c.options.ExpectsServerFailures || ctx.Err() != nil) {
			c.t.Logf("server %s stopped: %v", member.GetName(), err)
		} else if err != nil {
			c.t.Errorf("server %s failed: %v", member.GetName(), err)
			c.cancel()
		}
		_ = logFile.Close()
	}()
	stop := func() { cancel(); <-done }
	c.t.Cleanup(func() { stop(); member.RemoveWitnessDirectory() })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stops[member] = stop
}

// StopServer shuts a server down and waits for it.
func (c *Cluster) StopServer(member *localcluster.Server) {
	c.mutex.Lock()
	stop := c.stops[member]
	c.mutex.Unlock()
	stop()
}

// OpenRound lets one round open, waits until it has, and returns its ID.
func (c *Cluster) OpenRound(ctx context.Context) protocol.RoundID {
	c.t.Helper()
	return c.WaitForOpening(ctx, c.AllowOneRound(ctx))
}

// AllowOneRound lets one round open, and returns the idle version. The round may open under a higher ID.
func (c *Cluster) AllowOneRound(ctx context.Context) protocol.RoundID {
	c.t.Helper()
	status, err := c.WaitForStatus(ctx, func(status *control.Status) bool { return status.Phase == protocol.PhaseIdle.String() })
	c.Check(err)
	c.Check(control.Retry(ctx, func() error { return c.AllowRounds(ctx, 1) }))
	return status.Round
}

// WaitForOpening waits until a round whose ID is at least minRound has opened, and returns its ID.
func (c *Cluster) WaitForOpening(ctx context.Context, minRound protocol.RoundID) (round protocol.RoundID) {
	c.t.Helper()
	_, err := c.WaitForStatus(ctx, func(status *control.Status) (hasOpened bool) {
		round, hasOpened = localcluster.FindOpenedRound(status, minRound)
		return hasOpened
	})
	c.Check(err)
	return round
}

// KeepUploadsOpen waits until the open round's check-in has closed, and then makes its uploads wait for the whole roster. Under [Schedule],
// which the caller must restore before another round, they close without the last few meters if those stall for a second.
func (c *Cluster) KeepUploadsOpen(ctx context.Context) {
	c.t.Helper()
	_, err := c.WaitForStatus(ctx, func(status *control.Status) bool { return status.Phase != protocol.PhaseCheckIn.String() })
	c.Check(err)
	schedule := Schedule
	schedule.StallTimeout = time.Hour
	c.Check(control.Retry(ctx, func() error { return c.SetSchedule(ctx, schedule) }))
}

// WaitForVersion waits until every replica has a version of at least minVersion, and returns that version.
func (c *Cluster) WaitForVersion(ctx context.Context, minVersion protocol.RoundID) protocol.RoundID {
	c.t.Helper()
	status, err := c.WaitForStatus(ctx, func(status *control.Status) bool {
		return status.Round >= minVersion && localcluster.HasCaughtUp(status)
	})
	c.Check(err)
	return status.Round
}

// WaitForTask waits until every replica has a version of the task with the given sequence number, and returns that version.
func (c *Cluster) WaitForTask(ctx context.Context, sequence uint32) protocol.RoundID {
	c.t.Helper()
	version := c.WaitForVersion(ctx, protocol.NewRoundID(sequence, 0))
	if version.GetSequence() != sequence {
		c.t.Fatalf("the published version is %v, expected one of task %d", version, sequence)
	}
	return version
}

// WaitForSummary waits until round has ended.
func (c *Cluster) WaitForSummary(ctx context.Context, round protocol.RoundID) control.RoundSummary {
	c.t.Helper()
	status, err := c.WaitForStatus(ctx, func(status *control.Status) bool { return status.Round > round })
	c.Check(err)
	return status.History[0]
}
