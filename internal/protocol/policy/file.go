package policy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"blindcohort/internal/platform/tomlfile"
	"blindcohort/internal/protocol/privacy"
)

const (
	fileVersion               = 4
	firstShareLifetimeVersion = 3
	firstDrawIntervalVersion  = 4
	firstModelFreeVersion     = 4
	firstSampleVersion        = 4
	// version1NoiseShortfall is the most by which the noise of a valid version 1 file is too low, because
	// its budget had no charges for flooding and failures.
	version1NoiseShortfall = 1.03
	// maxFileSize is the limit of a policy file, which is normally under 2 KB.
	maxFileSize = 1 << 16

	fileHeader = "# A blindcohort task policy. Review it, then sign it with `blindcohort authority task FILE`.\n\n"
)

// file is the TOML form of a policy. It omits the fields that the authority sets when it signs.
type file struct {
	FormatVersion     int     `toml:"format_version"`
	Epsilon           float64 `toml:"epsilon" comment:"Each home's privacy budget, over all tasks of a budget epoch."`
	Delta             float64 `toml:"delta"`
	MaxParticipations int     `toml:"max_participations" comment:"The number of uploads that the budget pays for."`
	ProfileYears      int     `toml:"profile_years" comment:"This many of those uploads are reserved for load profiles, at most one a year."`
	FleetSize         int     `toml:"fleet_size" comment:"The number of homes to which load profiles are scaled by default."`
	NoiseMultiplier   float64 `toml:"noise_multiplier" comment:"The noise on a total, in clip norms. Epsilon, delta and max_participations set its minimum."`
	MinRosterSize     int     `toml:"min_roster_size" comment:"The fewest and the most meters in a round."`
	MaxRosterSize     int     `toml:"max_roster_size"`
	MinUploadFraction float64 `toml:"min_upload_fraction" comment:"Nothing is decrypted unless this fraction of the roster uploads."`
	MinEligibleCount  int     `toml:"min_eligible_count" comment:"The eligible meters that every roster is expected to have, at least."`
	StolenKeyBound    int     `toml:"stolen_key_bound" comment:"Privacy holds while at most this many meters collude with breached servers."`
	SampleFraction    float64 `toml:"sample_fraction" comment:"The probability with which a round samples a meter. 1 lets every meter join every round."`
	SampledKeyBound   int     `toml:"sampled_key_bound" comment:"The most stolen keys in one sample, or 0 if sample_fraction is 1."`
	MaxRound          uint32  `toml:"max_round" comment:"The number of committee draws. Each round uses one, and one passes with each draw_interval."`
	DrawInterval      string  `toml:"draw_interval" comment:"One round can open per interval, after eight at once if there is no sample. At most 3h."`
	ShareLifetime     string  `toml:"share_lifetime" comment:"Key holders erase a round's key shares after this time, so no round lasts longer."`
	// Recipe has the keys of the recipe's JSON form, so that this package need not list them.
	Recipe map[string]any `toml:"recipe" comment:"The model and its training schedule."`
}

// FormatFile returns p as a commented TOML file, without Sequence, BudgetEpoch, Seed and ReceiptKey.
func (p *Policy) FormatFile() ([]byte, error) {
	content := file{
		FormatVersion:     fileVersion,
		Epsilon:           p.Epsilon,
		Delta:             p.Delta,
		MaxParticipations: p.MaxParticipations,
		ProfileYears:      p.ProfileYears,
		FleetSize:         p.FleetSize,
		NoiseMultiplier:   p.NoiseMultiplier,
		MinRosterSize:     p.MinRosterSize,
		MaxRosterSize:     p.MaxRosterSize,
		MinUploadFraction: p.MinUploadFraction,
		MinEligibleCount:  p.MinEligibleCount,
		StolenKeyBound:    p.StolenKeyBound,
		SampleFraction:    p.GetSampleProbability(),
		SampledKeyBound:   p.SampledKeyBound,
		MaxRound:          p.MaxRound,
		DrawInterval:      p.DrawInterval.String(),
		ShareLifetime:     p.ShareLifetime.String(),
	}
	if err := convertThroughJSON(p.Recipe, &content.Recipe); err != nil {
		return nil, fmt.Errorf("encode recipe: %w", err)
	}
	output := bytes.NewBufferString(fileHeader)
	if err := toml.NewEncoder(output).SetMarshalJSONNumbers(true).Encode(content); err != nil {
		return nil, fmt.Errorf("encode policy: %w", err)
	}
	return output.Bytes(), nil
}

// LoadFile reads a policy file; see [ParseFile].
func LoadFile(path string) (Policy, error) {
	input, err := os.Open(path)
	if err != nil {
		return Policy{}, fmt.Errorf("read policy file: %w", err)
	}
	defer input.Close()
	data, err := io.ReadAll(io.LimitReader(input, maxFileSize+1))
	if err != nil {
		return Policy{}, fmt.Errorf("read policy file: %w", err)
	}
	p, err := ParseFile(data)
	if err != nil {
		return Policy{}, fmt.Errorf("policy file %s: %w", path, err)
	}
	return p, nil
}

