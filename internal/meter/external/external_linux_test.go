package external

import (
	"context"
	"encoding/json"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/platform/subprocess"
	"blindcohort/learner"
)

var (
	testStart = time.Date(2026, 7, 1, 0, 0, 0, 0, time.UTC)
	testInput = learner.Input{Spec: learner.Spec{SlotCount: 3, WeightCount: 2, Dimension: 3}, Step: 1, Models: [][]float32{{1, 2}, {3, 4}}}
	testHome  = &readings.Hourly{Start: testStart, KWh: []float32{0.5, float32(math.NaN())}}
)

func runScript(ctx context.Context, script string, input learner.Input) (update learner.Update, log string, err error) {
	runner := &Runner{Command: []string{"sh", "-c", script}, ReportLog: func(text string) { log = text }}
	update, err = runInGroup(ctx, runner, input, testHome)
	return update, log, err
}

func runInGroup(ctx context.Context, runner *Runner, input learner.Input, home *readings.Hourly) (learner.Update, error) {
	group, err := subprocess.NewGroup([]string{"true"})
	if err != nil {
		return learner.Update{}, err
	}
	defer group.Close()
	runner.GroupID = group.GetID()
	return runner.ComputeUpdate(ctx, input, home)
}

func TestValidResponses(t *testing.T) {
	for script, expected := range map[string][]float32{
		`echo '{"slot_index": 1, "gradient": [3e38, 0], "loss": 0.5}'`:        {1, 0, 0},
		`echo '{"slot_index": 1, "gradient": [0, 0], "loss": 1e30}'`:          {0, 0, 0.5},
		`echo '{"slot_index": 1, "values": [7, 8, 9]}'; exec sleep 1000`:      {7, 8, 9},
		`yes | head -c 9999999 >&2; echo '{"slot_index":1,"values":[1,2,3]}'`: {1, 2, 3},
	} {
		if update, log, err := runScript(t.Context(), script, testInput); err != nil || update.SlotIndex != 1 || !slices.Equal(update.Values, expected) || len(log) > maxLogSize {
			t.Errorf("%s: the update is %v with error %v and %d bytes of log, expected %v in slot 1", script, update, err, len(log), expected)
		}
	}
}

func TestInvalidResponsesNameTheCause(t *testing.T) {
	for script, expected := range map[string]string{
		`echo first >&2; echo last >&2; exit 3`:                       "without a response (exit status 3): last",
		`kill -SEGV $$`:                                               "segmentation fault",
		`echo training`:                                               "log to standard error",
		`printf '{"slot_index": 0, "gradient": [1'`:                   "unexpected EOF",
		`printf '{"values": ['; exec yes 1,`:                          "it has over 65728 bytes",
		`echo '{"slot_index": 0, "gradient": [NaN, 0], "loss": 0}'`:   "without NaN",
		`echo '{"slot_index": 0, "gradient": [null, 0], "loss": 0}'`:  "a value is null",
		`echo '{"slot_index": 0, "gradient": [1e300, 0], "loss": 0}'`: "a value is 1e300",
		`echo '{"slot_index": 0, "gradient": [1], "loss": 0}'`:        "gradient has length 1, expected the weight_count 2",
		`echo '{"slot_index": 0, "values": [1, 2, 3, 4]}'`:            "values has length 4",
		`echo '{"slot_index": 2, "values": [1, 2, 3]}'`:               "slot_index is 2",
		`echo '{"slot_index": -1, "values": [1, 2, 3]}'`:              "slot_index is -1",
		`echo '{"slot_index": 0, "gradient": [1, 2]}'`:                "either gradient and loss, or values",
		`echo '{"gradient": [1, 2], "loss": 0}'`:                      "expected slot_index",
		`echo '{"slot": 0}'`:                                          `unknown field "slot"`,
	} {
		if update, _, err := runScript(t.Context(), script, testInput); err == nil || !strings.Contains(err.Error(), expected) || update.Values != nil {
			t.Errorf("%s: the update is %v with error %v, expected %q", script, update, err, expected)
		}
	}
}

func TestTaskWithSignaturesNeedsOne(t *testing.T) {
	input, centroid := testInput, learner.Centroid{Size: 1, Values: []float32{1}}
	input.Spec.SignatureCount, input.Spec.Dimension, input.Spec.SharedRoundCount, input.Centroids = 1, 4, 1, []learner.Centroid{centroid, centroid}
	if _, _, err := runScript(t.Context(), `echo '{"slot_index": 1, "gradient": [0, 0], "loss": 1}'`, input); err == nil || !strings.Contains(err.Error(), "signature_count 1") {
		t.Errorf("error is %v, expected one about the signature", err)
	}
	update, _, err := runScript(t.Context(), `echo '{"slot_index": 1, "gradient": [0, 0], "loss": 1, "signature": [0.5]}'`, input)
	if err != nil || len(update.Values) != 4 || update.Values[2] >= 0 || update.Values[3] != 0.25 {
		t.Errorf("the update is %v with error %v, expected a negative residual before the loss", update, err)
	}
}

