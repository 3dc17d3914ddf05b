package worker

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// On the pipes, a frame is a 4-byte big-endian length followed by a message. The version guards against
// a program file that was replaced while the meter ran.
const (
	formatVersion   = 3
	frameHeaderSize = 4
	maxErrorSize    = 256
)

// Publication is a bundle with the recipe of its task.
type Publication struct {
	Recipe recipe.Recipe
	Bundle protocol.Bundle
}

// Code implements [wire.Message].
func (p *Publication) Code(c *wire.Codec) {
	p.Recipe.Code(c)
	p.Bundle.Code(c)
}

// GetPurpose describes the round of the bundle. The step in a measurement's bundle is that of the next training.
func (p *Publication) GetPurpose() RoundPurpose {
	if p.Bundle.IsMeasurement() {
		return RoundPurpose{IsMeasurement: true}
	}
	return RoundPurpose{Step: p.Bundle.Step}
}

// RoundPurpose is either a training step or a measurement of load profiles. The zero value is unknown.
type RoundPurpose struct {
	Step          uint32 `json:"step,omitempty"`
	IsMeasurement bool   `json:"is_measurement,omitempty"`
}

// Training is the outcome of the training behind an upload.
type Training struct {
	Round protocol.RoundID
	RoundPurpose
	Err error
}

type requestKind uint8

const (
	kindRefresh requestKind = iota // of the readings, the forecast and the report
	kindTraining
	kindSettingsCheck
)

type request struct {
	sequence       uint64
	kind           requestKind
	publication    *Publication // nil before the first bundle
	learnerGroupID int          // the same in all requests to one worker; 0 without a learner

	// The last training, for the report. The round is zero if there has been none.
	trainingRound   protocol.RoundID
	trainingPurpose RoundPurpose
	trainingError   string
}

func (r *request) Code(c *wire.Codec) {
	c.Version(formatVersion)
	wire.Uint64(c, &r.sequence)
	wire.Uint8(c, &r.kind)
	wire.Optional(c, &r.publication)
	c.Int(&r.learnerGroupID)
	r.trainingRound.Code(c)
	wire.Uint32(c, &r.trainingPurpose.Step)
	c.Bool(&r.trainingPurpose.IsMeasurement)
	c.String(&r.trainingError)
}

// response ends a request. Its size depends only on the request, so that the meter's heap does not
// depend on the readings.
type response struct {
	sequence uint64
	kind     requestKind
	slot     int
	values   []float32          // allocated by the receiver, which knows their number; none after a refresh
	failure  [maxErrorSize]byte // the text of an error, padded with zeros
}

func (r *response) codeHeader(c *wire.Codec) {
	wire.Uint64(c, &r.sequence)
	wire.Uint8(c, &r.kind)
}

func (r *response) Code(c *wire.Codec) {
	r.codeHeader(c)
	c.Int(&r.slot)
	for index := range r.values {
		c.Float32(&r.values[index])
	}
	c.Fixed(r.failure[:])
}

func (r *response) getError() error {
	if r.failure[0] == 0 {
		return nil
	}
	return errors.New(string(bytes.TrimRight(r.failure[:], "\x00")))
}

// getFrameSize returns an upper bound for the size of r's frame.
func (r *response) getFrameSize() int { return 32 + 4*len(r.values) + maxErrorSize }

func appendFrame(buffer []byte, message wire.Message) []byte {
	start := len(buffer)
	buffer = wire.Append(append(buffer, 0, 0, 0, 0), message)
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameHeaderSize))
	return buffer
}

// frameReader reads frames. A frame that a deadline interrupts is completed by the next call.
type frameReader struct {
	input  io.Reader
	buffer []byte
}

// readFrame passes the next message to decode, and then erases it.
func (f *frameReader) readFrame(decode func(message []byte) error) error {
	if err := f.fillBuffer(frameHeaderSize); err != nil {
		return err
	}
	if err := f.fillBuffer(frameHeaderSize + int(binary.BigEndian.Uint32(f.buffer))); err != nil {
		return err
	}
	frame := f.buffer
	defer clear(frame)
	f.buffer = frame[:0]
	return decode(frame[frameHeaderSize:])
}

func (f *frameReader) reserveCapacity(size int) {
	f.buffer = slices.Grow(f.buffer, max(size-len(f.buffer), 0))
}

func (f *frameReader) fillBuffer(size int) error {
	length := len(f.buffer)
	if length >= size {
		return nil
	}
	f.reserveCapacity(size)
	count, err := io.ReadFull(f.input, f.buffer[length:size])
	f.buffer = f.buffer[:length+count]
	return err
}
