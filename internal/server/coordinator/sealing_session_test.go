package coordinator

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
)

// absence describes charged meters whose packets are all dropped for a time, which starts absenceStart into the uploads.
type absence struct {
	meterCount   int // of fleetSize
	duration     time.Duration
	dropoutCount int           // of further meters, which never upload
	othersTime   time.Duration // in which the rest of the roster uploads
	hasEvidence  bool          // a replica counts the meters as pending until they time out, and then as silent
	// finishedCount is the number of further absent meters, which have their receipts. With hasEvidence, they are unreachable from the end of their polls.
	finishedCount int
	// absentMemberCount key holders with an upload are absent too.
	absentMemberCount int
}

const absenceStart = 2 * time.Second

// absentLink serves the meters of an [absence].
type absentLink struct {
	serverTLS    *tls.Config
	start, end   time.Time
	receiptCount atomic.Int64
}

// waitForDelivery repeats a packet as TCP does, until one arrives or ctx is done.
func (l *absentLink) waitForDelivery(ctx context.Context, retransmissionTimeout time.Duration) error {
	for ; !time.Now().Before(l.start) && time.Now().Before(l.end); retransmissionTimeout *= 2 {
		if err := ctxtime.Sleep(ctx, retransmissionTimeout); err != nil {
			return err
		}
	}
	return nil
}

func (l *absentLink) dial(ctx context.Context, _ string) (net.Conn, error) {
	if err := l.waitForDelivery(ctx, time.Second); err != nil {
		return nil, err
	}
	local, remote := net.Pipe()
	go l.serveConnection(tls.Server(remote, l.serverTLS))
	return local, nil
}

// serveConnection commits an upload unless the meter has closed the connection before its delivery.
func (l *absentLink) serveConnection(conn net.Conn) {
	ctx, cancel := context.WithCancel(context.Background())
	requests := make(chan *http.Request, 2)
	go func() {
		defer close(requests)
		defer cancel()
		for reader := bufio.NewReader(conn); ; {
			request, err := http.ReadRequest(reader)
			if err != nil {
				return
			}
			requests <- request
		}
	}()
	for request := range requests {
		if l.waitForDelivery(ctx, 200*time.Millisecond) != nil {
			return
		}
		if request.Method != http.MethodGet {
			l.receiptCount.Add(1)
		}
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n") // the meter may have left
	}
}

// countLostMeters runs a [client.Session] for each absent meter beside a planner, and returns how many lack a receipt at the seal.
func countLostMeters(t *testing.T, test absence) (lostCount int) {
	synctest.Test(t, func(t *testing.T) {
		issuer, err := authority.New()
		requireNoError(err)
		certificate, err := issuer.IssueServer("test")
		requireNoError(err)
		node, err := identity.ParseNode(certificate, issuer.GetTrust())
		requireNoError(err)
		start := time.Now()
		link := &absentLink{serverTLS: node.NewPublicTLS(), start: start.Add(absenceStart), end: start.Add(absenceStart + test.duration)}
		link.serverTLS.SessionTicketsDisabled = true // a pipe has no buffer for them
		var meters sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer meters.Wait()
		defer cancel()
		for index := range test.meterCount {
			meters.Go(func() {
				session := client.New(client.Options{TLS: issuer.GetTrust().NewMeterTLS(), Dial: link.dial}).NewSession([]string{"a", "b", "c"})
				defer session.Close()
				session.GetRetrySpread = func() (time.Duration, bool) { return 83 * time.Second, true }
				_, err := session.Send(ctx, client.Request{Route: protocol.RouteRoundKey, Arguments: []any{1}})
				requireNoError(err)
				time.Sleep(absenceStart + time.Second*time.Duration(index)/time.Duration(test.meterCount))
				session.IsCharged = true
				_, _ = session.Send(ctx, client.Request{Route: protocol.RouteRecord, Arguments: []any{1}}) // ends with ctx
			})
		}
		s, p := newStateWithMembers(), new(planner)
		for ; ; time.Sleep(pollInterval) {
			age := time.Since(start)
			observed := &observations{now: time.Now(), roundAge: age, phaseAge: age, hasComparedShard: true}
			lostCount = test.meterCount - int(link.receiptCount.Load())
			observed.shards.receiptCount = countArrivals(age.Seconds(), test.othersTime.Seconds(), fleetSize-test.meterCount-test.dropoutCount) + test.meterCount - lostCount
			if test.hasEvidence && age < absenceStart+protocol.SilenceTimeout {
				observed.shards.pending.uploadCount = lostCount
			} else if test.hasEvidence {
				observed.shards.pending.silentCount = lostCount
				if age >= absenceStart+client.MinWait+protocol.SilenceTimeout && age < absenceStart+test.duration {
					observed.shards.pending.unreachableCount = test.finishedCount
				}
			}
			if observed.members.presentMembers = listMembersFrom(0); age >= absenceStart+protocol.SilenceTimeout && age < absenceStart+test.duration {
				observed.members.presentMembers = listMembersFrom(test.absentMemberCount)
			}
			if next := p.chooseTransition(s, observed).command; next != nil {
				if _, isSealed := next.(*closeUpload); !isSealed {
					t.Errorf("the command is %T, expected closeUpload", next)
				}
				return
			}
		}
	})
	return lostCount
}

