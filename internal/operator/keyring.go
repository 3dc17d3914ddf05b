package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/server/overview"
)

// keyringTimeout is how long a replica may take to confirm a keyring.
const keyringTimeout = 5 * time.Second

// computeKeyringTimeout makes a replica that is down leave time for the caller's next request.
func computeKeyringTimeout(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(keyringTimeout, time.Until(deadline)/3)
	}
	return keyringTimeout
}

// adoptKeyring applies keyring to the client, which then contacts no revoked replica. It changes no file.
func (c *Client) adoptKeyring(keyring *identity.Keyring) (isNew bool, err error) {
	if isNew, err = c.Trust.AdoptKeyring(keyring); err != nil {
		return false, fmt.Errorf("%s does not permit the task: %w; %s", c.settings.TrustPath, err, protocol.ReplacedTaskRemedy)
	}
	if err := c.node.CheckRevocation(); err != nil {
		return false, fmt.Errorf("certificate file %s: %w", c.settings.CertificatePath, err)
	}
	c.control.Close()
	return isNew, nil
}

// distributeKeyring sends keyring to each replica directly, so that its revocations need neither a leader nor the end
// of a round. It calls warn for each replica that has not confirmed it, or that needs a new certificate file.
func (c *Client) distributeKeyring(ctx context.Context, keyring *identity.Keyring, warn func(string, error)) error {
	known := slices.Concat(c.settings.CoordinatorAddresses, slices.Concat(c.settings.ShardAddresses...))
	c.sendKeyring(ctx, known, keyring, warn)
	report, err := c.GetReport(ctx)
	if err != nil {
		return err
	}
	var others []string
	for _, member := range overview.ListReplicas(report.Status) {
		if !slices.Contains(known, member.PeerAddress) {
			others = append(others, member.PeerAddress)
		}
	}
	c.sendKeyring(ctx, others, keyring, warn)
	return nil
}

// saveTrust keeps the trust file's permissions, owner and group, and a symbolic link to it, because other users' processes read it.
func (c *Client) saveTrust() error {
	info, err := os.Stat(c.settings.TrustPath)
	if err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return errors.New("it is not a regular file")
	}
	path, err := filepath.EvalSymlinks(c.settings.TrustPath)
	if err != nil {
		return err
	}
	return vfs.RewriteFile(path, c.Trust.EncodePEM(), info)
}

func (c *Client) sendKeyring(ctx context.Context, addresses []string, keyring *identity.Keyring, warn func(string, error)) {
	ctx, cancel := context.WithTimeout(ctx, computeKeyringTimeout(ctx))
	defer cancel()
	problems := make([]error, len(addresses))
	var requests sync.WaitGroup
	for index, address := range addresses {
		requests.Go(func() {
			var warning string
			err := control.Retry(ctx, func() (err error) {
				if warning, err = c.control.NewGroup(address).SendKeyring(ctx, keyring); errors.Is(err, identity.ErrCertificateRevoked) {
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
