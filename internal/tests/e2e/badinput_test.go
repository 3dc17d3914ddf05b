package e2e_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/uploadtest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
)

func TestBadInputChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	first := startHeldRound(t, cluster)
	first.advanceToUpload()
	first.checkResumedDownload()
	receipt := first.checkResumedUpload()
	first.checkReceipts(receipt)
	conflicting := first.signRecord(func(record *protocol.Record) { record.CiphertextHash[0] ^= 1 })
	first.expectRefusal("second upload", 1, first.newRequest(protocol.RouteRecord, wire.Marshal(conflicting)), protocol.Conflict, "different upload")
	first.finishRound()
	if !bytes.Equal(wire.Marshal(&protocol.UploadStatus{Receipt: first.home.Result.Receipt}), receipt) {
		t.Errorf("the meter's own retry got receipt %+v, expected %x", first.home.Result.Receipt, receipt)
	}
	first.checkReceipts(receipt)
	first.expectRefusal("upload after the round", 1, first.newRequest(protocol.RouteRecord, wire.Marshal(conflicting)), protocol.Closed, "ended without this upload")

	second := startHeldRound(t, cluster)
	second.checkBadCheckIns(first)
	second.advanceToUpload()
	second.checkBadCiphertexts()
	second.checkBadRecords(first)
	second.checkReceipts(second.sendUpload(2))
	second.finishRound()
	first.checkReceipts(receipt)
}

func (r *heldRound) checkBadCheckIns(earlier *heldRound) {
	valid, other := wire.Marshal(&r.checkIn), &r.Homes[1].Config
	encode := func(edit func(*protocol.CheckIn)) []byte {
		checkIn := r.checkIn
		edit(&checkIn)
		return wire.Marshal(&checkIn)
	}
	for name, test := range map[string]struct {
		body  []byte
		code  protocol.Code
		cause string
	}{
		"empty":             {nil, protocol.Malformed, "truncated"},
		"truncated":         {valid[:len(valid)-1], protocol.Malformed, "truncated"},
		"trailing byte":     {append(slices.Clip(valid), 0), protocol.Malformed, "trailing"},
		"oversized":         {make([]byte, 4096), protocol.TooLarge, "limit"},
		"unsigned":          {encode(func(c *protocol.CheckIn) { c.Signature = identity.Signature{} }), protocol.Unauthorized, "invalid"},
		"other commitment":  {encode(func(c *protocol.CheckIn) { c.Commitment[0] ^= 1 }), protocol.Unauthorized, "invalid"},
		"edited credential": {encode(func(c *protocol.CheckIn) { c.Credential.MeterID = 1 << 20 }), protocol.Unauthorized, "invalid"},
		"other meter":       {encode(func(c *protocol.CheckIn) { c.Credential = other.Credential }), protocol.Unauthorized, "invalid"},
		"earlier round":     {wire.Marshal(&earlier.checkIn), protocol.Unauthorized, "invalid"},
		"unsigned ticket":   {encode(func(c *protocol.CheckIn) { c.Ticket = &protocol.Ticket{Vote: protocol.Vote{Credential: c.Credential}} }), protocol.Unauthorized, "invalid"},
		"other meter ticket": {encode(func(c *protocol.CheckIn) {
			c.Ticket = &protocol.Ticket{Vote: protocol.Vote{Credential: other.Credential}}
		}), protocol.Unauthorized, "ticket of meter"},
	} {
		r.expectRefusal(name+" check-in", 0, r.newRequest(protocol.RouteCheckIn, test.body), test.code, test.cause)
	}
	r.expectRefusal("check-in to an ended round", 0, earlier.newRequest(protocol.RouteCheckIn, wire.Marshal(&earlier.checkIn)), protocol.Closed, "ended")
	request := r.newRequest(protocol.RouteCheckIn, valid)
	request.Arguments = []any{"-1"}
	r.expectRefusal("negative round", 0, request, protocol.Malformed, "decimal integer")

	r.sendValid(0, r.newRequest(protocol.RouteCheckIn, valid))
	conflicting := encode(func(c *protocol.CheckIn) {
		c.Commitment[0] ^= 1
		c.Signature = r.home.Config.Keys.Signer.Sign(r.round.HashCheckIn(c.Commitment))
	})
	r.expectRefusal("second check-in", 1, r.newRequest(protocol.RouteCheckIn, conflicting), protocol.Conflict, "another commitment")
}

