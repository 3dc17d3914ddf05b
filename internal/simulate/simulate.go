// Package simulate runs a scenario against real server processes and checks the promises.
//
// Call [Run]. It is the driver: it plays the operator, starts load processes that run the meters, and
// injects the faults. Other machines can contribute load processes with [Join]. Subprocesses are hidden
// commands of the current executable. docs/simulate.md is the manual.
package simulate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/simulate/faults"
	"blindcohort/internal/simulate/faultserver"
	"blindcohort/internal/simulate/history"
	"blindcohort/internal/simulate/homes"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/population"
	"blindcohort/internal/simulate/profiling"
	"blindcohort/internal/simulate/report"
	"blindcohort/internal/simulate/scenario"
	"blindcohort/internal/simulate/servers"
)

const (
	// maxCapturedSessionCount is the most online meters, summed over the rounds, whose traffic a history
	// holds. Each adds about 0.7 MB.
	maxCapturedSessionCount = 3000
	// setupTimeout limits each wait for the cluster outside a round, beyond the length of any fault.
	setupTimeout    = 3 * time.Minute
	shutdownTimeout = 30 * time.Second
)

var errServerEnded = errors.New("a server ended by itself")

// Options configures a simulation. Only ScenarioText and Logf are required.
type Options struct {
	ScenarioText []byte
	// HistoryDirectory receives the history. It must not hold one already.
	HistoryDirectory string
	// AddsRandomFaults adds the faults of [faults.DrawRandom] to the scenario's.
	AddsRandomFaults bool
	// UploadRate, if positive, holds the uploads until all meters have encrypted, and then starts this
	// many per second. Infinity starts all at once, which measures the servers' capacity.
	UploadRate float64

	// ClusterDirectory is the layout of a running cluster, with its authority. If it is empty, the
	// simulation starts its own.
	ClusterDirectory string
	// MachineCount is the number of machines that run meters, this one included. If it exceeds 1, the
	// others call [Join] with an address that reaches ListenAddress.
	MachineCount  int
	ListenAddress string

	// Logf receives progress messages, from any goroutine.
	Logf func(format string, arguments ...any)
	// OnRound, if not nil, is called after each round.
	OnRound func(*report.Round)
	// OnProgress, if not nil, receives the finished fraction of the run and a short description of the current step.
	// Its calls overlap neither each other nor those of OnRound.
	OnProgress func(fraction float64, activity string)
}

// simulation is the state of [Run].
type simulation struct {
	Options
	scenario   *scenario.Scenario
	population *population.Population
	homes      *homes.Homes
	report     *report.Builder
	history    *history.Writer

	directory string // of the cluster's layout
	authority *authority.Authority
	task      *policy.Task
	cluster   *servers.Cluster
	loads     []*load.Client
	injector  *faults.Injector
}

// Run runs a scenario. It returns an error without a report if the simulation cannot start. A later
// failure is a violation in the report.
func Run(ctx context.Context, options Options) (*report.Report, error) {
	startTime := time.Now()
	s, err := newSimulation(options)
	if err != nil {
		return nil, err
	}
	if s.directory == "" {
		if s.directory, err = os.MkdirTemp("", "blindcohort-"); err != nil {
			return nil, err
		}
		defer func() { _ = os.RemoveAll(s.directory) }()
	}
	if err := s.startAndRun(ctx); err != nil {
		return nil, err
	}
	s.report.TotalSeconds = time.Since(startTime).Seconds()
	if s.report.ForecastMAE != nil && len(s.report.Rounds) >= s.scenario.RoundCount {
		if err := s.scoreBaselines(ctx); err != nil {
			s.report.AddViolation("the baselines could not be trained: %v", err)
		}
	}
	return s.report.Finish(), nil
}

