package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/identity"
	"blindcohort/internal/overview"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/vfs"
)

// keyringTimeout is how long a replica may take to confirm a keyring.
const keyringTimeout = 5 * time.Second

// CheckTask refuses a task with a keyring if it cannot follow the cluster's newest task, because [Session.PublishKeyring]
// cannot be undone. It also returns a refusal unless a replica accepts change. That verdict has no signature: a breached
// leader can forge or withhold it to prevent its own revocation. If isForced, the caller will ignore it, so the wait is short.
func (s *Session) CheckTask(ctx context.Context, change *control.TaskChange, isForced bool) (refusal, err error) {
	// The trust file may have come from the authority, so it does not show which keyring the replicas have.
	if change.Task.Keyring.Sequence == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limitWait := sync.OnceFunc(func() { time.AfterFunc(computeKeyringTimeout(ctx), cancel) })
	if isForced {
		change = &control.TaskChange{Task: change.Task, DiscardModels: change.ReplacesModels()} // only previewed; a backup would delay the keyring
		limitWait()
	}
	// All replicas are asked at once, because a silent one would use up the timeout.
	answers := make(chan taskCheck, len(s.settings.CoordinatorAddresses))
	uploads := make(uploadSemaphore, 1)
	for _, address := range s.settings.CoordinatorAddresses {
		go func() {
			replica := s.client.NewGroup(address)
			answer := s.checkTaskAt(ctx, replica, change, uploads)
			if answer.previewErr == nil {
				answer.previewErr = control.Retry(ctx, func() error { return s.checkPublications(ctx, replica, change) })
			}
			answers <- answer
		}()
	}
	var failures []error
	for range s.settings.CoordinatorAddresses {
		switch answer := <-answers; {
		case answer.successionErr != nil || answer.previewErr == nil:
			return nil, answer.successionErr
		case protocol.GetCode(answer.previewErr) == protocol.Conflict || protocol.GetCode(answer.previewErr) == protocol.Malformed:
			refusal = answer.previewErr
			limitWait()
		default:
			failures = append(failures, answer.previewErr)
		}
	}
	return cmp.Or(refusal, fmt.Errorf("no replica of the coordinator has checked the task: %w", errors.Join(failures...))), nil
}

// taskCheck is the result of [Session.CheckTask] at one replica.
type taskCheck struct{ successionErr, previewErr error }

func (s *Session) checkTaskAt(ctx context.Context, member control.Group, change *control.TaskChange, uploads uploadSemaphore) (check taskCheck) {
	var newest *policy.Task
	err := control.Retry(ctx, func() (err error) {
		newest, err = member.GetNewestTask(ctx)
		return err
	})
	if err != nil && !protocol.IsFinal(err) {
		return taskCheck{previewErr: err}
	} else if err == nil && newest.Verify(s.Trust.Key()) == nil {
		check.successionErr = protocol.CheckTaskPublication(newest, &change.Task)
	}
	if check.successionErr == nil {
		check.previewErr = control.Retry(ctx, func() error {
			return uploads.runUpload(ctx, func() error { return member.PreviewTaskChange(ctx, change) })
		})
	}
	return check
}

// uploadSemaphore keeps concurrent uploads of one backup from dividing a slow link among them.
type uploadSemaphore chan struct{}

// runUpload admits the next upload if this one fails, or has used half of the remaining time. After a success, the
// caller usually needs no other, so the next one waits for computeKeyringTimeout.
func (s uploadSemaphore) runUpload(ctx context.Context, upload func() error) error {
	select {
	case s <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	release := sync.OnceFunc(func() { <-s })
	timer := time.AfterFunc(control.SplitDeadline(ctx, 2), release)
	err := upload()
	if err == nil {
		timer.Reset(computeKeyringTimeout(ctx))
	} else {
		timer.Reset(0)
	}
	return err
}

// computeKeyringTimeout makes a replica that is down leave time for the caller's next request.
func computeKeyringTimeout(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(keyringTimeout, time.Until(deadline)/3)
	}
	return keyringTimeout
}

// PublishKeyring sends keyring to each replica directly, so that its revocations need neither a leader nor the end
// of a round. It first applies the keyring to the session and its trust file. It calls warn for each replica that has
// not confirmed it, or that needs a new certificate file.
func (s *Session) PublishKeyring(ctx context.Context, keyring *identity.Keyring, warn func(subject string, problem error)) error {
	isNew, err := s.Trust.AdoptKeyring(keyring)
	if err != nil {
		return fmt.Errorf("%s does not permit the task: %w; %s", s.settings.TrustPath, err, protocol.ReplacedTaskRemedy)
	} else if keyring.Sequence == 0 {
		return nil
	}
	if err := s.node.CheckRevocation(); err != nil {
		return fmt.Errorf("certificate file %s: %w", s.settings.CertificatePath, err)
	}
	s.client.Close()
	if isNew {
		if err := s.saveTrust(); err != nil {
			warn(s.settings.TrustPath, fmt.Errorf("replace it with the authority's, or it still trusts revoked servers: %w", err))
		}
	}
	known := slices.Concat(s.settings.CoordinatorAddresses, slices.Concat(s.settings.ShardAddresses...))
	s.sendKeyring(ctx, known, keyring, warn)
	report, err := s.GetReport(ctx)
	if err != nil {
		return err
	}
	var others []string
	for _, member := range overview.ListReplicas(report.Status) {
		if !slices.Contains(known, member.PeerAddress) {
			others = append(others, member.PeerAddress)
		}
	}
	s.sendKeyring(ctx, others, keyring, warn)
	return nil
}

// saveTrust keeps the trust file's permissions and owner, and a symbolic link to it, because other users' processes read it.
func (s *Session) saveTrust() error {
	info, err := os.Stat(s.settings.TrustPath)
	if err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return errors.New("it is not a regular file")
	}
	path, err := resolveLinks(s.settings.TrustPath)
	if err != nil {
		return err
	}
	err = vfs.WriteFileWithPermissions(path, s.Trust.EncodePEM(), info.Mode().Perm())
	if owner, ok := info.Sys().(*syscall.Stat_t); err == nil && ok {
		return os.Lchown(path, int(owner.Uid), int(owner.Gid))
	}
	return err
}

func (s *Session) sendKeyring(ctx context.Context, addresses []string, keyring *identity.Keyring, warn func(string, error)) {
	ctx, cancel := context.WithTimeout(ctx, computeKeyringTimeout(ctx))
	defer cancel()
	problems := make([]error, len(addresses))
	var requests sync.WaitGroup
	for index, address := range addresses {
		requests.Go(func() {
			var warning string
			err := control.Retry(ctx, func() (err error) {
				if warning, err = s.client.NewGroup(address).SendKeyring(ctx, keyring); errors.Is(err, identity.ErrCertificateRevoked) {
					return protocol.Errorf(protocol.Unauthorized, "%v", err)
				}
				return err
			})
			if err != nil {
				problems[index] = fmt.Errorf("it has not confirmed keyring %d: %w", keyring.Sequence, err)
			} else if warning != "" {
				problems[index] = fmt.Errorf("it says %q", warning)
			}
		})
	}
	requests.Wait()
	for index, problem := range problems {
		if problem != nil {
			warn(addresses[index], problem)
		}
	}
}
