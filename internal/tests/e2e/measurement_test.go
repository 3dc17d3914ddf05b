package e2e_test

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/clustertest"
	"blindcohort/learner"
)

// measuredRosterSize is half of the fleet. The other half is online only in the second round.
const measuredRosterSize = 400

// sharedLearner computes one update per round for all homes that have the same readings.
type sharedLearner struct {
	learner.Learner
	updates sync.Map
}

func (l *sharedLearner) ComputeUpdate(ctx context.Context, input learner.Input) (learner.Update, error) {
	compute, _ := l.updates.LoadOrStore(string(input.Measurement), sync.OnceValues(func() (learner.Update, error) {
		return l.Learner.ComputeUpdate(context.WithoutCancel(ctx), input)
	}))
	update, err := compute.(func() (learner.Update, error))()
	update.Values = slices.Clone(update.Values)
	return update, err
}

// measuredStart is the first of 60 measured days, which meters still store.
var measuredStart = time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, -70)

func formatMeasuredDay(dayIndex int) string {
	return measuredStart.AddDate(0, 0, dayIndex).Format(time.DateOnly)
}

// formatHourlyFile returns a CSV file with the same value in each hour of the days from measuredStart on.
func formatHourlyFile(column string, dayCount int, value float64) []byte {
	content := fmt.Appendf(nil, "timestamp,%s\n", column)
	for hour := range 24 * dayCount {
		content = fmt.Appendf(content, "%s,%v\n", measuredStart.Add(time.Duration(hour)*time.Hour).Format(time.DateTime), value)
	}
	return content
}

// runMeasurementRound runs `operator measure` beside the homes, and returns its output.
func (s operatorShell) runMeasurementRound(ctx context.Context, flags string, homes []*clustertest.Home) string {
	idle, err := s.WaitForStatus(ctx, func(status *control.Status) bool { return status.Phase == protocol.PhaseIdle.String() })
	s.Check(err)
	var (
		tasks      sync.WaitGroup
		output     string
		commandErr error
	)
	opening, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	tasks.Go(func() {
		defer stopWaiting()
		output, commandErr = s.execute("operator measure --timeout 5m " + flags)
	})
	if _, err := s.WaitForStatus(opening, func(status *control.Status) bool { return status.Phase == protocol.PhaseCheckIn.String() }); err == nil {
		for _, home := range homes {
			tasks.Go(func() { home.Participate(ctx) })
		}
		s.KeepUploadsOpen(ctx)
	}
	tasks.Wait()
	s.Check(commandErr)
	s.Check(control.Retry(ctx, func() error { return s.SetSchedule(ctx, clustertest.Schedule) }))
	summary := s.WaitForSummary(ctx, idle.Round)
	if s.CheckTotals(ctx, summary); summary.ReceiptCount != measuredRosterSize || !summary.IsMeasurement || summary.Slots[1].Released {
		s.t.Fatalf("the round is %+v, expected a measurement with %d receipts that refuses slot 1", summary, measuredRosterSize)
	}
	return output
}

func TestLoadProfilesReachTheOperator(t *testing.T) {
	if testing.Short() {
		t.Skip("runs two rounds")
	}
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{MeterCount: 2*measuredRosterSize + 1, EditRequest: func(request *policy.Request) {
		request.MinRosterSize, request.MaxParticipations, request.ProfileYears, request.FleetSize = measuredRosterSize, 2, 1, 2*measuredRosterSize
	}})
	ctx := s.NewContext()
	// Every home uses 0.5 kW, and 2 kW from 18:00 to 22:00.
	day := slices.Concat(slices.Repeat([]float32{0.5}, 18), []float32{2, 2, 2, 2, 0.5, 0.5})
	home := &readings.Hourly{Start: measuredStart, KWh: slices.Repeat(day, 60)}
	learners := map[learner.Learner]learner.Learner{}
	for index, h := range s.Homes {
		if index >= 5 { // so that the refused slot is far below the 5% of the homes from which `forecast` refuses
			h.Config.Learner = clustertest.ConstantLearner(0)
		}
		if learners[h.Config.Learner] == nil {
			learners[h.Config.Learner] = &sharedLearner{Learner: profiles.NewLearner(home, h.Config.Learner)}
		}
		h.Config.Learner, h.Config.TrainingTime = learners[h.Config.Learner], 5*time.Second
	}
	// The last meter checks in like one of an earlier release.
	earlier := s.Homes[2*measuredRosterSize]
	earlier.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
		request.MeasurementVersion = 0
		return send(ctx, request)
	}
	weatherPath := s.writeFile(formatHourlyFile("temperature_c", 60, 4))
	s.expectSuccess("operator weather " + weatherPath)
	s.expectFailure("groups", "run `blindcohort operator measure")
	s.expectFailure("operator measure --timeout 5m", "the published weather has 60 of the 365 days", "--day-count")
	s.expectFailure("operator measure --timeout 5m --day-count 60", "no round has trained the groups")

	s.runMeasurementRound(ctx, "--day-count 60 --round-count 1 --allow-untrained", s.Homes[:measuredRosterSize])
	for _, server := range s.Layout.ListServers() {
		s.StopServer(server)
		s.StartServer(server)
	}
	s.expectSuccess("operator measure --timeout 5m", "400 uploads (rounds: 1)")
	s.expectFailure("operator measure --timeout 5m --day-count 50", "has results with other parameters")
	// The meters restart too, and those of the first round must stay out.
	output := s.runMeasurementRound(ctx, "--round-count 4", s.Homes)
	s.expectTexts("operator measure", output, []string{"released 1 of 2 slots, from 400 uploads", "800 uploads (rounds: 2)"})
	if result := s.Homes[0].Result; result.Outcome != meter.OutcomeAlreadyMeasured {
		t.Errorf("a home of the first round has the outcome %s in the second", result.Outcome)
	}
	if earlier.Result.Outcome != meter.OutcomeMissed {
		t.Errorf("a meter that knows only the first format has the outcome %s, expected it to stay out", earlier.Result.Outcome)
	}
	s.expectSuccess("operator measure --day-count 60", "800 uploads (rounds: 2)")
	s.expectSuccess("status", "paused", "0 of 8 training steps", "with 800 uploads", "measurement")
	response, err := http.Get("http://" + s.Layout.ListServers()[0].OperationsAddress)
	s.Check(err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	s.Check(err)
	s.expectTexts("the dashboard", string(page), []string{"Demand on cold days", "Slot 0, 800 homes"})

	backupPath := filepath.Join(t.TempDir(), "models.backup")
	s.expectSuccess("operator backup " + backupPath)
	if fromCluster := s.expectSuccess("groups", formatMeasuredDay(0)+" to "+formatMeasuredDay(59)); fromCluster != s.expectSuccess("groups --backup "+backupPath) {
		t.Errorf("the backup has other groups than the cluster:\n%s", fromCluster)
	}
	var quality struct{ Groups []profiles.Quality }
	s.Check(json.Unmarshal([]byte(s.expectSuccess("quality --json --backup "+backupPath)), &quality))
	if q := quality.Groups; len(q) != 1 || q[0].BaselineError.Value > 7*q[0].BaselineError.NoiseSD || q[0].BaselineError.NoiseSD > 0.1 {
		t.Errorf("the quality is %+v, expected one group whose 7-day mean has no error beyond the noise", q)
	}
	s.checkDemandForecast("forecast --backup "+backupPath+" --weather "+weatherPath, day)
	laterWeatherPath := s.writeFile(formatHourlyFile("temperature_c", 90, 4))
	s.expectFailure("forecast --backup "+backupPath+" --weather "+laterWeatherPath+" --date "+formatMeasuredDay(89), "no readings within 7 days of that season")
}

