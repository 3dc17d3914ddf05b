package operator

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/nettest"
	"blindcohort/internal/tests/releasedtest"
)

// slowUplink connects a client to five replicas that have no task and accept any change.
type slowUplink struct {
	client      *Client
	change      *control.TaskChange
	uploadCount atomic.Int64
}

// runOverSlowUplink calls run with a link on which one upload takes uploadTime. The first silentCount uploads get no response.
func runOverSlowUplink(t *testing.T, uploadTime, timeout time.Duration, silentCount int64, run func(context.Context, *slowUplink) error) {
	synctest.Test(t, func(t *testing.T) {
		client, keyring := newUnreachableClient(t)
		issuer, err := authority.New()
		releasedtest.Check(t, err)
		certificate, err := issuer.IssueServer("test")
		releasedtest.Check(t, err)
		node, err := identity.ParseNode(certificate, issuer.GetTrust())
		releasedtest.Check(t, err)
		task := protocoltest.NewTask(1)
		task.Keyring = *keyring
		backup := &control.Backup{Optimizer: *optimizer.NewState(task.Policy.Recipe, task.Policy.Seed, nil), Ancestors: make([]wire.Digest, 12_000)}
		uplink := &slowUplink{client: client, change: &control.TaskChange{Task: *task, Backup: backup}}
		link := &nettest.SlowLink{Network: nettest.NewNetwork(0), BytesPerSecond: len(wire.Marshal(uplink.change)) / int(uploadTime.Seconds())}
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/requests/last") {
				_, _ = io.WriteString(writer, "0")
				return
			} else if request.Method == http.MethodGet {
				writer.WriteHeader(http.StatusNotFound)
				return
			}
			isSilent := uplink.uploadCount.Add(1) <= silentCount
			if _, _ = io.Copy(io.Discard, request.Body); isSilent {
				<-request.Context().Done()
			}
		})}
		go func() { _ = server.Serve(tls.NewListener(link.Network, node.NewPublicTLS())) }()
		defer time.Sleep(time.Minute) // for the segments on the link
		defer server.Close()
		client.control = control.NewClient(issuer.GetTrust().NewClientTLS(), link.Dial)
		defer client.Close()
		client.settings.CoordinatorAddresses = []string{"a.example:1", "b.example:1", "c.example:1", "d.example:1", "e.example:1"}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		if err := run(ctx, uplink); err != nil || uplink.uploadCount.Load() != silentCount+1 {
			t.Errorf("%d uploads with the error %v, expected %d and none", uplink.uploadCount.Load(), err, silentCount+1)
		}
	})
}

func TestTaskCommitUploadsToOneReplicaAtATime(t *testing.T) {
	for silentCount := range int64(2) {
		runOverSlowUplink(t, 24*time.Second, 10*time.Minute, silentCount, func(ctx context.Context, uplink *slowUplink) error {
			return uplink.client.commitTask(ctx, uplink.change)
		})
	}
}

func TestProgressingUploadOutlastsItsShareOfTheTimeout(t *testing.T) {
	for silentCount := range int64(2) {
		runOverSlowUplink(t, 6*time.Second, 21*time.Second, silentCount, func(ctx context.Context, uplink *slowUplink) error {
			return uplink.client.commitTask(ctx, uplink.change)
		})
	}
}
