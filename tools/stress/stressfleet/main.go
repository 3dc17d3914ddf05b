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
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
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
	maxUploadCount   = flag.Int("max-upload-count", 0, "most meters of this process between their encryption and their receipt, each with about 1 MB; 0 is unlimited")
	leaseDuration    = flag.Duration("sign-lease", 0, "only rewrite the authority's task.bin with this lease")

	computeSlots  = make(chan struct{}, runtime.GOMAXPROCS(0))
	uploadSlots   chan struct{} // see -max-upload-count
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

func isSlow(id identity.MeterID) bool   { return int(id)%100 < *slowPercent }
func isAbsent(id identity.MeterID) bool { return int(id)*37%100 < *absentPercent }

func isDishonest(id identity.MeterID) bool { return int64(id) >= honestCount.Load() }

// pollResults records every finished round as one replica of the coordinator reports it.
func pollResults(ctx context.Context, peer control.Group, seen *sync.Map, writer *history.Writer) {
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		requestContext, cancel := context.WithTimeout(ctx, 4*time.Second)
		status, err := peer.GetStatus(requestContext, 4)
		for index := 0; err == nil && index < len(status.History); index++ {
			summary := status.History[index]
			task, hasTask := tasks.Load(summary.Round)
			if !hasTask {
				task, hasTask = tasks.Load(summary.Round.GetSequence())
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
	uploadSlots = make(chan struct{}, *maxUploadCount)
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
		driver.Write(history.Record{Run: &history.Run{TrustPEM: string(issuer.GetTrustPEM()), LoadPartCount: *partCount, IsExternalCluster: true}})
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
			m := &simulatedMeter{id: nextID, slot: slot, behavior: behavior, trust: issuer.GetTrust(), writer: load,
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
