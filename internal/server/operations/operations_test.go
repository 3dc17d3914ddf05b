package operations

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/overview"
)

const (
	alertsDirectory = "../../../deploy/prometheus"
	// markupReason stands for text that another party can influence.
	markupReason = `<img src="/injected">`
)

// fixture is an operations listener on the coordinator's leader, with a status that tests replace.
type fixture struct {
	*httptest.Server
	replica atomic.Pointer[control.ReplicaStatus]
	status  atomic.Pointer[control.Status] // nil: no leader
	// isPaused leaves requests unanswered, as a stopped process does.
	isPaused atomic.Bool
}

func newFixture(t *testing.T) *fixture {
	f := new(fixture)
	f.replica.Store(&control.ReplicaStatus{
		Group: control.CoordinatorGroup, ID: 1, IsLeader: true, IsServing: true,
		Members: []replica.Member{{ID: 1, PeerAddress: "a.invalid:7401"}, {ID: 2, PeerAddress: "b.invalid:7401"}},
	})
	f.status.Store(newStatus(t))
	handler := NewHandler(&Source{
		GetReplicaStatus: f.replica.Load,
		Refusals:         NewRefusalCounter(),
		FetchReport: func(context.Context) (*overview.Report, error) {
			if status := f.status.Load(); status != nil {
				return overview.NewReport(status)
			}
			return nil, errors.New("connection refused")
		},
	})
	f.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if f.isPaused.Load() {
			<-request.Context().Done()
			return
		}
		handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(func() { f.Close() })
	return f
}

// newStatus returns a cluster in the upload phase of its fourth round, with one replica down.
func newStatus(t *testing.T) *control.Status {
	training, err := models.NewRecipe(2, 8, 1000)
	if err != nil {
		t.Fatal(err)
	}
	taskPolicy, err := policy.Plan(policy.Request{
		MinRosterSize: 1000, MaxRosterSize: 2000, EligibleFraction: 1, Recipe: training, Sequence: 1, ReceiptKey: [32]byte{1},
	})
	if err != nil {
		t.Fatal(err)
	}
	newMember := func(id uint64, failure string) control.MemberStatus {
		return control.MemberStatus{ReplicaStatus: control.ReplicaStatus{Group: "shard-0", ID: id, IsServing: failure == ""}, Error: failure}
	}
	released := control.SlotSummary{Released: true, Size: 812.4, Loss: 0.41}
	return &control.Status{
		Round: protocol.NewRoundID(1, 4), Phase: "upload", PhaseSeconds: 12, WaitingFor: "meters to upload (300 of at least 840)",
		Step: 3, RemainingRoundCount: control.Unlimited, Policy: &taskPolicy, Lease: &control.LeaseStatus{Expiry: time.Now()},
		Time: time.Now(), Draws: &control.DrawStatus{RemainingCount: 20},
		RosterCount: 1200, ReceiptCount: 300, Spending: control.Spending{UploadRoundCount: 2},
		Weather: &control.WeatherStatus{FirstDate: time.Unix(0, 0).UTC(), LastDate: time.Unix(9*86400, 0).UTC(), DayCount: 8, MissingDayCount: 2},
		Groups: []control.GroupStatus{{Name: "shard-0", IsAvailable: true, Replicas: []control.MemberStatus{
			newMember(1, ""), newMember(2, ""), newMember(3, "connection refused"),
		}}},
		History: []control.RoundSummary{
			{Round: protocol.NewRoundID(1, 1), Step: 1, Outcome: control.Published, RosterCount: 1100, Slots: []control.SlotSummary{released, released}},
			{Round: protocol.NewRoundID(1, 2), Step: 2, OpeningUnixNano: 1e18, Outcome: control.Abandoned, Reason: markupReason, Slots: make([]control.SlotSummary, 2)},
			{Round: protocol.NewRoundID(1, 3), Step: 2, Outcome: control.Published, RosterCount: 1100, Slots: []control.SlotSummary{released, {}}},
		},
	}
}

// send makes one request; an empty host selects the listener's address.
func (f *fixture) send(t *testing.T, method, host, path string) (code int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, f.URL+path, nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Host = host
	response, err := f.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, string(content)
}

