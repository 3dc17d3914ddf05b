package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
)

// requestBarrier blocks upload requests while the file "barrier" in the history directory holds
// "STEP MIN_METER_ID", and writes the number of blocked requests to the file "blocked_count.PART_INDEX".
type requestBarrier struct {
	condition    atomic.Value
	blockedCount atomic.Int64
}

func (b *requestBarrier) pollFile(ctx context.Context) {
	for lastCount := int64(-1); ctx.Err() == nil; time.Sleep(3 * time.Millisecond) {
		content, _ := os.ReadFile(filepath.Join(*historyDirectory, "barrier"))
		b.condition.Store(string(content))
		if count := b.blockedCount.Load(); count != lastCount {
			lastCount = count
			_ = os.WriteFile(filepath.Join(*historyDirectory, fmt.Sprint("blocked_count.", *partIndex)), fmt.Append(nil, count), 0o600)
		}
	}
}

func (b *requestBarrier) waitForRelease(ctx context.Context, step string, id identity.MeterID) {
	isBlocked := func() bool {
		condition, _ := b.condition.Load().(string)
		blockedStep, text, _ := strings.Cut(condition, " ")
		minID, _ := strconv.Atoi(text)
		return blockedStep == step && int(id) >= minID && ctx.Err() == nil
	}
	if isBlocked() {
		b.blockedCount.Add(1)
		defer b.blockedCount.Add(-1)
		for isBlocked() {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// resettingConnection closes itself when its meter's bytesUntilReset are written.
type resettingConnection struct {
	net.Conn
	owner *simulatedMeter
}

// SyscallConn keeps the meter's socket measurements.
func (c resettingConnection) SyscallConn() (syscall.RawConn, error) {
	return sendqueue.GetRawConnection(c.Conn)
}

func (c resettingConnection) Write(data []byte) (int, error) {
	if remaining := c.owner.bytesUntilReset.Load(); remaining > int64(len(data)) {
		c.owner.bytesUntilReset.Add(-int64(len(data)))
	} else if remaining > 0 {
		c.owner.bytesUntilReset.Store(0)
		count, _ := c.Conn.Write(data[:remaining])
		return count, errors.Join(errLinkDown, c.Close())
	}
	return c.Conn.Write(data)
}

// injectFaults is the outer interceptor, so the history also has the responses that the link loses.
func (m *simulatedMeter) injectFaults(ctx context.Context, request *client.Request, next client.Sender) (client.Response, error) {
	send := func(ctx context.Context, request *client.Request) (client.Response, error) {
		return m.sendAndRecord(ctx, request, next)
	}
	if *omitsReceipts {
		request.Receipt = nil
	}
	if m.behavior != "" {
		return m.sendDishonestly(ctx, request, send)
	}
	if request.Route == protocol.RouteRoundKey && int(m.id)%100 >= 100-*dropoutPercent {
		_, _ = send(ctx, request) // waits for the upload phase
		return client.Response{Status: 410}, nil
	}
	if request.Route == protocol.RouteMessage && isAbsent(m.id) && slices.Contains(finalMessageKinds, request.Arguments[1].(protocol.MessageKind)) {
		return client.Response{Status: 410}, nil
	}
	if request.Route == protocol.RouteMessage && request.Arguments[1] == protocol.KindFetchDeals && isSlow(m.id) {
		time.Sleep(*slowDelay)
	}
	step := uploadSteps[request.Route]
	if step == "" {
		return send(ctx, request)
	}
	barrier.waitForRelease(ctx, step, m.id)
	fault := -1
	if int(m.id) < *flapCount && rand.Float64() < *flapProbability {
		fault = rand.IntN(3)
	}
	switch fault {
	case 0:
		return client.Response{}, errLinkDown
	case 1:
		m.bytesUntilReset.Store(1 + rand.Int64N(int64(max(request.GetBodySize(), 1))))
	}
	response, err := send(ctx, request)
	m.bytesUntilReset.Store(0)
	if rand.Float64() < *stepRebootRate {
		(*m.reboot.Load())()
		return client.Response{}, context.Canceled
	}
	if fault == 2 {
		return client.Response{}, errLinkDown
	}
	return response, err
}