func TestRequestHasTheDocumentedFields(t *testing.T) {
	input, path := testInput, filepath.Join(t.TempDir(), "request.json")
	input.PublicData = weather.NewSeriesFromHourly(testStart, slices.Repeat([]float32{12.5}, 24), nil).Encode()
	_, _, _ = runScript(t.Context(), "cat >"+path, input) // gives no response
	content, _ := os.ReadFile(path)
	for _, expected := range []string{
		`"readings":{"start":"2026-07-01T00:00:00Z","kwh":[0.5,null]}`, `"models":[[1,2],[3,4]]`, `"weather":[{"date":"2026-07-01","temperature_c":12.5,`,
	} {
		if !strings.Contains(string(content), expected) {
			t.Errorf("the request is %s, expected %s in it", content, expected)
		}
	}
	var decoded learner.Input
	if err := json.Unmarshal(content, &decoded); err != nil || decoded.Readings.KWh[0] != 0.5 || !decoded.Readings.KWh[1].IsMissing() {
		t.Errorf("the request decodes to %+v with error %v, expected a reading and a missing hour", decoded, err)
	}
}

func TestRequestHasAtMost400Days(t *testing.T) {
	home := &readings.Hourly{Start: testStart, KWh: make([]float32, 401*24)}
	home.KWh[24] = 7
	var decoded learner.Input
	request, err := encodeRequest(testInput, home)
	if err != nil || json.Unmarshal(request, &decoded) != nil {
		t.Fatalf("the request does not decode; the error is %v", err)
	}
	if actual := decoded.Readings; len(actual.KWh) != 400*24 || actual.KWh[0] != 7 || !actual.Start.Equal(testStart.AddDate(0, 0, 1)) {
		t.Errorf("the request has %d hours from %v, expected the last 400 days", len(actual.KWh), actual.Start)
	}
}

// tee writes its standard output before its file. This learner's output is also larger than a pipe and the limit of a response.
func TestInvalidResponseCanLeaveTimeToWriteAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "request.json")
	runner := &Runner{Command: []string{"sh", "-c", "head -c 1000000 /dev/zero; cat >" + path}, WaitsAfterInvalidResponse: true}
	_, err := runInGroup(t.Context(), runner, testInput, testHome)
	if content, _ := os.ReadFile(path); !json.Valid(content) || err == nil || !strings.Contains(err.Error(), "invalid") {
		t.Errorf("the file has %q with error %v, expected the request and an invalid response", content, err)
	}
}

func TestLearnerCannotLeaveTheProcessGroup(t *testing.T) {
	if _, _, err := runScript(t.Context(), "exec setsid true", testInput); err == nil || !strings.Contains(err.Error(), "not permitted") {
		t.Errorf("error is %v, expected a refused setsid", err)
	}
	if output, err := exec.CommandContext(t.Context(), "setsid", "true").CombinedOutput(); err != nil {
		t.Errorf("the filter applies to other processes too: %v: %s", err, output)
	}
}

func TestParseCommand(t *testing.T) {
	if words, err := ParseCommand(` sh  -c 'echo "a b"' --name="c d" ''`); err != nil || !slices.Equal(words, []string{"sh", "-c", `echo "a b"`, "--name=c d", ""}) {
		t.Errorf("the words are %q with error %v", words, err)
	}
	for _, text := range []string{"", " ", "sh 'a", "no-such-program learner.py"} {
		if words, err := ParseCommand(text); err == nil {
			t.Errorf("%q gives %q, expected an error", text, words)
		}
	}
}

// Each hour of this home repeats that of seven days before, so descent must find that lag.
func TestPythonExampleLearns(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	home := &readings.Hourly{Start: testStart, KWh: make([]float32, 14*24)}
	for index := range home.KWh {
		hour := index % (7 * 24)
		home.KWh[index] = float32(hour * hour * hour % 101)
	}
	weights := make([]float32, 8)
	input := learner.Input{Spec: learner.Spec{Name: "weekly", WeightCount: 8, Dimension: 9}, Models: [][]float32{slices.Repeat([]float32{9}, 8), weights}}
	runner := &Runner{Command: []string{"python3", "../../../examples/python/learner.py"}, ReportLog: func(text string) { t.Error(text) }}
	for range 16 {
		update, err := runInGroup(t.Context(), runner, input, home)
		if err != nil || update.SlotIndex != 1 {
			t.Fatalf("the update is %v with error %v, expected slot 1", update, err)
		}
		for index := range weights {
			weights[index] -= 0.1 * update.Values[index]
		}
	}
	if weights[0] < 2*slices.Max(weights[1:]) {
		t.Errorf("the weights are %v, expected the first to dominate", weights)
	}
}
