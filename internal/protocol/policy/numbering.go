package policy

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// Round numbers derive from the clock, which neither rolls back with a cluster's disks nor advances at a
// breached server's will. With seconds counted from the policy's signing time:
//
//	round number = DrawIndexCount * seconds + draw index
//	draw         = floor(seconds / DrawInterval) + draw index
//
// The draw is the input of sortition. It is below MaxRound, and a meter uses each at most once. So
// DrawIndexCount rounds can follow each other at once, and then one per DrawInterval. Number 0 is no round.
//
// A sampled policy omits the draw index from the draw, because its meters are awake only in the intervals of their own
// draws. A round then opens in the first half of its interval, and the second half allows for the errors of clocks.
const (
	// DrawIndexCount is the number of round numbers per second, and of draws that are available at one time.
	DrawIndexCount = 8
	// MaxDrawInterval limits the time for which a server can use a committee that it knows.
	MaxDrawInterval = 3 * time.Hour
	// MaxClockOffset is the most by which a meter's clock may differ from the time of a round that it joins.
	MaxClockOffset = time.Hour
)

// ErrDrawsExhausted is wrapped by the error of [Policy.ComputeNextNumber].
var ErrDrawsExhausted = errors.New("the task permits no further round")

// HasClockNumbers reports whether the round numbers of p derive from the clock. Before version 5 they are consecutive.
func (p *Policy) HasClockNumbers() bool { return p.GetFormatVersion() >= 5 }

// GetStartTime returns the time from which round numbers count: the signing time, rounded down to a second.
func (p *Policy) GetStartTime() time.Time { return p.getTimeOfSecond(0) }

// GetRoundTime returns the time of a round number.
func (p *Policy) GetRoundTime(number uint32) time.Time {
	return p.getTimeOfSecond(int64(number / DrawIndexCount))
}

// GetDraw returns the draw of a round number. Without [Policy.HasClockNumbers] that is the number itself.
func (p *Policy) GetDraw(number uint32) uint32 {
	if !p.HasClockNumbers() {
		return number
	}
	return number/DrawIndexCount/uint32(p.getIntervalSeconds()) + number%p.GetBurstSize()
}

// GetBurstSize returns the number of draws that are available at one time.
func (p *Policy) GetBurstSize() uint32 {
	if p.IsSampled() {
		return 1
	}
	return DrawIndexCount
}

// DescribePace says how often rounds can open.
func (p *Policy) DescribePace() string {
	if p.IsSampled() {
		return fmt.Sprintf("one round per %v", p.DrawInterval)
	}
	return fmt.Sprintf("%d rounds at once, then one per %v", min(p.MaxRound, DrawIndexCount), p.DrawInterval)
}

// GetDrawAt returns the lowest draw of the round numbers of a time, which may be MaxRound or above.
func (p *Policy) GetDrawAt(at time.Time) uint32 {
	return uint32(min(max(0, p.getSecond(at))/p.getIntervalSeconds(), math.MaxUint32))
}

// GetDrawTime returns the time of the earliest round number with the given draw.
func (p *Policy) GetDrawTime(draw uint32) time.Time {
	return p.getTimeOfSecond(max(0, int64(draw)-int64(p.GetBurstSize()-1)) * p.getIntervalSeconds())
}

// GetEndTime returns the time from which p permits no round number.
func (p *Policy) GetEndTime() time.Time {
	const secondCount = (math.MaxUint32 + 1) / DrawIndexCount // 17 years
	return p.getTimeOfSecond(min(secondCount, int64(p.MaxRound)*p.getIntervalSeconds()))
}

// CountDraws returns the number of draws that have become available by now, which bounds the rounds so far.
func (p *Policy) CountDraws(now time.Time) uint32 {
	return uint32(min(int64(p.MaxRound), int64(p.GetDrawAt(now))+int64(p.GetBurstSize())))
}