func newSimulation(options Options) (s *simulation, err error) {
	s = &simulation{Options: options, directory: options.ClusterDirectory}
	if s.scenario, err = scenario.Parse(options.ScenarioText); err != nil {
		return nil, err
	}
	if options.AddsRandomFaults {
		s.scenario.Faults = append(s.scenario.Faults, faults.DrawRandom(s.scenario.Seed, s.scenario.RoundCount)...)
	}
	if s.population, err = population.New(s.scenario); err != nil {
		return nil, err
	}
	s.homes, s.report = homes.New(s.scenario, s.population), report.NewBuilder(s.scenario, s.population)
	s.report.AllowsOtherMeters = s.isExternal()
	if s.HistoryDirectory == "" {
		return s, nil
	}
	if s.HistoryDirectory, err = filepath.Abs(s.HistoryDirectory); err != nil {
		return nil, err
	}
	s.directory = cmp.Or(s.directory, filepath.Join(s.HistoryDirectory, history.ClusterDirectory))
	if s.history, err = history.Create(s.HistoryDirectory, history.DriverPart); err != nil {
		return nil, fmt.Errorf("start a history, which needs a new directory: %w", err)
	}
	return s, nil
}

// reportProgress counts the baselines as one further round.
func (s *simulation) reportProgress(finishedRounds float64, activity string) {
	if s.OnProgress != nil {
		s.OnProgress(finishedRounds/float64(s.scenario.CountAllRounds()+1), activity)
	}
}

func (s *simulation) isExternal() bool { return s.ClusterDirectory != "" }

// startAndRun returns an error only if no round could be attempted. It stops every process that it starts.
func (s *simulation) startAndRun(ctx context.Context) error {
	// A server that ends by itself aborts the run, and closing the cluster reports it.
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	addFailure := func(err error) {
		if err != nil {
			s.report.AddViolation("%v", err)
		}
	}
	defer func() { addFailure(s.history.Close()) }()
	err := s.openCluster(ctx, func(failure error) {
		s.Logf("%v", failure)
		abort(errServerEnded)
	})
	if s.cluster != nil {
		defer func() { addFailure(s.cluster.Close()) }()
	}
	if err != nil {
		return err
	}
	if err := faults.CheckTargets(s.scenario.Faults, s.cluster); err != nil {
		return err
	}
	stopLoads, err := s.startLoads(ctx)
	defer stopLoads()
	if err != nil {
		return err
	}
	if err := s.configureTask(ctx); err != nil {
		return err
	}
	s.history.Write(history.Record{Run: &history.Run{
		Scenario: string(s.ScenarioText), TrustPEM: string(s.authority.GetTrustPEM()), LoadPartCount: len(s.loads), IsExternalCluster: s.isExternal(),
	}})
	s.report.Policy, s.report.LoadProcessCount = s.task.Policy, len(s.loads)
	if count, bound := s.scenario.CountDishonest(scenario.BehaviorAtBound), s.task.Policy.GetRoundKeyBound(); count > bound {
		s.report.AddWarning("%d meters have behavior at_bound, but the promises cover only the policy's stolen_key_bound of %d", count, bound)
	}
	s.report.ShardCount, s.report.ReplicaCount = len(s.cluster.Groups)-1, len(s.cluster.Groups[0])
	s.Logf("%s: %d servers in %d shards and a coordinator, %d load processes",
		s.scenario.Name, len(s.cluster.ListServers()), s.report.ShardCount, len(s.loads))

	s.injector = faults.NewInjector(ctx, faults.Config{
		Scenario: s.scenario, Population: s.population, Cluster: s.cluster, IsExternal: s.isExternal(), Loads: s.loads, History: s.history, Logf: s.Logf,
	})
	addFailure(s.runRounds(ctx))
	s.reportFaults(s.injector.Close())
	// An interrupted run still completes its history.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	addFailure(s.callLoads(func(_ int, client *load.Client) error { return client.Shutdown(ctx) }))
	return nil
}

