package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/policy/sizing"
	"blindcohort/internal/server/overview"
)

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan --fleet-size N --online-count N",
		Short: "Size a deployment and write a safe task policy",
		Long: `Derives a task policy from fleet figures and a privacy budget. Prints the noise, the release
threshold, the committee's failure probabilities, the bytes per meter and the servers needed.
Refuses an unsafe or impossible choice, and says what to change.`,
		Example: `  blindcohort plan --fleet-size 300000 --online-count 40000
  blindcohort plan --fleet-size 300000 --online-count 40000 --eligible-fraction 0.5 --epsilon 2 -o policy.toml
  blindcohort plan --fleet-size 3000000 --online-count 1000000 --round-size 40000`,
		Args: cobra.NoArgs,
	}
	var request sizing.Request
	flags := command.Flags()
	flags.SortFlags = false
	addPlanFlags(flags, &request)
	stolenKeyBound := flags.Int("stolen-key-bound", 0, "meters that may collude with breached servers (default: up to 1% of the smallest roster in a round)")
	holidaysPath := flags.String("holidays", "", holidaysUsage)
	outputPath := flags.StringP("output", "o", "", "the policy file to create")
	isJSON := flags.Bool("json", false, "print the report as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := checkPlanFlags(flags); err != nil {
			return err
		}
		if flags.Changed("stolen-key-bound") {
			request.Policy.StolenKeyBound = stolenKeyBound
		}
		holidays, err := loadHolidays(*holidaysPath)
		if err != nil {
			return err
		}
		report, err := sizeWithModel(request, holidays)
		if err != nil {
			return explainModelLimit(request, holidays, err)
		}
		if *outputPath != "" {
			if err := writePlannedPolicy(*outputPath, &report.Policy); err != nil {
				return err
			}
		}
		if *isJSON {
			return program.PrintJSON(command.OutOrStdout(), report)
		}
		printPlanReport(command.OutOrStdout(), report, *outputPath)
		return nil
	}
	return command
}

func addPlanFlags(flags *pflag.FlagSet, request *sizing.Request) {
	overrides := &request.Policy
	flags.IntVar(&request.FleetSize, "fleet-size", 0, "enrolled meters (required)")
	flags.IntVar(&request.OnlineCount, "online-count", 0, "meters online in a round (required)")
	flags.IntVar(&request.RoundSize, "round-size", 0, "sample about this many of the online meters for each round (default: all take part)")
	flags.Float64Var(&overrides.EligibleFraction, "eligible-fraction", 1, "fraction of meters enrolled as eligible for the committee")
	flags.Float64Var(&request.DropoutFraction, "dropout-fraction", 0.2, "fraction of meters assumed lost during a round")
	flags.Float64Var(&request.SlowFraction, "slow-fraction", 0, "fraction of the online meters whose links are too slow for a round")
	flags.Float64Var(&overrides.Epsilon, "epsilon", policy.DefaultEpsilon, "each home's privacy budget")
	flags.Float64Var(&overrides.Delta, "delta", policy.DefaultDelta, "the privacy budget's delta")
	flags.IntVar(&overrides.MaxParticipations, "max-participations", 0, fmt.Sprintf("uploads that the budget pays for (default: %d, plus --profile-years)", policy.DefaultMaxParticipations))
	flags.IntVar(&overrides.ProfileYears, "profile-years", 0, "how many of those uploads are reserved for yearly load profiles")
	flags.Float64Var(&overrides.MinUploadFraction, "min-upload-fraction", policy.DefaultMinUploadFraction, "fraction of a roster that must upload")
	flags.IntVar(&request.SlotCount, "slot-count", sizing.DefaultSlotCount, "group models")
	flags.IntVar(&request.RoundCount, "round-count", 0, fmt.Sprintf("training rounds (default: %d, if the budgets last)", sizing.DefaultRoundCount))
	flags.IntVar(&request.DayCount, "days", 0, fmt.Sprintf("days for which the task must last, over which its rounds are spread (default: %d)", policy.DefaultLeaseDays))
	flags.IntVar(&request.Model.WeightCount, "parameter-count", 0, "weights per model (default: the standard model)")
	flags.StringVar(&request.Model.Name, "model-name", "", "the `name` of your own model, which has exactly --parameter-count weights (default: the built-in forecaster)")
	flags.StringVar(&request.Model.Parameters, "model-parameters", "", "`text` that meters pass to the learner of your own model")
	flags.BoolVar(&request.HalvesGradients, "halve-gradients", false, "upload half of the gradient's coordinates per round, for narrowband links")
	flags.IntVar(&overrides.MinRosterSize, "min-roster-size", 0, "fewest meters in a round (default: 80% of those with budget in the last round)")
	flags.IntVar(&overrides.MaxRosterSize, "max-roster-size", 0, "most meters in a round (default: 150% of those online, at most 120% of the fleet)")
	flags.Uint32Var(&overrides.MaxRound, "max-round", 0, fmt.Sprintf("committee draws (default: %d times the training rounds, or more to last for --days)",
		policy.DefaultRoundFactor))
	flags.DurationVar(&overrides.DrawInterval, "draw-interval", 0, "time per draw, which limits the pace of rounds (default: --days over the draws, at most 3h, or 5m with --round-size)")
	flags.DurationVar(&overrides.ShareLifetime, "share-lifetime", policy.DefaultShareLifetime, "time after which key holders erase a round's key shares")
	flags.DurationVar(&request.UploadWindow, "upload-window", sizing.DefaultUploadWindow, "time for the shards to accept the largest roster")
}

