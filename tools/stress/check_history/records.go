package main

import (
	"bytes"
	"compress/gzip"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"strings"
	"time"
)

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

func checkBundleContent(version uint64, hash []byte) {
	if known, isKnown := bundleHashes[version]; isKnown && known != string(hash) {
		addViolation("versions", "bundle %s has two contents", formatRound(version))
	}
	bundleHashes[version] = string(hash)
}

// hashOffsets has the distance from the ciphertext's hash to the end of each request that contains a record.
var hashOffsets = map[string]int{"records": 96, "commitments": 96 + 132}

func readUploadStep(r *record, id uint64, step string, isAnswered bool) {
	exchange, current := r.Exchange, getRound(id)
	upload, hashOffset := current.getUploadLog(r.MeterID), hashOffsets[step]
	if step == "ciphertexts" {
		keepEarliestTime(&upload.ciphertextTime, exchange.StartTime)
	}
	upload.isDenied = upload.isDenied || exchange.Status == 410 && exchange.Purpose == "" && step != "commitments"
	if data := exchange.Request.Data; hashOffset > 0 && exchange.Purpose == "" && len(data) == exchange.Request.Size && len(data) > hashOffset {
		hash := string(data[len(data)-hashOffset:][:32])
		if known := current.sentHashes[r.MeterID]; known != "" && known != hash {
			addViolation("budget", "meter %d sent two ciphertexts in round %s", r.MeterID, formatRound(id))
		}
		current.sentHashes[r.MeterID] = hash
	}
	if data := exchange.Response.Data; isAnswered && len(data) >= 109 && data[0] == 1 {
		addReceipt(r.MeterID, data[1:109])
		keepEarliestTime(&upload.receiptTime, r.Time)
	}
}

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
		readUploadStep(r, id, segments[4], isAnswered)
	case "messages":
		if segments[5] == "checkpoint" {
			current.checkpoints[r.MeterID] = append(current.checkpoints[r.MeterID], checkpointExchange{exchange.StartTime, r.Time, isAnswered})
		}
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
