package e2e_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/clustertest"
)

// recoveryShell runs the commands of docs/recovery.md in a directory that has the cluster and its authority.
type recoveryShell struct {
	operatorShell
	programPath, directory string
	steps                  map[string][]string // the command lines under each numbered heading
}

func newRecoveryShell(t *testing.T) *recoveryShell {
	r := &recoveryShell{programPath: clustertest.BuildProgram(t), directory: t.TempDir(), steps: map[string][]string{}}
	issuer, err := authority.Create(filepath.Join(r.directory, "authority"))
	if err != nil {
		t.Fatal(err)
	}
	r.operatorShell = newOperatorShell(t, clustertest.Options{
		MeterCount: 400, Authority: issuer,
		ExpectsServerFailures: true, // a revoked replica exits if the task reaches it
		EditRequest:           clustertest.RequireEveryUpload,
	})
	page, err := os.ReadFile("../../../docs/recovery.md")
	r.Check(errors.Join(err, os.Symlink(r.Layout.Directory, filepath.Join(r.directory, "cluster"))))
	for _, section := range strings.Split(string(page), "\n### ")[1:] {
		if block := regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindStringSubmatch(section); block != nil {
			r.steps[section[:1]] = strings.Split(block[1], "\n")
		}
	}
	policyFile, err := r.Task.Policy.FormatFile()
	r.Check(errors.Join(err, os.WriteFile(filepath.Join(r.directory, "policy.toml"), policyFile, 0o600)))
	r.runLine("blindcohort operator save-task --cluster cluster && blindcohort authority recover cluster-task.bin")
	return r
}

// runStep replaces systemctl, because the servers run in this process.
func (r *recoveryShell) runStep(number string) {
	r.t.Helper()
	if len(r.steps[number]) == 0 {
		r.t.Fatalf("step %s has no commands", number)
	}
	for _, line := range r.steps[number] {
		if !strings.HasPrefix(line, "systemctl restart") {
			r.runLine(line)
			continue
		}
		for _, machineIndex := range []int{1, 0, 2} { // the reinstalled one first
			for _, group := range r.Layout.Groups {
				r.StopServer(group[machineIndex])
				r.StartServer(group[machineIndex])
			}
			r.expectSuccess("operator wait --timeout 5m")
		}
	}
}

func (r *recoveryShell) runLine(line string) string {
	r.t.Helper()
	command := exec.CommandContext(r.t.Context(), "sh", "-c", strings.ReplaceAll(line, "--cluster cluster", "--timeout 5m --cluster cluster"))
	command.Dir, command.Env = r.directory, append(os.Environ(), "PATH="+filepath.Dir(r.programPath)+":"+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	if err != nil {
		r.t.Fatalf("%s: %v\n%s", line, err, output)
	}
	return string(output)
}

// expectRefusal checks that every member answers the holder of node with a TLS alert.
func (r *recoveryShell) expectRefusal(ctx context.Context, node *identity.Node, members []*localcluster.Server) {
	r.t.Helper()
	client := control.NewClient(node.NewPeerClientTLS(), control.DialTCP)
	defer client.Close()
	for _, member := range members {
		r.Check(control.Retry(ctx, func() error {
			_, err := client.NewGroup(member.PeerListenAddress).GetReplicaStatus(ctx)
			if err == nil {
				r.t.Errorf("%s has answered %s", member.GetName(), node.GetName())
			} else if strings.Contains(err.Error(), "bad certificate") {
				return nil
			}
			return err
		}))
	}
}

// holdConnection sends requests on conn until one fails, and then closes the returned channel.
func holdConnection(conn net.Conn) <-chan struct{} {
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		for requestReplicaStatus(conn) == nil {
			time.Sleep(100 * time.Millisecond)
		}
		_, _ = io.Copy(io.Discard, conn)
	}()
	return closed
}

