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

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// publishedTasksName is a directory beside the trust file, with the last task file of each policy that a cluster has accepted.
// No server of a rebuilt cluster knows those tasks, nor that anything was lost. The files of earlier releases are empty.
const publishedTasksName = "published-tasks"

func (c *Client) formatPublicationPath(task *policy.Task) string {
	digest := task.Policy.ComputeDigest()
	directory := filepath.Dir(c.settings.TrustPath)
	if info, err := os.Stat(c.settings.TrustPath); err == nil && !info.Mode().IsRegular() {
		directory = cmp.Or(c.settings.ClusterDirectory, directory)
	}
	return filepath.Join(directory, publishedTasksName, fmt.Sprintf("%d-%x", task.Policy.Sequence, digest[:16]))
}

// RecordPublication notes that the cluster has accepted task.
func (c *Client) RecordPublication(task *policy.Task) error {
	path := c.formatPublicationPath(task)
	directory := filepath.Dir(path)
	parent, err := os.Stat(filepath.Dir(directory))
	if err := errors.Join(err, vfs.OS.MakeDirectory(directory)); err != nil {
		return err
	}
	_ = os.Chmod(directory, parent.Mode()) // for operators that share the parent; fails if another of them owns directory
	return vfs.WritePublicFile(path, wire.Marshal(task))
}

// checkPublications applies if the cluster has no task although [Client.RecordPublication] has noted some. The cluster has then
// lost its models, which change must replace, and cannot check the descent of the task.
func (c *Client) checkPublications(ctx context.Context, coordinator control.Group, change *control.TaskChange) error {
	paths, err := c.listPublicationPaths()
	if err != nil || len(paths) == 0 {
		return err
	}
	if _, err := coordinator.GetNewestTask(ctx); protocol.GetCode(err) != protocol.NotFound {
		return err
	}
	var newest *policy.Task
	var newestPath string
	for _, path := range paths {
		// A file may be empty, or be that of a previous authority.
		if task, err := policy.LoadTask(path, c.Trust.GetKey()); err == nil && (newest == nil || protocol.CheckTaskSuccession(newest, task) == nil) {
			newest, newestPath = task, path
		}
	}
	if newest != nil && protocol.CheckTaskDescent(newest, &change.Task) != nil {
		return protocol.Errorf(protocol.Conflict, "task %d does not descend from task %d, which was published before the cluster was rebuilt; publish the "+
			"authority's latest task file, or, if its directory is an older copy, pass %s to `blindcohort authority recover`",
			change.Task.Policy.Sequence, newest.Policy.Sequence, newestPath)
	}
	if !change.ReplacesModels() {
		return protocol.Errorf(protocol.Conflict, "%s records earlier tasks, but %s", filepath.Dir(paths[0]), control.LostModelsRemedy)
	}
	return nil
}

func (c *Client) listPublicationPaths() (paths []string, err error) {
	trustDirectory := filepath.Dir(c.settings.TrustPath)
	for _, parent := range slices.Compact([]string{trustDirectory, filepath.Clean(cmp.Or(c.settings.ClusterDirectory, trustDirectory))}) {
		records, err := os.ReadDir(filepath.Join(parent, publishedTasksName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, record := range records {
			paths = append(paths, filepath.Join(parent, publishedTasksName, record.Name()))
		}
	}
	return paths, nil
}
