package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"time"

	"blindcohort/internal/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

const (
	// baseTimeout is how long a replica may be silent before the session tries another. It doubles
	// with each consecutive timeout, so a slow link converges on a timeout that suits it.
	baseTimeout = 2 * protocol.QueueSignalInterval
	// signaledTimeout replaces it for a request with [Request.IsSignaled].
	signaledTimeout     = 4 * protocol.SignalInterval
	maxTimeoutDoublings = 6
	maxOutage           = 10 * time.Minute
	minWait             = 3 * time.Second
)

// ErrUnreachable is wrapped by the error of a request that has failed for ten minutes.
var ErrUnreachable = errors.New("no replica is reachable")

// Session sends requests to one replica group. It stays with one replica until that one fails. It is
// not safe for concurrent use.
type Session struct {
	client       *Client
	addresses    []string
	index        int
	connection   *connection
	timeoutCount int
}

// NewSession returns a session that starts at a random one of addresses, which must not be empty.
func (c *Client) NewSession(addresses []string) *Session {
	return &Session{client: c, addresses: addresses, index: rand.IntN(len(addresses))}
}

// SetAddresses moves the session to another group. It keeps its connection if that replica is a member.
func (s *Session) SetAddresses(addresses []string) {
	if index := slices.Index(addresses, s.addresses[s.index]); index >= 0 {
		s.addresses, s.index = addresses, index
		return
	}
	s.Close()
	*s = *s.client.NewSession(addresses)
}

// Close closes the connection. The next request opens a new one.
func (s *Session) Close() {
	if s.connection != nil {
		s.connection.close()
		s.connection = nil
	}
}

// DrawReplica makes the next request go to a random replica. Without it, the sessions that left a
// restarted replica would never return.
func (s *Session) DrawReplica() {
	s.Close()
	s.index = rand.IntN(len(s.addresses))
}

// SwitchReplica makes the next request go to the next replica.
func (s *Session) SwitchReplica() {
	s.Close()
	s.index = (s.index + 1) % len(s.addresses)
}

// transientError is a failure after which the same request may succeed.
type transientError struct {
	cause          error
	retryAfter     time.Duration
	isReplicaFault bool // as opposed to a fault of the link, after which the same replica can resume
}

func (e *transientError) Error() string { return e.cause.Error() }
func (e *transientError) Unwrap() error { return e.cause }

// NewReplicaError marks err, such as an invalid response, as a reason for [Session.Retry] to try
// another replica.
func NewReplicaError(err error) error { return &transientError{cause: err, isReplicaFault: true} }

// Try makes one attempt. A refusal is returned as a [protocol.Error].
func (s *Session) Try(ctx context.Context, request Request) (Response, error) {
	request.Address = s.addresses[s.index]
	response, err := s.client.options.Intercept(ctx, &request, s.send)
	if err != nil {
		s.Close()
		if _, ok := errors.AsType[*transientError](err); !ok {
			err = &transientError{cause: err, isReplicaFault: errors.Is(err, errNoResponse)}
		}
		return response, err
	}
	if response.Status == http.StatusOK || response.Status == http.StatusPartialContent {
		return response, nil
	}
	code, text := protocol.ParseRefusal(response.Status, response.Body)
	err = protocol.Errorf(code, "%s answered %d: %q", request.Address, response.Status, text)
	if !protocol.IsFinal(err) {
		err = &transientError{cause: err, retryAfter: response.RetryAfter, isReplicaFault: code != protocol.Overloaded}
	}
	return Response{}, err
}

// send is the [Sender] that uses the session's connection.
func (s *Session) send(ctx context.Context, request *Request) (response Response, err error) {
	timeout := baseTimeout
	if request.IsSignaled {
		timeout = signaledTimeout
	}
	timeout = timeout<<s.timeoutCount + 2*time.Duration(s.client.handshakeTime.Load())
	defer func() {
		if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, errNoResponse) {
			s.timeoutCount = min(s.timeoutCount+1, maxTimeoutDoublings)
		} else if err == nil {
			s.timeoutCount = max(s.timeoutCount-1, 0)
		}
	}()
	if s.connection == nil {
		if s.connection, err = s.client.connect(ctx, request.Address, timeout); err != nil {
			return Response{}, NewReplicaError(err)
		}
	}
	response, keepAlive, err := s.connection.exchange(ctx, request, timeout)
	if !keepAlive {
		s.Close()
	}
	return response, err
}

// Retry calls attempt until it succeeds, fails permanently or ctx is done. After a fault of the link
// it returns to the same replica, which may hold part of an upload; otherwise it switches.
func (s *Session) Retry(ctx context.Context, attempt func() error) error {
	start := time.Now()
	for failureCount := 1; ; failureCount++ {
		err := attempt()
		failure, ok := errors.AsType[*transientError](err)
		if !ok {
			return err
		}
		if time.Since(start) > maxOutage {
			return fmt.Errorf("%w of %v: %s", ErrUnreachable, s.addresses, err.Error())
		}
		if failure.isReplicaFault || failureCount%3 == 0 {
			s.SwitchReplica()
		}
		if sleepErr := ctxtime.Sleep(ctx, s.client.options.Backoff(failureCount, time.Since(start), failure.retryAfter)); sleepErr != nil {
			return fmt.Errorf("%w; the last attempt failed: %s", sleepErr, err.Error())
		}
	}
}

// Send retries request until it is answered and returns the response body. An interrupted download
// continues where it stopped, on any replica that has the same content.
func (s *Session) Send(ctx context.Context, request Request) ([]byte, error) {
	var body []byte
	err := s.Retry(ctx, func() error {
		response, err := s.Try(ctx, request)
		switch response.Status {
		case http.StatusOK:
			body, request.ResumeTag = response.Body, response.Tag
		case http.StatusPartialContent:
			if request.ResumeOffset == 0 || len(body)+len(response.Body) > cmp.Or(request.MaxResponseSize, defaultMaxResponseSize) {
				return fmt.Errorf("unexpected partial response of %d bytes at offset %d", len(response.Body), request.ResumeOffset)
			}
			body = append(body, response.Body...)
		}
		if request.ResumeOffset = 0; request.ResumeTag != "" {
			request.ResumeOffset = len(body)
		}
		return err
	})
	return body, err
}

// Fetch is [Session.Send] with the response decoded into message.
func (s *Session) Fetch(ctx context.Context, request Request, message wire.Message) error {
	body, err := s.Send(ctx, request)
	if err != nil {
		return err
	}
	return wire.Unmarshal(body, message)
}

// Poll repeats a request that the server holds, until isDone accepts the decoded message. The hold
// time grows with the time waited: a short wait detects a silent replica early, and a long one costs
// few bytes.
func (s *Session) Poll(ctx context.Context, request Request, message wire.Message, isDone func() bool) error {
	for start := time.Now(); ; {
		request.Wait = min(max(minWait, time.Since(start)/3), protocol.MaxWait)
		sent := time.Now()
		if err := s.Fetch(ctx, request, message); err != nil || isDone() {
			return err
		}
		// A server that answers early must not cause a busy loop.
		if err := ctxtime.Sleep(ctx, request.Wait/10-time.Since(sent)); err != nil {
			return err
		}
	}
}
