// Command check_history checks a blindcohort history (docs/spec/history.md) against the five promises.
//
//	check_history [-verbose] [-max-unreceipted-fraction FRACTION] HISTORY_DIRECTORY [SERVER_DIRECTORY ...]
//
// If HISTORY_DIRECTORY has the coordinator's status as status.json, it must list no honest meter as faulty.
// It imports only the standard library, and decodes messages from docs/spec/wire/messages.md. Every file under
// a SERVER_DIRECTORY is searched for the recorded plaintexts. The exit status is 1 after any violation.
package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	minGroupSize   = 200
	signingQuorum  = 60
	releaseQuorum  = 39
	needleSize     = 24
	maxPrintCount  = 4 // violations printed per check
	toleranceSigma = 5 // standard errors that a variance may fall below its expectation
)

var bigEndian = binary.BigEndian

type round struct {
	result        *result
	contributions map[uint32]*contribution
	receipts      map[uint32][]byte               // from any response or outcome
	sentHashes    map[uint32]string               // the ciphertext hash in the meter's own record
	messageTimes  map[string]map[uint32]time.Time // by kind and meter: the start of the first attempt
	maxUpdateNorm float64
	proofs        map[uint32]*proofLog
	uploads       map[uint32]*uploadLog
	checkpoints   map[uint32][]checkpointExchange // by key holder
}

type bundleContent struct {
	step      uint32
	modelHash [32]byte
}

var (
	rounds          = map[uint64]*round{}
	violationCounts = map[string]int{}
	evidence        = map[string]int{}
	needles         = map[[needleSize]byte]string{}
	bundleHashes    = map[uint64]string{}
	bundleContents  = map[uint64]bundleContent{}
	lastVersions    = map[uint32]uint64{}
	dishonestMeters = map[uint32]bool{}
	authorityKey    ed25519.PublicKey
	loadPartCount   int
	isVerbose       = flag.Bool("verbose", false, "print one line per round")
)

func addViolation(check, format string, arguments ...any) {
	if violationCounts[check]++; violationCounts[check] <= maxPrintCount {
		fmt.Printf("VIOLATION %s: %s\n", check, fmt.Sprintf(format, arguments...))
	}
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func formatRound(id uint64) string { return fmt.Sprintf("%d.%d", id>>32, uint32(id)) }

func getRound(id uint64) *round {
	if rounds[id] == nil {
		rounds[id] = &round{contributions: map[uint32]*contribution{}, receipts: map[uint32][]byte{}, sentHashes: map[uint32]string{},
			messageTimes: map[string]map[uint32]time.Time{}, proofs: map[uint32]*proofLog{},
			uploads: map[uint32]*uploadLog{}, checkpoints: map[uint32][]checkpointExchange{}}
	}
	return rounds[id]
}

func computeDigest(label string, data []byte) []byte {
	digest := sha256.Sum256(slices.Concat([]byte("blindcohort/1/"+label+"\x00"), data))
	return digest[:]
}

// computeProjection returns the projection of values, and the squared norm of each row's coefficients.
func computeProjection(values []int32) (rows projection, squaredNorms [4]float64) {
	var state uint64
	for _, value := range values {
		state += 0x9e3779b97f4a7c15
		output := (state ^ state>>30) * 0xbf58476d1ce4e5b9
		output = (output ^ output>>27) * 0x94d049bb133111eb
		output ^= output >> 31
		for row := range rows {
			coefficient := int64(int16(output >> (16 * row)))
			rows[row] += coefficient * int64(value)
			squaredNorms[row] += float64(coefficient * coefficient)
		}
	}
	return rows, squaredNorms
}

func main() {
	flag.Parse()
	readPart(filepath.Join(flag.Arg(0), "driver.jsonl.gz"))
	for index := range loadPartCount {
		readPart(filepath.Join(flag.Arg(0), fmt.Sprintf("load-%d.jsonl.gz", index)))
	}
	checkProofs()
	checkNumbering()
	checkLedgers(flag.Arg(0))
	checkFaultList(filepath.Join(flag.Arg(0), "status.json"))
	type account struct{ budgetEpoch, meterID uint32 }
	spentRho, maxEpsilon := map[account]float64{}, 0.0
	var taskPolicy policy
	for _, id := range slices.Sorted(maps.Keys(rounds)) {
		r := rounds[id]
		if r.result != nil {
			taskPolicy = decodePolicy(r.result.Task)
			checkRound(id, r, taskPolicy)
		} else if len(r.receipts) > 0 {
			addViolation("history", "round %s has %d receipts and no recorded end", formatRound(id), len(r.receipts))
		}
		checkReceiptTimes(formatRound(id), r)
		maxRho := 0.0
		for meterID := range r.contributions {
			if taskPolicy.noiseMultiplier > 0 {
				spentRho[account{taskPolicy.budgetEpoch, meterID}] += 2 / (taskPolicy.noiseMultiplier * taskPolicy.noiseMultiplier) // sensitivity 2C, sigma zC
				maxRho = max(maxRho, spentRho[account{taskPolicy.budgetEpoch, meterID}])
			}
		}
		if maxRho > 0 {
			if maxEpsilon = max(maxEpsilon, computeEpsilon(maxRho, taskPolicy.delta)); maxEpsilon > taskPolicy.epsilon {
				addViolation("budget", "a meter has spent epsilon %.3f by round %s, above %g", maxEpsilon, formatRound(id), taskPolicy.epsilon)
			}
		}
	}
	if statistics := noiseStatistics; statistics.sampleCount > 0 {
		ratio, standardError := statistics.squareSum/statistics.sampleCount, math.Sqrt(2/statistics.sampleCount)
		fmt.Printf("noise: released variance / (zC)^2 = %.2f +- %.2f; lowest round by the meters' own noise %.2f; z=%.3f\n",
			ratio, ratio*standardError, statistics.minPerMeterRatio, taskPolicy.noiseMultiplier)
		if math.Cbrt(ratio) < 1-2/(9*statistics.sampleCount)-toleranceSigma*standardError/3 { // Wilson-Hilferty
			addViolation("noise", "the released totals have %.3f of the required variance", ratio)
		}
		fmt.Printf("epsilon: %.3f spent by the most exposed meter, %.3f after all %d participations, policy %g\n", maxEpsilon,
			computeEpsilon(2*float64(taskPolicy.maxParticipations)/(taskPolicy.noiseMultiplier*taskPolicy.noiseMultiplier), taskPolicy.delta), taskPolicy.maxParticipations, taskPolicy.epsilon)
	}
	for _, directory := range flag.Args()[1:] {
		evidence["plaintext needles"] = len(needles)
		scanDirectory(directory)
	}
	if evidence["receipts verified"] == 0 {
		addViolation("history", "the history has no receipt")
	}
	encoded, _ := json.Marshal(evidence)
	fmt.Printf("evidence: %s\n", encoded)
	if len(violationCounts) > 0 {
		fmt.Println("FAIL", violationCounts)
		os.Exit(1)
	}
	fmt.Println("PASS")
}
