// Package audit checks a receipt against a running cluster. It uses only the public API, and trusts
// only the authority's root: the servers supply evidence that they could withhold but not forge.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/crypto/merkle"
	"blindcohort/internal/platform/progress"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

const (
	// requestTimeout bounds the retries of one request to one replica, and its wait for the previous replica.
	requestTimeout = 10 * time.Second
	// transferTimeout ends a request to a replica that keeps sending.
	transferTimeout = 10 * time.Minute
	// hedgeDelay is how long all transfers may stall before the next replica is asked too.
	hedgeDelay      = time.Second
	maxResponseSize = 4 << 20
	// announcementGracePeriod is how long the other servers may take once one has announced a later round.
	announcementGracePeriod = time.Second
)

// Finding holds what [VerifyReceipt] has proved.
type Finding struct {
	// IsSignatureValid is set if the receipt key of a task that the authority signed issued the receipt.
	IsSignatureValid bool
	// The counts describe the endorsed manifest that includes the receipt. They are zero without one.
	EndorsementCount, ContributorCount int
}

type auditor struct {
	client    *client.Client
	trust     *identity.Trust // of client
	authority identity.PublicKey
	monitor   progress.Monitor // of client
}

func newAuditor(trust *identity.Trust, dial func(ctx context.Context, network, address string) (net.Conn, error)) *auditor {
	a := &auditor{trust: trust, authority: trust.GetKey()}
	a.client = client.New(client.Options{TLS: trust.NewClientTLS(), Dial: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		conn = &progress.Conn{Conn: conn}
		a.monitor.Watch(conn)
		return conn, nil
	}})
	return a
}

// VerifyReceipt checks the receipt's signature, and then its inclusion in the contributor set that
// the round's key holders endorsed. With an error, the finding holds what was proved before it.
// It dials only publicAddresses and the addresses that the served task allows, if that task is not
// older than the receipt's.
func VerifyReceipt(ctx context.Context, trust *identity.Trust, publicAddresses []string, receipt *protocol.Receipt) (Finding, error) {
	a := newAuditor(trust.Clone(), (&net.Dialer{KeepAlive: -1}).DialContext)
	announcement, err := a.fetchLatestAnnouncement(ctx, publicAddresses, receipt.Round)
	if err != nil {
		return Finding{}, fmt.Errorf("fetch the announcement: %w", err)
	}
	task, err := a.verifySignature(ctx, publicAddresses, announcement.Round, receipt)
	if err != nil {
		return Finding{}, err
	}
	// The lease may have expired, since a receipt outlives its task. The receipt bounds its age instead.
	lease := &task.Lease
	if task.Policy.Sequence < receipt.Round.GetSequence() {
		lease = new(policy.Lease)
	}
	evidence, err := a.verifyInclusion(ctx, publicAddresses, announcement, lease, receipt)
	if err != nil {
		return Finding{IsSignatureValid: true}, fmt.Errorf("inclusion is not proved: %w", err)
	}
	return Finding{true, len(evidence.Endorsements), evidence.Manifest.CountContributors()}, nil
}

// fetch asks the replicas in random order, and returns the first answer or refusal.
func (a *auditor) fetch(ctx context.Context, addresses []string, request client.Request, message wire.Message) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		body []byte
		err  error
	}
	replies := make(chan reply, len(addresses))
	go func() {
		for order, index := range rand.Perm(len(addresses)) {
			if order > 0 {
				waitContext, cancelWait := context.WithTimeout(ctx, requestTimeout)
				_ = a.monitor.WaitForStall(waitContext, hedgeDelay) // a replica that sends slowly must not block the others
				cancelWait()
			}
			go func() {
				next := reply{err: ctx.Err()}
				if next.err == nil {
					next.body, next.err = a.sendToReplica(ctx, addresses[index], request)
				}
				replies <- next
			}()
		}
	}()
	var failures []error
	for range addresses {
		next := <-replies
		if next.err == nil {
			return wire.Unmarshal(next.body, message)
		} else if protocol.IsFinal(next.err) {
			return next.err
		}
		failures = append(failures, next.err)
	}
	return cmp.Or(errors.Join(failures...), errors.New("no server address is known"))
}

func (a *auditor) sendToReplica(ctx context.Context, address string, request client.Request) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	session := a.client.NewSession([]string{address})
	defer session.Close()
	request.MaxResponseSize, request.RetryTimeout = maxResponseSize, requestTimeout
	return session.Send(ctx, request)
}

