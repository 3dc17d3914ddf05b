package control

import (
	"fmt"
	"strings"
	"time"
)

// LeaseStatus describes the lease of the published task. That of a version 1 task allows no address,
// and expired at Unix time 0.
type LeaseStatus struct {
	Expiry time.Time `json:"expiry"`
	// DisallowedAddresses are the public addresses of replicas that the lease does not list.
	DisallowedAddresses []string `json:"disallowed_addresses,omitempty"`
}

// ExpiryRemedy names the commands that extend a task. The default --days is too long for a pilot.
const ExpiryRemedy = "run `blindcohort authority lease` (for a pilot, only if it must run longer, and with a short --days), then `blindcohort operator task`"

// LostModelsRemedy names the command that publishes a new task on a cluster that has lost its models.
const LostModelsRemedy = "the cluster has lost its models, so publish the new task with `blindcohort operator task --restore`, " +
	"or pass --discard-models instead to start from untrained models"

// FormatNewTaskRemedy returns the commands that replace an obsolete task, given the public addresses
// that its lease lacks.
func FormatNewTaskRemedy(addresses []string) string {
	command := "blindcohort authority task POLICY_FILE"
	if len(addresses) > 0 {
		command += " --add-address " + strings.Join(addresses, ",")
	}
	return fmt.Sprintf("run `%s`, then `blindcohort operator task`; the models and the budgets carry over", command)
}

// FormatAddressRemedy returns the commands that let meters dial addresses.
func FormatAddressRemedy(addresses []string) string {
	return fmt.Sprintf("run `blindcohort authority lease --add-address %s`, then `blindcohort operator task`", strings.Join(addresses, ","))
}
