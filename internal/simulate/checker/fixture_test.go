package checker

import (
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/merkle"
	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
)

const (
	fixtureMeterCount = 450 // every third is in slot 1, which is therefore too small
	fixtureRound      = protocol.RoundID(1<<32 | 2)
)

var fixtureTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// fixture is the history of a correct round, with an outage and evidence for every check.
type fixture struct {
	driver, load []history.Record
	files        map[string]string

	result        *history.Result
	receiptSigner *identity.Signer
	parameters    *lattice.Parameters
	random        *rand.Rand
	leaves        []wire.Digest
}

func failOnError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{receiptSigner: identity.NewSigner([32]byte{1}), random: rand.New(rand.NewPCG(1, 1))}
	issuer, err := authority.New()
	failOnError(t, err)
	trainingRecipe, err := models.NewRecipe(2, 10, 0)
	failOnError(t, err)
	taskPolicy, err := policy.Plan(policy.Request{
		MinRosterSize: 400, MaxRosterSize: 500, EligibleFraction: 1, Recipe: trainingRecipe,
		ReceiptKey: f.receiptSigner.GetPublicKey(), Sequence: 1, BudgetEpoch: 1, MaxParticipations: 1,
	})
	failOnError(t, err)
	task, err := issuer.SignPolicy(taskPolicy)
	failOnError(t, err)
	f.parameters, err = lattice.Derive(taskPolicy.GetLatticeSpec(fixtureMeterCount))
	failOnError(t, err)

	f.result = &history.Result{
		Task: wire.Marshal(task), OpenTime: fixtureTime, EndTime: fixtureTime.Add(time.Minute),
		Totals: control.Totals{{Values: make([]int32, trainingRecipe.GetDimension())}, {}},
		Summary: control.RoundSummary{
			Round: fixtureRound, Outcome: control.Published, RosterCount: fixtureMeterCount, ReceiptCount: fixtureMeterCount,
			Slots: []control.SlotSummary{{Released: true}, {}},
		},
	}
	outage := &history.Fault{Action: "partition"}
	for id := range identity.MeterID(41) {
		outage.MeterIDs = append(outage.MeterIDs, id)
	}
	f.driver = []history.Record{
		{Run: &history.Run{TrustPEM: string(issuer.GetTrustPEM()), LoadPartCount: 1}},
		{Time: fixtureTime.Add(time.Second), Fault: outage},
		{Time: fixtureTime.Add(2 * time.Second), Fault: &history.Fault{IsEnd: true}},
		{Round: fixtureRound, Result: f.result},
	}
	for id := range identity.MeterID(fixtureMeterCount) {
		f.addContributor(id)
	}
	f.addCommittee()

	ciphertext, seed := sha256.Sum256([]byte("ciphertext")), sha256.Sum256([]byte("seed"))
	f.addRecord(0, history.Record{Secrets: &history.Secrets{KeyHolderSeed: seed[:]}})
	f.addExchange(0, protocol.RouteCiphertext, []any{fixtureRound, 0, wire.Digest{}, wire.Digest{}, 0}, ciphertext[:], nil).Status = 0
	var record protocol.Record
	failOnError(t, wire.Unmarshal(f.findRecord(func(r history.Record) bool { return r.Exchange != nil && r.Exchange.Route == protocol.RouteRecord }).Exchange.Request.Data, &record))
	f.files = map[string]string{
		"cluster/shard-0/1/server.log":  "server started",
		"disks/shard-0.1/log":           string(record.CiphertextHash[:]),
		"metrics/shard-0.1":             "receipts 450",
		"traffic/shard-0.1/1.public.in": "PUT /v5/rounds HTTP/1.1\r\nContent-Length: 32\r\n\r\n" + string(ciphertext[:]),
	}
	return f
}

func (f *fixture) addRecord(id identity.MeterID, record history.Record) {
	record.Time, record.Round, record.MeterID = fixtureTime.Add(4*time.Second), fixtureRound, id
	f.load = append(f.load, record)
}

func (f *fixture) addExchange(id identity.MeterID, route protocol.Route, arguments []any, request, response []byte) *history.Exchange {
	exchange := &history.Exchange{
		Route: route, StartTime: fixtureTime.Add(3 * time.Second), Status: http.StatusOK,
		Request: history.NewBody(1024, request), Response: history.NewBody(1024, response),
	}
	_, exchange.Path = route.Expand(arguments...)
	f.addRecord(id, history.Record{Exchange: exchange})
	return exchange
}

func (f *fixture) drawNoise() int32 {
	return int32(math.Round(f.random.NormFloat64() * f.parameters.GetNoiseSigma()))
}