// fetchLatestAnnouncement asks every address, because a shard that the coordinator does not list stays behind.
func (a *auditor) fetchLatestAnnouncement(ctx context.Context, addresses []string, round protocol.RoundID) (*protocol.Announcement, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout) // the response is small, and one address must not delay the result
	defer cancel()
	request := client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{round + 1, protocol.PhaseIdle}, Wait: time.Second}
	announcements, failures := make([]protocol.Announcement, len(addresses)), make([]error, len(addresses))
	var requests sync.WaitGroup
	for index, address := range addresses {
		requests.Go(func() {
			if failures[index] = a.fetch(ctx, []string{address}, request, &announcements[index]); failures[index] == nil && announcements[index].Round > round {
				time.AfterFunc(announcementGracePeriod, cancel)
			}
		})
	}
	requests.Wait()
	var latest *protocol.Announcement
	for index := range announcements {
		if failures[index] == nil && (latest == nil || latest.IsBefore(announcements[index].Cursor)) {
			latest = &announcements[index]
		}
	}
	if latest == nil {
		return nil, fmt.Errorf("no server has answered: %w", errors.Join(failures...))
	}
	return latest, nil
}

// verifySignature uses and returns the current task, whose keyring has the receipt keys of earlier ones.
func (a *auditor) verifySignature(ctx context.Context, addresses []string, currentRound protocol.RoundID, receipt *protocol.Receipt) (*policy.Task, error) {
	task := new(policy.Task)
	if err := a.fetch(ctx, addresses, client.Request{Route: protocol.RouteTask, Arguments: []any{currentRound}}, task); err != nil {
		return nil, fmt.Errorf("fetch the task: %w", err)
	}
	if err := task.Verify(a.authority); err != nil {
		return nil, err
	}
	if _, err := a.trust.AdoptKeyring(&task.Keyring); err != nil {
		return nil, fmt.Errorf("the trust file does not permit the served task; repeat the check once the latest task is published: %w", err)
	}
	if !receipt.IsSignedUnder(task) {
		return nil, errors.New("the receipt's signature is invalid: it is forged, damaged, by a retired key or from another deployment")
	}
	return task, nil
}

func (a *auditor) verifyInclusion(ctx context.Context, addresses []string, announcement *protocol.Announcement, lease *policy.Lease, receipt *protocol.Receipt) (*protocol.Evidence, error) {
	if announcement.Round <= receipt.Round {
		return nil, fmt.Errorf("round %v has not ended on any server that answered; repeat the check afterwards", receipt.Round)
	}
	if err := announcement.Directory.CheckAllowed(lease, addresses); err != nil {
		return nil, err
	}
	directory, _ := announcement.Directory.Restrict(lease, addresses)

	evidence := new(protocol.Evidence)
	request := client.Request{Route: protocol.RouteEvidence, Arguments: []any{receipt.Round}}
	if err := a.fetch(ctx, directory.Coordinator, request, evidence); err != nil {
		return nil, err
	}
	if err := evidence.Task.Verify(a.authority); err != nil {
		return nil, err
	}
	round, err := protocol.NewRound(receipt.Round, &evidence.Task, a.authority)
	if err != nil {
		return nil, err
	}

	var failures []error
	request = client.Request{Route: protocol.RouteInclusion, Body: [][]byte{wire.Marshal(receipt)}}
	for _, shardIndex := range listCandidateShards(receipt.MeterID, len(directory.Shards), len(evidence.Manifest.Summaries)) {
		var proof merkle.Proof
		err := a.fetch(ctx, directory.Shards[shardIndex], request, &proof)
		if err == nil {
			return evidence, round.VerifyInclusion(receipt, evidence, &proof)
		}
		failures = append(failures, fmt.Errorf("shard %d: %w", shardIndex, err))
	}
	return nil, explainMissingProof(failures)
}

// explainMissingProof repeats a denial only if all candidate shards gave one, since all but one never had the upload.
func explainMissingProof(failures []error) error {
	isDenial := func(err error) bool { return protocol.GetCode(err) == protocol.Closed }
	if others := slices.DeleteFunc(slices.Clone(failures), isDenial); len(others) > 0 {
		return fmt.Errorf("the update may have been counted, but the evidence is lost, no longer kept or unreachable: %w", errors.Join(others...))
	}
	return fmt.Errorf("the round has omitted the update, unless the shard that stored it is no longer registered: %w", errors.Join(failures...))
}

// listCandidateShards returns the shards that may have served the meter in a past round, the most
// recent assignment first. Shards are only added, and a round's shard count divides its range count.
// The result is never empty.
func listCandidateShards(meterID identity.MeterID, currentShardCount, rangeCount int) []int {
	var candidates []int
	for shardCount := currentShardCount; shardCount > 0; shardCount-- {
		if index := protocol.AssignPartition(meterID, shardCount); rangeCount%shardCount == 0 && !slices.Contains(candidates, index) {
			candidates = append(candidates, index)
		}
	}
	return candidates
}
