package e2e_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server"
	"blindcohort/internal/server/overview"
	"blindcohort/internal/tests/clustertest"
)

// TestMaintenanceKeepsTotalsExact performs every maintenance procedure on one cluster, because
// rounds are the expensive part of a test.
func TestMaintenanceKeepsTotalsExact(t *testing.T) {
	t.Parallel()
	const rosterSize = 600
	s := newOperatorShell(t, clustertest.Options{
		MeterCount:  rosterSize + 1,
		EditRequest: func(request *policy.Request) { request.MinRosterSize = rosterSize },
	})
	stolen := s.Homes[rosterSize]
	s.Homes = s.Homes[:rosterSize]
	ctx := s.NewContext()

	s.runRoundWithRollingRestart(ctx)
	var receipts []protocol.Receipt
	for _, home := range s.Homes[:8] { // these meters hash to both shards once there are two
		receipts = append(receipts, *home.Result.Receipt)
	}
	s.checkReceiptVerification(receipts[0])

	for _, group := range s.Layout.Groups {
		s.replaceFirstReplica(group)
	}
	added, err := s.Layout.AddGroup(s.Authority, 3)
	s.Check(err)
	for _, member := range added {
		s.StartServer(member)
	}
	s.expectSuccess("operator add-shard "+added[0].PeerListenAddress, "shard-1 is registered")
	s.expectSuccess("operator add-shard", "shard-0 is registered", "shard-1 is registered")

	s.expectSuccess("status", "does not allow meters to dial 5 of the replicas", "authority lease --add-address", added[0].PublicListenAddress)
	s.expectSuccess("operator resume --rounds 1")
	_, err = s.WaitForStatus(ctx, func(status *control.Status) bool {
		return strings.HasPrefix(status.WaitingFor, "a lease with an address of every group")
	})
	s.Check(err)
	s.expectSuccess("operator pause")

	allowing, err := s.Authority.SignLease(s.Task, authority.LeaseChange{AddedAddresses: s.Layout.ListPublicAddresses()})
	s.Check(err)
	revoking, err := s.Authority.SignRevocations(allowing, policy.Revocations{Sequence: 1, MeterIDs: []identity.MeterID{stolen.Config.Credential.MeterID}})
	s.Check(err)
	previousVersion := s.getReport().Round
	s.expectSuccess("operator task "+s.writeFile(wire.Marshal(revoking)), "Revocation list 1: 1 meters")
	s.WaitForVersion(ctx, previousVersion+1)
	s.expectFailure("operator task "+s.writeFile(wire.Marshal(s.Task)), "revocation list 0 is older")

	round := s.OpenRound(ctx)
	s.expectRevokedCheckIn(ctx, stolen, round, revoking)
	wait := s.StartHomes(ctx)
	summary := s.WaitForSummary(ctx, round)
	wait()
	s.CheckTotals(ctx, summary)
	if summary.Outcome != control.Published || summary.RosterCount != rosterSize {
		t.Errorf("summary is %+v, expected a published round of %d meters", summary, rosterSize)
	}
	if requestCount := s.getReport().Groups[2].Replicas[0].RequestCount; requestCount == 0 {
		t.Error("the added shard has served no meter")
	}
	for _, receipt := range receipts {
		s.expectSuccess("receipt verify "+s.writeFile(protocol.MarshalReceiptFile(&receipt)), "it is among the")
	}
}

// expectRevokedCheckIn checks that the home stays out of the open round, and that a server refuses the check-in
// that a thief of its key would send.
func (s operatorShell) expectRevokedCheckIn(ctx context.Context, home *clustertest.Home, id protocol.RoundID, task *policy.Task) {
	if home.Participate(ctx); home.Err != nil || home.Result.Outcome != meter.OutcomeRevoked {
		s.t.Errorf("the revoked meter has outcome %q and error %v, expected %q", home.Result.Outcome, home.Err, meter.OutcomeRevoked)
	}
	round, err := protocol.NewRound(id, task, s.Trust.GetKey())
	s.Check(err)
	checkIn := protocol.CheckIn{Credential: home.Config.Credential, Signature: home.Config.Keys.Signer.Sign(round.HashCheckIn(wire.Digest{}))}
	shards := s.Layout.Groups[1:]
	var addresses []string
	for _, member := range shards[protocol.AssignPartition(checkIn.Credential.MeterID, len(shards))] {
		addresses = append(addresses, member.PublicListenAddress)
	}
	session := client.New(client.Options{TLS: s.Trust.NewClientTLS()}).NewSession(addresses)
	defer session.Close()
	_, err = session.Send(ctx, client.Request{Route: protocol.RouteCheckIn, Arguments: []any{id}, Body: [][]byte{wire.Marshal(&checkIn)}})
	if protocol.GetCode(err) != protocol.Unauthorized || !strings.Contains(err.Error(), "revoked") {
		s.t.Errorf("the revoked key's check-in ended with %v, expected status %d", err, protocol.Unauthorized)
	}
}