// checkPlanFlags requires the fleet figures, and refuses a zero that would silently select a default.
func checkPlanFlags(flags *pflag.FlagSet) (err error) {
	if !flags.Changed("fleet-size") || !flags.Changed("online-count") {
		return errors.New("--fleet-size and --online-count are required")
	}
	flags.Visit(func(flag *pflag.Flag) {
		isZero := slices.Contains([]string{"0", "-0", "0s"}, flag.Value.String())
		if isZero && !slices.Contains([]string{"dropout-fraction", "slow-fraction", "stolen-key-bound", "profile-years", "output", "model-name", "model-parameters"}, flag.Name) {
			err = fmt.Errorf("--%s is 0, expected a positive value", flag.Name)
		}
	})
	return err
}

func sizeWithModel(request sizing.Request, holidays calendar.Holidays) (*sizing.Report, error) {
	if err := completeModel(&request.Model, holidays); err != nil {
		return nil, err
	}
	if request.Policy.ProfileYears > 0 && !models.IsForecaster(request.Model.Name) {
		return nil, errors.New("--profile-years needs the built-in forecaster, not --model-name")
	}
	report, err := sizing.SizePolicy(request)
	if err == nil && models.IsForecaster(request.Model.Name) {
		report.Policy.Recipe = models.ScaleRates(report.Policy.Recipe, models.ComputeRateFactor(request.FleetSize, models.TrainingDayCount))
	}
	return report, err
}

// explainModelLimit replaces cause, the error of request, by the largest --parameter-count with which request succeeds, if a smaller
// one does. That limit depends on the roster and the noise, and is usually far below the one of the encoding.
func explainModelLimit(request sizing.Request, holidays calendar.Holidays, cause error) error {
	requestedCount := request.Model.WeightCount
	fails := func(weightCount int) bool {
		request.Model.WeightCount = weightCount
		_, err := sizeWithModel(request, holidays)
		return err != nil
	}
	if requestedCount <= models.MinParameterCount || fails(models.MinParameterCount) {
		return cause
	}
	limit := models.MinParameterCount + sort.Search(min(requestedCount, lattice.MaxDimension)-models.MinParameterCount, func(excess int) bool {
		return fails(models.MinParameterCount + excess + 1)
	})
	return fmt.Errorf("--parameter-count is %d, and this fleet and budget allow at most %d: a larger smallest roster, a higher --epsilon, "+
		"or a lower --max-participations or --slot-count can allow more, up to just under %d", requestedCount, limit, lattice.MaxDimension)
}

// completeModel replaces a model without a name by the built-in forecaster of about that size.
func completeModel(model *recipe.Model, holidays calendar.Holidays) error {
	switch {
	case model.Name == "" && model.Parameters != "":
		return errors.New("--model-parameters needs --model-name")
	case model.Name == "":
		network, err := models.SelectParameters(model.WeightCount)
		network.Holidays = holidays
		*model = network.DescribeModel()
		return err
	case holidays != nil:
		return errors.New("--holidays applies only to the built-in forecaster; pass them to your own model in --model-parameters")
	case model.WeightCount == 0:
		return errors.New("--model-name needs --parameter-count, the number of weights in that model")
	}
	return checkForecaster(*model)
}

// checkForecaster refuses a model that has the name of the built-in forecaster, unless that can train it.
func checkForecaster(model recipe.Model) (err error) {
	if models.IsForecaster(model.Name) {
		_, err = models.ParseParameters(model)
	}
	return err
}

func writePlannedPolicy(path string, p *policy.Policy) error {
	content, err := p.FormatFile()
	if err != nil {
		return err
	}
	return policyFormat.Write(path, content)
}

