// Command check_history checks a blindcohort history (docs/spec/history.md) against the five promises.
//
//	check_history [-verbose] HISTORY_DIRECTORY [SERVER_DIRECTORY ...]
//
// If HISTORY_DIRECTORY has the coordinator's status as status.json, it must list no honest meter as faulty.
// It imports only the standard library, and decodes messages from docs/spec/wire/messages.md. Every file under
// a SERVER_DIRECTORY is searched for the recorded plaintexts. The exit status is 1 after any violation.
package main

import (
	"bytes"
	"compress/gzip"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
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

type projection [4]int64

type body struct {
	Size       int
	Hash, Data []byte
}

type contribution struct {
	Slot, Weight int
	Counts       []int64
	Noised       []projection
	Quantized    projection
	Dishonesty   string
	IsInvalid    bool `json:"is_invalid"`
	time         time.Time
}

type result struct {
	Task    []byte
	EndTime time.Time `json:"end_time"`
	Summary struct {
		Outcome, Reason string
		RosterCount     int `json:"roster_count"`
		ReceiptCount    int `json:"receipt_count"`
		Slots           []struct{ Released bool }
	}
	Totals []struct {
		Values []int32
		Count  int64
	}
}

type record struct {
	Time    time.Time
	Round   uint64
	MeterID uint32 `json:"meter_id"`
	Run     *struct {
		TrustPEM      string `json:"trust_pem"`
		LoadPartCount int    `json:"load_part_count"`
	}
	Result   *result
	Exchange *struct {
		Purpose, Route, Path, Address, Error string
		StartTime                            time.Time `json:"start_time"`
		Status                               int
		Request, Response                    body
	}
	Resource *struct {
		Route string
		Data  []byte
	}
	Bundle *struct {
		Version uint64
		Hash    []byte
	}
	Reboot *struct {
		IsDiskReplaced bool `json:"is_disk_replaced"`
	}
	Contribution *contribution
	Outcome      *struct{ Receipt []byte }
	Secrets      *struct {
		Readings, Update []float32
		Quantized        []int32
		Noised           [][]int32
		KeyHolderSeed    []byte `json:"key_holder_seed"`
		KeyShare         []byte `json:"key_share"`
	}
}

type policy struct {
	budgetEpoch                                        uint32
	epsilon, delta, noiseMultiplier, minUploadFraction float64
	maxParticipations                                  int
	receiptKey                                         ed25519.PublicKey
	expiry                                             time.Time
	numbering
}

type round struct {
	result        *result
	contributions map[uint32]*contribution
	receipts      map[uint32][]byte               // from any response or outcome
	sentHashes    map[uint32]string               // the ciphertext hash in the meter's own record
	messageTimes  map[string]map[uint32]time.Time // by kind and meter: the start of the first attempt
	maxUpdateNorm float64
	proofs        map[uint32]*proofLog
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
			messageTimes: map[string]map[uint32]time.Time{}, proofs: map[uint32]*proofLog{}}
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

func decodePolicy(task []byte) policy {
	const recipeOffset = 1 + 12 + 32
	skipString := func(offset int) int { return offset + 4 + int(bigEndian.Uint32(task[offset:])) }
	termsOffset := skipString(skipString(skipString(recipeOffset+1))+8) + 37 // kind, name, two counts, parameters, nine numbers, a flag
	termsEnd := termsOffset + 32 + 24 + 32 + 8 + 8 + 8                       // after the draw interval
	policySize := termsEnd + 4 + 4 + 8 + 4                                   // the fields of load profiles and of sampling
	if !ed25519.Verify(authorityKey, computeDigest("policy", task[:policySize]), task[policySize:policySize+64]) {
		addViolation("policy", "the authority's signature of the policy is invalid")
	}
	if task[0] != 5 {
		log.Fatalf("the policy has version %d, expected 5", task[0])
	}
	revocations := task[policySize+64:]
	lease := revocations[9+4*bigEndian.Uint32(revocations[5:]):]
	if !ed25519.Verify(authorityKey, computeDigest("task", slices.Concat(task[:policySize], revocations[:len(revocations)-64])), task[len(task)-64:]) {
		addViolation("policy", "the authority's signature of the task is invalid")
	}
	readFloat := func(index int) float64 { return math.Float64frombits(bigEndian.Uint64(task[termsOffset+8*index:])) }
	return policy{bigEndian.Uint32(task[5:]), readFloat(0), readFloat(1), readFloat(2), readFloat(3),
		int(bigEndian.Uint32(task[termsOffset+32:])), task[termsEnd-56 : termsEnd-24], time.Unix(int64(bigEndian.Uint64(lease)), 0),
		numbering{int64(bigEndian.Uint64(task[termsEnd-16:]) / 1e9), uint32(bigEndian.Uint64(task[termsEnd-8:]) / 1e9), bigEndian.Uint32(task[termsEnd-60:])}}
}

// computeEpsilon returns the exact epsilon of a Gaussian mechanism with zCDP cost rho (Balle and Wang, 2018).
func computeEpsilon(rho, delta float64) float64 {
	mu, low, high := math.Sqrt(2*rho), 0.0, 500.0
	computeCDF := func(x float64) float64 { return math.Erfc(-x/math.Sqrt2) / 2 }
	for range 80 {
		if middle := (low + high) / 2; computeCDF(mu/2-middle/mu)-math.Exp(middle)*computeCDF(-mu/2-middle/mu) > delta {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}

func addReceipt(meterID uint32, receipt []byte) {
	id := bigEndian.Uint64(receipt)
	if owner := bigEndian.Uint32(receipt[8:]); owner != meterID {
		addViolation("receipts", "meter %d got a receipt of meter %d", meterID, owner)
	}
	if known := getRound(id).receipts[meterID]; known != nil && !bytes.Equal(known[:44], receipt[:44]) {
		addViolation("receipts", "meter %d has receipts for two ciphertexts in round %s", meterID, formatRound(id))
	}
	getRound(id).receipts[meterID] = receipt
}

// addNeedle adds a window from each half of data. It skips low-entropy windows, which would match padding.
func addNeedle(label string, data []byte) {
	for _, offset := range []int{0, max(len(data)-needleSize, 0) / 2} {
		for ; offset+needleSize <= len(data); offset++ {
			window := data[offset : offset+needleSize]
			if len(slices.Compact(slices.Sorted(slices.Values(window)))) >= 6 {
				needles[[needleSize]byte(window)] = label
				break
			}
		}
	}
}

func addVectorNeedles[T int32 | float32](label string, values []T) {
	values = values[:min(len(values), 256)]
	int8s, int16s, int64s, float64s := []int8{}, []int16{}, []int64{}, []float64{}
	for _, value := range values {
		int8s, int16s, int64s, float64s = append(int8s, int8(value)), append(int16s, int16(value)), append(int64s, int64(value)), append(float64s, float64(value))
	}
	forms := []any{values, float64s}
	if _, isInteger := any(values).([]int32); isInteger {
		forms = append(forms, int8s, int16s, int64s)
	}
	for _, form := range forms {
		for _, order := range []binary.ByteOrder{binary.BigEndian, binary.LittleEndian} {
			encoded, _ := binary.Append(nil, order, form)
			addNeedle(label, encoded)
		}
	}
	text, _ := json.Marshal(values)
	addNeedle(label, text)
	addNeedle(label, fmt.Append(nil, values))
}

func checkBundleContent(version uint64, hash []byte) {
	if known, isKnown := bundleHashes[version]; isKnown && known != string(hash) {
		addViolation("versions", "bundle %s has two contents", formatRound(version))
	}
	bundleHashes[version] = string(hash)
}

// hashOffsets has the distance from the ciphertext's hash to the end of each request that contains a record.
var hashOffsets = map[string]int{"records": 96, "commitments": 96 + 132}

func readExchange(r *record) {
	exchange, segments := r.Exchange, strings.Split(r.Exchange.Path, "/")
	isAnswered := exchange.Status == 200 && exchange.Error == ""
	if segments[2] == "bundle" && segments[3] != "unchanged" && isAnswered {
		version := bigEndian.Uint64(exchange.Response.Data)
		evidence["bundle downloads"]++
		checkBundleContent(version, exchange.Response.Hash)
		if exchange.Purpose == "" && version < lastVersions[r.MeterID] {
			addViolation("versions", "a server sent meter %d bundle %s after %s", r.MeterID, formatRound(version), formatRound(lastVersions[r.MeterID]))
		}
	}
	if segments[2] != "rounds" {
		return
	}
	id, _ := strconv.ParseUint(segments[3], 10, 64)
	if exchange.Status == 429 {
		evidence["429 responses"]++
	}
	readProofStep(r, id, segments)
	switch current := getRound(id); segments[4] {
	case "records", "commitments", "ciphertexts":
		hashOffset := hashOffsets[segments[4]]
		if data := exchange.Request.Data; hashOffset > 0 && exchange.Purpose == "" && len(data) == exchange.Request.Size && len(data) > hashOffset {
			hash := string(data[len(data)-hashOffset:][:32])
			if known := current.sentHashes[r.MeterID]; known != "" && known != hash {
				addViolation("budget", "meter %d sent two ciphertexts in round %s", r.MeterID, formatRound(id))
			}
			current.sentHashes[r.MeterID] = hash
		}
		if data := exchange.Response.Data; isAnswered && len(data) >= 109 && data[0] == 1 {
			addReceipt(r.MeterID, data[1:109])
		}
	case "messages":
		if current.messageTimes[segments[5]] == nil {
			current.messageTimes[segments[5]] = map[uint32]time.Time{}
		}
		times := current.messageTimes[segments[5]]
		if _, isKnown := times[r.MeterID]; !isKnown && !strings.Contains(exchange.Error, "dial ") && exchange.Status != 403 && exchange.Status != 410 {
			times[r.MeterID] = exchange.StartTime
		}
	}
}

func readRecord(r *record) {
	switch {
	case r.Run != nil:
		block, _ := pem.Decode([]byte(r.Run.TrustPEM))
		certificate, err := x509.ParseCertificate(block.Bytes)
		requireSuccess(err)
		authorityKey, loadPartCount = certificate.PublicKey.(ed25519.PublicKey), r.Run.LoadPartCount
	case r.Result != nil:
		if getRound(r.Round).result != nil {
			addViolation("totals", "round %s has two different results", formatRound(r.Round))
		}
		getRound(r.Round).result = r.Result
	case r.Exchange != nil:
		readExchange(r)
	case r.Resource != nil && strings.Contains(r.Resource.Route, "/bundle/"):
		data := r.Resource.Data
		bundleContents[bigEndian.Uint64(data)] = bundleContent{bigEndian.Uint32(data[8:]), sha256.Sum256(data[16 : 16+bigEndian.Uint32(data[12:])])}
	case r.Reboot != nil:
		evidence["meter reboots"]++
		if r.Reboot.IsDiskReplaced {
			delete(lastVersions, r.MeterID)
		}
	case r.Bundle != nil:
		evidence["bundles accepted"]++
		checkBundleContent(r.Bundle.Version, r.Bundle.Hash)
		if r.Bundle.Version <= lastVersions[r.MeterID] {
			addViolation("versions", "meter %d accepted %s after %s", r.MeterID, formatRound(r.Bundle.Version), formatRound(lastVersions[r.MeterID]))
		}
		lastVersions[r.MeterID] = r.Bundle.Version
	case r.Contribution != nil:
		if getRound(r.Round).contributions[r.MeterID] != nil {
			addViolation("budget", "meter %d encrypted twice in round %s", r.MeterID, formatRound(r.Round))
		}
		r.Contribution.time = r.Time
		getRound(r.Round).contributions[r.MeterID] = r.Contribution
		if r.Contribution.Dishonesty != "" {
			dishonestMeters[r.MeterID] = true
			evidence["dishonest uploads"]++
		}
	case r.Outcome != nil && r.Outcome.Receipt != nil:
		addReceipt(r.MeterID, r.Outcome.Receipt)
	case r.Secrets != nil:
		secrets, label := r.Secrets, fmt.Sprintf("meter %d in round %s", r.MeterID, formatRound(r.Round))
		addVectorNeedles("readings of "+label, secrets.Readings)
		addVectorNeedles("update of "+label, secrets.Update)
		addVectorNeedles("quantized update of "+label, secrets.Quantized)
		for slot, values := range secrets.Noised {
			addVectorNeedles("noised update of "+label, values)
			if rows, _ := computeProjection(values); rows != getRound(r.Round).contributions[r.MeterID].Noised[slot] {
				addViolation("history", "the recorded projection of %s differs from that of its values", label)
			}
		}
		var squaredNorm float64
		for _, value := range secrets.Quantized {
			squaredNorm += float64(value) * float64(value)
		}
		getRound(r.Round).maxUpdateNorm = max(getRound(r.Round).maxUpdateNorm, math.Sqrt(squaredNorm))
		for _, key := range [][]byte{secrets.KeyHolderSeed, secrets.KeyShare} {
			addNeedle("key material of "+label, key)
			addNeedle("key material of "+label, hex.AppendEncode(nil, key))
			addNeedle("key material of "+label, base64.StdEncoding.AppendEncode(nil, key))
		}
	}
}

func readPart(path string) {
	file, err := os.Open(path)
	requireSuccess(err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	requireSuccess(err)
	for decoder := json.NewDecoder(content); ; {
		var r record
		err := decoder.Decode(&r)
		if errors.Is(err, io.EOF) {
			return
		}
		requireSuccess(err)
		readRecord(&r)
	}
}

func scanDirectory(directory string) {
	var prefixFilter [1 << 20]bool
	hashPrefix := func(data []byte) uint64 { return binary.LittleEndian.Uint64(data) * 0x9e3779b97f4a7c15 >> 44 }
	for needle := range needles {
		prefixFilter[hashPrefix(needle[:])] = true
	}
	requireSuccess(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		evidence["KiB scanned"] += len(data) >> 10
		for offset := 0; offset+needleSize <= len(data); offset++ {
			if prefixFilter[hashPrefix(data[offset:])] {
				if label, isFound := needles[[needleSize]byte(data[offset:])]; isFound {
					addViolation("plaintext", "%s has the %s at offset %d", path, label, offset)
				}
			}
		}
		for _, profile := range []string{"heat_pump", "rooftop_solar", "electric_vehicle", "night_shift", "storage_heater", "solar_battery", "holiday_home"} {
			if bytes.Contains(data, []byte(profile)) {
				addViolation("plaintext", "%s has the group name %s", path, profile)
			}
		}
		return err
	}))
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
			evidence["rounds with receipts and no recorded end"]++
		}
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
