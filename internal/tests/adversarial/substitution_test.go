package adversarial

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
)

// The stored task does not pass through the check of a fetched one.
func TestMeterRefusesStoredTaskOlderThanEnrollment(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*identity.Credential){
		"policy":               func(c *identity.Credential) { c.FirstSequence = 4 },
		"list":                 func(c *identity.Credential) { c.MinRevocationSequence = 1 },
		"version 1 credential": func(c *identity.Credential) { c.IsVersion1, c.FirstSequence = true, 4 },
	} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				home, hasCheckedIn, hasUploaded := s.runNewMeter(func(config *meter.Config) {
					earlier, err := meter.New(*config)
					requireNoError(s.t, err)
					requireNoError(s.t, earlier.Refresh(s.t.Context(), 1))
					edit(&config.Credential)
				})
				if hasCheckedIn || hasUploaded {
					s.t.Errorf("the meter checked in: %v and uploaded: %v, expected neither", hasCheckedIn, hasUploaded)
				}
				s.checkRefusal(home.Err, "is older than")
			})
		})
	}
}

func TestServerMixesFieldsOfTwoTasks(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		first := s.task
		second, err := s.authority.SignPolicy(s.signTask(s.t, 3).Policy, "second.invalid:1")
		requireNoError(s.t, err)
		second, err = s.authority.SignRevocations(second, policy.Revocations{Sequence: 1, MeterIDs: []identity.MeterID{zeroMeter}})
		requireNoError(s.t, err)
		// Each bit selects the source of one field. The masks 0 and 0b11111 are the genuine tasks.
		for mask := 1; mask < 0b11111; mask++ {
			sources := [2]*policy.Task{&first, second}
			s.openRound(&policy.Task{
				Policy: sources[mask&1].Policy, PolicySignature: sources[mask>>1&1].PolicySignature, Revocations: sources[mask>>2&1].Revocations,
				Lease: sources[mask>>3&1].Lease, RevocationsSignature: sources[mask>>4].RevocationsSignature,
			}, 1)
			home, hasCheckedIn, _ := s.runNewMeter(keepConfig)
			if hasCheckedIn {
				s.t.Errorf("the meter checked in under mask %05b", mask)
			}
			s.checkRefusal(home.Err, "not signed by authority")
		}
	})
}

// The server names an unlisted address in headers, and in the directory beside an allowed one or as
// another port of its host.
func TestMeterIgnoresRedirectsAndEmbeddedAddresses(t *testing.T) {
	t.Parallel()
	const unlistedAddress, requestLimit = "router.invalid:80", 10
	f := newFleet(t)
	certificate, err := f.authority.IssueServer("test")
	requireNoError(t, err)
	node, err := identity.ParseNode(certificate, f.authority.GetTrust())
	requireNoError(t, err)
	task := f.signTask(t, 1)
	for _, status := range []int{
		http.StatusOK, http.StatusMovedPermanently, http.StatusFound, http.StatusTemporaryRedirect,
		http.StatusPermanentRedirect, http.StatusMisdirectedRequest, http.StatusServiceUnavailable,
	} {
		ctx, cancel := context.WithCancel(t.Context())
		var requestCount atomic.Int64
		adversarialServer := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) > requestLimit {
				cancel()
			}
			var message wire.Message = task
			if strings.Contains(request.URL.Path, "announcement") {
				addresses := []string{request.Host + "@" + unlistedAddress, request.Host + "," + unlistedAddress, request.Host + "0"}
				message = &protocol.Announcement{
					Cursor: protocol.Cursor{Round: protocol.NewRoundID(1, 1), Phase: protocol.PhaseCheckIn}, TaskDigest: task.ComputeDigest(),
					Directory: protocol.Directory{Coordinator: addresses, Shards: [][]string{addresses}},
				}
			}
			body := wire.Marshal(message)
			writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
			writer.Header().Set("Location", "https://"+unlistedAddress)
			writer.Header().Set("Alt-Svc", `h2="`+unlistedAddress+`"`)
			writer.WriteHeader(status)
			_, _ = writer.Write(body)
		}))
		adversarialServer.TLS = node.NewPublicTLS()
		adversarialServer.StartTLS()
		configuredAddress := adversarialServer.Listener.Addr().String()
		home := &clustertest.Home{Config: meter.Config{
			Keys: f.meters[0].keys, Credential: f.meters[0].credential, Trust: f.authority.GetTrust(),
			Servers: []string{configuredAddress}, Store: new(store.Memory),
			Network: client.Options{
				Backoff: func(int, time.Duration, time.Duration) time.Duration { return 0 },
				Dial: func(ctx context.Context, address string) (net.Conn, error) {
					if address != configuredAddress {
						t.Errorf("after status %d the meter dialed %q, expected only %q", status, address, configuredAddress)
						cancel()
						return nil, net.ErrClosed
					}
					return new(net.Dialer).DialContext(ctx, "tcp", address)
				},
			},
		}}
		for range requestLimit { // each run is a reboot
			home.Participate(ctx)
		}
		cancel()
		adversarialServer.Close()
		if count := requestCount.Load(); count < requestLimit {
			t.Errorf("with status %d the server received %d requests, expected at least %d; error: %v", status, count, requestLimit, home.Err)
		}
	}
}
