package e2e_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/clustertest"
)

const (
	typeScriptCommand = "../../../clients/typescript/build/src/main.js"
	// typeScriptDriver runs the contribute command with lost responses, and prints what it encrypted.
	typeScriptDriver  = "../../../clients/typescript/build/test/driver.js"
	typeScriptMeterID = 20000
)

// typeScriptClient is the example client, enrolled in a cluster.
type typeScriptClient struct {
	t       *testing.T
	cluster *clustertest.Cluster
	flags   []string // of the contribute command
}

func requireTypeScriptClient(t *testing.T) {
	if _, err := os.Stat(typeScriptDriver); err != nil {
		if os.Getenv("BLINDCOHORT_REQUIRE_TYPESCRIPT") != "" {
			t.Fatalf("BLINDCOHORT_REQUIRE_TYPESCRIPT is set, but the client is not built: %v", err)
		}
		t.Skip("the TypeScript client is not built; run `npm ci && npm run build` in clients/typescript")
	}
}

func TestTypeScriptClientContributes(t *testing.T) {
	t.Parallel()
	requireTypeScriptClient(t)
	t.Run("common key", func(t *testing.T) {
		checkTypeScriptRounds(t, func(request *policy.Request) { request.Recipe.SlotCount = 3 })
	})
	t.Run("independent keys, a sample and halved gradients", func(t *testing.T) {
		checkTypeScriptRounds(t, func(request *policy.Request) {
			request.Recipe.SlotCount, request.Recipe.HalvesGradients = 2, true
			request.SampleFraction, request.DrawInterval = 1-1e-15, policy.MinSampledDrawInterval // every meter needs a proof, and has one
		})
	})
}

func checkTypeScriptRounds(t *testing.T, editRequest func(*policy.Request)) {
	var dimension int
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, EditRequest: func(request *policy.Request) {
		// Neither check-in nor upload can close without the client, however slow it is.
		request.MinRosterSize++
		request.MinUploadFraction = 1
		editRequest(request)
		dimension = request.Recipe.GetDimension()
	}})
	ctx := cluster.NewContext()
	client := enrollTypeScriptClient(ctx, t, cluster, slices.Repeat([]float32{0.5}, dimension))

	output, summary := client.runRound(ctx, typeScriptDriver)
	var outcome struct {
		ReceiptPath  string
		Contribution struct {
			Slot, Weight int
			Values       []int
		}
		Noised encrypt.Noised
	}
	cluster.Check(json.Unmarshal(output, &outcome))
	if actual := outcome.Contribution; actual.Slot != 0 || actual.Weight != 1 || slices.Max(actual.Values) == 0 {
		t.Errorf("contribution is %+v, expected slot 0, weight 1 and nonzero values", actual)
	}
	client.checkReceiptFile(outcome.ReceiptPath, summary)
	cluster.CheckTotals(ctx, summary, &outcome.Noised)

	// The command itself continues from the saved state, with one replica of every group stopped.
	for _, group := range cluster.Layout.Groups {
		cluster.StopServer(group[0])
	}
	output, summary = client.runRound(ctx, typeScriptCommand, "contribute")
	client.checkReceiptFile(strings.TrimSpace(string(output)), summary)
}

func enrollTypeScriptClient(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, update []float32) *typeScriptClient {
	c := &typeScriptClient{t: t, cluster: cluster}
	directory := t.TempDir()
	stateDirectory := filepath.Join(directory, "meter")
	output := c.runNode(ctx, typeScriptCommand, "enroll", "--state", stateDirectory, "--meter-id", strconv.Itoa(typeScriptMeterID))
	enrollments, err := authority.ReadEnrollments(bytes.NewReader(output))
	cluster.Check(err)
	if len(enrollments) != 1 || enrollments[0].Eligible {
		t.Fatalf("enrollments are %+v, expected one that is not eligible", enrollments)
	}
	credentials := authority.FormatCredentials([]identity.Credential{
		cluster.Authority.Enroll(enrollments[0].MeterID, enrollments[0].Keys, false),
	})
	credential := bytes.TrimSpace(credentials[bytes.LastIndexByte(credentials, ',')+1:])

	trustPath, updatePath := filepath.Join(directory, "trust.pem"), filepath.Join(directory, "update.json")
	updateFile, err := json.Marshal(map[string]any{"slot": 0, "values": update})
	cluster.Check(err)
	cluster.Check(os.WriteFile(updatePath, updateFile, 0o600))
	cluster.Check(os.WriteFile(trustPath, cluster.Authority.GetTrustPEM(), 0o600))
	c.flags = []string{
		"--state", stateDirectory, "--trust", trustPath, "--credential", string(credential), "--update", updatePath,
	}
	for _, address := range cluster.Layout.ListPublicAddresses() {
		c.flags = append(c.flags, "--server", address)
	}
	return c
}

// runNode runs Node.js and returns its standard output.
func (c *typeScriptClient) runNode(ctx context.Context, arguments ...string) []byte {
	c.t.Helper()
	command := exec.CommandContext(ctx, "node", arguments...)
	command.Stderr = c.t.Output()
	output, err := command.Output()
	c.cluster.Check(err)
	return output
}

// runRound runs the client beside all homes for one round, and returns its standard output.
func (c *typeScriptClient) runRound(ctx context.Context, arguments ...string) ([]byte, control.RoundSummary) {
	c.t.Helper()
	round := c.cluster.OpenRound(ctx)
	waitForHomes := c.cluster.StartHomes(ctx)
	c.t.Cleanup(waitForHomes)
	output := c.runNode(ctx, slices.Concat(arguments, c.flags)...)
	summary := c.cluster.WaitForSummary(ctx, round)
	waitForHomes()
	if summary.Outcome != control.Published || !summary.Slots[0].Released || summary.ReceiptCount != len(c.cluster.Homes)+1 {
		c.t.Fatalf("summary is %+v, expected slot 0 released and a receipt for every home and the client", summary)
	}
	return output, summary
}

// checkReceiptFile verifies a receipt file as docs/spec/wire/messages.md specifies it.
func (c *typeScriptClient) checkReceiptFile(path string, summary control.RoundSummary) {
	c.t.Helper()
	content, err := os.ReadFile(path)
	c.cluster.Check(err)
	prefix := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{1}, uint64(summary.Round)), typeScriptMeterID)
	signatureOffset := len(prefix) + sha256.Size
	if len(content) != signatureOffset+ed25519.SignatureSize || !bytes.HasPrefix(content, prefix) {
		c.t.Fatalf("receipt file is %x, expected the prefix %x, a hash and a signature", content, prefix)
	}
	digest := sha256.Sum256(slices.Concat([]byte("blindcohort/1/receipt\x00"), content[1:signatureOffset]))
	if key := c.cluster.Authority.GetReceiptKey(); !ed25519.Verify(key[:], digest[:], content[signatureOffset:]) {
		c.t.Errorf("receipt file %x has an invalid signature", content)
	}
}
