package coordinator

import (
	"slices"
	"testing"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine"
)

func setLowWeightLimit(r *recipe.Recipe) { r.WeightLimit = 10 }

// newLargeWeightFixture returns a coordinator whose task 2 has a weight of -12, and its models.
func newLargeWeightFixture(t *testing.T) (*operatorFixture, *control.Backup) {
	f, _ := newTrainedFixture(t)
	task := f.signTask(2)
	change := newTaskChange(&task)
	change.DiscardModels, change.InitialWeights[1] = true, -12
	requireNoError(f.ChangeTask(t.Context(), change))
	return f, f.publishChanges()
}

func TestWeightLimitBelowAWeightIsRefused(t *testing.T) {
	t.Parallel()
	f, backup := newLargeWeightFixture(t)
	task := f.signRecipe(3, setLowWeightLimit)
	expectConflict(t, f.queueChange(control.TaskChange{Task: task}), "weight_limit 10")
	expectConflict(t, f.queueChange(control.TaskChange{Task: task, Backup: backup}), "weight_limit 10")
	expectModels(t, f.publishChanges(control.TaskChange{Task: f.signRecipe(4, func(r *recipe.Recipe) { r.WeightLimit = 13 })}), backup)
}

func TestTaskThatAnEarlierReleaseCouldNotPublishIsPublished(t *testing.T) {
	t.Parallel()
	f, backup := newLargeWeightFixture(t)
	task := f.signRecipe(3, setLowWeightLimit)
	machine.Query(f.service.machine, func(s *State) bool { s.hasVersion6Rules = false; return true })
	requireNoError(f.applyCommand(&queueTask{*newTaskChange(&task)}))

	revoking, err := f.authority.SignRevocations(&task, policy.Revocations{Sequence: task.Revocations.Sequence + 1})
	requireNoError(err)
	published := f.publishChanges(control.TaskChange{Task: *revoking})
	if weight := slices.Min(published.Optimizer.CopyModels().Models[0]); weight != -10 || published.DescendsFrom(backup) {
		t.Errorf("the lowest weight is %v and DescendsFrom is %v, expected -10 in models that replace no backup", weight, published.DescendsFrom(backup))
	}
}

func TestTrainedCentroidsAreDiscardedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	f, withoutCentroids := newTrainedFixture(t)
	signWithSignatures := func(sequence uint32, count int) policy.Task {
		return f.signRecipe(sequence, func(r *recipe.Recipe) { r.SignatureCount, r.SharedRoundCount = count, 2 })
	}
	f.publishChanges(control.TaskChange{Task: signWithSignatures(2, 3)})
	f.publishChanges(control.TaskChange{Task: signWithSignatures(3, 4)}) // untrained centroids are no loss
	trained := f.trainModels(100)
	if !trained.Optimizer.HasTrainedCentroids() || !trained.DescendsFrom(withoutCentroids) {
		t.Fatal("the round has not trained the centroids of the earlier models")
	}
	for _, count := range []int{0, 5} {
		expectConflict(t, f.queueChange(control.TaskChange{Task: signWithSignatures(4, count)}), "--discard-centroids")
	}
	expectConflict(t, f.queueChange(control.TaskChange{Task: signWithSignatures(4, 0), Backup: trained}), "--discard-centroids")

	discarded := f.publishChanges(control.TaskChange{Task: signWithSignatures(4, 0), DiscardsCentroids: true})
	expectModels(t, discarded, trained)
	recreated := f.publishChanges(control.TaskChange{Task: signWithSignatures(5, 4)})
	// An earlier release has recorded only the weights of an ancestor.
	released := *discarded
	released.Ancestors = append(released.Ancestors, control.HashModels(&trained.Optimizer))
	for index, later := range []*control.Backup{discarded, recreated, f.trainModels(-100), &released} {
		if later.DescendsFrom(trained) {
			t.Errorf("models %d would replace the only backup of the centroids", index)
		}
	}
	if restored := f.publishChanges(control.TaskChange{Task: signWithSignatures(6, 4), Backup: trained}); !restored.DescendsFrom(trained) {
		t.Error("the restored models do not descend from their backup")
	}
}

func TestTaskForFewerShardsIsRefused(t *testing.T) {
	t.Parallel()
	f, _ := newTrainedFixture(t)
	task := f.signTask(2)
	state := *f.service.getState()
	state.shards = make([][]replica.Member, task.Policy.GetRangeLimit()+1)
	expectConflict(t, (&queueTask{*newTaskChange(&task)}).Apply(&state, nil), "plan it for a larger fleet")
}

func TestMeasurementsUseUpTheReserveOfTheirBudgetEpoch(t *testing.T) {
	t.Parallel()
	s := newOpenState()
	s.task.Policy.ProfileYears, s.spending.UploadRoundCount = 2, s.task.Policy.MaxParticipations-2
	if !s.mayHaveSpentBudgets() {
		t.Error("the reserve counts as budget for a training round")
	}
	epoch, rounds := s.task.Policy.BudgetEpoch, make([]measurement.Round, 1)
	s.measurement.records = []measurement.Record{{BudgetEpoch: epoch - 1, Rounds: rounds}, {BudgetEpoch: epoch, Rounds: rounds}, {BudgetEpoch: epoch}}
	if count := s.countReservedUploads(); count != 1 {
		t.Errorf("%d uploads are reserved, expected 1", count)
	}
}
