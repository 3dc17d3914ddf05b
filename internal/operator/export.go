package operator

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/onnx"
	"blindcohort/internal/platform/outputfile"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/control"
)

// stagingDirectoryName is the subdirectory that holds an export until all of its files are written.
const stagingDirectoryName = ".export.tmp"

var modelFilePattern = regexp.MustCompile(`^slot-(0|[1-9]\d*)\.onnx$`)

var modelFormat = outputfile.Format{Name: "a model from `export`", Matches: outputfile.MatchPrefix(`^\x08.\x12\x0bblindcohort`)} // the ONNX producer name

// ExportModels writes each slot's model, with the weights that meters receive, to slot-N.onnx in
// outputDirectory, removes the other slots of an earlier export, and returns the paths. A failed write
// leaves the earlier export unchanged. An interrupted replacement leaves files of only one export, without slot 0.
func ExportModels(ctx context.Context, backup *control.Backup, outputDirectory string) ([]string, error) {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return nil, err
	}
	lock, err := lockDirectory(ctx, outputDirectory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	stagingDirectory := filepath.Join(outputDirectory, stagingDirectoryName)
	defer os.RemoveAll(stagingDirectory)
	names, err := writeModels(backup, stagingDirectory)
	if err != nil {
		return nil, err
	}
	if err := removeModels(outputDirectory); err != nil {
		return nil, err
	}
	paths := make([]string, len(names))
	for slot, name := range slices.Backward(names) {
		paths[slot] = filepath.Join(outputDirectory, name)
		if err := os.Rename(filepath.Join(stagingDirectory, name), paths[slot]); err != nil {
			return nil, err
		}
	}
	return paths, vfs.OS.SyncDirectory(outputDirectory)
}

// writeModels writes and syncs one file per slot, and returns their names.
func writeModels(backup *control.Backup, directory string) ([]string, error) {
	recipe := backup.Optimizer.Recipe()
	set, err := models.Decode(recipe, backup.Optimizer.EncodeModels())
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	names := make([]string, recipe.SlotCount)
	for slot := range names {
		content, err := onnx.Export(recipe, set, slot)
		if err != nil {
			return nil, err
		}
		names[slot] = fmt.Sprintf("slot-%d.onnx", slot)
		path := filepath.Join(directory, names[slot])
		if err := os.WriteFile(path, content, 0o644); err != nil {
			return nil, err
		}
		if err := vfs.OS.SyncFile(path); err != nil {
			return nil, err
		}
	}
	return names, nil
}

// removeModels durably removes each slot-N.onnx in directory, slot 0 first. It removes none if one is a file of another format.
func removeModels(directory string) error {
	names, err := vfs.OS.ListDirectory(directory)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !modelFilePattern.MatchString(name) })
	for _, name := range names {
		path := filepath.Join(directory, name)
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
			if _, err := modelFormat.Resolve(path); err != nil {
				return err
			}
		}
	}
	for _, name := range names {
		if err := os.Remove(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return vfs.OS.SyncDirectory(directory)
}
