package meter

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
)

func TestEveryMeterOfASegmentHasATurnInEightRounds(t *testing.T) {
	const meterCount, window = 2000, 8 * time.Minute
	for _, transferTime := range []time.Duration{window + time.Second, 1040 * time.Second, 5 * window} {
		lastTurnSteps := make([]uint32, meterCount)
		for step := uint32(1); step <= 24; step++ {
			turnCount := 0
			for id := range identity.MeterID(meterCount) {
				p := participation{Meter: &Meter{config: Config{Credential: identity.Credential{MeterID: id}}}}
				p.view.bundle = &verifiedBundle{Bundle: protocol.Bundle{Step: step}}
				if classifyLink(transferTime, window, p.computeTurnPosition()) == linkHasTurn {
					lastTurnSteps[id] = step
					turnCount++
				} else if step-lastTurnSteps[id] >= turnPeriod {
					t.Fatalf("at a transfer time of %v, meter %d has had no turn from step %d to %d", transferTime, id, lastTurnSteps[id]+1, step)
				}
			}
			if load := float64(turnCount) / meterCount * float64(transferTime) / float64(window); math.Abs(load-turnLoad) > 0.15 {
				t.Errorf("at a transfer time of %v, the turns of step %d take %.2f of the window, expected about %.2f", transferTime, step, load, turnLoad)
			}
		}
	}
}

// A full segment has no time left for its last turns. With a fraction of 1/8, a meter has one turn per period.
func TestEveryMeterHasAnEarlyTurnInThreePeriods(t *testing.T) {
	const meterCount, maxPosition = 2000, 0.5 / turnPeriod
	for _, firstStep := range []uint32{0, 5 * turnPeriod} {
		for id := range identity.MeterID(meterCount) {
			p, minPosition := participation{Meter: &Meter{config: Config{Credential: identity.Credential{MeterID: id}}}}, 1.0
			for step := range uint32(3 * turnPeriod) {
				p.view.bundle = &verifiedBundle{Bundle: protocol.Bundle{Step: firstStep + step}}
				minPosition = min(minPosition, p.computeTurnPosition())
			}
			if minPosition >= maxPosition {
				t.Fatalf("from step %d on, the lowest position of meter %d is %.3f, expected below %.3f", firstStep, id, minPosition, maxPosition)
			}
		}
	}
}

func TestEachMeasurementRoundHasOtherTurns(t *testing.T) {
	record, positions := measurement.Record{ValueCount: 1}, map[float64]bool{}
	p := participation{Meter: new(Meter), round: &protocol.Round{Task: protocoltest.NewTask(1)}} // the rounds' draws are congruent
	for range turnPeriod {
		p.view.bundle = &verifiedBundle{Bundle: protocol.Bundle{Step: 5, Measurement: record.EncodeForMeters()}}
		positions[p.computeTurnPosition()] = true
		record.Rounds = append(record.Rounds, measurement.Round{NoiseSigma: 1})
	}
	if len(positions) != turnPeriod {
		t.Errorf("a meter has %d positions in %d measurement rounds, expected another in each", len(positions), turnPeriod)
	}
}

func TestTurnsStartInTheOrderOfTheirPositions(t *testing.T) {
	const transferTime, window = 1000 * time.Second, 8 * time.Minute
	for turnPosition, expected := range map[float64]time.Duration{0: 0, 0.04: 0, 0.25: 202 * time.Second, 0.5: 452 * time.Second} {
		if actual := computeTurnDelay(transferTime, window, turnPosition); actual != expected {
			t.Errorf("the delay at position %g is %v, expected %v", turnPosition, actual, expected)
		}
	}
}

func TestMeterIsIdleUntilItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turnDelay = 3 * time.Minute
		idleCallCount := 0
		m := &Meter{config: Config{OnIdle: func(context.Context) { idleCallCount++ }}, idling: newIdleLock()}
		m.shard = client.New(client.Options{}).NewSession([]string{"replica.invalid:1"})
		start := time.Now()
		if err := (&participation{Meter: m}).waitForTurn(t.Context(), turnDelay); err != nil || time.Since(start) != turnDelay || idleCallCount == 0 {
			t.Errorf("the wait ended with %v after %v and %d calls of OnIdle, expected %v and some calls", err, time.Since(start), idleCallCount, turnDelay)
		}
	})
}

func TestTurnsNeedALongWindowAndAUsableLink(t *testing.T) {
	for _, test := range []struct {
		transferTime, window time.Duration
		expected             linkVerdict
	}{
		{8 * time.Minute, 8 * time.Minute, linkSuffices},
		{9 * time.Minute, 8 * time.Minute, linkHasTurn},
		{6 * time.Minute, 5 * time.Minute, linkTooSlow},
		{61 * time.Minute, 8 * time.Minute, linkTooSlow},
	} {
		if actual := classifyLink(test.transferTime, test.window, 0); actual != test.expected {
			t.Errorf("the verdict for %v in a window of %v is %d, expected %d", test.transferTime, test.window, actual, test.expected)
		}
	}
}
