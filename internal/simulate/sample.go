package simulate

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/load"
)

// Real meters evaluate their VRFs in their sleep. The driver therefore chooses a sampled round's draw in advance, and
// evaluates them before the round's clock starts.

// sampleTimePerMeter estimates the CPU time of that and of the enrollment.
const sampleTimePerMeter = 150 * time.Microsecond

// planDraw chooses the first draw that starts after its sample is ready, and prepares the loads for it.
func (r *round) planDraw(ctx context.Context) error {
	taskPolicy := &r.task.Policy
	onlineCount := len(r.population.GetRound(r.number).Online)
	readyTime := time.Now().Add(time.Duration(onlineCount) * sampleTimePerMeter / time.Duration(runtime.NumCPU()))
	return r.prepareSample(ctx, taskPolicy.GetDrawAt(readyTime)+1)
}

// waitForDraw returns at the start of the planned draw's interval. It plans again if that has passed.
func (r *round) waitForDraw(ctx context.Context) error {
	taskPolicy := &r.task.Policy
	for lead := uint32(1); time.Since(taskPolicy.GetDrawTime(r.plan.Draw)) > taskPolicy.DrawInterval/4; lead *= 2 {
		if err := r.prepareSample(ctx, taskPolicy.GetDrawAt(time.Now())+lead); err != nil {
			return err
		}
	}
	return ctxtime.SleepUntil(ctx, taskPolicy.GetDrawTime(r.plan.Draw))
}

// prepareSample prepares the loads for the online meters that draw samples.
func (r *round) prepareSample(ctx context.Context, draw uint32) error {
	taskPolicy, online := &r.task.Policy, r.population.GetRound(r.number).Online
	input, parts := taskPolicy.HashDraw(draw), make([][]identity.MeterID, runtime.NumCPU())
	var tasks sync.WaitGroup
	for index := range parts {
		tasks.Go(func() {
			for _, id := range online[index*len(online)/len(parts) : (index+1)*len(online)/len(parts)] {
				// Every simulated meter is enrolled before the task.
				if taskPolicy.IsInSample(new(identity.Credential), load.DeriveKeys(r.population.GetMeter(id)).VRF.Evaluate(input)) {
					parts[index] = append(parts[index], id)
				}
			}
		})
	}
	tasks.Wait()
	r.plan.Draw, r.plan.Sample = draw, slices.Concat(parts...)
	r.meterCount = len(r.plan.Sample)
	return r.sendPlan(ctx)
}