// CheckNumber returns an error unless p permits a round with the given number.
func (p *Policy) CheckNumber(number uint32) error {
	switch {
	case number == 0:
		return errors.New("round numbers start at 1")
	case !p.HasClockNumbers() && number > p.MaxRound:
		return fmt.Errorf("round number %d is above max_round %d", number, p.MaxRound)
	case p.HasClockNumbers() && p.GetDraw(number) >= p.MaxRound:
		return fmt.Errorf("draw %d is not below max_round %d", p.GetDraw(number), p.MaxRound)
	}
	return nil
}

// ComputeNumber returns the number of a time and a drawIndex below [DrawIndexCount], or 1 in place of 0. It
// ignores MaxRound, because models and weather still need versions after the last draw.
func (p *Policy) ComputeNumber(at time.Time, drawIndex uint32) (uint32, error) {
	second := p.getSecond(at)
	if second < 0 || second > math.MaxUint32/DrawIndexCount {
		return 0, fmt.Errorf("time %s has no round number in task %d, whose numbers cover 17 years from %s",
			at.UTC().Format(time.RFC3339), p.Sequence, p.GetStartTime().Format(time.RFC3339))
	}
	return max(1, uint32(second)*DrawIndexCount+drawIndex), nil
}

// ComputeNextNumber returns the lowest round number that is not before now, is in a later second than
// previous and has a higher draw. previous is 0 before a task's first round. If the result's
// [Policy.GetRoundTime] is after now, the caller must wait until then.
func (p *Policy) ComputeNextNumber(previous uint32, now time.Time) (uint32, error) {
	if previous == 0 {
		return p.ComputeNumberForDraw(0, now)
	}
	second := max(p.getSecond(now), int64(previous/DrawIndexCount)+1)
	return p.ComputeNumberForDraw(p.GetDraw(previous)+1, p.getTimeOfSecond(second))
}

// ComputeNumberForDraw returns the lowest round number whose draw is at least minDraw and whose second is
// not before that of earliest and may open a round, or an error that wraps [ErrDrawsExhausted].
func (p *Policy) ComputeNumberForDraw(minDraw uint32, earliest time.Time) (uint32, error) {
	second := max(p.getSecond(earliest), p.getSecond(p.GetDrawTime(minDraw)))
	if p.MaxRound == 1 {
		second = max(second, 1) // second 0 has no number with draw 0
	}
	if interval := p.getIntervalSeconds(); p.IsSampled() && 2*(second%interval) >= interval {
		second += interval - second%interval
	}
	if minDraw >= p.MaxRound || second >= p.getSecond(p.GetEndTime()) {
		return 0, fmt.Errorf("%w: the %d draws of task %d are used or have passed", ErrDrawsExhausted, p.MaxRound, p.Sequence)
	}
	drawIndex := max(0, int64(minDraw)-second/p.getIntervalSeconds())
	return p.ComputeNumber(p.getTimeOfSecond(second), uint32(drawIndex))
}

func (p *Policy) getSecond(at time.Time) int64 { return at.Unix() - p.GetStartTime().Unix() }

func (p *Policy) getTimeOfSecond(second int64) time.Time {
	return time.Unix(p.SigningUnixNano/int64(time.Second)+second, 0).UTC()
}

// getIntervalSeconds is positive even if p has not been validated.
func (p *Policy) getIntervalSeconds() int64 {
	return int64(max(time.Second, min(p.DrawInterval, MaxDrawInterval)) / time.Second)
}

// chooseDrawInterval returns the default DrawInterval: the fewest whole minutes for which maxRound draws
// last for lifetime, up to [MaxDrawInterval].
func chooseDrawInterval(maxRound uint32, lifetime time.Duration) time.Duration {
	minuteCount := math.Ceil(lifetime.Minutes() / float64(max(1, maxRound)))
	return min(MaxDrawInterval, time.Duration(minuteCount)*time.Minute)
}

func (p *Policy) checkDrawInterval() error {
	if p.IsObsolete() {
		return nil
	} else if p.DrawInterval%time.Second != 0 {
		return fmt.Errorf("draw_interval is %v, expected whole seconds", p.DrawInterval)
	}
	return CheckRange("draw_interval", p.DrawInterval, time.Second, MaxDrawInterval)
}
