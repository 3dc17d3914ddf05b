package onnx

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// This file encodes the few messages of onnx.proto that an export needs. The numbers are their field
// numbers.

// Values of TensorProto.DataType and AttributeProto.AttributeType.
const (
	dataTypeFloat    = 1
	dataTypeInt64    = 7
	attributeTypeInt = 2
)

// message is an encoded protocol buffer message.
type message []byte

func (m message) appendInt(field protowire.Number, value int) message {
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), uint64(value))
}

func (m message) appendBytes(field protowire.Number, value []byte) message {
	return protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), value)
}

func (m message) appendString(field protowire.Number, value string) message {
	return m.appendBytes(field, []byte(value))
}

// graph builds a GraphProto. Each method that defines a value returns its name.
type graph struct {
	encoded message
}

// addInput declares a float input with a leading batch dimension.
func (g *graph) addInput(name string, shape ...int) string {
	g.encoded = g.encoded.appendBytes(11, encodeValueInfo(name, shape))
	return name
}

// addOutput declares an existing value as a float output with a leading batch dimension.
func (g *graph) addOutput(name string, shape ...int) {
	g.encoded = g.encoded.appendBytes(12, encodeValueInfo(name, shape))
}

func encodeValueInfo(name string, shape []int) message {
	dimensions := message{}.appendBytes(1, message{}.appendString(2, "batch"))
	for _, size := range shape {
		dimensions = dimensions.appendBytes(1, message{}.appendInt(1, size))
	}
	tensorType := message{}.appendInt(1, dataTypeFloat).appendBytes(2, dimensions)
	return message{}.appendString(1, name).appendBytes(2, message{}.appendBytes(1, tensorType))
}

// addFloats defines a constant from row-major values.
func (g *graph) addFloats(name string, values []float32, shape ...int) string {
	var data []byte
	for _, value := range values {
		data = binary.LittleEndian.AppendUint32(data, math.Float32bits(value))
	}
	return g.addInitializer(name, dataTypeFloat, data, shape)
}

// addIntegers defines a constant. Without a shape it is a scalar.
func (g *graph) addIntegers(name string, values []int, shape ...int) string {
	var data []byte
	for _, value := range values {
		data = binary.LittleEndian.AppendUint64(data, uint64(value))
	}
	return g.addInitializer(name, dataTypeInt64, data, shape)
}

func (g *graph) addInitializer(name string, dataType int, data []byte, shape []int) string {
	var tensor message
	for _, size := range shape {
		tensor = tensor.appendInt(1, size)
	}
	g.encoded = g.encoded.appendBytes(5, tensor.appendInt(2, dataType).appendString(8, name).appendBytes(9, data))
	return name
}

// addNode defines output as the result of an operator.
func (g *graph) addNode(output, operator string, inputs ...string) string {
	g.encoded = g.encoded.appendBytes(1, encodeNode(output, operator, inputs))
	return output
}

// addRow defines output as input[:, index, :].
func (g *graph) addRow(output, input string, index int) string {
	axis := message{}.appendString(1, "axis").appendInt(3, 1).appendInt(20, attributeTypeInt)
	node := encodeNode(output, "Gather", []string{input, g.addIntegers(output+"_index", []int{index})})
	g.encoded = g.encoded.appendBytes(1, node.appendBytes(5, axis))
	return output
}

// addTrailingAxes defines output as input, which has the given rank, with axes of size 1 appended
// until the rank is 3.
func (g *graph) addTrailingAxes(output, input string, rank int) string {
	axes := []int{1, 2}[rank-1:]
	return g.addNode(output, "Unsqueeze", input, g.addIntegers(output+"_axes", axes, len(axes)))
}

func encodeNode(output, operator string, inputs []string) message {
	var node message
	for _, input := range inputs {
		node = node.appendString(1, input)
	}
	return node.appendString(2, output).appendString(3, output).appendString(4, operator)
}

// encodeModel returns a ModelProto with the graph.
func (g *graph) encodeModel(name string) []byte {
	return message{}.
		appendInt(1, irVersion).
		appendString(2, "blindcohort").
		appendInt(5, interfaceVersion).
		appendBytes(7, g.encoded.appendString(2, name)).
		appendBytes(8, message{}.appendString(1, "").appendInt(2, opsetVersion))
}
