package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"blindcohort/internal/control"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/vfs"
)

// publishedTasksName is a directory beside the trust file, with an empty file for each policy that a cluster has accepted.
// No server of a rebuilt cluster knows that, nor that anything was lost.
const publishedTasksName = "published-tasks"

func (s *Session) formatPublicationPath(task *policy.Task) string {
	digest := task.Policy.Digest()
	return filepath.Join(filepath.Dir(s.settings.TrustPath), publishedTasksName, fmt.Sprintf("%d-%x", task.Policy.Sequence, digest[:16]))
}

// RecordPublication notes that the cluster has accepted task.
func (s *Session) RecordPublication(task *policy.Task) error {
	path := s.formatPublicationPath(task)
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil { //nolint:gosec // it is public, and other operators may share it
		return err
	}
	return errors.Join(vfs.WritePublicFile(path, nil), vfs.OS.SyncDirectory(filepath.Dir(s.settings.TrustPath)))
}

// ChangeTask queues change, unless [Session.RecordPublication] has noted its policy and the cluster has forgotten that since.
func (s *Session) ChangeTask(ctx context.Context, change *control.TaskChange) error {
	path, sequence := s.formatPublicationPath(&change.Task), change.Task.Policy.Sequence
	_, err := os.Stat(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	wasPublished := err == nil
	return s.CallCoordinator(ctx, func(coordinator control.Group) error {
		if wasPublished {
			newest, err := coordinator.GetNewestTask(ctx)
			if protocol.GetCode(err) == protocol.NotFound || err == nil && newest.Policy.Sequence < sequence {
				return protocol.Errorf(protocol.Conflict, "task %d was published before, as %s records, and the cluster no longer has it, "+
					"so its bundle versions would be used again; sign a new task: %s", sequence, path, control.FormatNewTaskRemedy(nil))
			} else if err != nil {
				return err
			}
		}
		return coordinator.ChangeTask(ctx, change)
	})
}
