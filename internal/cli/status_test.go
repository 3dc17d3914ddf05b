package cli

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

// A breached replica reports a text that would move the cursor up and erase the row of another replica.
func TestStatusPrintsNoControlCharacterOfReplica(t *testing.T) {
	const text = "marker\x1b[1A\u009b2K\r"
	members := []control.MemberStatus{{ReplicaStatus: control.ReplicaStatus{Group: "coordinator", ID: 2, Reason: text}}}
	report, err := overview.NewReport(&control.Status{WaitingFor: text, Groups: []control.GroupStatus{{Replicas: members}}})
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	printStatus(&output, report, nil, func(text string) string { return text })
	printReplicaTable(&output, members)
	if actual := output.String(); strings.ContainsAny(actual, "\x1b\u009b\r") || strings.Count(actual, "marker") != 3 {
		t.Errorf("the output is %q, expected the text in a row and two tables, without its control characters", actual)
	}
}

func TestSuggestedCommandsFindTheAuthorityInBothLayouts(t *testing.T) {
	for name, createCluster := range map[string]func(offlineSession){
		"cluster init": func(s offlineSession) {
			s.expectSuccess("authority init")
			s.expectSuccess("cluster init --hosts a.example,b.example,c.example")
		},
		"cluster": func(s offlineSession) {
			command := new(cobra.Command)
			command.SetOut(io.Discard)
			_, err := openOrCreateLayout(command, localcluster.Spec{Directory: "cluster", ShardCount: 1, ReplicaCount: 3, FirstPort: 7400})
			s.requireNoError(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOfflineSession(t)
			createCluster(s)
			completeCommand := func(command string) string {
				command = overview.CompleteCommands("`blindcohort "+command+"`", overview.DefaultConnectionFlags, "cluster")
				return strings.TrimPrefix(strings.Trim(command, "`"), "blindcohort ")
			}
			s.writeMeters("meters.csv", 0, 600)
			s.expectSuccess("plan --fleet-size 600 --online-count 600 --slot-count 1 --output policy.toml")
			for _, command := range []string{"enroll meters.csv --output credentials.csv", "task policy.toml", "lease", "lease --add-address d.example:1", "revoke 7"} {
				s.expectSuccess(completeCommand("authority " + command))
			}
			_, err := os.Stat(strings.Fields(completeCommand("operator task"))[2])
			s.requireNoError(err)
		})
	}
}

func TestPlanWithOneSlotDoesNotAdviseFewer(t *testing.T) {
	output := newOfflineSession(t).expectSuccess("plan --fleet-size 600 --online-count 600 --slot-count 1", "may be refused")
	if strings.Contains(output, "lower slot_count") {
		t.Errorf("the plan advises fewer slots than 1:\n%s", output)
	}
}
