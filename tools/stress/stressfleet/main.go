// Command stressfleet runs free-running meters against a cluster and writes a history in the format of
// docs/spec/history.md. Unlike the simulator it never steers the cluster. It stops on SIGTERM.
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/testhooks"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
	"blindcohort/learner"
)

const maxCommitmentSize = 5120 // bytes, including the record; see docs/spec/wire/messages.md

var (
	clusterDirectory = flag.String("cluster", "", "cluster directory")
	historyDirectory = flag.String("history", "", "output directory")
	groupSizes       = flag.String("groups", "600,500,199,30", "honest meters per slot")
	behaviorCounts   = flag.String("dishonest", "", "further meters, as BEHAVIOR=COUNT,...; see dishonest.go")
	peerAddresses    = flag.String("coordinator", "", "peer addresses of the coordinator")
	seed             = flag.Uint64("seed", 1, "seed of keys and updates")
	rebootInterval   = flag.Duration("reboot-interval", 0, "mean time between reboots of one meter")
	stepRebootRate   = flag.Float64("step-reboot-probability", 0, "probability of a reboot after each upload request")
	flapCount        = flag.Int("flap-count", 0, "meters with a lower ID have a flapping link")
	flapProbability  = flag.Float64("flap-probability", 0.5, "probability that a flapping link loses an upload request or its response, or resets a transfer")
	slowPercent      = flag.Int("slow-percent", 0, "percentage of meters whose download of the deals takes -slow-delay")
	slowDelay        = flag.Duration("slow-delay", 5*time.Second, "see -slow-percent")
	absentPercent    = flag.Int("absent-percent", 0, "percentage of meters that stop acting as key holders when uploads open")
	omitsReceipts    = flag.Bool("omit-receipts", false, "no poll presents a receipt, as if each meter went offline with its receipt")
	dropoutPercent   = flag.Int("dropout-percent", 0, "percentage of meters that check in and get no round key, so they are never charged")
	targetCount      = flag.Int("target-count", 19, "most slow members whose shares a selective dealer corrupts")
	partIndex        = flag.Int("part-index", 0, "this process runs the meters whose ID is part-index modulo part-count")
	partCount        = flag.Int("part-count", 1, "number of processes; each meter needs a file descriptor")
	leaseDuration    = flag.Duration("sign-lease", 0, "only rewrite the authority's task.bin with this lease")

	computeSlots  = make(chan struct{}, runtime.GOMAXPROCS(0))
	seenResources sync.Map
	tasks         sync.Map // by sequence
	barrier       requestBarrier
	ledgerFile    *os.File
	honestCount   atomic.Int64 // dishonest meters have the IDs from here on
	errLinkDown   = errors.New("injected link failure")

	finalMessageKinds = []protocol.MessageKind{protocol.KindCheckpoint, protocol.KindFetchTally, protocol.KindEndorse, protocol.KindFetchQuorum, protocol.KindGate, protocol.KindFetchGates, protocol.KindRelease}

	uploadSteps = map[protocol.Route]string{protocol.RouteRecord: "record", protocol.RouteCommitment: "commitment",
		protocol.RouteProjections: "projections", protocol.RoutePolynomialHash: "polynomial_hash", protocol.RouteCiphertext: "ciphertext"}
)

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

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

// groupLearner returns an update of norm above 1: the direction of its slot plus its own.
type groupLearner struct{ slot, id int }

func (l groupLearner) ComputeUpdate(_ context.Context, input learner.Input) (learner.Update, error) {
	values := make([]float32, input.Spec.Dimension)
	group, own := rand.New(rand.NewPCG(*seed, uint64(l.slot))), rand.New(rand.NewPCG(uint64(l.id)+1000, uint64(input.Step)))
	for index := range values {
		values[index] = float32((group.NormFloat64() + own.NormFloat64()) / math.Sqrt(float64(len(values))))
	}
	return learner.Update{SlotIndex: l.slot, Values: values}, nil
}

