package cli

import (
	"bytes"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// offlineSession runs `authority`, `plan` and `cluster init` command lines in a temporary working directory.
type offlineSession struct{ *testing.T }

func newOfflineSession(t *testing.T) offlineSession {
	t.Chdir(t.TempDir())
	return offlineSession{t}
}

func (s offlineSession) execute(commandLine string) (string, error) {
	var output bytes.Buffer
	root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newAuthorityCommand(), newPlanCommand(), newClusterCommand(), newTrainCommand())
	root.SetOut(&output)
	root.SetErr(&output)
	root.SetArgs(strings.Fields(commandLine))
	err := root.Execute()
	return output.String(), err
}

func (s offlineSession) expectSuccess(commandLine string, expectedTexts ...string) string {
	s.Helper()
	output, err := s.execute(commandLine)
	if err != nil {
		s.Fatalf("%s: %v", commandLine, err)
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(output, expected) {
			s.Errorf("%s printed %q, expected %q", commandLine, output, expected)
		}
	}
	return output
}

// expectRefusal also checks that the command created, changed and removed no file.
func (s offlineSession) expectRefusal(commandLine, expected string) {
	s.Helper()
	before := s.readAllFiles()
	if _, err := s.execute(commandLine); err == nil || !strings.Contains(err.Error(), expected) {
		s.Errorf("%s: error is %v, expected %q", commandLine, err, expected)
	}
	if !maps.Equal(s.readAllFiles(), before) {
		s.Errorf("%s changed a file", commandLine)
	}
}

func (s offlineSession) requireNoError(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s offlineSession) readAllFiles() map[string]string {
	files := make(map[string]string)
	s.requireNoError(filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if entry.Name() == "fingerprint" { // its status; an undone change restores a file's content, and not its inode
			content, _, _ = bytes.Cut(content, []byte("\n"))
		}
		files[path] = string(content)
		return err
	}))
	return files
}

func (s offlineSession) loadTrust() *identity.Trust {
	trust, err := identity.LoadTrust("authority/trust.pem")
	s.requireNoError(err)
	return trust
}

func (s offlineSession) loadTask() *policy.Task {
	task, err := policy.LoadTask("authority/task.bin", s.loadTrust().GetKey())
	s.requireNoError(err)
	return task
}

func (s offlineSession) loadNode(path string) *identity.Node {
	node, err := identity.LoadNode(path, s.loadTrust())
	s.requireNoError(err)
	return node
}

func deriveEnrollmentKeys(id int) identity.PublicKeys {
	return identity.NewMeterKeys([32]byte{byte(id), byte(id >> 8)}).GetPublicKeys()
}

// writeMeters writes an enrollment file for the IDs in [firstID, endID). Odd IDs are eligible.
func (s offlineSession) writeMeters(path string, firstID, endID int) {
	content := []byte("meter_id,signing_key,vrf_key,eligible\n")
	for id := firstID; id < endID; id++ {
		keys := deriveEnrollmentKeys(id)
		content = fmt.Appendf(content, "%d,%v,%x,%d\n", id, keys.SigningKey, keys.VRFKey[:], id%2)
	}
	s.requireNoError(os.WriteFile(path, content, 0o600))
}

func TestAuthorityEnrollsMeters(t *testing.T) {
	s := newOfflineSession(t)
	s.writeMeters("meters.csv", 0, 50)
	s.writeMeters("overlapping.csv", 49, 60)
	s.expectRefusal("authority enroll meters.csv", "`blindcohort authority init` creates one")
	s.expectSuccess("authority init", "authority/trust.pem")
	s.expectRefusal("authority init", "already exists")
	s.expectRefusal("authority enrol", "unknown command")
	s.expectRefusal("authority enroll missing.csv", "no such file")
	s.expectRefusal("authority enroll meters.csv -o meters.csv", "already exists")
	s.expectRefusal("authority enroll meters.csv -o missing/credentials.csv", "no such file")
	s.expectRefusal("authority enroll authority/trust.pem", "no header")
	s.expectSuccess("authority enroll meters.csv", "Enrolled 50 meters", "from task 1")
	s.expectRefusal("authority enroll overlapping.csv -o second.csv", "overlapping.csv: line 2: meter_id 49 is already in an earlier")
	s.expectSuccess("authority show", "50 meters enrolled: 25 eligible, 0 revoked", "No task")
	s.expectSuccess("authority credentials -o again.csv")

	files := s.readAllFiles()
	rows, err := csv.NewReader(strings.NewReader(files["credentials.csv"])).ReadAll()
	s.requireNoError(err)
	if len(rows) != 51 || strings.Join(rows[0], ",") != "meter_id,credential" || files["again.csv"] != files["credentials.csv"] {
		t.Fatalf("credentials are %q, and %q when written again", files["credentials.csv"], files["again.csv"])
	}
	for id, row := range rows[1:] {
		encoded, err := hex.DecodeString(row[1])
		s.requireNoError(err)
		var credential identity.Credential
		s.requireNoError(wire.Unmarshal(encoded, &credential))
		keys := identity.PublicKeys{SigningKey: credential.SigningKey, VRFKey: credential.VRFKey}
		if row[0] != fmt.Sprint(id) || int(credential.MeterID) != id || keys != deriveEnrollmentKeys(id) ||
			credential.Eligible != (id%2 == 1) || !credential.Verify(s.loadTrust().GetKey()) {
			t.Errorf("row %q holds %+v", row[0], credential)
		}
	}
}

