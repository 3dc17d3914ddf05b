package adversarial

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/clustertest"
)

// runNewMeter asks a meter with an empty disk for an upload. It returns the home, and whether the
// server obtained a check-in and a record.
func (s *script) runNewMeter(editConfig func(*meter.Config)) (home *clustertest.Home, hasCheckedIn, hasUploaded bool) {
	targetMeterID := s.findTargetMeter()
	s.disks[targetMeterID] = new(store.Memory)
	s.dropUploads(targetMeterID)
	delete(s.checkIns, targetMeterID)
	s.announcement.Phase, s.opensUploadAtOnce = protocol.PhaseCheckIn, true
	home = &clustertest.Home{Config: s.newConfig(targetMeterID)}
	editConfig(&home.Config)
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Hour)
	defer cancel()
	home.Participate(ctx)
	_, hasCheckedIn = s.checkIns[targetMeterID]
	_, hasUploaded = s.records[targetMeterID]
	return home, hasCheckedIn, hasUploaded
}

func keepConfig(*meter.Config) {}

// The server replays task 2 with revocation list 0, for which it has a certified key, to a new meter.
func TestServerServesTaskOlderThanEnrollment(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                                 string
		firstSequence, minRevocationSequence uint32
		refusal                              string
	}{
		{"enrolled under this task", 3, 0, ""},
		{"enrolled under the next task", 4, 0, "task 2 is older than task 3"},
		{"enrolled after a revocation", 3, 1, "revocation list 0 is older than list 1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				home, hasCheckedIn, hasUploaded := s.runNewMeter(func(config *meter.Config) {
					config.Credential.FirstSequence, config.Credential.MinRevocationSequence = test.firstSequence, test.minRevocationSequence
				})
				if isAccepted := test.refusal == ""; hasCheckedIn != isAccepted || hasUploaded != isAccepted {
					s.t.Errorf("the meter checked in: %v and uploaded: %v with error %v, expected %v", hasCheckedIn, hasUploaded, home.Err, isAccepted)
				} else if !isAccepted {
					s.checkRefusal(home.Err, test.refusal)
				}
			})
		})
	}
}

// The server offers one task of each budget epoch, oldest first. Every check-in would lead to an
// upload from a fresh budget.
func TestServerReplaysPastBudgetEpochs(t *testing.T) {
	t.Parallel()
	const latestSequence = 4
	for name, isEnrolledLate := range map[string]bool{"enrolled under the latest task": true, "earlier tasks have expired": false} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				var tasks []*policy.Task
				for sequence := uint32(1); sequence <= latestSequence; sequence++ {
					if !isEnrolledLate {
						time.Sleep((authority.DefaultLeaseDays + 1) * 24 * time.Hour)
					}
					taskPolicy := s.task.Policy
					taskPolicy.Sequence, taskPolicy.BudgetEpoch, taskPolicy.MaxRound = sequence, sequence, 10_000 // only the leases end
					task, err := s.authority.SignPolicy(taskPolicy)
					requireNoError(s.t, err)
					tasks = append(tasks, task)
				}
				for _, task := range tasks {
					number, err := task.Policy.ComputeNextNumber(0, time.Now())
					requireNoError(s.t, err)
					s.openRound(task, number)
					_, hasCheckedIn, _ := s.runNewMeter(func(config *meter.Config) {
						if isEnrolledLate {
							config.Credential.FirstSequence = latestSequence + 1
						}
					})
					if expected := task.Policy.Sequence == latestSequence; hasCheckedIn != expected {
						s.t.Errorf("the meter checked in under budget epoch %d: %v, expected %v", task.Policy.BudgetEpoch, hasCheckedIn, expected)
					}
				}
			})
		})
	}
}

func TestServerHoldsMeterOnExpiredTask(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                        string
		remaining                   time.Duration
		isCheckInSent, isUploadSent bool
	}{
		{"expires after the round", time.Minute, true, true},
		{"expires during training", meter.DefaultTrainingTime / 2, true, false},
		{"expired", 0, false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				time.Sleep(time.Until(s.task.Lease.GetExpiry()) - time.Minute)
				s.renumberRound(0)
				time.Sleep(time.Until(s.task.Lease.GetExpiry()) - test.remaining)
				home, hasCheckedIn, hasUploaded := s.runNewMeter(keepConfig)
				requireNoError(s.t, home.Err)
				if hasCheckedIn != test.isCheckInSent || hasUploaded != test.isUploadSent || (home.Result.Outcome == meter.OutcomeTaskExpired) == hasUploaded {
					s.t.Errorf("the meter checked in: %v and uploaded: %v with outcome %q, expected %v and %v",
						hasCheckedIn, hasUploaded, home.Result.Outcome, test.isCheckInSent, test.isUploadSent)
				}
				rebooted, err := meter.New(home.Config)
				requireNoError(s.t, err)
				if _, bundle := rebooted.GetBundle(); bundle == nil || (rebooted.GetLedger().SpentRho > 0) != hasUploaded {
					s.t.Errorf("the meter has a bundle: %v and has spent rho %v, expected a bundle and a charge only for an upload",
						bundle != nil, rebooted.GetLedger().SpentRho)
				}
			})
		})
	}
}

// Member 0 has got its ticket a minute before the task expires.
func TestKeyHolderFinishesRoundAfterExpiry(t *testing.T) {
	t.Parallel()
	getRecording(t).endorsed.resume(t, func(s *script) {
		time.Sleep(time.Until(s.task.Lease.GetExpiry()) - time.Minute)
		s.restartShareLifetime(s.listMembers(0, 1)[0])
		time.Sleep(time.Minute)
		if isObtained, err := probeGateShare(s); !isObtained || err != nil {
			s.t.Errorf("the key holder sent its gate share: %v, error: %v; expected true and no error", isObtained, err)
		}
	})
}