func (s *simulation) reportFaults(summary faults.Summary) {
	for index := range s.report.Rounds {
		s.report.Rounds[index].FaultsStarted = summary.StartedCounts[index+1]
	}
	for _, index := range summary.NeverStarted {
		if fault := s.scenario.Faults[index]; fault.Round <= len(s.report.Rounds) {
			s.report.AddViolation("the run is invalid: faults[%d] (%s of %v at progress %.2g of %s in round %d) never started",
				index, fault.Action, fault.Target, fault.Progress, fault.Phase, fault.Round)
		}
	}
	for _, index := range summary.External {
		s.report.AddWarning("faults[%d] is external: the simulator did not start the servers, so it did not inject this fault", index)
	}
}

// openCluster observes the running cluster, or starts one.
func (s *simulation) openCluster(ctx context.Context, onServerFailure func(error)) (err error) {
	authorityDirectory := filepath.Join(s.directory, localcluster.AuthorityDirectoryName)
	if s.isExternal() {
		layout, layoutErr := localcluster.LoadLayout(s.directory)
		s.authority, err = authority.Open(authorityDirectory)
		if err = errors.Join(layoutErr, err); err != nil {
			return fmt.Errorf("open the cluster in %s: %w", s.directory, err)
		}
		if s.cluster, err = servers.Observe(layout, s.Logf); err != nil {
			return err
		}
		if hostCount, limit := len(s.cluster.ListMachines()), s.scenario.MaxServerCount; limit > 0 && hostCount > limit {
			s.report.AddViolation("the cluster runs on %d machines, above max_server_count %d", hostCount, limit)
		}
		return s.signNextTask(ctx)
	}
	if s.authority, err = authority.Create(authorityDirectory); err != nil {
		return err
	}
	spec := localcluster.Spec{Directory: s.directory, Authority: s.authority}
	if spec.ShardCount, spec.ReplicaCount, err = chooseShape(s.scenario); err != nil {
		return err
	}
	if s.scenario.Deployment == scenario.DeploymentCluster {
		s.report.AddWarning("deployment is %q, but without --cluster the servers and the meters share this machine", s.scenario.Deployment)
	}
	layout, err := localcluster.CreateLayout(spec)
	if err != nil {
		return err
	}
	if s.cluster, err = servers.Observe(layout, s.Logf); err != nil {
		return err
	}
	if err := s.signTask(nil); err != nil {
		return err
	}
	return s.cluster.StartProcesses(s.chooseFaultServer(layout), s.scenario.CoresPerServer, onServerFailure)
}

// chooseFaultServer returns nil if the plain server command suffices.
func (s *simulation) chooseFaultServer(layout *localcluster.Layout) *faultserver.Options {
	hasServerFault := func(actions ...scenario.Action) bool {
		return slices.ContainsFunc(s.scenario.Faults, func(fault scenario.Fault) bool {
			return fault.Target.IsServer() && slices.Contains(actions, fault.Action)
		})
	}
	options := faultserver.Options{HasVolatileCache: hasServerFault(scenario.ActionPowerLoss, scenario.ActionSlowDisk)}
	sessionCount := 0
	for round := 1; round <= s.scenario.CountAllRounds(); round++ {
		sessionCount += s.scenario.ScaleToSample(len(s.population.GetRound(round).Online))
	}
	if s.history != nil && sessionCount <= maxCapturedSessionCount {
		options.TrafficDirectory = filepath.Join(s.HistoryDirectory, history.TrafficDirectory)
		options.OperatorFile = filepath.Join(layout.Directory, localcluster.OperatorFileName)
	}
	if options == (faultserver.Options{}) && !hasServerFault(scenario.ActionPartition, scenario.ActionCutLink, scenario.ActionSlowLink) && !profiling.IsEnabled() {
		return nil
	}
	return &options
}

func (s *simulation) configureTask(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	weights, err := drawInitialWeights(s.scenario, &s.task.Policy)
	if err != nil {
		return err
	}
	change := &control.TaskChange{Task: *s.task, DiscardModels: true, InitialWeights: weights}
	if err := s.cluster.ConfigureTask(ctx, newSchedule(s.scenario, 1), change); err != nil {
		return fmt.Errorf("configure the cluster: %w", err)
	}
	return nil
}
