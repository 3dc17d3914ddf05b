package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/synthetic"
)

func mustParse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func assertEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s = %+v, expected %+v", name, actual, expected)
	}
}

func TestDefaults(t *testing.T) {
	s := mustParse(t, "\uFEFFonline_count = [500, 700]\r\nround_count = 2\r\nslot_count = 2\r\n")
	assertEqual(t, "EnrolledCount", s.EnrolledCount, 700)
	assertEqual(t, "Assignment", s.Assignment, AssignmentLearned)
	assertEqual(t, "Policy", s.Policy, Policy{Epsilon: 4, Delta: 1e-7, MaxParticipations: 2, MinUploadFraction: 0.7})
	assertEqual(t, "Links", s.Links, []Link{{Technology: "unlimited", Share: 1, CPUSlowdown: 1}})
	assertEqual(t, "group count", len(s.Groups), 2)
	assertEqual(t, "Churn", s.Churn, Churn{})
	assertEqual(t, "Pass", s.Pass, Pass{Delta: 1e-7})
	assertEqual(t, "UploadWindow", s.UploadWindow.GetValue(2), 0)

	s = mustParse(t, "enrolled_count = 900\nround_count = 50")
	assertEqual(t, "OnlineCount", s.OnlineCount.GetValue(50), 900)
	assertEqual(t, "MaxParticipations", s.Policy.MaxParticipations, 32)
}

func TestValues(t *testing.T) {
	s := mustParse(t, `
enrolled_count = 1000
round_count = 2
upload_window_s = [1, 2.5]
groups = [{ profile = "heat_pump", share = 1, id_range = [0, 1000] }]
drift = { fraction = 0.5, from_profile = "heat_pump", to_profile = "night_shift" }
pass.min_gap_closure = 0

[[links]]
uplink_kbit_s = 20
rtt_ms = 0.5
min_receipt_fraction = [1, 0.5]

[[faults]]
round = 2
phase = "close"
action = "partition"
target = "replica:2"
one_way = true
delay_s = 0.25
duration_s = 0

[[faults]]
round = 1
phase = "decrypt"
progress = 1
action = "committee_loss"
remaining = "quorum_minus_one"
`)
	assertEqual(t, "UploadWindow", s.UploadWindow, PerRound[time.Duration]{time.Second, 2500 * time.Millisecond})
	assertEqual(t, "Groups", s.Groups, []Group{
		{Profile: synthetic.HeatPump, Share: 1, IDRange: IDRange{0, 1000}},
		{Profile: synthetic.NightShift, IDRange: AllIDs},
	})
	assertEqual(t, "Drifts", s.Drifts, []Drift{{0.5, synthetic.HeatPump, synthetic.NightShift, 1, 2}})
	assertEqual(t, "MinGapClosure", s.Pass.MinGapClosure, new(0.0))
	assertEqual(t, "Links", s.Links, []Link{{
		Technology: "links[0]", Share: 1, UplinkKbitPerS: 20, RTT: 500 * time.Microsecond,
		CPUSlowdown: 1, MinReceiptFraction: PerRound[float64]{1, 0.5},
	}})
	assertEqual(t, "Faults", s.Faults, []Fault{{
		Round: 2, Phase: PhaseClose, Delay: 250 * time.Millisecond, Action: ActionPartition, Peer: PeerAll, OneWay: true,
		Target: Target{Kind: TargetReplica, ReplicaIndex: 2, IDRange: AllIDs},
	}, {
		Round: 1, Phase: PhaseDecrypt, Progress: 1, Permanent: true, Action: ActionCommitteeLoss,
		Target: Target{Kind: TargetKeyHolders, QuorumMinusOne: true, IDRange: AllIDs},
	}})
	assertEqual(t, "target name", s.Faults[0].Target.String(), "replica:2")
}

func TestCountKeyHolders(t *testing.T) {
	for percent := range 101 {
		assertEqual(t, "count", Target{Fraction: float64(percent) / 100}.CountKeyHolders(100, 60), percent)
	}
	assertEqual(t, "count", Target{Fraction: 0.309}.CountKeyHolders(100, 60), 30)
	assertEqual(t, "count", Target{QuorumMinusOne: true}.CountKeyHolders(100, 60), 41)
	assertEqual(t, "count", Target{QuorumMinusOne: true}.CountKeyHolders(100, 39), 62)
}

func formatFault(keys string) string {
	return `faults = [{ round = 1, phase = "upload", ` + keys + ` }]`
}

