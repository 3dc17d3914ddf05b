package meter

import (
	"errors"
	"testing"
	"time"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/protocoltest"
)

func TestLoadProfilesHaveReservedBudgetAndAreUploadedOnceAYear(t *testing.T) {
	storage, taskPolicy := new(store.Memory), protocoltest.NewTask(1).Policy
	taskPolicy.ProfileYears, taskPolicy.MaxRound = 2, 1<<30
	// Each upload has its own task, so that only the spent rho limits it.
	uploadProfile := func(delay time.Duration) error {
		taskPolicy.Sequence++
		number, numberErr := taskPolicy.ComputeNumber(taskPolicy.GetStartTime().Add(delay), 0)
		var ledger Ledger
		_, loadErr := store.Load(storage, ledgerName, &ledger)
		if err := errors.Join(numberErr, loadErr); err != nil {
			t.Fatal(err)
		}
		charged, err := ledger.charge(protocol.NewRoundID(taskPolicy.Sequence, number), &taskPolicy, true)
		if err != nil {
			return err
		} else if charged.SpentRho > taskPolicy.ComputeBudget() || charged.LifetimeRho != ledger.LifetimeRho+taskPolicy.ComputeParticipationCost() {
			t.Errorf("a profile has raised rho from %v to %v, of %v", ledger.SpentRho, charged.SpentRho, taskPolicy.ComputeBudget())
		}
		return store.Save(storage, ledgerName, &charged)
	}
	if count := spendBudget(t, storage, &taskPolicy, 100); count != taskPolicy.MaxParticipations-2 {
		t.Errorf("training has %d uploads, expected all but 2 of %d", count, taskPolicy.MaxParticipations)
	}
	if err := uploadProfile(time.Hour); err != nil {
		t.Fatal(err)
	}
	if taskPolicy.Sequence++; spendBudget(t, storage, &taskPolicy, 100) != 0 {
		t.Error("a new task has trained with the budget of the second profile")
	}
	if err := uploadProfile(measurement.MinInterval); !errors.Is(err, errAlreadyMeasured) {
		t.Errorf("a second profile within the interval has the error %v, expected %v", err, errAlreadyMeasured)
	}
	if err := uploadProfile(measurement.MinInterval + time.Hour); err != nil {
		t.Fatal(err)
	}
	if err := uploadProfile(3 * measurement.MinInterval); err == nil {
		t.Error("a third profile is accepted under profile_years 2")
	}
	if taskPolicy.ProfileYears = 3; uploadProfile(3*measurement.MinInterval) == nil {
		t.Error("a further profile year has exceeded the budget")
	}
	taskPolicy.BudgetEpoch++
	if err := uploadProfile(2 * measurement.MinInterval); !errors.Is(err, errAlreadyMeasured) {
		t.Errorf("a profile within the interval has the error %v after a budget reset, expected %v", err, errAlreadyMeasured)
	}
	if uploadProfile(2*measurement.MinInterval+2*time.Hour) != nil {
		t.Error("a new budget epoch permits no profile")
	}
}

func TestTaskWithoutProfileYearsPermitsNoProfile(t *testing.T) {
	taskPolicy := protocoltest.NewTask(1).Policy
	if _, err := new(Ledger).charge(protocol.NewRoundID(1, 1), &taskPolicy, true); err == nil {
		t.Error("the ledger has charged a measurement round")
	}
}
