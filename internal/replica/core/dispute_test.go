package core

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

// newStartingReport returns the report of a rebooted voter in a group of three. Its committed entries are those from origin to end.
func newStartingReport(origin Origin, end Position) *Report {
	return &Report{
		Term: end.Term, Last: end, lineage: Lineage{Origins: []Origin{origin}, End: end},
		Membership: Membership{Version: 1, Members: []Member{{ID: 1}, {ID: 2}, {ID: 3}}},
	}
}

// disputeTest changes the reports of a disputed group, by member ID, so that one condition of the dispute is false.
type disputeTest func(reports map[uint64]*Report)

// runDisputeTests requires expectedReason for the result of newReports, and no dispute after each of tests.
func runDisputeTests(t *testing.T, newReports func() map[uint64]*Report, expectedReason string, tests map[string]disputeTest) {
	t.Helper()
	findDispute := func(reports map[uint64]*Report) error {
		return findDisputedLog(slices.Sorted(maps.Keys(reports)), reports)
	}
	if err := findDispute(newReports()); err == nil || !strings.Contains(err.Error(), expectedReason) {
		t.Fatalf("error = %v, expected %q", err, expectedReason)
	}
	for name, change := range tests {
		reports := newReports()
		change(reports)
		if err := findDispute(reports); err != nil {
			t.Errorf("%s: error = %v, expected nil", name, err)
		}
	}
}

func TestDisjointLogIsDisputedOnlyWithoutAnExplanation(t *testing.T) {
	shortOrigin := Origin{Position{3, 2}, 71}
	newReports := func() map[uint64]*Report {
		return map[uint64]*Report{
			1: newStartingReport(Origin{Position{5, 20}, 72}, Position{5, 25}),
			2: newStartingReport(shortOrigin, Position{3, 10}),
			3: newStartingReport(shortOrigin, Position{3, 10}),
		}
	}
	runDisputeTests(t, newReports, "member 1 cannot be compared with the logs of members [2 3]", map[string]disputeTest{
		"member 1 has committed since the other reports were sent": func(reports map[uint64]*Report) { reports[1].HasPosition = true },
		"member 1 is a learner": func(reports map[uint64]*Report) {
			reports[4] = newStartingReport(shortOrigin, Position{3, 10})
			membership := &reports[1].Membership
			membership.Members = append(membership.Members, Member{ID: 4})
			membership.Phase, membership.JoiningID, membership.LeavingID = PhaseLearner, 1, 4
		},
		"member 2 knows of its loss": func(reports map[uint64]*Report) { reports[2].HasLostState = true },
		"member 2 has stored no commit": func(reports map[uint64]*Report) {
			reports[2].lineage = Lineage{End: Position{1, BootstrapIndex}}
		},
		"member 2 has the entries without their commit index": func(reports map[uint64]*Report) {
			reports[2].Term, reports[2].Last = 5, Position{5, 25}
		},
		"member 1 continues the log of member 2": func(reports map[uint64]*Report) {
			reports[2] = newStartingReport(reports[1].lineage.Origins[0], Position{5, 22})
		},
	})
}

func TestReplacedEntryIsDisputedOnlyIfAMajorityReceivedItInItsTerm(t *testing.T) {
	commonOrigin := Origin{Position{3, 2}, 71}
	newReports := func() map[uint64]*Report {
		reports := map[uint64]*Report{1: newStartingReport(commonOrigin, Position{3, 10})}
		for index := range uint64(2) {
			reports[1].lineage.addEntry(&Entry{Position: Position{5, 11 + index}})
			reports[2+index] = newStartingReport(commonOrigin, Position{3, 10})
			reports[2+index].Last = Position{3, 11}
		}
		reports[1].Term, reports[1].Last = 5, reports[1].lineage.End
		return reports
	}
	const expectedRemedy = "otherwise start member 1 on an empty directory"
	if err := findDisputedLog([]uint64{1, 2, 3}, newReports()); err == nil || !strings.HasSuffix(err.Error(), expectedRemedy) {
		t.Errorf("error = %v, expected the default remedy %q", err, expectedRemedy)
	}
	runDisputeTests(t, newReports, "member 1 replaces an entry in the logs of members [2 3]", map[string]disputeTest{
		"member 3 lacks the entry":                   func(reports map[uint64]*Report) { reports[3].Last.Index = 10 },
		"member 3 has the entry from a later leader": func(reports map[uint64]*Report) { reports[3].Term = 4 },
		"the later term begins after the entry":      func(reports map[uint64]*Report) { reports[1].lineage.Origins[1].Index = 12 },
	})
}
