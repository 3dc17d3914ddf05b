package transport

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica/core"
)

func newEntry(index, incarnation uint64, command string) core.Entry {
	return core.Entry{
		Position: core.Position{Term: 1, Index: index}, Request: core.RequestID{Incarnation: incarnation, Sequence: index},
		Size: len(command), Command: []byte(command),
	}
}

func listSampleMessages() []core.Message {
	membership := core.Membership{Version: 2, Members: []core.Member{{ID: 1, PeerAddress: "a"}}, RetiredIDs: []uint64{7}}
	return []core.Message{
		{Kind: core.KindHeartbeat, Term: 1, CommitIndex: 2, Leader: &core.LeaderState{AppliedIndex: 4, WatermarkIndex: 3, HearsRecipient: true}},
		{Kind: core.KindAppend, Term: 1, Entries: []core.Entry{newEntry(1, 8, "first"), newEntry(2, 9, "second")}},
		{Kind: core.KindSnapshot, Term: 1, Snapshot: &core.Snapshot{Membership: membership, Size: 4, Data: []byte("data")}},
		{Kind: core.KindQuery, Request: core.RequestID{Incarnation: 1, Sequence: 2}, RetiredIDs: []uint64{7}},
		{Kind: core.KindReport, Report: &core.Report{Term: 3, Membership: membership, FencedCount: 1}},
		{Kind: core.KindReplace, Replacement: &core.Replacement{OldID: 1, New: membership.Members[0]}, MembershipVersion: 2},
		{Kind: core.KindHealth, Health: &core.HealthReport{Incarnation: 1, ReceivedBytes: 2, ProbeSize: 3, DiskDelayTicks: 4,
			Clients: core.ClientCounts{TotalCount: 7, LossPermille: 6, BusyCount: 2}, Suspicions: []core.Suspicion{{ID: 5, Cause: core.CauseDisk}}}},
		{Kind: core.KindProbe, PaddingSize: 50},
	}
}

func encodeMessage(tb testing.TB, message *core.Message) []byte {
	tb.Helper()
	var buffer bytes.Buffer
	output := newEncoder(&buffer)
	output.writeMessage(message)
	if err := output.flush(); err != nil {
		tb.Fatal(err)
	}
	return buffer.Bytes()
}

func TestMessagesRoundTripAndTruncationsFail(t *testing.T) {
	for _, expected := range listSampleMessages() {
		encoded := encodeMessage(t, &expected)
		if actual, err := readMessage(bytes.NewReader(encoded), new(atomic.Uint64)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
		}
		for size := range encoded {
			if _, err := readMessage(bytes.NewReader(encoded[:size]), new(atomic.Uint64)); !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatalf("error for %d of %d bytes = %v, expected the end of the input", size, len(encoded), err)
			}
		}
	}
}

func TestPayloadCountIncludesIncompleteCommandsAndNoPadding(t *testing.T) {
	probe, entries := encodeMessage(t, &core.Message{Kind: core.KindProbe, PaddingSize: 3 * unitSize / 2}), encodeMessage(t, &listSampleMessages()[1])
	reader := bytes.NewReader(append(probe, entries[:len(entries)-1]...))
	var count atomic.Uint64
	_, probeErr := readMessage(reader, &count)
	_, entriesErr := readMessage(reader, &count)
	if expected := len("first") + len("second") - 1; probeErr != nil || entriesErr == nil || count.Load() != uint64(expected) {
		t.Errorf("count = %d with errors %v and %v, expected %d and only the second error", count.Load(), probeErr, entriesErr, expected)
	}
}

func TestOwnCommandsAreOmitted(t *testing.T) {
	message := listSampleMessages()[1]
	message.OmitsOwnCommands, message.Request.Incarnation = true, 8
	actual, err := readMessage(bytes.NewReader(encodeMessage(t, &message)), new(atomic.Uint64))
	if err != nil || actual.Entries[0].Command != nil || string(actual.Entries[1].Command) != "second" {
		t.Fatalf("decoded %+v, %v; expected only the second command", actual.Entries, err)
	}
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	for name, message := range map[string]core.Message{
		"local Raft message":      {Kind: 0, Term: 1},
		"vote without a term":     {Kind: core.KindVote},
		"gap between entries":     {Kind: core.KindAppend, Term: 1, Entries: []core.Entry{newEntry(2, 1, "x")}},
		"missing snapshot":        {Kind: core.KindSnapshot, Term: 1},
		"missing leader state":    {Kind: core.KindHeartbeat, Term: 1},
		"short heartbeat context": {Kind: core.KindHeartbeatResponse, Term: 1, Context: []byte{1}},
		"oversized probe":         {Kind: core.KindProbe, PaddingSize: core.MaxProbeSize + 1},
		"missing health report":   {Kind: core.KindHealth},
		"unknown cause":           {Kind: core.KindHealth, Health: &core.HealthReport{Suspicions: []core.Suspicion{{ID: 1}}}},
		"oversized command":       {Kind: core.KindForward, Entries: []core.Entry{{Size: core.MaxCommandSize + 1}}},
		"oversized frame":         {Kind: core.KindReadIndex, Context: make([]byte, maxFrameSize)},
	} {
		if _, err := readMessage(bytes.NewReader(encodeMessage(t, &message)), new(atomic.Uint64)); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: error = %v, expected ErrMalformed", name, err)
		}
	}
}

// FuzzReadFrame checks that whatever decodes has exactly one encoding.
func FuzzReadFrame(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(encodeMessage(f, &message))
	}
	var handshakeMessage bytes.Buffer
	output := newEncoder(&handshakeMessage)
	output.writeFrame(&hello{group: "g", from: 1, to: 2, address: "a"})
	if err := output.flush(); err != nil {
		f.Fatal(err)
	}
	f.Add(handshakeMessage.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, content := range []wire.Message{new(core.Message), new(hello)} {
			if readFrame(bytes.NewReader(data), content) == nil && !bytes.HasPrefix(data[4:], wire.Marshal(content)) {
				t.Fatalf("%T has a second encoding: %x", content, data)
			}
		}
	})
}

func TestHelloOfAnotherWireVersionIsRefused(t *testing.T) {
	encoded := wire.Marshal(&hello{group: "shard-0", from: 1, to: 2})
	const lastReleasedVersion = 5
	if encoded[0] <= lastReleasedVersion || encoded[0] < protocol.WireVersion {
		t.Fatalf("hello has version %d, expected more than %d and at least protocol.WireVersion %d", encoded[0], lastReleasedVersion, protocol.WireVersion)
	}
	encoded[0]--
	if err := wire.Unmarshal(encoded, new(hello)); err == nil || !strings.Contains(err.Error(), "upgrade blindcohort") {
		t.Errorf("error is %v, expected the upgrade step", err)
	}
}
