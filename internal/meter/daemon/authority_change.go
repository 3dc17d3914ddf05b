package daemon

import (
	"fmt"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// AuthorityFiles are the paths of what a new authority has issued.
type AuthorityFiles struct{ TrustPath, CredentialsPath, TaskPath string }

// ChangeAuthority is [meter.ChangeAuthority] for a state directory, whose credential it also replaces.
func ChangeAuthority(stateDirectory string, files AuthorityFiles) (isChanged bool, err error) {
	trust, err := identity.LoadTrust(files.TrustPath)
	if err != nil {
		return false, err
	}
	task, err := policy.LoadTask(files.TaskPath, trust.GetKey())
	if err != nil {
		return false, err
	}
	lock, err := vfs.OS.Lock(stateDirectory)
	if err != nil {
		return false, fmt.Errorf("open the state directory, whose meter must be stopped: %w", err)
	}
	defer lock.Close()
	storage, err := openState(store.Directory(stateDirectory))
	if err != nil {
		return false, err
	}
	_, credential, err := readIdentity(&Options{StateDirectory: stateDirectory, CredentialsPath: files.CredentialsPath}, trust.GetKey())
	if err != nil {
		return false, err
	}
	if isChanged, err = meter.ChangeAuthority(storage, trust.GetKey(), &credential, task); err != nil {
		return false, err
	}
	return isChanged, store.Save(storage, credentialName, &credential)
}
