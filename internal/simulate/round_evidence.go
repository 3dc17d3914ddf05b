package simulate

import (
	"context"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/report"
)

func (r *round) copyOneDiskPerGroup() error {
	var copies errgroup.Group
	for _, group := range r.cluster.Groups {
		copies.Go(func() error {
			return group[0].CopyDisk(filepath.Join(r.HistoryDirectory, history.DiskCopyDirectory, group[0].GetName()))
		})
	}
	return copies.Wait()
}

// recordMetrics adds the servers' metrics to the history. A fault may interrupt a scrape.
func (r *round) recordMetrics(ctx context.Context) {
	if r.history == nil || r.isExternal() {
		return
	}
	for _, server := range r.cluster.ListServers() {
		if err := server.AppendMetrics(ctx, filepath.Join(r.HistoryDirectory, history.MetricsDirectory, server.GetName())); err != nil {
			r.Logf("the history lacks the metrics of %s in round %d: %v", server.GetName(), r.number, err)
		}
	}
}

func (r *round) measureServers() (usage report.ServerUsage) {
	for _, machine := range r.cluster.ListMachines() {
		var size int64
		for _, server := range machine {
			size += server.GetObservation().MaxRSSBytes
		}
		usage.MachinePeakRSSBytes = max(usage.MachinePeakRSSBytes, size)
	}
	for _, server := range r.cluster.ListServers() {
		observed := server.GetObservation()
		usage.CPUSeconds += observed.TotalCPUSeconds
		usage.PeakRSSBytes = max(usage.PeakRSSBytes, observed.MaxRSSBytes)
		usage.VerificationCount += observed.TotalVerificationCount
		usage.VerificationSeconds += observed.TotalVerificationSeconds
	}
	return usage
}

// finish collects the totals and the meters' results, and adds the round to the report unless it is reopened.
func (r *round) finish(ctx context.Context) error {
	evidence := &r.evidence
	if !evidence.Summary.IsRetried() {
		if err := r.injector.EndRound(); err != nil {
			return err
		}
	}
	evidence.Loads = make([]*load.RoundResult, len(r.loads))
	err := r.callLoads(func(index int, client *load.Client) (err error) {
		evidence.Loads[index], err = client.FinishRound(ctx)
		return err
	})
	if err != nil {
		return err
	}
	if evidence.Totals, err = r.cluster.FetchTotals(ctx, r.id); err != nil {
		return err
	}
	status, err := r.cluster.WaitForStatus(ctx, func(status *control.Status) bool { return status.Round > r.id })
	if err != nil {
		return err
	}
	evidence.MeterFaults = slices.Concat(status.MeterFaults, status.MeterSuspicions)
	r.history.Write(history.Record{Round: r.id, Result: &history.Result{
		ScenarioRound: r.number,
		Task:          wire.Marshal(r.task),
		OpenTime:      r.openTime,
		EndTime:       r.firstOpenTime.Add(evidence.Duration),
		Summary:       evidence.Summary,
		Totals:        evidence.Totals,
	}})
	if evidence.Summary.IsRetried() {
		r.Logf("round %d, %.0f s: reopening it, since %s", r.number, evidence.Duration.Seconds(), evidence.Summary.Reason)
		evidence.Replaced = append(evidence.Replaced, report.Opening{Summary: evidence.Summary, Loads: evidence.Loads})
		return nil
	}
	r.recordMetrics(ctx)
	evidence.MayHaveLostMajority = r.injector.MayHaveLostMajority()
	evidence.UnsampledCount = len(r.population.GetRound(r.number).Online) - r.meterCount
	result := r.report.AddRound(*evidence)
	if r.scoresForecasts() && !result.IsMeasurement {
		bundle, err := r.fetchBundle(ctx, r.id+1)
		if err != nil {
			return err
		}
		if result.ForecastMAE, err = r.scoreBundle(ctx, bundle); err != nil {
			return err
		}
		r.report.ForecastMAE.System = result.ForecastMAE
		if r.number == r.scenario.RoundCount {
			if r.report.Agreement, err = r.scoreBundleSlots(ctx, bundle); err != nil {
				return err
			}
		}
	}
	if r.OnRound != nil {
		r.OnRound(result)
	}
	return nil
}
