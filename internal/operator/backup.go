package operator

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"blindcohort/internal/platform/outputfile"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

var backupFormat = outputfile.Format{
	Name:    "a valid backup",
	Matches: outputfile.MatchDecodable(func(data []byte) error { return wire.Unmarshal(data, new(control.Backup)) }),
}

// LoadBackup reads a backup file and verifies its checksum.
func LoadBackup(path string) (*control.Backup, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	backup := new(control.Backup)
	if err := wire.Unmarshal(data, backup); err != nil {
		return nil, fmt.Errorf("%s is not a valid backup: %w", path, err)
	}
	return backup, nil
}

// SaveBackup writes a backup file atomically. The only file that it replaces is a backup that is not
// newer and that backup descends from, so that a scheduled backup of a rebuilt cluster cannot destroy the trained models.
func SaveBackup(ctx context.Context, path string, backup *control.Backup) error {
	path, err := backupFormat.Resolve(path)
	if err != nil {
		return err
	}
	lock, err := vfs.WaitForLock(ctx, filepath.Dir(path))
	if err != nil {
		return err
	}
	defer lock.Close()
	switch previous, err := LoadBackup(path); {
	case err != nil:
		return outputfile.Format{}.Write(path, wire.Marshal(backup)) // only if the file is absent or empty
	case previous.Version > backup.Version:
		return fmt.Errorf("%s holds version %v, which is newer than the cluster's %v; it was not overwritten", path, previous.Version, backup.Version)
	case !backup.DescendsFrom(previous):
		return fmt.Errorf("%s holds models of version %v, and the cluster has no record that its models of version %v descend from them; "+
			"it was not overwritten: move it away, or name another file. To restore it, sign a new task with `blindcohort authority task`, "+
			"and publish that with `blindcohort operator task --restore`", path, previous.Version, backup.Version)
	case !backup.HasMeasurementsOf(previous):
		return fmt.Errorf("%s holds load profiles that the cluster has lost; it was not overwritten: move it away, or name another file. To restore it, "+
			"sign a new task with `blindcohort authority task`, and publish that with `blindcohort operator task --restore`", path)
	}
	return backupFormat.Write(path, wire.Marshal(backup))
}

// GetBackup returns the current models and the optimizer's state.
func (c *Client) GetBackup(ctx context.Context) (backup *control.Backup, err error) {
	err = c.CallCoordinator(ctx, func(coordinator control.Group) error {
		backup, err = coordinator.GetBackup(ctx)
		return err
	})
	return backup, err
}
