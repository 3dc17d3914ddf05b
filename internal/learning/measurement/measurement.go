// Package measurement defines a survey of the groups, without reference to any model.
//
// A measurement round is an ordinary round of the current task, with the same noise, gate and proofs. Its bundle carries a
// [Record], which tells learners to upload statistics instead of a gradient. The servers leave the models unchanged, and append
// each released slot's mean to the record. Only learners and the operator's tools interpret the means.
package measurement

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol/daily"
	"blindcohort/internal/protocol/wire"
)

const (
	// FormatVersion is the latest version of a record's encoding, which starts with it.
	FormatVersion = 2
	// MinInterval separates two uploads of one home. It is less than a year, so that the date of a yearly measurement may vary.
	MinInterval = 330 * 24 * time.Hour
	// DefaultRoundCount is the limit of a record whose request or format has none.
	DefaultRoundCount = 4
	// MaxRoundCount limits the rounds of a record.
	MaxRoundCount = 8
	// MaxValueCount limits a record, which meters download, to 2 MiB.
	MaxValueCount = 1024
	// MaxYearCount is the most measurements that a budget can reserve, and that a cluster keeps.
	MaxYearCount = 16
)

// Record is one measurement with its results so far.
type Record struct {
	// IsVersion1 marks a record in the first format, which lacks Step and Progress.
	IsVersion1 bool
	// StartUnix is the time of the operator's request. It identifies the measurement.
	StartUnix int64
	// BudgetEpoch is that of the task at the start. The measurement cannot continue in another.
	BudgetEpoch uint32
	// HomeCount is the number of enrolled homes, according to the operator.
	HomeCount int
	// ValueCount is the number of values at the start of an update that the servers keep.
	ValueCount int
	// Parameters is text that only learners interpret.
	Parameters string
	// PublicData is that of the bundle at the start, so that all rounds use the same.
	PublicData []byte
	// ModelsDigest identifies the models and centroids from which meters select their slots. They must not change between rounds.
	ModelsDigest wire.Digest
	// Step is the training step by whose rule meters select their slots.
	Step     uint32
	Rounds   []Round
	Progress Progress
}

// Progress is what only the coordinator and the operator need to know about a measurement's rounds.
type Progress struct {
	// RoundLimit is the most rounds that the operator has requested.
	RoundLimit int
	// LostReceiptCount is the number of homes that have uploaded in other rounds than [Record.Rounds], such as failed ones.
	LostReceiptCount int
	// LastUploadUnix and LastUploadTask are the time and the task sequence of the last round that has opened its uploads, or 0.
	LastUploadUnix int64
	LastUploadTask uint32
}

// Round is what one round has released.
type Round struct {
	ReceiptCount int
	// NoiseSigma is the standard deviation of the noise on each value of a slot's sum, for updates of norm 1.
	NoiseSigma float64
	Slots      []Slot
}

// Slot holds a group's noised size and mean. Both are empty if the gate has refused the slot.
type Slot struct {
	Size float64
	Mean []float32
}

// GetStartTime returns StartUnix as a time in UTC.
func (r *Record) GetStartTime() time.Time { return time.Unix(r.StartUnix, 0).UTC() }

// HasResults reports whether any round has released a slot.
func (r *Record) HasResults() bool { return slices.ContainsFunc(r.Rounds, Round.HasResults) }

// HasResults reports whether the round has released a slot.
func (r Round) HasResults() bool {
	return slices.ContainsFunc(r.Slots, func(slot Slot) bool { return len(slot.Mean) > 0 })
}

// CountReceipts returns the number of homes that have uploaded in the rounds.
func (r *Record) CountReceipts() (count int) {
	for _, round := range r.Rounds {
		count += round.ReceiptCount
	}
	return count
}

// CountUnmeasuredHomes returns the most homes that can still upload.
func (r *Record) CountUnmeasuredHomes() int {
	return r.HomeCount - r.CountReceipts() - r.Progress.LostReceiptCount
}

// GetExpiryTime returns the time from which all homes of r can upload again.
func (r *Record) GetExpiryTime() time.Time {
	return time.Unix(max(r.StartUnix, r.Progress.LastUploadUnix), 0).UTC().Add(MinInterval)
}

