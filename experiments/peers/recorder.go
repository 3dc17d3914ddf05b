//go:build amd64 || arm64

package main

import (
	"sync"
	"time"
)

// metric is the label of one line of the report, with its unit.
type metric string

// The metrics of all contenders.
const (
	encryptTime metric = "Meter: encrypt and serialize, ms"
	uploadSize  metric = "Meter: upload, KB"
	prepareTime metric = "Meter: prepare the public key, ms"
	addTime     metric = "Server: decode and add, ms"
	combineTime metric = "Server: combine decryption shares, ms"
	decryptTime metric = "Key holder: decryption share, ms"
	receiveTime metric = "Key holder: receive all deals, ms"
	dealTime    metric = "Key setup: one dealer, ms"
	dealSize    metric = "Key setup: sent by one dealer, KB"
)

// The metrics of work that only the lattice scheme does.
const (
	noiseTime     metric = "Meter: sample privacy noise, ms"
	hashTime      metric = "Meter: header hash, ms"
	meterTime     metric = "Meter: encrypt, noise and hash, ms"
	proveTime     metric = "Meter: prove the upload, ms"
	proofSize     metric = "Meter: proof, KB"
	verifyTime    metric = "Server: verify the proof, ms"
	batchHashTime metric = "Server: header hash per batch of 16, ms"
	voteCheckTime metric = "Key holder: verify range attestations, ms"
	sumCheckTime  metric = "Key holder: verify the header sum, ms"
	gateTime      metric = "Key holder: gate share and decision, ms"
	rangeTime     metric = "Range verifier: signatures and hashes, ms"
)

// recorder collects the observations of one contender in one round. It is safe for concurrent use.
type recorder struct {
	name   string
	mutex  sync.Mutex
	totals map[metric]float64
	counts map[metric]int
}

func newRecorder(name string) *recorder {
	return &recorder{name: name, totals: map[metric]float64{}, counts: map[metric]int{}}
}

func (r *recorder) recordValue(m metric, value float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totals[m] += value
	r.counts[m]++
}

func (r *recorder) recordSize(m metric, byteCount int) { r.recordValue(m, float64(byteCount)/1000) }

// startTimer returns a function that records the time since the call.
func (r *recorder) startTimer(m metric) (stop func()) {
	start := time.Now()
	return func() { r.recordValue(m, time.Since(start).Seconds()*1000) }
}

// getMean returns the mean of the observations of m, or false if there are none.
func (r *recorder) getMean(m metric) (float64, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.totals[m] / float64(r.counts[m]), r.counts[m] > 0
}