func (s operatorShell) checkDemandForecast(commandLine string, homeKWh []float32) {
	readRows := func(flags string) [][]string {
		output := s.expectSuccess(commandLine+flags, "timestamp,group,home_count,expected_kwh,noise_sd_kwh\n")
		_, table, _ := strings.Cut(output, "timestamp") // warnings precede it
		rows, err := csv.NewReader(strings.NewReader(table)).ReadAll()
		if s.Check(err); len(rows) != 1+24 {
			s.t.Fatalf("the forecast has %d rows, expected 24 hours of one group:\n%s", len(rows)-1, output)
		}
		return rows[1:]
	}
	for hour, row := range readRows(" --date " + formatMeasuredDay(50) + " --time-zone Asia/Tokyo") {
		actual, _ := strconv.ParseFloat(row[3], 64)
		noiseSD, _ := strconv.ParseFloat(row[4], 64)
		expected := 2 * measuredRosterSize * float64(homeKWh[hour])
		if row[0] != fmt.Sprintf("%sT%02d:00:00+09:00", formatMeasuredDay(50), hour) || math.Abs(actual-expected) > 7*noiseSD || noiseSD > 150 {
			s.t.Errorf("hour %d has the row %v, expected %v kWh within the noise", hour, row, expected)
		}
	}
	totalPath := s.writeFile(formatHourlyFile("kwh", 59, 123456))
	for _, row := range readRows(" --date " + formatMeasuredDay(50) + " --total " + totalPath) {
		if row[3] != "123456.000" {
			s.t.Errorf("the row %v is not scaled to the total", row)
		}
	}
	s.expectFailure(commandLine+" --total "+totalPath, "its last day, "+formatMeasuredDay(59), "no value for the 60 minutes from "+formatMeasuredDay(59))
	s.expectFailure(commandLine+" --date "+formatMeasuredDay(60), "no complete day "+formatMeasuredDay(60))
}

func TestResumeEndsAStoppedMeasurementOnlyOnRequest(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{MeterCount: 2 * measuredRosterSize, EditRequest: func(request *policy.Request) {
		request.MinRosterSize, request.MaxParticipations, request.ProfileYears, request.FleetSize = measuredRosterSize, 2, 1, 2*measuredRosterSize
	}})
	ctx := s.NewContext()
	measureErrors := make(chan error, 1)
	go func() {
		_, err := s.execute("operator measure --timeout 5m --allow-untrained --allow-no-weather")
		measureErrors <- err
	}()
	_, err := s.WaitForStatus(ctx, func(status *control.Status) bool { return status.Phase == protocol.PhaseCheckIn.String() })
	s.Check(err)
	s.expectSuccess("operator pause")
	s.expectFailure("operator resume --rounds 1", "`blindcohort operator measure ", "--end-measurement")
	if count := s.getReport().RemainingRoundCount; count != 0 {
		t.Errorf("the allowance is %d after the refusal, expected 0", count)
	}
	s.expectSuccess("operator resume --rounds 1 --end-measurement")
	s.expectSuccess("operator abandon")
	if err := <-measureErrors; err == nil || !strings.Contains(err.Error(), "without releasing a group") {
		t.Errorf("`operator measure` has the error %v, expected the end of the measurement", err)
	}
}
