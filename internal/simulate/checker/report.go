package checker

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"blindcohort/internal/protocol/control"
)

const maxExampleCount = 5

// Finding is the result of one check over all runs.
type Finding struct {
	Name           string
	EvidenceCount  int64
	EvidenceUnit   string
	ViolationCount int
	Examples       []string // the first violations
	// UncheckedRounds names the rounds whose receipts were lost with a majority of a group's disks, or withheld until the round's end.
	UncheckedRounds []string

	location string // prefix of the next violation
}

func (f *Finding) addViolation(format string, arguments ...any) {
	if f.ViolationCount++; len(f.Examples) < maxExampleCount {
		f.Examples = append(f.Examples, f.location+": "+fmt.Sprintf(format, arguments...))
	}
}

func (f *Finding) addEvidence(count int) { f.EvidenceCount += int64(count) }

// Report is the result of [Check].
type Report struct {
	RunCount, RoundCount, SessionCount, FaultCount int

	OutcomeCounts map[control.Outcome]int
	Findings      []Finding
}

func newReport() *Report {
	report := &Report{OutcomeCounts: map[control.Outcome]int{}}
	for _, c := range checks {
		report.Findings = append(report.Findings, Finding{Name: c.name, EvidenceUnit: c.evidenceUnit})
	}
	return report
}

func (r *Report) addRun(added *run) {
	r.RunCount++
	r.RoundCount += len(added.rounds)
	r.FaultCount += len(added.faults)
	for _, current := range added.rounds {
		r.SessionCount += len(current.sessions)
		if current.result != nil {
			r.OutcomeCounts[current.result.Summary.Outcome]++
		}
	}
}

// Err returns an error if a check has a violation, or has no evidence and is not in optionalNames.
func (r *Report) Err(optionalNames []string) error {
	var violated, unchecked []string
	for _, finding := range r.Findings {
		if finding.ViolationCount > 0 {
			violated = append(violated, finding.Name)
		} else if finding.EvidenceCount == 0 && !slices.Contains(optionalNames, finding.Name) {
			unchecked = append(unchecked, finding.Name)
		}
	}
	var errs []error
	if len(violated) > 0 {
		errs = append(errs, fmt.Errorf("violations in: %s", strings.Join(violated, ",")))
	}
	if len(unchecked) > 0 {
		errs = append(errs, fmt.Errorf("no evidence for: %s", strings.Join(unchecked, ",")))
	}
	return errors.Join(errs...)
}

// Print writes one line per check, and then the first violations of each.
func (r *Report) Print(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "runs: %d, rounds: %d (%d published, %d refused, %d abandoned), meter sessions: %d, faults: %d\n\n",
		r.RunCount, r.RoundCount, r.OutcomeCounts[control.Published], r.OutcomeCounts[control.Refused],
		r.OutcomeCounts[control.Abandoned], r.SessionCount, r.FaultCount)
	fmt.Fprintln(table, "CHECK\tRESULT\tEVIDENCE")
	for _, finding := range r.Findings {
		result := "ok"
		if finding.ViolationCount > 0 {
			result = fmt.Sprintf("VIOLATED (%d)", finding.ViolationCount)
		} else if finding.EvidenceCount == 0 {
			result = "no evidence"
		}
		fmt.Fprintf(table, "%s\t%s\t%d %s\n", finding.Name, result, finding.EvidenceCount, finding.EvidenceUnit)
	}
	for _, finding := range r.Findings {
		for _, example := range finding.Examples {
			fmt.Fprintf(table, "violation of %s: %s\n", finding.Name, example)
		}
		for _, location := range finding.UncheckedRounds {
			fmt.Fprintf(table, "no evidence for %s: %s: its receipts were lost with a majority of the disks, or were never issued\n", finding.Name, location)
		}
	}
	return table.Flush()
}
