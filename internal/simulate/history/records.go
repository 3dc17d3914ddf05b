// Package history is the record of a simulation: what every meter sent, received and kept secret, and
// what the cluster released. The simulator writes it with a [Writer], and a checker reads it with
// [Read]. docs/spec/history.md describes the directory, the order of the records and what they keep.
//
// A history holds meters' plaintexts, so servers must never import this package.
package history

import (
	"crypto/sha256"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
)

// Record is one line of a part. Exactly one of its pointers is set.
type Record struct {
	// Time is the writing machine's clock. For an Exchange it is the end of the attempt.
	Time time.Time `json:"time"`
	// Round is the round that the simulator was running, or zero for a Run.
	Round protocol.RoundID `json:"round,omitempty"`

	// Records of the driver.
	Run    *Run    `json:"run,omitempty"`
	Result *Result `json:"result,omitempty"`
	Fault  *Fault  `json:"fault,omitempty"`

	// Records of the load processes. All but Resource are about the meter MeterID.
	MeterID      identity.MeterID `json:"meter_id,omitempty"`
	Session      *Session         `json:"session,omitempty"`
	Exchange     *Exchange        `json:"exchange,omitempty"`
	Reboot       *Reboot          `json:"reboot,omitempty"`
	Bundle       *Bundle          `json:"bundle,omitempty"`
	Contribution *Contribution    `json:"contribution,omitempty"`
	Secrets      *Secrets         `json:"secrets,omitempty"`
	Outcome      *Outcome         `json:"outcome,omitempty"`
	Resource     *Resource        `json:"resource,omitempty"`
}

// Run describes the whole simulation.
type Run struct {
	Scenario string `json:"scenario"` // the TOML text
	TrustPEM string `json:"trust_pem"`
	// LoadPartCount is the number of load processes on all machines, each of which writes one part.
	LoadPartCount int `json:"load_part_count"`
	// IsExternalCluster means that the simulator did not start the servers: the history lacks their
	// directories, and faults that were injected from outside.
	IsExternalCluster bool `json:"is_external_cluster"`
	// WireVersion is that of the paths and of the captured traffic. [Read] sets it to the history_version.
	WireVersion int `json:"-"`
}

// Result is what the coordinator reported about a round.
type Result struct {
	ScenarioRound int                  `json:"scenario_round"` // from 1
	Task          []byte               `json:"task"`           // encoded policy.Task
	OpenTime      time.Time            `json:"open_time"`      // just before the round was allowed to open
	EndTime       time.Time            `json:"end_time"`       // when the driver saw that it had ended
	Summary       control.RoundSummary `json:"summary"`
	Totals        control.Totals       `json:"totals"` // by slot; no values if refused
}

// Fault is the start or the end of an injected fault. A start is written once the fault is in effect,
// and an end before it is lifted.
type Fault struct {
	Index    int                `json:"index"` // identifies the fault within the run
	IsEnd    bool               `json:"is_end,omitempty"`
	Action   string             `json:"action"`
	Target   string             `json:"target"`
	Phase    string             `json:"phase"`
	Servers  []string           `json:"servers,omitempty"` // such as "shard-0.2"
	MeterIDs []identity.MeterID `json:"meter_ids,omitempty"`
	// Peer is the other side of a partition: "servers", "meters" or "all". It is empty for other
	// actions. A partition without one counts as "all".
	Peer string `json:"peer,omitempty"`
	// PeerServers is the other end of a cut link: no server in Servers reaches any of these.
	PeerServers []string `json:"peer_servers,omitempty"`
	// IsOneWay means that a partition or a cut link drops only what Servers or MeterIDs send.
	IsOneWay bool `json:"is_one_way,omitempty"`
}

// Session says that a meter is online in the round. It precedes the meter's other records.
type Session struct {
	GroupIndex  int    `json:"group_index"` // the true group, as an index into the scenario's groups
	Profile     string `json:"profile"`
	LinkIndex   int    `json:"link_index"`
	HasReadings bool   `json:"has_readings"`
	// IsDisturbed means that the scenario changes the meter's requests: it retries abnormally, repeats
	// requests, drops out, reboots or changes its upload. Faults and link resets do not set it.
	IsDisturbed bool `json:"is_disturbed,omitempty"`
}

// Purpose says why the simulator made a request.
type Purpose string

// The purposes. Only the first two are requests of the meter's own code.
const (
	PurposeMeter       Purpose = ""
	PurposeResolve     Purpose = "resolve"     // the meter asks for its receipt after the round
	PurposeRepeat      Purpose = "repeat"      // a copy made by a request multiplier
	PurposeDuplicate   Purpose = "duplicate"   // the same upload, to another server
	PurposeConflicting Purpose = "conflicting" // a second, different, correctly signed upload
	PurposeStale       Purpose = "stale"       // the upload of an earlier round
	PurposeTruncated   Purpose = "truncated"   // a prefix of the ciphertext
)