func printPlanReport(output io.Writer, report *sizing.Report, policyPath string) {
	p, noise, committee, traffic := &report.Policy, report.Noise, report.Committee, report.BytesPerMeter
	printRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(output, "  %-19s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	kilobytes := func(size int) int { return (size + 500) / 1000 }

	fmt.Fprintln(output, "Training")
	printRow("models", "%d of %d parameters, over %d rounds", p.Recipe.SlotCount, p.Recipe.WeightCount, p.Recipe.RoundCount)
	printRow("roster", "%d to %d meters, of which %.4g%% must upload", p.MinRosterSize, p.MaxRosterSize, 100*p.MinUploadFraction)
	roundMeters := "online"
	if p.IsSampled() {
		roundMeters = "sampled"
		printRow("sample", "each meter with probability %.3g: about %d of %d online meters, and at most %d stolen keys",
			p.SampleFraction, report.RoundSize, report.OnlineCount, p.SampledKeyBound)
	}
	printRow("last round", "%d of %d %s meters still have budget", report.LastRosterSize, report.RoundSize, roundMeters)
	printRow("pace", "%s, for %.5g days from signing", p.DescribePace(), p.GetEndTime().Sub(p.GetStartTime()).Hours()/24)
	if pace := report.Pace; pace != nil {
		printRow("schedule", "%.3g rounds a day complete the training in %d days; keep the lease valid for that long", pace.RoundsPerDay, pace.DayCount)
		printRow("budgets end", "at that pace on day %d for a home that is always online, and on day %d for an average one", pace.FirstBudgetEndDay, pace.MeanBudgetEndDay)
	}
	fmt.Fprintln(output, "Privacy")
	printRow("budget per home", "epsilon %v at delta %v, for %d participations", p.Epsilon, p.Delta, p.MaxParticipations)
	if p.ProfileYears > 0 {
		printRow("load profiles", "%d of those participations, one a year; training has %d", p.ProfileYears, p.CountTrainingUploads())
	}
	printRow("noise multiplier", "%.2f guaranteed, %.2f when every meter uploads", p.NoiseMultiplier, noise.TotalSigma)
	printRow("noise per meter", "sigma %.2f at clip norm %d", noise.MeterSigma, noise.ClipNorm)
	printRow("release threshold", "a noised count of %.0f: groups under %d are refused, groups from %d are released",
		noise.ReleaseThreshold, lattice.MinGroupSize, noise.ReliableGroupSize)
	printRow("key shares", "erased after %v at the latest, or at the next start of a meter that is off", p.ShareLifetime)
	limit := report.PopulationLimit
	printRow("admitted meters", "at most %d, of which at most %d eligible", limit.MeterCount, min(limit.EligibleCount, limit.MeterCount))
	fmt.Fprintln(output, "Committee failure probabilities")
	printRow("capture", "%.2g in %d draws, by %d stolen keys (limit %.2g)",
		committee.CaptureProbability, p.MaxRound, p.StolenKeyBound, policy.MaxCaptureProbability)
	printRow("too few tickets", "%.2g per round, in the smallest roster", committee.TicketShortfallProbability)
	printRow("quorum lost", "%.2g per round if %.4g%% of meters drop out, and %.2g if %.4g%% do", committee.QuorumLossProbability,
		100*committee.DropoutFraction, committee.SevereQuorumLossProbability, 100*sizing.SevereDropoutFraction)
	printRow("too few verifiers", "%.2g per range and round, if %.4g%% drop out", committee.AttestationShortfallProbability, 100*committee.DropoutFraction)
	fmt.Fprintln(output, "Resources")
	printRow("bytes per meter", "%d KB per round: ciphertext %d, proof %d, public key %d, certificate %d, models %d, overhead %d",
		kilobytes(traffic.Total), kilobytes(traffic.Ciphertext), kilobytes(traffic.Proof), kilobytes(traffic.PublicKey),
		kilobytes(traffic.Certificate), kilobytes(traffic.Models), kilobytes(traffic.Overhead))
	printRow("shards", "%d", report.ShardCount)
	printRow("servers", "%d of %d cores: each runs one shard replica, and %d of them also the coordinator",
		report.ServerCount, sizing.ServerCoreCount, sizing.ReplicaCount)

	for _, warning := range report.Warnings {
		fmt.Fprintf(output, "Warning: %s.\n", warning)
	}
	if policyPath != "" {
		signCommand := strings.Replace("`blindcohort authority task FILE`", "FILE", overview.QuoteShellWord(policyPath), 1)
		fmt.Fprintf(output, "Wrote %s. Sign it with %s.\n", policyPath, signCommand)
	}
}