// invalidCases follow the two lines of invalidPrefix.
var invalidCases = []struct{ text, expectedError string }{
	{`sead = 1`, `line 3: sead = 1: unknown key; the keys of this table are arrival, assignment,`},
	{`Seed = 1`, `line 3: Seed = 1: unknown key`},
	{"[churn]\n\ndropout = 0.1", `line 5: churn.dropout = 0.1: unknown key`},
	{"[network]", `line 3: network = {...}: unknown key`},
	{"groups = [\n{ profile = 'standard', share = 0.5 },\n{ profile = 'heat_pump', shar = 0.5 }]", `line 5: groups[1].shar = 0.5: unknown key`},
	{"[[bursts]]\nround = 1\n[[bursts]]\nround = 3", `line 6: bursts[1].round = 3: expected an integer from 1 to 2`},
	{"[[bursts]]\nround = 1\n[[bursts]]\nat_s = 3", `line 5: bursts[1].round: required key is missing`},
	{"hot_ranges = [\n\n{ online_weight = 2 }]", `line 5: hot_ranges[0].id_range: required key is missing`},
	{`seed = `, `line 3, column`},
	{`round_count = 3`, `round_count is already defined`},
	{`slot_count = 2.0`, `slot_count = 2: expected an integer`},
	{`name = 5`, `name = 5: expected a string`},
	{`churn = 5`, `churn = 5: expected a table`},
	{`faults = [1]`, `faults = [1]: expected an array of tables`},
	{`churn.dropout_fraction = nan`, `churn.dropout_fraction = NaN: expected a number from 0 to 1`},
	{`pass.max_total_s = inf`, `pass.max_total_s = +Inf: expected a number`},
	{`policy.delta = 0`, `policy.delta = 0: expected a number above 0 and below 1`},
	{`policy.min_upload_fraction = 0`, `policy.min_upload_fraction = 0: expected a number above 0`},
	{`assignment = "random"`, `assignment = "random": expected one of learned, fixed`},
	{`online_count = [1, 2, 3]`, `online_count = [1, 2, 3]: expected an integer from 1 to 10000000, or an array of round_count = 2`},
	{`online_count = 1001`, `1001 exceeds the 1000 meters enrolled in round 1`},
	{`churn.leave_count = 1`, `1000 exceeds the 999 meters enrolled in round 2`},
	{`cores_per_server = 8`, `cores_per_server = 8: applies only with deployment = "cluster"`},
	{"deployment = 'cluster'\nmax_server_count = 3\nreplica_count = 5", `replica_count = 5: exceeds max_server_count = 3`},
	{`groups = [{ profile = "standard", share = 0.9 }]`, `the sum of share is 0.9; expected 1`},
	{`groups = [{ profile = "sauna", share = 1 }]`, `groups[0].profile = "sauna": expected one of standard, heat_pump,`},
	{`groups = [{ profile = "standard", share = 0.5 }, { profile = "standard", share = 0.5 }]`, `groups[0] has the same profile`},
	{`groups = [{ profile = "standard", share = 1, id_range = [0, 999] }]`, `too small for the 1000 members`},
	{`groups = [{ profile = "standard", share = 1, online_count = [1000, 10] }]`, `sum to 10 in round 2`},
	{"assignment = 'fixed'\nslot_count = 1\ndrift = { fraction = 1, from_profile = 'standard', to_profile = 'heat_pump' }", `slot_count = 1: assignment = "fixed" requires a slot for each of the 2 groups`},
	{"slot_count = 1\ndrift = { fraction = 1, from_profile = 'heat_pump', to_profile = 'standard' }", `no group has this profile`},
	{`drift = { fraction = 1, from_profile = "standard", to_profile = "standard" }`, `equals from_profile`},
	{`drift = { fraction = 1, from_profile = "standard", to_profile = "heat_pump", round_range = [2, 1] }`, `drift.round_range = [2, 1]: expected [first, last]`},
	{`hot_ranges = [{ id_range = [5, 5] }]`, `id_range = [5, 5]: expected [start, end]`},
	{`hot_ranges = [{ id_range = [5, 1001] }]`, `id_range = [5, 1001]: expected [start, end]`},
	{`links = [{ segment_kbit_s = 5 }]`, `links[0].meters_per_segment: required key is missing`},
	{`links = [{ share = 0.5 }, { share = 0.6 }]`, `the sum of share is 1.1`},
	{`arrival = { distribution = "pareto", median_s = 1, shape = 0 }`, `arrival.shape = 0: expected a number above 0`},
	{`data.interval_minutes = 7`, `expected a divisor of 60`},
	{`data = { empty_fraction = 0.6, outlier_fraction = 0.6 }`, `the sum with empty_fraction = 0.6 exceeds 1`},
	{`policy.stolen_key_bound = -1`, `policy.stolen_key_bound = -1: expected an integer from 0`},
	{`dishonest = [{ count = 1 }]`, `dishonest[0].behavior: required key is missing`},
	{`dishonest = [{ behavior = "rude" }]`, `dishonest[0].behavior = "rude": expected one of garbage, bit_flip,`},
	{`dishonest = [{ behavior = "garbage", factor = 2 }]`, `factor = 2: applies only with behavior = "scaled_update" or`},
	{`dishonest = [{ behavior = "scaled_update" }]`, `dishonest[0].factor: required key is missing`},
	{`dishonest = [{ behavior = "inflated_count", factor = 0 }]`, `factor = 0: expected a number other than 0`},
	{`dishonest = [{ behavior = "bad_deal", count = 20 }]`, `a committee tolerates 19 dishonest key holders`},
	{`dishonest = [{ behavior = "garbage" }, { behavior = "at_bound", count = 1000 }]`, `dishonest[1].count = 1000: 1001 dishonest meters exceed the 1000 online`},
	{formatFault(`action = "kill"`), `faults[0].target: required key is missing`},
	{formatFault(`action = "kill", target = "replica:N"`), `target = "replica:N": expected one of server:leader,`},
	{formatFault(`action = "kill", target = "replica:3"`) + "\nreplica_count = 3", `expected a replica index from 0 (the leader) to 2`},
	{formatFault(`action = "kill", target = "server:all", fraction = 0.5`), `fraction = 0.5: applies only with target =`},
	{formatFault(`action = "kill", target = "server:all", one_way = true`), `one_way = true: applies only with action = "partition"`},
	{formatFault(`action = "cut_link", target = "server:all", peer = "server:leader"`), `target = "server:all": action = "cut_link" requires one server`},
	{formatFault(`action = "cut_link", target = "server:leader", peer = "meters"`), `peer = "meters": action = "cut_link" requires one server`},
	{formatFault(`action = "cut_link", target = "server:leader"`), `faults[0].peer: required key is missing`},
	{formatFault(`action = "kill", target = "leader:shard"`), `target = "leader:shard": expected one of`},
	{formatFault(`action = "kill", target = "member:shard-0"`), `target = "member:shard-0": expected one of`},
	{formatFault(`action = "committee_loss", target = "meters"`), `requires "key_holders"`},
	{formatFault(`action = "committee_loss", fraction = 0.5, remaining = "quorum_minus_one"`), `cannot be combined with fraction`},
	{formatFault(`action = "slow_link", target = "server:all"`), `rate_kbit_s: required key is missing`},
	{formatFault(`action = "slow_link", target = "meters", rate_kbit_s = 10`), `action = "slow_link" requires a server`},
	{formatFault(`action = "slow_disk", target = "server:all"`), `latency_ms: required key is missing`},
	{formatFault(`action = "stale_disk", target = "server:leader", snapshot_round = 2`), `snapshot_round = 2: expected an integer from 1 to 1`},
}