func (f *fixture) addContributor(id identity.MeterID) {
	contribution := &history.Contribution{Slot: int(id%3) / 2, Weight: 1}
	for slot, total := range f.result.Totals {
		values := make([]int32, f.parameters.GetSpec().Dimension)
		for index := range values {
			values[index] = f.drawNoise()
		}
		for index := range total.Values {
			total.Values[index] += values[index]
		}
		contribution.Noised = append(contribution.Noised, history.Project(values))
		contribution.Unrounded = append(contribution.Unrounded, history.Project(values))
		if contribution.Counts = append(contribution.Counts, f.drawNoise()); slot == contribution.Slot {
			contribution.Counts[slot] += int32(f.parameters.GetClipNorm())
		}
	}
	f.result.Totals[0].Count += int64(contribution.Counts[0])
	f.result.Summary.Slots[0].Size = float64(f.result.Totals[0].Count) / float64(f.parameters.GetClipNorm())
	f.addRecord(id, history.Record{Session: &history.Session{GroupIndex: contribution.Slot}})
	f.addRecord(id, history.Record{Bundle: &history.Bundle{Version: fixtureRound - 1, Hash: []byte{1}}})
	f.addRecord(id, history.Record{Bundle: &history.Bundle{Version: fixtureRound, Hash: []byte{2}}})
	f.addRecord(id, history.Record{Contribution: contribution})
	receipt := f.addUpload(id, "first")
	f.addRecord(id, history.Record{Outcome: &history.Outcome{Receipt: wire.Marshal(receipt)}})
	f.leaves = append(f.leaves, receipt.ComputeDigest())
}

// addUpload adds a record that is answered with a receipt. Equal names give equal uploads.
func (f *fixture) addUpload(id identity.MeterID, name string) *protocol.Receipt {
	hash := wire.Hash(name, &id)
	record := protocol.Record{MeterID: id, HeaderHash: pedersen.Digest(hash), CiphertextHash: hash}
	receipt := record.NewReceipt(fixtureRound)
	receipt.Signature = f.receiptSigner.Sign(receipt.ComputeDigest())
	f.addExchange(id, protocol.RouteRecord, []any{fixtureRound}, wire.Marshal(&record), wire.Marshal(&protocol.UploadStatus{Receipt: receipt}))
	return receipt
}

func (f *fixture) addMessage(id identity.MeterID, kind protocol.MessageKind, message, response []byte) {
	request := append(wire.Marshal(&protocol.Envelope{MessageHash: sha256.Sum256(message)}), message...)
	f.addExchange(id, protocol.RouteMessage, []any{fixtureRound, kind}, request, response)
}

func (f *fixture) addRelease(id identity.MeterID, shareSize int, passed ...bool) {
	f.addMessage(id, protocol.KindRelease, wire.Marshal(&protocol.Release{Verdict: protocol.Verdict{Passed: passed}, Share: make([]byte, shareSize)}), nil)
}

// addCommittee makes the first 100 meters key holders, and gives each step exactly its quorum.
func (f *fixture) addCommittee() {
	committee := protocol.Committee{Tickets: make([]protocol.Ticket, lattice.CommitteeSize)}
	summary := protocol.RangeSummary{RangeCount: 1, ContributorCount: len(f.leaves), ReceiptRoot: merkle.ComputeRoot(f.leaves)}
	for id := range identity.MeterID(lattice.CommitteeSize) {
		committee.Tickets[id].Vote.Credential.MeterID = id
		if id < attestationQuorum {
			f.addExchange(id, protocol.RouteAttestation, []any{fixtureRound}, wire.Marshal(&summary), nil)
		}
		if id < endorsementQuorum {
			f.addMessage(id, protocol.KindCertify, nil, nil)
			f.addMessage(id, protocol.KindFetchTally, nil, []byte("tally"))
			f.addMessage(id, protocol.KindEndorse, nil, nil)
		}
		if id < confirmationQuorum {
			f.addMessage(id, protocol.KindConfirm, nil, nil)
		}
		if id < decryptionQuorum {
			f.addMessage(id, protocol.KindGate, nil, nil)
			f.addRelease(id, 0, true, false)
		}
	}
	f.addRecord(0, history.Record{Resource: &history.Resource{Route: protocol.RouteCommittee, Data: wire.Marshal(&committee)}})
}

func writePart(t testing.TB, directory, name string, records []history.Record) {
	writer, err := history.Create(directory, name)
	failOnError(t, err)
	for _, record := range records {
		writer.Write(record)
	}
	failOnError(t, writer.Close())
}

// write returns the directories of the driver's machine and of the load process's.
func (f *fixture) write(t testing.TB) []string {
	directories := []string{t.TempDir(), t.TempDir()}
	writePart(t, directories[0], history.DriverPart, f.driver)
	writePart(t, directories[1], "load-0", f.load)
	for name, content := range f.files {
		path := filepath.Join(directories[0], name)
		failOnError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		failOnError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	return directories
}
