package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// LoadInitialModels makes every slot of change start from the model of the backup at path, or from the one that its slots
// have in common.
func LoadInitialModels(change *control.TaskChange, path string) error {
	backup, err := LoadBackup(path)
	if err != nil {
		return fmt.Errorf("read the initial models: %w", err)
	}
	source, target := backup.Optimizer.GetRecipe(), change.Task.Policy.Recipe
	switch {
	case source.Name != target.Name || source.WeightCount != target.WeightCount:
		return fmt.Errorf("%s holds the model %q of %d weights, and the task trains %q of %d; use the same --parameter-count for both",
			path, source.Name, source.WeightCount, target.Name, target.WeightCount)
	case source.HasSameShape(target) && source.SlotCount > 1:
		return fmt.Errorf("%s has the task's %d slots; pass it to --restore, which keeps each group's model", path, source.SlotCount)
	case !change.Task.Policy.IsModelFree():
		return errors.New("an earlier release has signed the task; sign its policy again with `blindcohort authority task`")
	}
	change.DiscardModels, change.InitialWeights = true, backup.Optimizer.CopyMeanModel()
	return target.CheckWeights(change.InitialWeights)
}

// LoadInitialWeights sets the initial weights of change to the JSON array in the file at path. It fails if the cluster would
// continue from its own models instead.
func (c *Client) LoadInitialWeights(ctx context.Context, change *control.TaskChange, path string) (err error) {
	if change.InitialWeights, err = ReadWeights(path, change.Task.Policy.Recipe); err != nil || change.DiscardModels {
		return err
	}
	newest, err := c.GetNewestTask(ctx)
	if err == nil {
		return fmt.Errorf("the cluster already has task %d: omit --initial-weights to keep its models, or add --discard-models to replace them", newest.Policy.Sequence)
	}
	if protocol.GetCode(err) == protocol.NotFound {
		return nil
	}
	return err
}

// ReadWeights returns the JSON array in the file at path, which must be one model of r.
func ReadWeights(path string, r recipe.Recipe) ([]float32, error) {
	data, err := os.ReadFile(path)
	if err == nil {
		data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	}
	if err != nil {
		return nil, fmt.Errorf("read the initial weights: %w", err)
	}
	var values []*float32 // JSON encoders write NaN as null
	if err := json.Unmarshal(data, &values); err != nil {
		return nil, fmt.Errorf("initial weights %s: expected one flat JSON array of numbers: %w", path, err)
	}
	weights := make([]float32, len(values))
	for index, value := range values {
		if value == nil {
			return nil, fmt.Errorf("initial weights %s: weight %d is null, expected a number", path, index)
		}
		weights[index] = *value
	}
	if err := r.CheckWeights(weights); err != nil {
		return nil, fmt.Errorf("initial weights %s: %w", path, err)
	}
	return weights, nil
}