func (r *heldRound) checkBadRecords(earlier *heldRound) {
	valid, unsigned := wire.Marshal(&r.upload.Record), r.upload.Record
	unsigned.Signature = identity.Signature{}
	encode := func(edit func(*protocol.Record)) []byte { return wire.Marshal(r.signRecord(edit)) }
	for name, test := range map[string]struct {
		body  []byte
		code  protocol.Code
		cause string
	}{
		"truncated":         {valid[:len(valid)-1], protocol.Malformed, "truncated"},
		"oversized":         {make([]byte, 5121), protocol.TooLarge, "limit"},
		"unsigned":          {wire.Marshal(&unsigned), protocol.Unauthorized, "not signed"},
		"earlier round":     {wire.Marshal(&earlier.upload.Record), protocol.Unauthorized, "not signed"},
		"other meter":       {encode(func(record *protocol.Record) { record.MeterID++ }), protocol.Unauthorized, "not signed"},
		"unknown meter":     {encode(func(record *protocol.Record) { record.MeterID = 1 << 20 }), protocol.Unauthorized, "not signed"},
		"other header hash": {encode(func(record *protocol.Record) { record.HeaderHash = earlier.upload.Record.HeaderHash }), protocol.Conflict, "commitment"},
	} {
		r.expectRefusal(name+" record", 1, r.newRequest(protocol.RouteRecord, test.body), test.code, test.cause)
	}
}

// checkBadCiphertexts runs while the other homes upload, so that bad headers share batches with good ones.
func (r *heldRound) checkBadCiphertexts() {
	valid := r.upload.Ciphertext
	edit := func(index int) []byte {
		ciphertext := slices.Clone(valid)
		ciphertext[index] ^= 1
		return ciphertext
	}
	countsIndex := bytes.Index(valid, r.upload.Record.Counts[:8]) // the first coefficients
	// A replica allows four attempts, and replica 2 is left for the valid upload.
	for index, test := range []struct {
		name       string
		ciphertext []byte
		isSigned   bool
		code       protocol.Code
		cause      string
	}{
		{"truncated", valid[:len(valid)-1], true, protocol.Malformed, "a ciphertext and its proof have"},
		{"oversized", append(slices.Clip(valid), 0), true, protocol.TooLarge, "limit"},
		{"corrupted", edit(len(valid) / 2), false, protocol.Malformed, "hash differs"},
		{"unproved", valid, true, protocol.Malformed, "proof is malformed"},
		{"unknown version", edit(0), true, protocol.InvalidUpload, "version"},
		{"out of range", append(valid[:1:1], bytes.Repeat([]byte{0xFF}, len(valid)-1)...), true, protocol.InvalidUpload, "canaries"},
		{"other counts", edit(countsIndex), true, protocol.InvalidUpload, "count coefficients"},
		{"other header", edit(1), true, protocol.InvalidUpload, "header hash"},
	} {
		record := r.signRecord(func(record *protocol.Record) {
			if test.isSigned {
				record.CiphertextHash = sha256.Sum256(test.ciphertext)
			}
		})
		replicaIndex := index % 2
		attempt := r.newAttempt(replicaIndex, record, test.ciphertext)
		r.Check(attempt.RunSteps(uploadtest.RecordStep, uploadtest.PolynomialHashStep))
		r.expectRefusal(test.name+" ciphertext", replicaIndex, attempt.NewCiphertextRequest(0), test.code, test.cause)
	}
	attempt := r.newAttempt(1, &r.upload.Record, valid)
	r.expectRefusal("offset past the end", 1, attempt.NewCiphertextRequest(len(valid)+len(attempt.Proof)+1), protocol.Malformed, "a ciphertext and its proof have")
}

