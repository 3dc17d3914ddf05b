package server

import (
	"fmt"

	"blindcohort/internal/protocol/identity"
)

const otherDeploymentRemedy = "if the directory is from another deployment, move it away, and start the replica on its own or an empty one; " +
	"otherwise correct the trust file"

// checkSnapshotAuthority returns an error if snapshot has a task that authority has not signed. A deployment never
// replaces its root key, so such a snapshot is from another one.
func (s *server) checkSnapshotAuthority(snapshot []byte, authority identity.PublicKey) error {
	task, err := s.service.ReadSnapshotTask(snapshot)
	if err != nil || task == nil || authority.Verify(task.Policy.ComputeDigest(), task.PolicySignature) {
		return err
	}
	return fmt.Errorf("the data directory %s has a task that the authority of the trust file %s has not signed: %s",
		s.config.DataDirectory, s.config.TrustFile, otherDeploymentRemedy)
}