// ParseFile decodes and validates the output of [Policy.FormatFile]. Every key is required, so that
// a deleted line cannot weaken a policy, and an unknown key is an error.
func ParseFile(data []byte) (Policy, error) {
	if len(data) > maxFileSize {
		return Policy{}, fmt.Errorf("a policy file has at most %d bytes", maxFileSize)
	}
	var content file
	if err := tomlfile.Decode(data, &content); err != nil {
		return Policy{}, err
	}
	if content.FormatVersion < 1 || content.FormatVersion > fileVersion {
		return Policy{}, fmt.Errorf("format_version is %d, this build supports 1 to %d", content.FormatVersion, fileVersion)
	}
	if err := checkFileKeys(data, content.FormatVersion); err != nil {
		return Policy{}, err
	}
	shareLifetime, err := content.parseShareLifetime()
	if err != nil {
		return Policy{}, err
	}
	drawInterval, err := content.parseDrawInterval()
	if err != nil {
		return Policy{}, err
	}
	p := Policy{
		Epsilon:           content.Epsilon,
		Delta:             content.Delta,
		MaxParticipations: content.MaxParticipations,
		ProfileYears:      content.ProfileYears,
		FleetSize:         content.FleetSize,
		NoiseMultiplier:   content.NoiseMultiplier,
		MinRosterSize:     content.MinRosterSize,
		MaxRosterSize:     content.MaxRosterSize,
		MinUploadFraction: content.MinUploadFraction,
		MinEligibleCount:  content.MinEligibleCount,
		StolenKeyBound:    content.StolenKeyBound,
		SampledKeyBound:   content.SampledKeyBound,
		MaxRound:          content.MaxRound,
		DrawInterval:      drawInterval,
		ShareLifetime:     shareLifetime,
	}
	if p.SampleFraction, err = content.parseSampleFraction(); err != nil {
		return Policy{}, err
	}
	if content.FormatVersion < firstModelFreeVersion {
		p.Recipe, err = parseVersion1Recipe(content.Recipe)
	} else {
		err = convertThroughJSON(content.Recipe, &p.Recipe)
	}
	if err != nil {
		return Policy{}, fmt.Errorf("table [recipe]: %w", err)
	}
	if content.FormatVersion == 1 {
		required := privacy.ComputeNoiseMultiplier(p.Epsilon, p.Delta, p.MaxParticipations)
		if required <= version1NoiseShortfall*p.NoiseMultiplier {
			p.NoiseMultiplier = max(p.NoiseMultiplier, required)
		}
	}
	if err := p.Validate(); err != nil {
		return Policy{}, err
	}
	return p, nil
}

func (f *file) parseShareLifetime() (time.Duration, error) {
	if f.FormatVersion < firstShareLifetimeVersion {
		return DefaultShareLifetime, nil
	}
	return parseDuration("share_lifetime", f.ShareLifetime)
}

func (f *file) parseDrawInterval() (time.Duration, error) {
	if f.FormatVersion < firstDrawIntervalVersion {
		return chooseDrawInterval(f.MaxRound, defaultLeaseTime), nil
	}
	return parseDuration("draw_interval", f.DrawInterval)
}

func (f *file) parseSampleFraction() (float64, error) {
	if f.FormatVersion < firstSampleVersion || f.SampleFraction == 1 {
		return 0, nil
	}
	return f.SampleFraction, CheckRange("sample_fraction", f.SampleFraction, minSampleFraction, 1)
}

func parseDuration(key, text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("%s is %q, expected a duration such as \"2h\" or \"90m\"", key, text)
	}
	return duration, nil
}

// checkFileKeys verifies that data has exactly the keys that [Policy.FormatFile] wrote in formatVersion.
func checkFileKeys(data []byte, formatVersion int) error {
	template, err := new(Policy).FormatFile()
	if err != nil {
		return err
	}
	var expected, actual map[string]any
	if err := errors.Join(tomlfile.Decode(template, &expected), tomlfile.Decode(data, &actual)); err != nil {
		return err
	}
	if formatVersion < firstShareLifetimeVersion {
		delete(expected, "share_lifetime")
	}
	if formatVersion < firstDrawIntervalVersion {
		delete(expected, "draw_interval")
		delete(expected, "profile_years")
		delete(expected, "fleet_size")
	}
	if formatVersion < firstSampleVersion {
		delete(expected, "sample_fraction")
		delete(expected, "sampled_key_bound")
	}
	if formatVersion < firstModelFreeVersion {
		if expected["recipe"], err = newVersion1RecipeTable(); err != nil {
			return err
		}
	}
	return compareKeys("", expected, actual)
}

func compareKeys(prefix string, expected, actual map[string]any) error {
	expectedKeys := slices.Sorted(maps.Keys(expected))
	for _, key := range slices.Sorted(maps.Keys(actual)) {
		if expected[key] == nil {
			return fmt.Errorf("unknown key %q, expected one of %s", prefix+key, strings.Join(expectedKeys, ", "))
		}
	}
	for _, key := range expectedKeys {
		if actual[key] == nil {
			return fmt.Errorf("key %s%s is missing", prefix, key)
		}
		if expectedTable, isTable := expected[key].(map[string]any); isTable {
			actualTable, _ := actual[key].(map[string]any)
			if err := compareKeys(prefix+key+".", expectedTable, actualTable); err != nil {
				return err
			}
		}
	}
	return nil
}

// convertThroughJSON stores source in destination by way of its JSON form, keeping numbers as written.
func convertThroughJSON(source, destination any) error {
	encoded, err := json.Marshal(source)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	return decoder.Decode(destination)
}