func TestServerSubstitutesLease(t *testing.T) {
	t.Parallel()
	probeCheckIn := func(s *script) (bool, error) {
		home, hasCheckedIn, _ := s.runNewMeter(keepConfig)
		return hasCheckedIn, home.Err
	}
	getRecording(t).attested.runAttacks(t, probeCheckIn,
		attack{"later expiry", func(s *script) { s.task.Lease.ExpiryUnix++ }, "not signed by authority"},
		attack{"another address", func(s *script) { s.task.Lease.Addresses = []string{"router.invalid:80"} }, "not signed by authority"},
		attack{"lease of the next task", func(s *script) {
			next := s.signTask(s.t, 3)
			s.task.Lease, s.task.RevocationsSignature = next.Lease, next.RevocationsSignature
		}, "not signed by authority"},
		attack{"version 1 task, which has no lease", openObsoleteRound(1), "format version 1"},
		attack{"version 2 task, which may be a pilot's", openObsoleteRound(2), "format version 2"},
		attack{"version 3 task, whose counts have no proofs", openObsoleteRound(3), "format version 3"},
		attack{"version 4 task, whose round numbers have no time", openObsoleteRound(4), "format version 4"})
}

// An honest server publishes the next task between two of the meter's requests.
func TestTaskChangesBetweenRequests(t *testing.T) {
	t.Parallel()
	for _, route := range []protocol.Route{protocol.RouteTask, protocol.RouteBundle} {
		t.Run(string(route), func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				config, next := s.newConfig(s.findTargetMeter()), s.signTask(s.t, 3)
				config.Store = new(store.Memory)
				config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
					if request.Route == route && s.task.Policy.Sequence != next.Policy.Sequence {
						s.openRound(next, 1)
					}
					return s.serve(ctx, request, send)
				}
				targetMeter, err := meter.New(config)
				requireNoError(s.t, err)
				requireNoError(s.t, targetMeter.Refresh(s.t.Context(), 1))
				if _, bundle := targetMeter.GetBundle(); bundle.Version != protocol.NewRoundID(3, 1) {
					s.t.Errorf("the bundle has version %v, expected 3.1", bundle.Version)
				}
			})
		})
	}
}

// listHomeAddresses returns so many addresses that a session which could choose one would.
func listHomeAddresses() (addresses []string) {
	for index := range 1000 {
		addresses = append(addresses, fmt.Sprintf("device-%d.home.invalid:80", index))
	}
	return addresses
}

func TestServerNamesAddressesInHomeNetwork(t *testing.T) {
	t.Parallel()
	for role, runProbe := range map[string]probe{"contributor": probeUpload, "key holder": probeEndorsement, "verifier": probeAttestation} {
		t.Run(role, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				addresses := append(listHomeAddresses(), serverAddress)
				s.announcement.Directory = protocol.Directory{Coordinator: addresses, Shards: [][]string{addresses}}
				if isObtained, err := runProbe(s); !isObtained || err != nil || len(s.otherAddresses) > 0 {
					s.t.Errorf("the server obtained the message: %v, error: %v, and the meter dialed %d other addresses; expected true, no error and none",
						isObtained, err, len(s.otherAddresses))
				}
			})
		})
	}
}

func TestMeterDialsAddressOnlyWhileLeaseAllowsIt(t *testing.T) {
	t.Parallel()
	const addedAddress = "added.invalid:1"
	getRecording(t).attested.resume(t, func(s *script) {
		config := s.newConfig(s.findTargetMeter())
		config.Store = new(store.Memory)
		var dialed []string
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			dialed, request.Address = append(dialed, request.Address), serverAddress
			return s.serve(ctx, request, send)
		}
		// Each step is a reboot, so the first request goes to an address from the meter's disk.
		for _, step := range []struct {
			change                    authority.LeaseChange
			firstAddress, lastAddress string
		}{
			{authority.LeaseChange{}, serverAddress, serverAddress},
			{authority.LeaseChange{AddedAddresses: []string{addedAddress}}, serverAddress, addedAddress},
			{authority.LeaseChange{RemovedAddresses: []string{addedAddress}}, addedAddress, serverAddress},
			{authority.LeaseChange{}, serverAddress, serverAddress},
		} {
			task, err := s.authority.SignLease(&s.task, step.change)
			requireNoError(s.t, err)
			s.openRound(task, s.round.ID.GetNumber()+1)
			s.announcement.Directory.Shards, dialed = [][]string{{addedAddress}}, nil
			targetMeter, err := meter.New(config)
			requireNoError(s.t, err)
			requireNoError(s.t, targetMeter.Refresh(s.t.Context(), s.round.ID))
			if expected := []string{step.firstAddress, step.firstAddress, step.lastAddress}; !slices.Equal(dialed, expected) {
				s.t.Errorf("after %+v the announcement, the task and the bundle came from %v, expected %v", step.change, dialed, expected)
			}
		}
	})
}

// openObsoleteRound returns an attack that opens a round under a policy of an earlier format.
func openObsoleteRound(version int) func(*script) {
	return func(s *script) {
		taskPolicy := s.task.Policy
		taskPolicy.Recipe.SignatureCount = 0 // the earlier formats have none
		taskPolicy.IsVersion1, taskPolicy.IsVersion2, taskPolicy.IsVersion3, taskPolicy.IsVersion4 = version == 1, version == 2, version == 3, version == 4
		// SignPolicy would make this task, which has no chain, the only ancestor of other tests' tasks.
		task, err := s.authority.SignTask(policy.Task{Policy: taskPolicy, Lease: s.task.Lease})
		requireNoError(s.t, err)
		s.openRound(task, 1)
	}
}
