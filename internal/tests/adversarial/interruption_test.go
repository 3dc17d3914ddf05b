package adversarial

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/testhooks"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/shard/shardtest"
)

// interruptedUpload is an upload to the real replicas of a shard, which the test interrupts.
type interruptedUpload struct {
	*uploadRun
	group        *shardtest.Group
	replicaIndex int // that the meter's requests reach
}

// runInterruptedUpload calls interrupt with each request. It expects one receipt, no accusation, and at most
// maxCommitmentCount commitments, apart from one restart for a mask that does not fit.
func runInterruptedUpload(t *testing.T, maxCommitmentCount int, interrupt func(u *interruptedUpload, request *client.Request) (isLost bool)) {
	t.Helper()
	runUpload(t, func(run *uploadRun) {
		u := &interruptedUpload{uploadRun: run}
		u.getNonce = func(request *client.Request) wire.Digest {
			u.startShard()
			return u.group.ServeRequest(u.replicaIndex, request, -1).ReplicaNonce
		}
		u.answerUpload = func(request *client.Request) (client.Response, error) {
			if u.startShard(); interrupt(u, request) {
				return client.Response{}, io.ErrUnexpectedEOF
			}
			return u.group.ServeRequest(u.replicaIndex, request, -1), nil
		}
		if result, err := u.participate(30 * time.Minute); result.Outcome != meter.OutcomeReceipted {
			u.t.Fatalf("outcome is %q with error %v, expected a receipt", result.Outcome, err)
		}
		u.group.EnterPhase(u.round, protocol.PhaseSeal, &u.key)
		if count, faults := u.group.GetStatus(0).ReceiptCount, u.group.ListFaults(); count != 1 || len(faults) > 0 {
			u.t.Errorf("the shard has %d uploads and the faults %v, expected one and none", count, faults)
		}
		if len(u.commitments) > maxCommitmentCount+1 {
			u.t.Errorf("the meter sent %d commitments, expected at most %d", len(u.commitments), maxCommitmentCount)
		}
		u.expectErasedWitness()
	})
}

// startShard starts the replicas in the upload phase, unless they are running. The meter must have checked in.
func (u *interruptedUpload) startShard() {
	if u.group == nil {
		u.group = shardtest.NewGroup(u.t, u.round.Authority, u.server.receiptSigner)
		u.group.EnterPhase(u.round, protocol.PhaseCheckIn, &u.key)
		u.group.PostMessage(protocol.RouteCheckIn, new(u.checkIns[u.targetMeterID]), u.round.ID)
		u.group.EnterPhase(u.round, protocol.PhaseUpload, &u.key)
	}
}

// deliverPart lets the replica receive a fraction of the request's body.
func (u *interruptedUpload) deliverPart(request *client.Request, fraction float64) {
	size := 0
	for _, part := range request.Body {
		size += len(part)
	}
	u.group.ServeRequest(u.replicaIndex, request, int(fraction*float64(size)))
}

func (u *interruptedUpload) failOver() {
	u.replicaIndex = (u.replicaIndex + 1) % shardtest.ReplicaCount
}

func TestUploadSurvivesAFailureAtEveryStep(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*interruptedUpload){
		"reset":           func(*interruptedUpload) {},
		"failover":        (*interruptedUpload).failOver,
		"replica restart": func(u *interruptedUpload) { u.group.RestartReplica(u.replicaIndex) },
		"reboot":          func(u *interruptedUpload) { u.reboot() },
	} {
		for step, route := range uploadRoutes {
			// 0.99 of the last request ends inside the proof, and 1 loses only the response.
			for _, fraction := range []float64{0, 0.5, 0.99, 1} {
				t.Run(fmt.Sprintf("%s after %v of step %d", name, fraction, step+1), func(t *testing.T) {
					t.Parallel()
					hasFailed := false
					runInterruptedUpload(t, 2, func(u *interruptedUpload, request *client.Request) bool {
						if hasFailed || request.Route != route {
							return route == protocol.RouteRecord && !hasFailed // only a failure leads to that request
						}
						hasFailed = true
						u.deliverPart(request, fraction)
						fail(u)
						return true
					})
					if !hasFailed {
						t.Errorf("the meter sent no request to %s", route)
					}
				})
			}
		}
	}
}

func TestUndisturbedUploadNeedsNoRecordRequest(t *testing.T) {
	t.Parallel()
	var routes []protocol.Route
	runInterruptedUpload(t, 1, func(_ *interruptedUpload, request *client.Request) bool {
		routes = append(routes, request.Route)
		return false
	})
	// The proof starts again, with a record, if no mask fits.
	if expected := uploadRoutes[1:]; !slices.Equal(routes, expected) && !slices.Equal(routes, slices.Concat(expected[:1], uploadRoutes)) {
		t.Errorf("the requests are %v, expected %v", routes, expected)
	}
}

func TestFlappingLinkCostsOneAttemptPerReplica(t *testing.T) {
	t.Parallel()
	const failureCount = 60 // their backoff stays below the limit on the age of a witness
	for seed := range uint64(4) {
		random, remainingCount := rand.New(rand.NewPCG(seed, 0)), failureCount
		runInterruptedUpload(t, shardtest.ReplicaCount, func(u *interruptedUpload, request *client.Request) bool {
			isCiphertext := request.Route == protocol.RouteCiphertext
			if remainingCount == 0 || !isCiphertext && random.IntN(3) > 0 {
				return false
			}
			remainingCount--
			if isCiphertext {
				u.deliverPart(request, random.Float64()/10)
			} else {
				u.deliverPart(request, float64(random.IntN(2)))
			}
			u.replicaIndex = random.IntN(shardtest.ReplicaCount)
			return true
		})
	}
}

// The meter reboots at the first seed of every attempt on replica 0, and leaves it only when it refuses to commit.
func TestRebootLoopIsNoEvidence(t *testing.T) {
	t.Parallel()
	previousRoute := protocol.Route("")
	runInterruptedUpload(t, protocol.MaxMeterAttemptCount+1, func(u *interruptedUpload, request *client.Request) bool {
		defer func() { previousRoute = request.Route }()
		if request.Route == protocol.RouteRecord && previousRoute == protocol.RouteRecord {
			u.failOver()
		}
		if request.Route != protocol.RouteCommitment || u.replicaIndex != 0 {
			return false
		}
		u.deliverPart(request, 1)
		u.reboot()
		return true
	})
}

func TestMeterWithABitFlippedBeforeSigningIsListed(t *testing.T) {
	t.Parallel()
	runUpload(t, func(run *uploadRun) {
		u := &interruptedUpload{uploadRun: run}
		u.editConfig = func(config *meter.Config) {
			testhooks.Edit(config).Tamper = func(encryption *meter.Encryption) (meter.ProverFactory, error) {
				encryption.Ciphertext[len(encryption.Ciphertext)-100] ^= 1
				return nil, nil
			}
		}
		u.answerUpload = func(request *client.Request) (client.Response, error) {
			if u.startShard(); request.Route == protocol.RouteRecord {
				u.failOver()
			}
			return u.group.ServeRequest(u.replicaIndex, request, -1), nil
		}
		_, _ = u.participate(time.Minute) // waits for the seal
		u.group.EnterPhase(u.round, protocol.PhaseSeal, &u.key)
		expected := control.MeterFault{MeterID: u.targetMeterID, Kind: control.FaultAbandonedAttempts, Round: u.round.ID}
		if faults := u.group.ListFaults(); len(faults) != 1 || faults[0] != expected {
			u.t.Errorf("the faults are %v after %d commitments, expected %v", faults, len(u.commitments), expected)
		}
	})
}
