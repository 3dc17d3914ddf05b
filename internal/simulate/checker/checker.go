// Package checker verifies the product's promises against recorded histories. Call [Check].
//
// It is written from the documents and shares no verdict with the system under test: it uses the
// product's encodings, signatures and Merkle tree, takes the clip norm from the lattice parameters, and
// restates every threshold and formula. Each check counts its evidence, so that it cannot pass vacuously.
package checker

import "fmt"

// The documented thresholds, restated so that a change to the product's constants is a violation.
const (
	minGroupSize       = 200
	gateMarginSigmas   = 7.1
	countMarginSigmas  = 8.5
	minNoiseSigma      = 6.4
	endorsementQuorum  = 60
	confirmationQuorum = 20
	decryptionQuorum   = 39
	attestationQuorum  = 18
)

// check verifies one promise on one run.
type check struct {
	name         string
	evidenceUnit string
	verify       func(*run, *Finding) error // the error is a failure to read the history
}

var checks = []check{
	{"totals", "released totals", forEachRound(requireAllReceipts(checkTotals))},
	{"receipts", "receipts received", forEachRound(checkReceipts)},
	{"inclusion", "receipts in attested ranges", forEachRound(requireAllReceipts(checkInclusion))},
	{"thin-slots", "slots under 200 contributors at the gate", forEachRound(requireAllReceipts(checkThinSlots))},
	{"gate", "slot decisions", forEachRound(requireAllReceipts(checkGate))},
	{"one-set", "decryption messages", forEachRound(checkContributorSet)},
	{"disks", "bytes searched", diskSurface.searchSecrets},
	{"logs", "bytes searched", logSurface.searchSecrets},
	{"metrics", "bytes searched", metricSurface.searchSecrets},
	{"traffic", "bytes searched", trafficSurface.searchSecrets},
	{"requests", "requests parsed", checkRequests},
	{"independence", "pairs of meters in different groups", checkIndependence},
	{"versions", "version changes", checkVersions},
	{"quorum", "results", forEachRound(checkQuorum)},
	{"outage", "committee outages", forEachRound(checkOutages)},
	{"completion", "rounds", forEachRound(checkCompletion)},
	{"budget", "encryptions", checkBudgets},
	{"noise", "noise samples", forEachRound(checkNoise)},
}

func forEachRound(verify func(*round, *Finding)) func(*run, *Finding) error {
	return func(r *run, finding *Finding) error {
		for _, current := range r.rounds {
			finding.location = fmt.Sprintf("%s: round %v", r.directory, current.id)
			verify(current, finding)
		}
		return nil
	}
}

// ListCheckNames returns the names of all checks, in the order of a report.
func ListCheckNames() []string {
	names := make([]string, len(checks))
	for index, c := range checks {
		names[index] = c.name
	}
	return names
}

// Check runs every check on the histories in directories: either one directory per run, or the
// directories that the machines of one run wrote. An error means that a history is unreadable or
// incomplete; violations are in the report.
func Check(directories []string) (*Report, error) {
	runParts, err := groupParts(directories)
	if err != nil {
		return nil, err
	}
	report := newReport()
	for _, parts := range runParts {
		r, err := loadRun(parts)
		if err != nil {
			return nil, err
		}
		report.addRun(r)
		for index, c := range checks {
			finding := &report.Findings[index]
			finding.location = r.directory
			if err := c.verify(r, finding); err != nil {
				return nil, fmt.Errorf("check %s: %w", c.name, err)
			}
		}
	}
	return report, nil
}