// runRoundWithRollingRestart restarts every server while uploads arrive. It holds back enough of them
// that the upload phase cannot close before the last restart.
func (s operatorShell) runRoundWithRollingRestart(ctx context.Context) {
	const uploadsPerRestart = 50
	permits := make(chan struct{}, len(s.Homes))
	for _, home := range s.Homes {
		hasPermit := false
		home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if request.Route.HasRecord() && !hasPermit {
				select {
				case <-permits:
					hasPermit = true
				case <-ctx.Done():
				}
			}
			return send(ctx, request)
		}
	}
	round := s.OpenRound(ctx)
	wait := s.StartHomes(ctx)
	isUploading := func(status *control.Status) bool { return status.Phase == protocol.PhaseUpload.String() }
	_, err := s.WaitForStatus(ctx, isUploading)
	s.Check(err)
	for _, member := range s.Layout.ListServers() {
		for range uploadsPerRestart {
			permits <- struct{}{}
		}
		s.StopServer(member)
		s.StartServer(member)
		s.expectSuccess("operator wait", "Every replica is serving")
	}
	s.expectSuccess("status --timeout 1m", "running", "in phase upload", "receipts", "7 of 8 uploads left")
	close(permits)
	summary := s.WaitForSummary(ctx, round)
	wait()
	s.CheckTotals(ctx, summary)
	if summary.Outcome != control.Published || !summary.Slots[0].Released {
		s.t.Fatalf("summary is %+v, expected slot 0 released", summary)
	}
	s.expectSuccess("status", "published", ", refused")
}

func (s operatorShell) checkReceiptVerification(receipt protocol.Receipt) {
	formatCommand := func() string { return "receipt verify " + s.writeFile(protocol.MarshalReceiptFile(&receipt)) }
	s.expectSuccess(formatCommand(), "Proved: this deployment's servers signed it", "it is among the")
	receipt.CiphertextHash[0] ^= 1
	s.expectFailure(formatCommand(), "signature is invalid")

	// A breached server can sign a receipt, but cannot add it to the endorsed set.
	node, err := identity.LoadNode(s.Layout.Groups[1][0].CertificateFile, s.Trust)
	s.Check(err)
	receipt.Signature = node.GetReceiptSigner().Sign(receipt.ComputeDigest())
	s.expectFailure(formatCommand(), "servers signed it", "inclusion is not proved", "ended without this upload")
	receipt.Round = s.getReport().Round
	receipt.Signature = node.GetReceiptSigner().Sign(receipt.ComputeDigest())
	s.expectFailure(formatCommand(), "has not ended")
	s.expectFailure("receipt verify "+s.writeFile([]byte("meter 17")), "not a receipt file")
}

// replaceFirstReplica destroys a replica, and replaces it with replica 4.
func (s operatorShell) replaceFirstReplica(group []*localcluster.Server) {
	dead := group[0]
	s.StopServer(dead)
	s.Check(os.RemoveAll(dead.Directory))
	member, err := localcluster.NewMember(4)
	s.Check(err)
	replacement, err := s.Layout.CreateServer(s.Authority, dead.Group, member.ID, append(slices.Clone(dead.Members[1:]), member))
	s.Check(err)
	commandLine := fmt.Sprintf("operator replace-replica %d %s", dead.ID, replacement.ConfigPath)
	s.expectFailure("operator wait --timeout 2s", "timed out")
	s.expectFailure(commandLine+" --timeout 1s", "timed out") // the replacement is not running yet
	s.StartServer(replacement)
	s.expectSuccess(commandLine, "Replica 4 has replaced replica 1")
	s.expectSuccess(commandLine)
	s.expectSuccess("operator wait")
	group[0] = replacement
}

