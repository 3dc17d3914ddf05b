package control

import (
	"fmt"
	"strings"
	"time"
)

// LeaseStatus describes the lease of the published task.
type LeaseStatus struct {
	Expiry time.Time `json:"expiry"`
	// DisallowedAddresses are the public addresses of replicas that the lease does not list.
	DisallowedAddresses []string `json:"disallowed_addresses,omitempty"`
}

// What an operator does about a task that permits no round.
const (
	Version1Remedy = "sign one with `blindcohort authority task POLICY_FILE --add-address ADDRESSES`, naming every replica's " +
		"public_address, and publish it with `blindcohort operator task`; the models and the budgets carry over"
	ExpiryRemedy = "run `blindcohort authority lease`, then `blindcohort operator task`"
)

// FormatAddressRemedy returns the commands that let meters dial addresses.
func FormatAddressRemedy(addresses []string) string {
	return fmt.Sprintf("run `blindcohort authority lease --add-address %s`, then `blindcohort operator task`", strings.Join(addresses, ","))
}
