package checker

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
)

func TestScannerFindsNeedleAtEveryOffset(t *testing.T) {
	const inputSize, blockSize = 300, 64
	expected := &needle{content: []byte("0123456789abcdefghijklmnopqrstuv")}
	nearMiss := &needle{content: []byte("0123456789abcdefghijklmnopqrstuV")}
	s := newScanner()
	s.add(expected)
	s.add(nearMiss)
	for offset := range inputSize - needleSize + 1 {
		input, found := make([]byte, inputSize), map[*needle]bool{}
		copy(input[offset:], expected.content)
		size, err := s.scan(bytes.NewReader(input), make([]byte, blockSize), found)
		if err != nil || size != inputSize || !found[expected] || found[nearMiss] {
			t.Fatalf("offset %d: size %d, error %v, found %t, near miss found %t", offset, size, err, found[expected], found[nearMiss])
		}
	}
}

func TestSecretsAreFoundInCommonEncodings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	secrets := &history.Secrets{}
	for range 512 {
		secrets.Readings = append(secrets.Readings, random.Float32())
		secrets.Quantized = append(secrets.Quantized, random.Int32N(17)-8)
		secrets.KeyShare = append(secrets.KeyShare, byte(random.Uint32()))
	}
	s, _ := newSecretScanner(&run{parts: []*loadPart{{secrets: []secret{{Secrets: secrets}}}}})
	marshalJSON := func(value any) []byte {
		encoded, err := json.Marshal(value)
		if err != nil {
			t.Fatal(err)
		}
		return encoded
	}
	for name, content := range map[string][]byte{
		"readings in JSON":    marshalJSON(secrets.Readings),
		"readings on wire":    wire.Marshal(wire.Func(func(c *wire.Codec) { wire.ListFunc(c, &secrets.Readings, (*wire.Codec).Float32) })),
		"update in a log":     fmt.Append(nil, secrets.Quantized),
		"update on wire":      wire.Marshal(wire.Func(func(c *wire.Codec) { wire.ListFunc(c, &secrets.Quantized, wire.Uint32) })),
		"key share":           secrets.KeyShare,
		"key share in hex":    fmt.Appendf(nil, "%x", secrets.KeyShare),
		"key share in base64": marshalJSON(append([]byte{1}, secrets.KeyShare...)),
	} {
		found := map[*needle]bool{}
		if s.scanBlock(content, found); len(found) == 0 {
			t.Errorf("%s: not found", name)
		}
	}
}

func TestCheckConnection(t *testing.T) {
	const valid = "POST /v3/rounds/7/records HTTP/1.1\r\nHost: b\r\nContent-Length: 3\r\n\r\nabc"
	for size := range 2 * len(valid) {
		var finding Finding
		if checkConnection(bufio.NewReader(strings.NewReader((valid + valid)[:size])), "3", nil, &finding); finding.ViolationCount != 0 {
			t.Errorf("connection cut after %d bytes: %v", size, finding.Examples)
		}
	}
	for _, invalid := range []string{
		"GET /v3/bundle/after/7?slot=3 HTTP/1.1\r\n\r\n",
		"GET /v3/bundle/after/7 HTTP/1.1\r\nSlot: 3\r\n\r\n",
		"slot 3\r\n" + valid,
	} {
		var finding Finding
		if checkConnection(bufio.NewReader(strings.NewReader(valid+invalid)), "3", nil, &finding); finding.ViolationCount != 1 {
			t.Errorf("%q: %d violations, expected 1", invalid, finding.ViolationCount)
		}
	}
}

func TestReceiptHeaderIsAnIssuedReceiptOnAPoll(t *testing.T) {
	issued, unknown := strings.Repeat("A", 144), strings.Repeat("B", 144)
	for request, expectedCount := range map[string]int{
		"GET /v5/announcement/7/1 HTTP/1.1\r\nReceipt: " + issued:  0,
		"GET /v5/announcement/7/1 HTTP/1.1\r\nReceipt: " + unknown: 1,
		"GET /v5/bundle/after/7 HTTP/1.1\r\nReceipt: " + issued:    1,
	} {
		var finding Finding
		checkConnection(bufio.NewReader(strings.NewReader(request+"\r\n\r\n")), "5", map[string]int{issued: 1}, &finding)
		if finding.ViolationCount != expectedCount {
			t.Errorf("%q: %d violations, expected %d", request, finding.ViolationCount, expectedCount)
		}
	}
}

func BenchmarkScan(b *testing.B) {
	random, s := rand.NewChaCha8([32]byte{}), newScanner()
	for range 20_000 {
		content := make([]byte, needleSize)
		_, _ = random.Read(content)
		s.add(&needle{content: content})
	}
	block := make([]byte, bufferSize)
	_, _ = random.Read(block)
	b.SetBytes(bufferSize)
	for b.Loop() {
		s.scanBlock(block, map[*needle]bool{})
	}
}