func TestRestoreIntoEmptyCluster(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs two whole rounds")
	}
	s := newOperatorShell(t, clustertest.Options{EditRequest: clustertest.RequireEveryUpload})
	ctx, directory := s.NewContext(), t.TempDir()
	before := s.RunRound(ctx)
	backupPath := filepath.Join(directory, "models.backup")
	s.expectSuccess("operator backup "+backupPath, "version "+s.WaitForVersion(ctx, before.Round+1).String())
	s.expectSuccess("export --output "+filepath.Join(directory, "before"), "slot-0.onnx", "slot-1.onnx")

	for _, member := range s.Layout.ListServers() {
		s.StopServer(member)
	}
	for _, member := range s.Layout.ListServers() {
		s.Check(os.RemoveAll(member.DataDirectory))
		s.Check(os.RemoveAll(member.WitnessDirectory))
		s.Check(server.Bootstrap(member.Config, server.NewEnvironment(slog.New(slog.DiscardHandler))))
	}
	for _, member := range s.Layout.ListServers() {
		s.StartServer(member)
	}
	s.expectSuccess("operator pause")
	s.expectSuccess("operator schedule --round-interval 0s --check-in-minimum 0s --check-in-window 5m --stall-timeout 1s")
	s.expectSuccess("operator add-shard")
	s.expectSuccess("status", "setup", "a task: run", "`blindcohort operator task authority/task.bin --c")

	restore := " --restore " + backupPath
	s.expectFailure("operator task "+s.writeFile(wire.Marshal(s.Task))+restore, "needs a later task")
	taskPath := s.writeFile(wire.Marshal(s.SignTask(2)))
	damaged := s.readFile(backupPath)
	damaged[len(damaged)/2] ^= 1
	s.expectFailure("operator task "+taskPath+" --restore "+s.writeFile(damaged), "not a valid backup")
	s.expectSuccess("operator task " + taskPath + restore)
	s.WaitForTask(ctx, 2)
	s.expectFailure("operator task "+taskPath+restore, "already runs this task")

	s.expectSuccess("export --output " + filepath.Join(directory, "after"))
	s.expectSuccess("export --backup " + backupPath + " --output " + filepath.Join(directory, "offline"))
	for _, name := range []string{"after", "offline"} {
		if !bytes.Equal(s.readFile(directory, name, "slot-0.onnx"), s.readFile(directory, "before", "slot-0.onnx")) {
			t.Errorf("the model in %q differs from the one that was backed up", name)
		}
	}

	after := s.RunRound(ctx)
	if after.Outcome != control.Published || after.Round <= before.Round {
		t.Errorf("summary is %+v, expected a published round after %v", after, before.Round)
	}
	expectedRho := 2 * s.Task.Policy.ComputeParticipationCost()
	for index, home := range s.Homes {
		device, err := meter.New(home.Config)
		s.Check(err)
		if _, bundle := device.GetBundle(); math.Abs(device.GetLedger().SpentRho/expectedRho-1) > 1e-9 || bundle.Version < after.Round {
			t.Fatalf("home %d has spent %v and has version %v, expected %v and %v", index, device.GetLedger().SpentRho, bundle.Version, expectedRho, after.Round)
		}
	}
}

func TestOperatorControlsRounds(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	ctx := s.NewContext()
	s.expectSuccess("status", "paused", "training is paused", "epsilon 0.00", "bytes per ciphertext")
	s.expectFailure("operator abandon", "is not open")
	s.expectFailure("operator resume --rounds 0", "--rounds is 0")
	s.expectFailure("operator schedule --upload-window 2h", "must exceed")
	s.expectFailure("operator schedule --upload-window 2h --rounds-per-day 1", "must exceed")
	s.expectSuccess("operator schedule", "rounds-per-day    unlimited")
	s.expectFailure("operator add-shard "+s.Layout.Groups[0][0].PeerListenAddress, "expected one of a shard")
	s.expectFailure("operator backup "+s.Layout.Groups[0][0].ConfigPath, "was not overwritten")

	s.expectSuccess("operator resume --rounds 1")
	opened, err := s.WaitForStatus(ctx, func(status *control.Status) bool { return strings.HasPrefix(status.WaitingFor, "meters to check in") })
	s.Check(err)
	for _, member := range s.Layout.Groups[0] {
		s.waitForPage(member, "/", http.StatusOK, "meters to check in (0 of at least 600")
	}
	s.expectSuccess("operator abandon", "is abandoned: step 1 of task 1")
	idleVersion := s.WaitForVersion(ctx, opened.Round+1)
	s.expectSuccess("status", "paused", "an operator abandoned it")

	weather := "timestamp,temperature_c\n"
	for hour := range 24 {
		weather += fmt.Sprintf("2027-01-05T%02d:00:00,4.5\n", hour)
	}
	s.expectSuccess("operator weather " + s.writeFile([]byte(weather)))
	device, err := meter.New(s.Homes[0].Config)
	s.Check(err)
	s.Check(device.Refresh(ctx, idleVersion+1))
	if _, bundle := device.GetBundle(); len(bundle.PublicData) == 0 {
		t.Error("the bundle has no weather")
	}

	// Without meters every round fails, and the coordinator halts.
	s.expectSuccess("operator schedule --check-in-window 50ms", "check-in-window   50ms", "upload-window     5m0s")
	s.expectSuccess("operator resume")
	_, err = s.WaitForStatus(ctx, func(status *control.Status) bool { return status.HaltReason != "" })
	s.Check(err)
	if state := s.getReport().State; state != overview.StateHalted {
		t.Errorf("state is %q, expected %q", state, overview.StateHalted)
	}
	s.expectSuccess("status", "`blindcohort operator resume --rounds 1 ")
}