// sendUpload sends the valid upload and returns its receipt.
func (r *heldRound) sendUpload(replicaIndex int) []byte {
	return r.sendValid(replicaIndex, r.proveUpload(replicaIndex).NewCiphertextRequest(0))
}

// checkResumedUpload sends half of the ciphertext, and the rest on another connection. It returns the receipt.
func (r *heldRound) checkResumedUpload() []byte {
	attempt, half := r.proveUpload(0), len(r.upload.Ciphertext)/2
	conn, err := tls.Dial("tcp", r.getAddress(0), r.Trust.NewClientTLS())
	r.Check(err)
	r.Check(writePartialRequest(conn, attempt.NewCiphertextRequest(0), half))
	r.Check(conn.CloseWrite())
	_, err = conn.Read(make([]byte, 1)) // the response follows the server's last read
	r.Check(err)
	r.Check(conn.Close())

	if r.Check(attempt.SendPolynomialHash()); attempt.Offset != half {
		r.t.Fatalf("offset after %d bytes is %d", half, attempt.Offset)
	}
	return r.sendValid(0, attempt.NewCiphertextRequest(half))
}

// writePartialRequest sends the header of request and the first sentSize bytes of its body.
func writePartialRequest(conn net.Conn, request client.Request, sentSize int) error {
	method, path := request.Route.Expand(request.Arguments...)
	body := slices.Concat(request.Body...)
	_, err := fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", method, path, request.GetBodySize(), body[:sentSize])
	return err
}

// checkReceipts retries the upload on every replica.
func (r *heldRound) checkReceipts(expected []byte) {
	for index := range r.Layout.Groups[1] {
		attempt := r.newAttempt(index, &r.upload.Record, r.upload.Ciphertext)
		r.Check(control.Retry(r.ctx, func() error { // until this replica has applied the upload
			if r.Check(attempt.SendRecord()); attempt.Status.Receipt == nil {
				return protocol.Errorf(protocol.Unavailable, "replica %d has no receipt", index)
			}
			return nil
		}))
		for _, request := range []client.Request{attempt.NewRecordRequest(), attempt.NewCiphertextRequest(0)} {
			if actual := r.sendValid(index, request); !bytes.Equal(actual, expected) {
				r.t.Errorf("replica %d answers %s with %x, expected %x", index, request.Route, actual, expected)
			}
		}
	}
}

// shortConn fails after it has read a number of bytes.
type shortConn struct {
	net.Conn
	remainingSize int
}

func (c *shortConn) Read(buffer []byte) (int, error) {
	if c.remainingSize == 0 {
		return 0, net.ErrClosed
	}
	size, err := c.Conn.Read(buffer[:min(len(buffer), c.remainingSize)])
	c.remainingSize -= size
	return size, err
}

// checkResumedDownload fetches the round key over connections that are each too short for it.
func (r *heldRound) checkResumedDownload() {
	request, resumeCount := r.newRequest(protocol.RouteRoundKey, nil), 0
	expected := r.sendValid(0, request)
	session := client.New(client.Options{
		TLS: r.Trust.NewClientTLS(),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := control.DialTCP(ctx, address)
			return &shortConn{conn, 24 << 10}, err
		},
		Intercept: func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			response, err := send(ctx, request)
			if response.Status == http.StatusPartialContent {
				resumeCount++
			}
			return response, err
		},
	}).NewSession([]string{r.getAddress(0), r.getAddress(1), r.getAddress(2)})
	defer session.Close()
	if actual, err := session.Send(r.ctx, request); err != nil || !bytes.Equal(actual, expected) || resumeCount == 0 {
		r.t.Errorf("got %d of %d bytes in %d resumed downloads, with error %v", len(actual), len(expected), resumeCount, err)
	}
}