// Exchange is one attempt of an HTTP request.
type Exchange struct {
	Purpose      Purpose        `json:"purpose,omitempty"`
	Route        protocol.Route `json:"route"`
	Path         string         `json:"path"`
	Address      string         `json:"address"`
	StartTime    time.Time      `json:"start_time"`
	ResumeOffset int            `json:"resume_offset,omitempty"` // of a continued download
	Receipt      string         `json:"receipt,omitempty"`       // the value of [protocol.ReceiptHeader]
	StoredBundle string         `json:"stored_bundle,omitempty"` // the value of [protocol.StoredBundleHeader]
	Request      Body           `json:"request,omitzero"`
	Status       int            `json:"status,omitempty"` // zero if no response header arrived
	Response     Body           `json:"response,omitzero"`
	// QueueWait is what the computations of the meter's upload have taken beyond their CPU time, since the start of its previous exchange.
	QueueWait time.Duration `json:"queue_wait_ns,omitempty"`
	// Error is a failure of the transport. The server may or may not have acted on the request.
	Error string `json:"error,omitempty"`
	// IsDiscarded means that the response arrived, and the simulator withheld it from the meter.
	IsDiscarded bool `json:"is_discarded,omitempty"`
}

// Body describes the body of a request or a response.
type Body struct {
	Size int    `json:"size"`
	Hash []byte `json:"hash"` // SHA-256 of all of it
	Data []byte `json:"data"` // all of it if len(Data) is Size, otherwise a prefix
}

// NewBody describes the concatenation of parts, and keeps a copy of at most maxDataSize bytes.
func NewBody(maxDataSize int, parts ...[]byte) Body {
	var body Body
	hash := sha256.New()
	for _, part := range parts {
		hash.Write(part)
		body.Size += len(part)
		body.Data = append(body.Data, part[:min(len(part), maxDataSize-len(body.Data))]...)
	}
	if body.Size > 0 {
		body.Hash = hash.Sum(nil)
	}
	return body
}

// Resource is a whole public response: a task, a bundle, a round key or a committee. A part has each
// content once, so an [Exchange] refers to it by its hash.
type Resource struct {
	Route protocol.Route `json:"route"`
	Hash  []byte         `json:"hash"`
	Data  []byte         `json:"data"`
}

// Reboot says that the meter lost its volatile state.
type Reboot struct {
	// IsDiskReplaced means that it restarted with an empty or an old disk.
	IsDiskReplaced bool `json:"is_disk_replaced,omitempty"`
}

// Bundle says that the meter accepted a model bundle, on which it trains next.
type Bundle struct {
	Version protocol.RoundID `json:"version"`
	Hash    []byte           `json:"hash"` // SHA-256 of the encoded bundle
}

// Contribution describes the plaintext that the meter encrypted.
type Contribution struct {
	Slot   int     `json:"slot"`
	Weight int     `json:"weight"` // 1, or 0 for a zero update
	Counts []int32 `json:"counts"` // noised, by slot
	// Noised holds the projection of the noised values of each slot.
	Noised []Projection `json:"noised"`
	// Unrounded is Noised before encryption added the rounding errors of the body. Histories of
	// policies without rounding may omit it.
	Unrounded []Projection `json:"unrounded,omitempty"`
	// Quantized is the projection of the update in Slot before noise.
	Quantized Projection `json:"quantized"`

	// Dishonesty is the scenario's behavior, if the meter changed Counts, Noised or the ciphertext after
	// it added noise. Weight is then 0.
	Dishonesty string `json:"dishonesty,omitempty"`
	// IsInvalid means that the change violates the statement of the upload proof.
	IsInvalid bool `json:"is_invalid,omitempty"`
}

// Secrets holds values that must appear on no server. Each record sets only some of the fields.
type Secrets struct {
	Readings  []float32 `json:"readings,omitempty"` // the latest hourly kWh; missing hours are left out
	Update    []float32 `json:"update,omitempty"`   // as the learner returned it
	Quantized []int32   `json:"quantized,omitempty"`
	Noised    [][]int32 `json:"noised,omitempty"` // by slot

	KeyHolderSeed []byte `json:"key_holder_seed,omitempty"`
	KeyShare      []byte `json:"key_share,omitempty"` // the end of the stored encoding
}

// Outcome is the meter's state after the round, once it has asked for any missing receipt.
type Outcome struct {
	Receipt []byte `json:"receipt,omitempty"` // encoded protocol.Receipt of this round
}