// simulatedMeter is one meter with its injected faults.
type simulatedMeter struct {
	id       identity.MeterID
	slot     int
	behavior string // empty if the meter is honest
	keys     *identity.MeterKeys
	trust    *identity.Trust
	writer   *history.Writer

	task            atomic.Pointer[policy.Task]
	session         atomic.Pointer[protocol.CommitteeContext] // only if dishonest
	tickets         atomic.Pointer[[]protocol.Ticket]         // only if dishonest
	inbox           protocol.DealInbox                        // only if dishonest
	complaintRound  protocol.RoundID
	complaintCount  int
	isInvalid       bool
	reboot          atomic.Pointer[context.CancelFunc]
	bytesUntilReset atomic.Int64 // 0 disables the reset
}

func isSlow(id identity.MeterID) bool   { return int(id)%100 < *slowPercent }
func isAbsent(id identity.MeterID) bool { return int(id)*37%100 < *absentPercent }

func isDishonest(id identity.MeterID) bool { return int64(id) >= honestCount.Load() }

// resettingConnection closes itself when its meter's bytesUntilReset are written.
type resettingConnection struct {
	net.Conn
	owner *simulatedMeter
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

func (m *simulatedMeter) writeRecord(round protocol.RoundID, record history.Record) {
	record.Round, record.MeterID = round, m.id
	m.writer.Write(record)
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
		m.bytesUntilReset.Store(1 + rand.Int64N(int64(request.GetBodySize())))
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

func (m *simulatedMeter) sendAndRecord(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
	start := time.Now()
	response, err := send(ctx, request)
	_, path := request.Route.Expand(request.Arguments...)
	switch request.Route {
	case protocol.RouteAnnouncement, protocol.RouteProgress, protocol.RouteRangeProgress, protocol.RouteRoundKey, protocol.RouteMembers, protocol.RouteCommittee, protocol.RouteRange:
		return response, err
	default:
	}
	if strings.Contains(path, "/messages/fetch") {
		return response, err
	}
	requestLimit, responseLimit := 0, 160
	if uploadSteps[request.Route] != "" && request.Route != protocol.RouteCiphertext {
		requestLimit = maxCommitmentSize
	}
	exchange := &history.Exchange{Route: request.Route, Path: path, Address: request.Address, StartTime: start, ResumeOffset: request.ResumeOffset,
		Request: history.NewBody(requestLimit, request.Body...), Status: response.Status, Response: history.NewBody(responseLimit, response.Body)}
	if err != nil {
		exchange.Error = err.Error()
	} else if response.Status == 200 && (request.Route == protocol.RouteBundle || request.Route == protocol.RouteTask) {
		if _, isKnown := seenResources.LoadOrStore(string(exchange.Response.Hash), nil); !isKnown {
			m.writeRecord(0, history.Record{Resource: &history.Resource{Route: request.Route, Hash: exchange.Response.Hash, Data: response.Body}})
		}
	}
	m.writeRecord(0, history.Record{Exchange: exchange})
	return response, err
}

func (m *simulatedMeter) recordContribution(round protocol.RoundID, contribution encrypt.Contribution, noised *encrypt.Noised) {
	record := history.Contribution{Slot: contribution.Slot, Weight: contribution.Weight, Counts: noised.Counts, Quantized: history.Project(contribution.Values)}
	if m.behavior != "" {
		record.Weight, record.Dishonesty, record.IsInvalid = 0, m.behavior, m.isInvalid
	}
	for _, values := range noised.Values {
		record.Noised = append(record.Noised, history.Project(values))
	}
	m.writeRecord(round, history.Record{Contribution: &record})
	if m.id == 100 {
		m.writeRecord(round, history.Record{Secrets: &history.Secrets{Quantized: contribution.Values, Noised: noised.Values}})
	}
}

// recordLedger appends the outcome that the meter reports, and its privacy account, to ledgers-PART_INDEX.jsonl.
func (m *simulatedMeter) recordLedger(result meter.Result, ledger meter.Ledger) {
	_, err := fmt.Fprintf(ledgerFile, `{"meter_id":%d,"round":%d,"outcome":%q,"last_charged_round":%d,"lifetime_rho":%g}`+"\n",
		m.id, uint64(result.Round), result.Outcome, uint64(ledger.LastRound), ledger.LifetimeRho)
	requireSuccess(err)
}

func (m *simulatedMeter) runRounds(ctx context.Context, issuer *authority.Authority, servers []string, cache *meter.Cache) {
	config := meter.Config{
		Keys: m.keys, Credential: issuer.Enroll(m.id, m.keys.PublicKeys(), true), Trust: m.trust, Servers: servers, Store: new(store.Memory),
		Learner: groupLearner{m.slot, int(m.id)}, TrainingTime: 500 * time.Millisecond, Cache: cache, Hooks: &testhooks.Functions{OnEncrypt: m.recordContribution},
		Network: client.Options{Intercept: m.injectFaults, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil || int(m.id) >= *flapCount {
				return conn, err
			}
			return resettingConnection{conn, m}, nil
		}},
		Compute: func(_ context.Context, _ device.Activity, work func() error) error {
			computeSlots <- struct{}{}
			defer func() { <-computeSlots }()
			return work()
		},
		OnBundle: func(task *policy.Task, bundle *protocol.Bundle) {
			m.task.Store(task)
			tasks.Store(task.Policy.Sequence, task)
			tasks.Store(bundle.Version, task)
			hash := sha256.Sum256(wire.Marshal(bundle))
			if _, isKnown := seenResources.LoadOrStore(string(hash[:]), nil); !isKnown { // a renumbered bundle is not downloaded
				m.writeRecord(0, history.Record{Resource: &history.Resource{Route: protocol.RouteBundle, Hash: hash[:], Data: wire.Marshal(bundle)}})
			}
			m.writeRecord(bundle.Version, history.Record{Bundle: &history.Bundle{Version: bundle.Version, Hash: hash[:]}})
		},
	}
	m.configureDishonesty(&config)
	for ctx.Err() == nil {
		bootContext, cancel := context.WithCancel(ctx)
		m.reboot.Store(&cancel)
		if *rebootInterval > 0 {
			time.AfterFunc(time.Duration(rand.ExpFloat64()*float64(*rebootInterval)), cancel)
		}
		instance, err := meter.New(config)
		requireSuccess(err)
		for bootContext.Err() == nil {
			result, err := instance.Participate(bootContext)
			if result.Receipt != nil {
				m.writeRecord(result.Round, history.Record{Outcome: &history.Outcome{Receipt: wire.Marshal(result.Receipt)}})
			}
			if result.Round != 0 {
				m.recordLedger(result, instance.GetLedger())
			}
			if err != nil && bootContext.Err() == nil {
				log.Printf("meter %d: %v", m.id, err)
				time.Sleep(time.Second)
			}
		}
		if cancel(); ctx.Err() == nil {
			m.writeRecord(instance.GetLedger().LastRound, history.Record{Reboot: &history.Reboot{}})
		}
	}
	resolveContext, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	instance, err := meter.New(config)
	requireSuccess(err)
	if _, err := instance.ResolveUpload(resolveContext); err != nil {
		log.Printf("meter %d: unresolved upload: %v", m.id, err)
	}
	m.recordLedger(meter.Result{}, instance.GetLedger())
}

// pollResults records every finished round as one replica of the coordinator reports it.
func pollResults(ctx context.Context, peer control.Group, seen *sync.Map, writer *history.Writer) {
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		requestContext, cancel := context.WithTimeout(ctx, 4*time.Second)
		status, err := peer.GetStatus(requestContext, 4)
		for index := 0; err == nil && index < len(status.History); index++ {
			summary := status.History[index]
			task, hasTask := tasks.Load(summary.Round)
			if !hasTask {
				task, hasTask = tasks.Load(summary.Round.Sequence())
			}
			key := fmt.Sprint(summary.Round, summary.Outcome, summary.ReceiptCount, summary.Slots)
			if _, isKnown := seen.Load(key); isKnown || !hasTask {
				continue
			}
			result := &history.Result{Task: wire.Marshal(task.(*policy.Task)), EndTime: time.Now(), Summary: summary}
			if index == len(status.History)-1 && summary.Outcome == control.Published {
				totals, err := peer.GetTotals(requestContext, summary.Round)
				if err != nil {
					continue
				}
				result.Totals = *totals
			}
			if _, isKnown := seen.LoadOrStore(key, nil); !isKnown {
				writer.Write(history.Record{Round: summary.Round, Result: result})
			}
		}
		cancel()
	}
}