func TestAuthorityIssuesAndRenewsCertificates(t *testing.T) {
	s := newOfflineSession(t)
	s.expectSuccess("authority init")
	s.expectSuccess("authority server shard-0-a --days 30", "server shard-0-a")
	s.expectSuccess("authority operator alice -o operator.pem", "operator alice")
	s.expectSuccess("authority init -d other")
	s.expectRefusal("authority server shard-0-a", "already exists")
	s.expectRefusal("authority server b -o authority/authority.pem", "already exists")
	s.expectRefusal("authority server a/b", "does not match")
	s.expectRefusal("authority server b --days 0", "validity is 0 days")
	s.expectRefusal("authority server b --days 20000", "before the root expires")
	s.expectRefusal("authority renew operator.pem authority/authority.pem", "is not a server or operator")
	s.expectRefusal("authority renew operator.pem -d other", "is not a server or operator")

	previous := s.loadNode("shard-0-a.pem")
	s.expectSuccess("authority renew shard-0-a.pem operator.pem")
	server, operator := s.loadNode("shard-0-a.pem"), s.loadNode("operator.pem")
	if server.GetRole() != identity.RoleServer || operator.GetRole() != identity.RoleOperator || operator.GetName() != "alice" {
		t.Errorf("renewal gave %v %s and %v %s", server.GetRole(), server.GetName(), operator.GetRole(), operator.GetName())
	}
	if !server.GetExpiry().After(previous.GetExpiry()) || server.GetReceiptSigner().GetPublicKey() != previous.GetReceiptSigner().GetPublicKey() {
		t.Error("renewal did not extend the validity, or changed the receipt key")
	}
}

func TestAuthoritySignsTasksAndRevocations(t *testing.T) {
	s := newOfflineSession(t)
	s.expectSuccess("authority init")
	s.expectSuccess("authority server a")
	s.expectSuccess("plan --fleet-size 700 --online-count 700 --eligible-fraction 0.5 -o policy.toml")
	s.expectSuccess("plan --fleet-size 700 --online-count 700 --epsilon 8 -o larger.toml")
	unsafePolicy := strings.Replace(s.readAllFiles()["policy.toml"], "epsilon = 4.0", "epsilon = 1", 1)
	s.requireNoError(os.WriteFile("unsafe.toml", []byte(unsafePolicy), 0o600))
	s.writeMeters("meters.csv", 0, 700)
	s.expectSuccess("authority enroll meters.csv")
	s.expectSuccess("authority revoke 9", "The first task will carry the list")

	s.expectRefusal("authority task unsafe.toml", "noise_multiplier")
	s.expectRefusal("authority task policy.toml -o policy.toml", "already exists")
	if output := s.expectSuccess("authority task policy.toml", "Task 1", "budget epoch 1"); strings.Contains(output, "Warning") {
		t.Errorf("a policy that fits the fleet printed %q", output)
	}
	first := s.loadTask()
	if first.Policy.ReceiptKey != s.loadNode("a.pem").GetReceiptSigner().GetPublicKey() {
		t.Error("the task's receipt key is not the server's")
	}

	s.expectRefusal("authority revoke 5 700", "meter 700 is not enrolled")
	s.expectRefusal("authority revoke five", `meter_id is "five"`)
	s.expectSuccess("authority revoke 5 3", "Revoked the meters [5 3]", "Revocation list 2: 3 meters")
	if task := s.loadTask(); task.Policy != first.Policy || !task.Revocations.Contains(5) || !task.Revocations.Contains(9) {
		t.Errorf("task after revocation is %+v", task)
	}

	s.expectSuccess("authority task policy.toml", "Task 2", "budget epoch 1")
	s.expectRefusal("authority task larger.toml", "--raise-privacy-budget")
	s.expectSuccess("authority task larger.toml --raise-privacy-budget", "Task 3", "budget epoch 1", "Warning: 347 of 697 meters are eligible")
	s.expectSuccess("authority task policy.toml --reset-privacy-budget")
	if task := s.loadTask(); task.Policy.Sequence != 4 || task.Policy.BudgetEpoch != 2 || task.Revocations.Sequence != 2 {
		t.Errorf("task after a reset is %+v", task)
	}
	s.expectSuccess("authority show", "3 revoked", "Task 4")
}

func TestRevokeReadsNoThousandsSeparator(t *testing.T) {
	s := newSessionWithTask(t)
	s.writeMeters("later.csv", 1002, 1003)
	s.expectSuccess("authority enroll later.csv -o later-credentials.csv")
	for _, argument := range []string{"1,002", "1.002"} {
		s.expectRefusal("authority revoke "+argument, "separate several IDs with spaces")
	}
}

func TestUnwrittenTaskIsNotRecorded(t *testing.T) {
	s := newSessionWithTask(t)
	path := strings.Repeat("a", 255) // the longest name, so that only its temporary file fails
	for _, command := range []string{"task policy.toml --reset-privacy-budget", "revoke 3", "lease --days 365"} {
		s.expectRefusal("authority "+command+" --output "+path, "file name too long")
	}
}