// The homes are switched off between the two rounds, and have only the first trust file.
func TestRecoveryFromBreach(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("builds the program, and runs two rounds")
	}
	r := newRecoveryShell(t)
	ctx, home := r.NewContext(), r.Homes[0]
	r.RunRound(ctx)
	firstReceipt := *home.Result.Receipt
	r.runLine("blindcohort operator backup models.backup --cluster cluster && cp cluster/operator.pem revoked.pem && cp cluster/trust.pem old-trust.pem")

	// The intruder has the files of replica 2 and of the operator, and open connections under both.
	stolenServer, serverErr := identity.LoadNode(r.Layout.Groups[1][1].CertificateFile, r.Trust)
	stolenOperator, operatorErr := identity.LoadNode(filepath.Join(r.Layout.Directory, localcluster.OperatorFileName), r.Trust)
	r.Check(errors.Join(serverErr, operatorErr))
	stolenNodes := []*identity.Node{stolenServer, stolenOperator}
	survivors := slices.DeleteFunc(r.Layout.ListServers(), func(member *localcluster.Server) bool { return member.ID == 2 })
	var closings []<-chan struct{}
	for index, member := range survivors {
		conn, err := r.dialPeer(ctx, stolenNodes[index%2], member)
		r.Check(err)
		r.Check(requestReplicaStatus(conn))
		closings = append(closings, holdConnection(conn))
	}

	r.runStep("1")
	for _, closed := range closings {
		select {
		case <-closed:
		case <-time.After(2 * time.Minute):
			t.Fatal("a revoked certificate has kept its connection")
		}
	}
	// The intruder's own replicas never learn of the revocation, and would answer.
	for _, group := range r.Layout.Groups {
		r.StopServer(group[1])
		r.Check(errors.Join(os.RemoveAll(group[1].DataDirectory), os.RemoveAll(group[1].WitnessDirectory)))
	}
	// The replicas keep the revocation when they restart with the old trust file.
	r.runLine("cp old-trust.pem cluster/trust.pem")
	for _, member := range survivors {
		r.StopServer(member)
		r.StartServer(member)
	}
	for _, node := range stolenNodes {
		r.expectRefusal(ctx, node, survivors)
	}
	for _, command := range []string{"status", "operator pause"} {
		r.Check(control.Retry(ctx, func() error { // a slow machine may not finish a handshake within the timeout
			output := r.runLine("! blindcohort " + command + " --cluster cluster --certificate revoked.pem --trust old-trust.pem --timeout 1s")
			if !strings.Contains(output, "refuse this machine's certificate") || strings.Contains(output, "--bootstrap") {
				return errors.New(output)
			}
			return nil
		}))
	}

	r.runStep("3")
	r.runStep("4")
	var err error
	r.Operator, err = r.Layout.NewOperator()
	r.Check(err)
	defer r.Client.Close()
	round := r.WaitForOpening(ctx, r.WaitForTask(ctx, 3))
	wait := r.StartHomes(ctx)
	summary := r.WaitForSummary(ctx, round)
	wait()
	r.CheckTotals(ctx, summary)
	if summary.Outcome != control.Published {
		t.Fatalf("summary is %+v, expected a published round", summary)
	}
	restarted, err := meter.New(home.Config)
	r.Check(err)
	if spent, expected := restarted.GetLedger().SpentRho, 2*r.Task.Policy.ComputeParticipationCost(); spent != expected {
		t.Errorf("the home has spent %v, expected %v for both rounds", spent, expected)
	}

	verify := "receipt verify --trust " + filepath.Join(r.directory, "old-trust.pem") + " "
	forged := *home.Result.Receipt
	forged.Signature = stolenServer.GetReceiptSigner().Sign(forged.ComputeDigest())
	r.expectSuccess(verify+r.writeFile(protocol.MarshalReceiptFile(&firstReceipt)), "it is among the 400")
	r.expectSuccess(verify+r.writeFile(protocol.MarshalReceiptFile(home.Result.Receipt)), "it is among the 400")
	r.expectFailure(verify+r.writeFile(protocol.MarshalReceiptFile(&forged)), "signature is invalid")
}

// The emptied majority records a loss after step 3 has signed its task.
func TestRecoveryFromBreachOfAMajority(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("builds the program, and runs two rounds")
	}
	r := newRecoveryShell(t)
	ctx := r.NewContext()
	exportModels := func() []byte {
		directory := t.TempDir()
		r.expectSuccess("export --output " + directory)
		return slices.Concat(r.readFile(directory, "slot-0.onnx"), r.readFile(directory, "slot-1.onnx"))
	}
	untrainedModels := exportModels()
	r.RunRound(ctx)
	r.runLine("blindcohort operator backup models.backup --cluster cluster")
	backupModels := exportModels()
	if r.RunRound(ctx); bytes.Equal(backupModels, untrainedModels) || bytes.Equal(backupModels, exportModels()) {
		t.Fatal("the models are equal before and after a round, expected a change")
	}
	breached := slices.DeleteFunc(r.Layout.ListServers(), func(member *localcluster.Server) bool { return member.ID == 1 })
	for _, member := range breached {
		r.StopServer(member)
	}
	r.runLine("blindcohort authority rotate-receipt-key && blindcohort authority renew cluster/*/*/server.pem")
	for _, member := range breached {
		r.Check(errors.Join(os.RemoveAll(member.DataDirectory), os.RemoveAll(member.WitnessDirectory)))
		r.StartServer(member)
	}
	_, err := r.WaitForStatus(ctx, func(status *control.Status) bool { return status.LossUnixNano != 0 })
	r.Check(err)
	r.runStep("4")
	r.WaitForTask(ctx, 3)
	if !bytes.Equal(exportModels(), backupModels) {
		t.Error("the first models of task 3 differ from those in the backup")
	}
}