// signLease exists because `authority lease` accepts only whole days.
func signLease(issuer *authority.Authority) {
	path, task := filepath.Join(*clusterDirectory, "authority", "task.bin"), new(policy.Task)
	encoded, err := os.ReadFile(path)
	requireSuccess(errors.Join(err, wire.Unmarshal(encoded, task)))
	task, err = issuer.SignLease(task, authority.LeaseChange{Expiry: time.Now().Add(*leaseDuration)})
	requireSuccess(err)
	requireSuccess(os.WriteFile(path, wire.Marshal(task), 0o600))
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	issuer, err := authority.Open(filepath.Join(*clusterDirectory, "authority"))
	requireSuccess(err)
	if *leaseDuration != 0 {
		signLease(issuer)
		return
	}
	layout, err := localcluster.LoadLayout(*clusterDirectory)
	requireSuccess(err)
	operator, err := layout.NewOperator()
	requireSuccess(err)
	load, err := history.Create(*historyDirectory, fmt.Sprint("load-", *partIndex))
	requireSuccess(err)
	ledgerFile, err = os.Create(filepath.Join(*historyDirectory, fmt.Sprintf("ledgers-%d.jsonl", *partIndex)))
	requireSuccess(err)
	var running sync.WaitGroup
	seen, cache, nextID := new(sync.Map), meter.NewCache(), identity.MeterID(0)
	running.Go(func() { barrier.pollFile(ctx) })
	if *partIndex == 0 {
		driver, err := history.Create(*historyDirectory, history.DriverPart)
		requireSuccess(err)
		defer func() { requireSuccess(driver.Close()) }()
		driver.Write(history.Record{Run: &history.Run{TrustPEM: string(issuer.TrustPEM()), LoadPartCount: *partCount, IsExternalCluster: true}})
		for address := range strings.SplitSeq(*peerAddresses, ",") {
			running.Go(func() { pollResults(ctx, operator.Client.NewGroup(address), seen, driver) })
		}
	}
	startMeters := func(countText string, slot int, behavior string) {
		count, err := strconv.Atoi(countText)
		requireSuccess(err)
		for end := nextID + identity.MeterID(count); nextID < end; nextID++ {
			if int(nextID)%*partCount != *partIndex {
				continue
			}
			m := &simulatedMeter{id: nextID, slot: slot, behavior: behavior, trust: issuer.Trust(), writer: load,
				keys: identity.NewMeterKeys(sha256.Sum256(fmt.Append(nil, *seed, " ", nextID)))}
			running.Go(func() { m.runRounds(ctx, issuer, layout.ListPublicAddresses(), cache) })
		}
	}
	for slot, countText := range strings.Split(*groupSizes, ",") {
		startMeters(countText, slot, "")
	}
	honestCount.Store(int64(nextID))
	for entry := range strings.SplitSeq(*behaviorCounts, ",") {
		if behavior, countText, isFound := strings.Cut(entry, "="); isFound {
			startMeters(countText, 0, behavior)
		}
	}
	running.Wait()
	requireSuccess(load.Close())
}