const invalidPrefix = "enrolled_count = 1000\nround_count = 2\n"

func TestInvalidScenarios(t *testing.T) {
	for _, c := range invalidCases {
		_, err := Parse([]byte(invalidPrefix + c.text))
		if err == nil || !strings.Contains(err.Error(), c.expectedError) {
			t.Errorf("%s\nerror:    %v\nexpected: %s", c.text, err, c.expectedError)
		}
	}
}

func TestLoadErrors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scenario.toml")
	if _, err := Load(path); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("missing file: error = %v", err)
	}
	for _, c := range []struct{ text, expectedError string }{
		{"", "enrolled_count: required key is missing"},
		{strings.Repeat("#", maxFileSize+1), "file size exceeds"},
		{"seed = " + strings.Repeat("[", maxFileSize/2), "line 1"},
		{"online_count = 10_000_000\nround_count = 21", "exceeds the limit of 200000000"},
	} {
		if err := os.WriteFile(path, []byte(c.text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), path) || !strings.Contains(err.Error(), c.expectedError) {
			t.Errorf("error = %v, expected the path and %q", err, c.expectedError)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, c := range invalidCases {
		f.Add([]byte(invalidPrefix + c.text))
	}
	for _, data := range readExamples(f) {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if err == nil && (len(s.Groups) == 0 || len(s.Links) == 0 || s.OnlineCount.GetValue(s.RoundCount) > s.CountMeters()) {
			t.Errorf("accepted an inconsistent scenario: %+v", s)
		}
	})
}