// IsCurrent reports whether the homes of r would stay out of a new measurement at now. A budget reset does not change that.
func (r *Record) IsCurrent(now time.Time) bool { return now.Before(r.GetExpiryTime()) }

// EncodeForMeters omits Progress, so that only a decrypted round changes the encoding.
func (r *Record) EncodeForMeters() []byte {
	public := *r
	public.Progress = Progress{}
	return wire.Marshal(&public)
}

// Extends reports whether r is the measurement earlier, with all of its rounds. The operator may have corrected HomeCount.
func (r *Record) Extends(earlier *Record) bool {
	if r.StartUnix != earlier.StartUnix || len(r.Rounds) < len(earlier.Rounds) {
		return false
	}
	prefix := *r
	prefix.HomeCount, prefix.Rounds = earlier.HomeCount, r.Rounds[:len(earlier.Rounds)]
	return slices.Equal(prefix.EncodeForMeters(), earlier.EncodeForMeters())
}

// Code implements [wire.Message]. A decoded record must pass [Record.Validate] before it is used.
func (r *Record) Code(c *wire.Codec) {
	c.Version1Or2(&r.IsVersion1)
	wire.Uint64(c, &r.StartUnix)
	wire.Uint32(c, &r.BudgetEpoch)
	c.Int(&r.HomeCount)
	c.Int(&r.ValueCount)
	c.String(&r.Parameters)
	c.Bytes(&r.PublicData)
	r.ModelsDigest.Code(c)
	c.LimitList(MaxRoundCount)
	wire.ListFunc(c, &r.Rounds, func(c *wire.Codec, round *Round) {
		c.Int(&round.ReceiptCount)
		c.Float64(&round.NoiseSigma)
		c.LimitList(recipe.MaxSlotCount)
		wire.ListFunc(c, &round.Slots, func(c *wire.Codec, slot *Slot) {
			c.Float64(&slot.Size)
			wire.ListFunc(c, &slot.Mean, (*wire.Codec).Float32)
		})
	})
	if !r.IsVersion1 {
		wire.Uint32(c, &r.Step)
		c.Int(&r.Progress.RoundLimit)
		c.Int(&r.Progress.LostReceiptCount)
		wire.Uint64(c, &r.Progress.LastUploadUnix)
		wire.Uint32(c, &r.Progress.LastUploadTask)
	}
}

// Validate reports the first field that is out of range.
func (r *Record) Validate() error {
	if r.ValueCount < 1 || r.ValueCount > MaxValueCount {
		return fmt.Errorf("measurement: value count is %d, expected 1 to %d", r.ValueCount, MaxValueCount)
	}
	if len(r.Parameters) > recipe.MaxParametersSize {
		return fmt.Errorf("measurement: parameters has %d bytes, expected at most %d", len(r.Parameters), recipe.MaxParametersSize)
	}
	for index, round := range r.Rounds {
		if len(round.Slots) != len(r.Rounds[0].Slots) || !(round.NoiseSigma > 0) || slices.ContainsFunc(round.Slots, r.isSlotMalformed) {
			return fmt.Errorf("measurement: round %d is malformed", index+1)
		}
	}
	_, err := daily.Decode(r.PublicData)
	return err
}

func (r *Record) isSlotMalformed(slot Slot) bool {
	isOutOfRange := func(value float32) bool { return !(value >= -1 && value <= 1) }
	return len(slot.Mean) > 0 && (len(slot.Mean) != r.ValueCount || !(slot.Size > 0) || slices.ContainsFunc(slot.Mean, isOutOfRange))
}

// Decode returns the valid record that data encodes. The result may alias data.
func Decode(data []byte) (*Record, error) {
	r := new(Record)
	if err := wire.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("measurement: %w", err)
	}
	return r, r.Validate()
}

// FindLatest returns the last of records that has results.
func FindLatest(records []Record) (*Record, error) {
	for index := range slices.Backward(records) {
		if records[index].HasResults() {
			return &records[index], nil
		}
	}
	return nil, errors.New("no measurement has released a group yet: run `blindcohort operator measure`")
}
