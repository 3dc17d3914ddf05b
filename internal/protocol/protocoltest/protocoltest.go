// Package protocoltest provides a small task for tests that need no authority.
package protocoltest

import (
	"math"
	"sync"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// RosterSize is the smallest roster that the task permits.
const RosterSize = 600

var planPolicy = sync.OnceValue(func() policy.Policy {
	model := recipe.Model{Name: "forecaster-8x67", WeightCount: 1048, Parameters: `{"hidden_count":8,"context_count":67,"local_rate":0.1}`}
	training, err := recipe.New(model, 2, 50)
	if err != nil {
		panic(err)
	}
	planned, err := policy.Plan(policy.Request{
		MinRosterSize:     RosterSize,
		MaxRosterSize:     2 * RosterSize,
		EligibleFraction:  1,
		Recipe:            training,
		ReceiptKey:        identity.NewSigner([32]byte{1}).GetPublicKey(),
		Sequence:          1,
		MaxParticipations: 8,
		Seed:              [32]byte{1},
	})
	if err != nil {
		panic(err)
	}
	return planned
})

// NewTask returns an unsigned task. All such tasks have the same encryption parameters.
func NewTask(sequence uint32) *policy.Task {
	task := &policy.Task{Policy: planPolicy(), Lease: policy.Lease{ExpiryUnix: math.MaxUint32}}
	task.Policy.Sequence = sequence
	return task
}
