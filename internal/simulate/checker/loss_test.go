package checker

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/simulate/history"
)

func TestOnlyALostMajorityExcusesARefusal(t *testing.T) {
	const isRefused = true
	for name, test := range map[string]struct {
		faults             [][]string // consecutive
		isRefused, isValid bool
	}{
		"a majority":                {[][]string{{"shard-0.1", "shard-0.2"}}, isRefused, true},
		"a result despite the loss": {[][]string{{"shard-0.1", "shard-0.2"}}, !isRefused, false},
		"a minority of two groups":  {[][]string{{"shard-0.1", "coordinator.1"}}, isRefused, false},
		"one disk after the other":  {[][]string{{"shard-0.1"}, {"shard-0.2"}}, isRefused, false},
	} {
		f := newFixture(t)
		for _, replica := range []string{"shard-0/2", "shard-0/3", "coordinator/1", "coordinator/2", "coordinator/3"} {
			f.files["cluster/"+replica+"/server.log"] = "server started"
		}
		for index, servers := range test.faults {
			start := fixtureTime.Add(time.Duration(index-10) * time.Minute)
			f.driver = append(f.driver,
				history.Record{Time: start, Fault: &history.Fault{Index: index + 1, Action: "empty_disk", Servers: servers}},
				history.Record{Time: start.Add(time.Second), Fault: &history.Fault{Index: index + 1, IsEnd: true}})
		}
		f.addContributor(fixtureMeterCount) // whose update is lost
		f.addUpload(0, "first")
		f.load[len(f.load)-1].Exchange.Status = http.StatusNotFound
		if test.isRefused {
			f.result.Summary.Outcome, f.result.Summary.Reason, f.result.Totals = control.Refused, "shard-0 lost committed state: it lacks 1 receipted updates", nil
		}
		report, err := Check(f.write(t))
		failOnError(t, err)
		var output strings.Builder
		failOnError(t, report.Print(&output))
		if err := report.Err(ListCheckNames()); (err == nil) != test.isValid || strings.Contains(output.String(), "its receipts were lost") != test.isValid {
			t.Errorf("%s: the error is %v, with the report\n%s", name, err, &output)
		}
	}
}
