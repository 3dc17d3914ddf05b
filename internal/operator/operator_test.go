package operator

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
)

func TestConnectRefusesATrustFileWithAPrivateKey(t *testing.T) {
	client, _ := newUnreachableClient(t)
	settings := client.settings
	settings.TrustPath = "authority/authority.pem"
	_, err := Connect(settings)
	expectRefusal(t, err, "holds a private key")
}

// copyToFIFO returns the path of a FIFO that yields the content of path once.
func copyToFIFO(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	fifoPath := path + ".fifo"
	releasedtest.Check(t, errors.Join(err, syscall.Mkfifo(fifoPath, 0o600)))
	go func() { _ = os.WriteFile(fifoPath, data, 0o600) }()
	return fifoPath
}

func TestClientReadsAFIFOOnceAndKeepsIt(t *testing.T) {
	original, keyring := newUnreachableClient(t)
	settings := Settings{TrustPath: copyToFIFO(t, "trust.pem"), CertificatePath: copyToFIFO(t, "operator.pem"), CoordinatorAddresses: original.settings.CoordinatorAddresses}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	warnings, result := map[string]error{}, make(chan error, 1)
	go func() {
		client, err := Connect(settings)
		if err == nil {
			client.control = original.control
			err = client.PublishTask(ctx, &control.TaskChange{Task: policy.Task{Keyring: *keyring}}, PublishOptions{ForcesKeyring: true}, func(subject string, problem error) { warnings[subject] = problem })
		}
		result <- err
	}()
	select {
	case err := <-result:
		expectRefusal(t, err, context.Canceled.Error())
	case <-time.After(time.Minute):
		t.Fatal("the client is blocked, expected it to open each FIFO once")
	}
	expectRefusal(t, warnings[settings.TrustPath], "not a regular file")
	info, err := os.Stat(settings.TrustPath)
	if releasedtest.Check(t, err); info.Mode().Type() != fs.ModeNamedPipe {
		t.Errorf("the trust file has mode %v, expected a FIFO", info.Mode())
	}
}