func (f *fixture) expectPage(t *testing.T, path string, expectedCode int, expectedTexts ...string) string {
	t.Helper()
	code, body := f.send(t, http.MethodGet, "", path)
	if code != expectedCode {
		t.Fatalf("%s has status %d, expected %d: %s", path, code, expectedCode, body)
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(body, expected) {
			t.Errorf("%s lacks %q", path, expected)
		}
	}
	return body
}

func TestReadinessFollowsReplica(t *testing.T) {
	f := newFixture(t)
	f.expectPage(t, "/readyz", http.StatusOK)
	f.replica.Store(&control.ReplicaStatus{Reason: "catching up"})
	f.expectPage(t, "/readyz", http.StatusServiceUnavailable, "catching up")
	f.expectPage(t, "/healthz", http.StatusOK)
}

func TestListenerIsReadOnlyAndChecksHost(t *testing.T) {
	f := newFixture(t)
	for _, path := range []string{"/", "/metrics", "/healthz"} {
		for host, expected := range map[string]int{
			"localhost:8401": http.StatusOK, "LOCALHOST": http.StatusOK, "[::1]:8401": http.StatusOK, "127.0.0.1": http.StatusOK,
			"rebound.invalid:8401": http.StatusForbidden, "localhost.invalid": http.StatusForbidden, "127.0.0.1.invalid": http.StatusForbidden,
		} {
			if code, _ := f.send(t, http.MethodGet, host, path); code != expected {
				t.Errorf("%s with Host %q has status %d, expected %d", path, host, code, expected)
			}
		}
		if code, _ := f.send(t, http.MethodPost, "", path); code != http.StatusMethodNotAllowed {
			t.Errorf("POST %s has status %d, expected %d", path, code, http.StatusMethodNotAllowed)
		}
	}
}

func TestOnlyLeaderExportsClusterMetrics(t *testing.T) {
	f := newFixture(t)
	body := f.expectPage(t, "/metrics", http.StatusOK,
		`blindcohort_training_state{state="running"} 1`, `blindcohort_round_phase{phase="upload"} 1`, "blindcohort_round_phase_age_seconds 12",
		`blindcohort_round_responses{kind="receipts"} 300`, `blindcohort_round_responses_required{kind="receipts"} 840`,
		`blindcohort_member_serving{group="shard-0",replica="3"} 0`, `blindcohort_member_degraded{group="shard-0",replica="3"} 0`,
		`blindcohort_slot_noised_size{slot="0"} 812.4`, `blindcohort_slot_released{slot="1"} 0`)
	if strings.Contains(body, `blindcohort_slot_noised_size{slot="1"}`) {
		t.Error("a refused slot has a size")
	}
	f.replica.Store(&control.ReplicaStatus{Group: control.CoordinatorGroup, ID: 1, IsServing: true})
	body = f.expectPage(t, "/metrics", http.StatusOK, `blindcohort_replica_leader{group="coordinator",replica="1"} 0`)
	if strings.Contains(body, "blindcohort_training_state") {
		t.Error("a follower exports the cluster's metrics")
	}
}

func TestLostStateAndRemediesAreShown(t *testing.T) {
	f, status := newFixture(t), newStatus(t)
	f.expectPage(t, "/metrics", http.StatusOK, `blindcohort_state_losses_total{group="shard-0"} 0`)
	status.StateLosses = []control.LossRecord{{Group: "shard-0", Reason: "it lacks 3 receipted updates", Round: protocol.NewRoundID(1, 2), IsRoundRefused: true, UnixNano: 5e9}}
	waiting := &status.Groups[0].Replicas[1]
	waiting.IsServing, waiting.AwaitedIDs, waiting.Members = false, []uint64{3}, []replica.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	f.status.Store(status)
	f.expectPage(t, "/metrics", http.StatusOK, `blindcohort_state_losses_total{group="shard-0"} 1`, `blindcohort_state_loss_timestamp_seconds{group="shard-0"} 5`)
	f.expectPage(t, "/", http.StatusOK, "shard-0, in step 2 of task 1 (opened 2001-09-09 01:46:40 UTC), which the loss ended: it lacks 3 receipted updates", "Replica 2 of shard-0 has rebooted")
}

