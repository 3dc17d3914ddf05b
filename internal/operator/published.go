package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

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
	directory := filepath.Dir(s.settings.TrustPath)
	if info, err := os.Stat(s.settings.TrustPath); err == nil && !info.Mode().IsRegular() {
		directory = cmp.Or(s.settings.ClusterDirectory, directory)
	}
	return filepath.Join(directory, publishedTasksName, fmt.Sprintf("%d-%x", task.Policy.Sequence, digest[:16]))
}

// RecordPublication notes that the cluster has accepted task.
func (s *Session) RecordPublication(task *policy.Task) error {
	path := s.formatPublicationPath(task)
	directory := filepath.Dir(path)
	parent, err := os.Stat(filepath.Dir(directory))
	if err := errors.Join(err, vfs.OS.MakeDirectory(directory)); err != nil {
		return err
	}
	_ = os.Chmod(directory, parent.Mode()) // for operators that share the parent; fails if another of them owns directory
	return vfs.WritePublicFile(path, nil)
}

// checkPublications refuses change if [Session.RecordPublication] has noted its policy and the cluster has forgotten that since.
// A cluster that has forgotten all noted tasks has lost its models, so change must then replace them.
func (s *Session) checkPublications(ctx context.Context, coordinator control.Group, change *control.TaskChange) error {
	name := filepath.Base(s.formatPublicationPath(&change.Task))
	trustDirectory := filepath.Dir(s.settings.TrustPath)
	for _, directory := range slices.Compact([]string{trustDirectory, filepath.Clean(cmp.Or(s.settings.ClusterDirectory, trustDirectory))}) {
		if err := checkPublicationPath(ctx, coordinator, change, filepath.Join(directory, publishedTasksName, name)); err != nil {
			return err
		}
	}
	return nil
}

// checkPublicationPath is [Session.checkPublications] for one directory, in which path would be the note of change.
func checkPublicationPath(ctx context.Context, coordinator control.Group, change *control.TaskChange, path string) error {
	sequence := change.Task.Policy.Sequence
	records, err := os.ReadDir(filepath.Dir(path))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	wasPublished := slices.ContainsFunc(records, func(record fs.DirEntry) bool { return record.Name() == filepath.Base(path) })
	if len(records) > 0 {
		newest, err := coordinator.GetNewestTask(ctx)
		switch hasNoTask := protocol.GetCode(err) == protocol.NotFound; {
		case err != nil && !hasNoTask:
			return err
		case wasPublished && (hasNoTask || newest.Policy.Sequence < sequence):
			return protocol.Errorf(protocol.Conflict, "task %d was published before, as %s records, and the cluster no longer has it, "+
				"so its bundle versions would be used again; sign a new task with `blindcohort authority task`, "+
				"and publish it with the newest backup: `blindcohort operator task --restore`", sequence, path)
		case hasNoTask && !change.ReplacesModels():
			return protocol.Errorf(protocol.Conflict, "%s records earlier tasks, but %s", filepath.Dir(path), control.LostModelsRemedy)
		}
	}
	return nil
}
