package meter

import (
	"errors"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
)

// bundlePolicyName holds the policy of the stored bundle while the stored task is a later one.
const bundlePolicyName = "bundle-policy"

// saveBundlePolicy keeps the stored bundle usable after next has replaced its task.
func (m *Meter) saveBundlePolicy(next *policy.Task) error {
	if m.view.bundle == nil || m.view.version.GetSequence() == next.Policy.Sequence {
		return nil
	}
	return store.Save(m.config.Store, bundlePolicyName, &m.view.task.Policy)
}

// LoadForecastBundle is like [Meter.GetBundle], but also returns a bundle whose task has been superseded. Of
// that task, only the policy remains.
func (m *Meter) LoadForecastBundle() (*policy.Task, *protocol.Bundle, error) {
	if task, bundle := m.GetBundle(); bundle != nil || m.view.version == 0 {
		return task, bundle, nil
	}
	var (
		task    policy.Task
		encoded encodedValue
	)
	_, policyErr := store.Load(m.config.Store, bundlePolicyName, &task.Policy)
	_, bundleErr := store.Load(m.config.Store, bundleName, &encoded)
	if err := errors.Join(policyErr, bundleErr); err != nil {
		return nil, nil, err
	}
	bundle, err := m.config.Cache.verifyBundle(&task.Policy, encoded)
	if err != nil {
		return nil, nil, err
	}
	return &task, &bundle.Bundle, nil
}
