package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/operator"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

// probeTimeout bounds the questions to the individual replicas when there is no leader.
const probeTimeout = 2 * time.Second

// historyTimeout is the default timeout for the round history, which takes a slow link longer than finding the leader.
const historyTimeout = 2 * time.Minute

// statusOutage is the output of `status --json` when the coordinator has no leader.
type statusOutage struct {
	State    string                 `json:"state"`
	Remedy   string                 `json:"remedy"`
	Replicas []control.MemberStatus `json:"replicas"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the round, the replicas, and why a round is waiting",
		Long: `Show the round and its progress, what it is waiting for, the replicas, the recent rounds and the
privacy spent. If the coordinator has no leader, show what each replica says and exit non-zero.`,
		Example: `  blindcohort status --cluster cluster
  blindcohort status --coordinator a.example:7401 --trust trust.pem --certificate operator.pem --json`,
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command.Flags(), 5*time.Second)
	isJSON := command.Flags().Bool("json", false, "print JSON")
	historyCount := command.Flags().Uint8("history", 5, "the `number` of finished rounds to show")
	command.RunE = connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, _ []string) error {
		output := command.OutOrStdout()
		completeCommands := func(text string) string {
			return overview.CompleteCommands(text, formatConnectionFlags(command.Flags()), connection.clusterDirectory)
		}
		var replicas []control.MemberStatus
		report, err := client.GetReport(ctx)
		if err != nil && !protocol.IsFinal(err) {
			// A leader may have been elected just as the default timeout ended.
			if replicas = probeReplicas(command.Context(), client); hasCoordinatorLeader(replicas) && connection.timeout == 0 {
				var cancel context.CancelFunc
				ctx, cancel = connection.newContext(command)
				defer cancel()
				report, err = client.GetReport(ctx)
				replicas = nil
			}
		}
		hasLeaderAnswered := err == nil
		if hasLeaderAnswered && len(report.History) > 0 {
			if connection.timeout == 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(command.Context(), historyTimeout)
				defer cancel()
			}
			report, err = client.GetFullReport(ctx)
		}
		if protocol.IsFinal(err) || errors.Is(err, context.Canceled) {
			return err
		} else if err == nil {
			shownRounds := report.History[max(len(report.History)-int(*historyCount), 0):]
			if *isJSON {
				report.History = shownRounds
				return program.PrintJSON(output, report)
			}
			buffered := bufio.NewWriter(output) // keeps the first write error
			printStatus(buffered, report, shownRounds, completeCommands)
			return buffered.Flush()
		}

		if replicas == nil {
			replicas = probeReplicas(command.Context(), client)
		}
		outage := statusOutage{"no_leader", overview.NoLeaderRemedy, replicas}
		if hasLeaderAnswered && hasCoordinatorLeader(replicas) {
			return fmt.Errorf("the coordinator's leader answered, but its round history did not arrive; a slow link needs a longer --timeout: %w", err)
		}
		if remedies := overview.ListRemedies(outage.Replicas); len(remedies) > 0 {
			outage.Remedy = strings.Join(remedies, "\n")
		}
		if hasLeaderAnswered {
			outage.Remedy = "A leader answered at first, so a slow link may only need a longer --timeout. If the coordinator has failed since:\n" + outage.Remedy
		} else if hasCoordinatorLeader(replicas) {
			outage.Remedy = "A replica says that it leads, so an overloaded server may only need a longer --timeout. If that does not help:\n" + outage.Remedy
		}
		if *isJSON {
			return errors.Join(program.PrintJSON(output, outage), err)
		}
		printReplicaTable(output, outage.Replicas)
		fmt.Fprintf(controlFilter{output}, "\n%s\n", completeCommands(outage.Remedy))
		return errors.New("no replica answers as the coordinator's leader")
	})
	return command
}

func probeReplicas(ctx context.Context, client *operator.Client) []control.MemberStatus {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return client.ProbeReplicas(ctx)
}

func hasCoordinatorLeader(replicas []control.MemberStatus) bool {
	return slices.ContainsFunc(replicas, func(member control.MemberStatus) bool {
		return member.IsLeader && member.Group == control.CoordinatorGroup
	})
}

func printStatus(output io.Writer, report *overview.Report, shownRounds []control.RoundSummary, completeCommands func(text string) string) {
	output = controlFilter{output}
	printRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(output, "%-12s %s\n", label, completeCommands(fmt.Sprintf(format, arguments...)))
	}
	printRow("State", "%s; %s", report.State, report.DescribeRemainingRounds())
	for _, outage := range report.Outages {
		printRow("Outage", "%s", outage)
	}
	if report.Policy != nil {
		printRow("Round", "%s, in phase %s for %v; %d of %d training steps used",
			report.DescribeCurrentRound(), report.Phase, report.GetPhaseAge(), report.CountCompletedSteps(), report.Policy.Recipe.RoundCount)
	}
	if text := report.DescribeMeasurement(); text != "" {
		printRow("Profiles", "%s", text)
	}
	if report.WaitingFor != "" {
		printRow("Waiting for", "%s", report.WaitingFor)
	}
	if report.Lease != nil && !report.Policy.IsVersion1 {
		printRow("Task expiry", "%s", report.Lease.Expiry.Format(time.RFC3339))
	}
	if report.Draws != nil && report.Policy != nil {
		printRow("Draws", "%s", report.DescribeDraws())
	}
	for _, warning := range report.Warnings {
		printRow("Warning", "%s", warning)
	}
	for _, record := range report.ListRecentLosses() {
		printRow("Lost state", "%s", report.DescribeLoss(record))
	}
	printLines := func(label string, lines []string) {
		for _, line := range lines {
			printRow(label, "%s", line)
			label = ""
		}
	}
	printLines("Meter faults", report.DescribeFaults())
	printLines("Suspicions", report.DescribeSuspicions())
	if encryption := report.Encryption; report.Policy != nil {
		if trend := report.Training.DescribeTrend(); trend != "" {
			printRow("Loss", "%s", trend)
		}
		if turnout := report.DescribeTurnout(); turnout != "" {
			printRow("Meters", "%s", turnout)
		}
		printLines("Privacy", []string{report.DescribeSpending(), report.DescribePrivacyBound()})
		printRow("Weather", "%s", report.DescribeWeather())
		printRow("Encryption", "Ring-LWE, header degree %d with %d bits, body degree %d with %d bits; %d bytes per ciphertext",
			encryption.Header.RingDegree, encryption.Header.ModulusBits, encryption.Body.RingDegree, encryption.Body.ModulusBits, encryption.CiphertextBytes)
	}
	if overview.HasReached(report.Status, protocol.PhaseCheckIn) {
		fmt.Fprintln(output)
		printProgressTable(output, report.Progress)
	}
	fmt.Fprintln(output)
	printReplicaTable(output, overview.ListReplicas(report.Status))
	for _, remedy := range report.Remedies {
		fmt.Fprintf(output, "\n%s\n", completeCommands(remedy))
	}
	if len(shownRounds) > 0 {
		fmt.Fprintln(output)
		printHistoryTable(output, shownRounds)
	}
}

func printProgressTable(output io.Writer, counters []overview.Counter) {
	table := newTable(output, "RESPONSES\tRECEIVED\tREQUIRED")
	defer table.Flush()
	for _, counter := range counters {
		required := "-"
		if counter.RequiredCount > 0 {
			required = fmt.Sprint(counter.RequiredCount)
		}
		received := fmt.Sprint(counter.Count)
		if counter.IsPartial {
			received += " (partial)"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", counter.GetLabel(), received, required)
	}
}

func printReplicaTable(output io.Writer, members []control.MemberStatus) {
	table := newTable(output, "GROUP\tID\tPEER ADDRESS\tROLE\tDETAILS")
	defer table.Flush()
	for _, member := range members {
		role, details := overview.DescribeRole(&member)
		if member.IsServing && member.Degradation == "" {
			details = fmt.Sprintf("term %d, applied %d, %d connections, certificate until %s, version %s",
				member.Term, member.AppliedIndex, member.ConnectionCount, member.CertificateExpiry.Format(time.DateOnly), member.Version)
			if member.JoiningID != 0 {
				details += fmt.Sprintf("; replica %d is replacing replica %d", member.JoiningID, member.LeavingID)
			}
		}
		name := "?\t?"
		if member.Group != "" {
			name = fmt.Sprintf("%s\t%d", member.Group, member.ID)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", name, member.PeerAddress, role, details)
	}
}

func printHistoryTable(output io.Writer, history []control.RoundSummary) {
	table := newTable(output, "TASK\tSTEP\tOPENED\tOUTCOME\tTIME\tRECEIPTS\tSLOTS: NOISED SIZE (NOISED LOSS)")
	defer table.Flush()
	for _, summary := range history {
		receipts, details := fmt.Sprintf("%d of %d", summary.ReceiptCount, summary.RosterCount), summary.Reason
		if summary.Outcome == control.Unknown {
			receipts = fmt.Sprintf("at least %d", summary.ReceiptCount)
		}
		if summary.Outcome == control.Published {
			slots := make([]string, len(summary.Slots))
			for index, slot := range summary.Slots {
				if slots[index] = "refused"; slot.Released && summary.IsMeasurement {
					slots[index] = fmt.Sprintf("%.0f", slot.Size)
				} else if slot.Released {
					slots[index] = fmt.Sprintf("%.0f (%.3f)", slot.Size, slot.Loss)
				}
			}
			details = strings.Join(slots, ", ")
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", summary.Round.GetSequence(), overview.FormatSummaryStep(summary), overview.FormatTime(summary.OpeningUnixNano),
			summary.Outcome, overview.FormatDuration(summary), receipts, details)
	}
}