func TestAbsentMetersReturnBeforeTheSeal(t *testing.T) {
	for name, test := range map[string]absence{
		"2.5% for 1.5 s":              {meterCount: 25, duration: 1500 * time.Millisecond, hasEvidence: true},
		"2.5% for 1.5 s and dropouts": {meterCount: 25, duration: 1500 * time.Millisecond, dropoutCount: 29, hasEvidence: true},
		"4% for 12 s":                 {meterCount: 40, duration: 12 * time.Second, hasEvidence: true},
		"4% for 12 s and dropouts":    {meterCount: 40, duration: 12 * time.Second, dropoutCount: 29, hasEvidence: true},
		"1% for 12 s":                 {meterCount: 10, duration: 12 * time.Second, hasEvidence: true},
		"25% for 100 s":               {meterCount: 250, duration: 100 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, test.othersTime = range []time.Duration{absenceStart, absenceStart + test.duration/2, absenceStart + test.duration} {
				if lostCount := countLostMeters(t, test); lostCount > fleetSize/200 {
					t.Errorf("with othersTime %v, %d of %d meters are charged without a receipt, expected at most 0.5%%", test.othersTime, lostCount, fleetSize)
				}
			}
		})
	}
}

// No replica knows of the absent meters, and the others finish before, at or after the end of the absence.
func TestAbsenceWithinTheQuietPeriodLeavesUnderFivePercentMissing(t *testing.T) {
	for _, meterCount := range []int{51, 70, 120} {
		duration := computeRosterPeriod(meterCount, fleetSize) - protocol.MaxRetryGap
		for _, othersTime := range []time.Duration{absenceStart, absenceStart + duration, absenceStart + 2*duration} {
			if lostCount := countLostMeters(t, absence{meterCount: meterCount, duration: duration, othersTime: othersTime}); lostCount >= fleetSize/20 {
				t.Errorf("%d of %d meters that are away for %v lack a receipt, expected under 5%% of %d", lostCount, meterCount, duration, fleetSize)
			}
		}
	}
}

// The absence starts with the reset of each meter's connection. Its SYNs are then dropped, or refused by a router.
func TestChargedMeterReplacesAClosedConnectionWithinItsRetryTime(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var meters sync.WaitGroup
			link := &absentLink{start: time.Now(), end: time.Now().Add(1500 * time.Millisecond)}
			for range 200 {
				meters.Go(func() {
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					session := client.New(client.Options{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
						if isRefused && time.Now().Before(link.end) {
							return nil, syscall.ENETUNREACH
						} else if err := link.waitForDelivery(ctx, time.Second); err != nil {
							return nil, err
						}
						cancel()
						return nil, context.Canceled
					}}).NewSession([]string{"a", "b", "c"})
					session.IsCharged, session.GetRetrySpread = true, func() (time.Duration, bool) { return 83 * time.Second, true }
					_, _ = session.Send(ctx, client.Request{Route: protocol.RouteRecord, Arguments: []any{1}}) // ends with ctx
				})
			}
			if meters.Wait(); time.Since(link.start) > closedRetryTime {
				t.Errorf("with isRefused %v, the last meter returns after %v, expected at most %v", isRefused, time.Since(link.start), closedRetryTime)
			}
		})
	}
}

// The meters are not charged, and every replica refuses connections during the outage.
func TestHoldCoversTheBackoffOfALargeFleet(t *testing.T) {
	for _, spread := range []time.Duration{0, 24 * time.Second, 83 * time.Second} {
		for _, outage := range []time.Duration{2 * time.Second, 20 * time.Second, 90 * time.Second, 8 * time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				var (
					clock  roundClock
					meters sync.WaitGroup
				)
				clock.addOutage(outage, spread)
				endTime := time.Now().Add(outage)
				for range 50 {
					meters.Go(func() {
						ctx, cancel := context.WithCancel(t.Context())
						defer cancel()
						session := client.New(client.Options{Dial: func(context.Context, string) (net.Conn, error) {
							if !time.Now().Before(endTime) {
								cancel()
							}
							return nil, syscall.ECONNREFUSED
						}}).NewSession([]string{"a", "b", "c"})
						session.GetRetrySpread = func() (time.Duration, bool) { return spread, true }
						_, _ = session.Send(ctx, client.Request{Route: protocol.RouteRoundKey, Arguments: []any{1}}) // ends with ctx
					})
				}
				if meters.Wait(); time.Since(endTime) > clock.HoldTime {
					t.Errorf("with a spread of %v, a meter returns %v after an outage of %v, expected within the hold of %v", spread, time.Since(endTime), outage, clock.HoldTime)
				}
			})
		}
	}
}

// No replica counts the 2.5%, so they look like the dropouts of every round.
func TestKnownIssueFewAbsentMetersThatNoReplicaCountsAreCutOff(t *testing.T) {
	test := absence{meterCount: 25, duration: 5 * time.Second, othersTime: absenceStart}
	if lostCount := countLostMeters(t, test); lostCount != test.meterCount {
		t.Errorf("%d of %d absent meters lack a receipt, expected the known loss of all", lostCount, test.meterCount)
	}
}
