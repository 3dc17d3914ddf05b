package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/onnx"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/weights"
	"blindcohort/internal/platform/outputfile"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/control"
)

// stagingDirectoryName is the subdirectory that holds an export until all of its files are written.
const stagingDirectoryName = ".export.tmp"

var modelFilePattern = regexp.MustCompile(`^slot-(0|[1-9]\d*)\.(onnx|json)$`)

// modelFormat matches the producer name, in ONNX or in JSON.
var modelFormat = outputfile.Format{Name: "a model from `export`", Matches: outputfile.MatchPrefix(`^(\x08.\x12\x0b|\{"producer":")blindcohort`)}

// ExportModels writes each slot's model, with the weights that meters receive, to slot-N.onnx or
// slot-N.json in outputDirectory, removes the other slots of an earlier export, and returns the paths. A failed write
// leaves the earlier export unchanged. An interrupted replacement leaves files of only one export, without slot 0.
func ExportModels(ctx context.Context, backup *control.Backup, outputDirectory string) ([]string, error) {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return nil, err
	}
	lock, err := vfs.WaitForLock(ctx, outputDirectory)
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
	contents, extension, err := encodeModels(&backup.Optimizer)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	names := make([]string, len(contents))
	for slot, content := range contents {
		names[slot] = fmt.Sprintf("slot-%d.%s", slot, extension)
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

// encodeModels returns each slot's file: ONNX for the built-in forecaster, and else JSON with the flat weights.
func encodeModels(state *optimizer.State) (contents [][]byte, extension string, err error) {
	r := state.GetRecipe()
	flat, err := weights.Decode(r, state.EncodeModels())
	if err != nil {
		return nil, "", err
	}
	contents = make([][]byte, r.SlotCount)
	if !models.IsForecaster(r.Name) {
		for slot := 0; slot < r.SlotCount && err == nil; slot++ {
			contents[slot], err = json.Marshal(weightsFile{"blindcohort", r.Model, slot, flat.Models[slot]})
		}
		return contents, "json", err
	}
	set, err := models.NewSet(r.Model, r.SlotCount, flat.ListCandidates())
	for slot := 0; slot < r.SlotCount && err == nil; slot++ {
		contents[slot], err = onnx.Export(set, slot)
	}
	return contents, "onnx", err
}

// weightsFile is the export of a model whose layout only its learner knows.
type weightsFile struct {
	Producer string `json:"producer"`
	recipe.Model
	SlotIndex int       `json:"slot_index"`
	Weights   []float32 `json:"weights"`
}

// removeModels durably removes each model file in directory, slot 0 first. It removes none if one is a file of another format.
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