func TestAddShardRefusesDuplicateName(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	other, err := localcluster.CreateLayout(localcluster.Spec{Directory: t.TempDir(), Authority: s.Authority, ShardCount: 1, ReplicaCount: 3})
	s.Check(err)
	for _, member := range other.Groups[1] {
		s.StartServer(member)
	}
	commandLine := "operator add-shard " + other.Groups[1][0].PeerListenAddress
	s.expectFailure(commandLine, "registered with other replicas", "--replace")
	s.expectSuccess(commandLine + " --replace")
	_, err = s.WaitForStatus(s.NewContext(), func(status *control.Status) bool {
		return status.Groups[1].Replicas[0].PeerAddress == other.Groups[1][0].PeerListenAddress && localcluster.HasCaughtUp(status)
	})
	s.Check(err)
}

func TestStatusDiagnosesMissingLeader(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	coordinator := s.Layout.Groups[0]
	for _, member := range coordinator {
		s.expectSuccess("status --coordinator "+member.PeerListenAddress, "paused")
		s.waitForPage(member, "/readyz", http.StatusOK, "serving")
	}
	// The leader stops last. A successor's delayed message could otherwise end the survivor's "no leader" for one election timeout.
	stopOrder := []int{0, 1}
	if s.getReport().Groups[0].Replicas[0].IsLeader {
		stopOrder = []int{1, 0}
	}
	for _, index := range stopOrder {
		s.StopServer(coordinator[index])
	}
	s.waitForPage(coordinator[2], "/readyz", http.StatusServiceUnavailable, "no leader")
	s.waitForPage(coordinator[2], "/healthz", http.StatusOK, "ok")
	s.waitForPage(coordinator[2], "/", http.StatusOK, "no reachable leader")
	s.expectFailure("status --timeout 500ms", "unreachable", "a majority of the members is unreachable", "shard-0", "Start the coordinator's replicas")
	s.expectFailure("status --timeout 500ms --json", `"state": "no_leader"`)
}

func TestOperatorRoutesRequireOperatorCertificate(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	ctx, target, round := s.NewContext(), s.Layout.Groups[0][0], s.getReport().Round
	node, err := identity.LoadNode(target.CertificateFile, s.Trust)
	s.Check(err)
	asServer, anonymous := control.NewClient(node.NewPeerClientTLS(), control.DialTCP), control.NewClient(s.Trust.NewClientTLS(), control.DialTCP)
	defer asServer.Close()
	defer anonymous.Close()

	for name, call := range map[string]func(control.Group) error{
		"allow":    func(g control.Group) error { return g.AllowRounds(ctx, 1) },
		"abandon":  func(g control.Group) error { return g.AbandonRound(ctx, round) },
		"schedule": func(g control.Group) error { return g.SetSchedule(ctx, control.DefaultSchedule) },
		"task":     func(g control.Group) error { return g.ChangeTask(ctx, &control.TaskChange{Task: *s.SignTask(2)}) },
		"weather":  func(g control.Group) error { return g.SetWeather(ctx, nil) },
		"replace": func(g control.Group) error {
			return g.ReplaceMember(ctx, 2, s.getReport().Groups[1].Replicas[0].Members[0])
		},
		"backup": func(g control.Group) error { _, err := g.GetBackup(ctx); return err },
		"totals": func(g control.Group) error { _, err := g.GetTotals(ctx, round); return err },
	} {
		if err := call(asServer.NewGroup(target.PeerListenAddress)); protocol.GetCode(err) != protocol.Unauthorized {
			t.Errorf("%s with a server's certificate: error is %v, expected code %d", name, err, protocol.Unauthorized)
		}
		if err := call(anonymous.NewGroup(target.PeerListenAddress)); err == nil || protocol.GetCode(err) != 0 {
			t.Errorf("%s without a certificate: error is %v, expected a failed handshake", name, err)
		}
		if err := call(anonymous.NewGroup(target.PublicListenAddress)); protocol.GetCode(err) != protocol.NotFound {
			t.Errorf("%s on the public listener: error is %v, expected code %d", name, err, protocol.NotFound)
		}
	}
	s.waitForPage(target, "/metrics", http.StatusOK, `blindcohort_refusals_total{code="403",listener="peer"} 8`)
	s.expectFailure("operator add-shard --certificate "+target.CertificateFile, "the certificate has role server")
	if report := s.getReport(); report.Round != round || report.RemainingRoundCount != 0 || report.Schedule != clustertest.Schedule {
		t.Errorf("status is %+v, expected no change", report.Status)
	}
}