func TestWeatherAndTheWholeBudgetAreShown(t *testing.T) {
	f, status := newFixture(t), newStatus(t)
	status.Spending.EarlierRho = status.Policy.ComputeBudget() - status.Policy.ComputeParticipationCost()
	f.status.Store(status)
	metrics := f.expectPage(t, "/metrics", http.StatusOK,
		"blindcohort_weather_coverage 8\n", "blindcohort_weather_end_timestamp_seconds 864000\n", "blindcohort_privacy_uploads_remaining_min 0\n")
	if !regexp.MustCompile(`privacy_epsilon_spent_max (4|3\.99)`).MatchString(metrics) {
		t.Error("privacy_epsilon_spent_max is not the whole budget of 4")
	}
	f.expectPage(t, "/", http.StatusOK, "8 days (1970-01-01 to 1970-01-10, with 2 missing)", "epsilon 4.00 of 4, earlier tasks of this budget included, and has 0 of")
}

func readText(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestAlertsNameExportedMetricsAndAreDocumented(t *testing.T) {
	metrics := newFixture(t).expectPage(t, "/metrics", http.StatusOK)
	rules, manual := readText(t, alertsDirectory+"/alerts.yml"), readText(t, "../../../docs/monitoring.md")
	selectors := regexp.MustCompile(`(blindcohort_\w+)(\{[^}]*\})?`).FindAllStringSubmatch(rules, -1)
	if len(selectors) == 0 {
		t.Fatal("the rules name no metric")
	}
	for _, selector := range selectors {
		if !strings.Contains(metrics, "# TYPE "+selector[1]+" ") {
			t.Errorf("%s is not exported", selector[1])
		}
		for _, label := range regexp.MustCompile(`\w+!?="[^"]*"`).FindAllString(selector[2], -1) {
			if !regexp.MustCompile(selector[1] + `\{.*` + strings.Replace(label, "!", "", 1)).MatchString(metrics) {
				t.Errorf("%s has no series with the label of %s", selector[1], label)
			}
		}
	}
	for _, alert := range regexp.MustCompile(`alert: Blindcohort(\w+)`).FindAllStringSubmatch(rules, -1) {
		if !strings.Contains(manual, "`"+alert[1]+"`") {
			t.Errorf("docs/monitoring.md has no remedy for alert %s", alert[1])
		}
	}
}

// A revoked or foreign meter sends no request that gets status 403, so the alert is not harmless.
func TestUnauthorizedRequestsRemedyNamesAModifiedClient(t *testing.T) {
	row := regexp.MustCompile("(?m)^\\| `UnauthorizedRequests` .*").FindString(readText(t, "../../../docs/monitoring.md"))
	if !strings.Contains(row, "modified client") || strings.Contains(row, "Revoked meters") {
		t.Errorf("the remedy is %q, expected a modified client as the cause", row)
	}
}

func TestPromtoolAcceptsRulesAndMetrics(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	metrics := newFixture(t).expectPage(t, "/metrics", http.StatusOK)
	for _, arguments := range []string{"check metrics", "check config prometheus.yml", "test rules alerts_test.yml"} {
		command := exec.CommandContext(t.Context(), "promtool", strings.Fields(arguments)...)
		command.Dir, command.Stdin = alertsDirectory, strings.NewReader(metrics)
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", arguments, err, output)
		}
	}
}

func TestDashboardRendersWithoutTask(t *testing.T) {
	f := newFixture(t)
	f.status.Store(&control.Status{Phase: "idle", WaitingFor: "a task"})
	f.expectPage(t, "/", http.StatusOK, "No task yet", "badge setup")
	f.expectPage(t, "/metrics", http.StatusOK, `blindcohort_training_state{state="setup"} 1`)
}

func TestBadgeAndTitleShowAnOutageWhileTrainingIsAtRest(t *testing.T) {
	f := newFixture(t)
	for _, step := range []uint32{3, 1001} {
		status := newStatus(t)
		status.Phase, status.Step, status.RemainingRoundCount = "idle", step, 0
		status.Groups = append(status.Groups, control.GroupStatus{Name: "shard-1"})
		f.status.Store(status)
		f.expectPage(t, "/", http.StatusOK, "<title>outage · ", `class="badge outage">outage<`)
	}
}
