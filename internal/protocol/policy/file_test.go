package policy

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol/identity"
)

func formatPolicy(t testing.TB, p Policy) string {
	t.Helper()
	data, err := p.FormatFile()
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestFileHoldsEveryFieldThatTheAuthorityDoesNotSet(t *testing.T) {
	expected := newPolicy(t, 28_000)
	expected.ShareLifetime = 90 * time.Minute
	text := formatPolicy(t, expected)
	expected.Sequence, expected.BudgetEpoch, expected.Seed, expected.ReceiptKey = 0, 0, [32]byte{}, identity.PublicKey{}
	expected.SigningUnixNano = 0
	for name, variant := range map[string]string{
		"as written":               text,
		"byte order mark and CRLF": "\uFEFF" + strings.ReplaceAll(text, "\n", "\r\n"),
		"integer epsilon":          strings.Replace(text, "epsilon = 4.0", "epsilon = 4", 1),
	} {
		if actual, err := ParseFile([]byte(variant)); err != nil || actual != expected {
			t.Errorf("%s: parsed %+v (error %v), expected %+v", name, actual, err, expected)
		}
	}
}

func TestFileOfVersion2HasDefaultDurations(t *testing.T) {
	current := newPolicy(t, 450)
	text := strings.Replace(formatPolicy(t, current), "format_version = 4", "format_version = 2", 1)
	text, _, _ = strings.Cut(text, "[recipe]")
	text += "[recipe]\nslot_count = 8\nround_count = 240\nshared_round_count = 72\nhidden_count = 32\ncontext_count = 72\n" +
		"shared_rate = 0.04\ngroup_rate = 0.02\nlocal_rate = 0.1\n"
	expected, _ := recipe.Version1{
		SlotCount: 8, RoundCount: 240, SharedRoundCount: 72, HiddenCount: 32, ContextCount: 72, SharedRate: 0.04, GroupRate: 0.02, LocalRate: 0.1,
	}.ConvertToRecipe()
	p, err := ParseFile([]byte(strings.NewReplacer("share_lifetime =", "#", "draw_interval =", "#", "profile_years =", "#", "fleet_size =", "#",
		"sample_fraction =", "#", "sampled_key_bound =", "#").Replace(text)))
	if err != nil || p.Recipe != expected || p.ShareLifetime != 2*time.Hour || p.DrawInterval != 45*time.Minute || p.IsObsolete() {
		t.Errorf("parsed %+v (error %v), expected a policy of the current format with a share lifetime of 2h and a draw interval of 45m", p, err)
	}
}

func TestEveryKeyIsRequired(t *testing.T) {
	text := formatPolicy(t, newPolicy(t, 28_000))
	for _, match := range regexp.MustCompile(`(?m)^(\w+) = .*$`).FindAllStringSubmatch(text, -1) {
		_, err := ParseFile([]byte(strings.Replace(text, "\n"+match[0], "", 1)))
		expectError(t, err, match[1]+" is")
	}
}

func TestParseFileNamesTheCause(t *testing.T) {
	text := formatPolicy(t, newPolicy(t, 28_000))
	for expected, variant := range map[string]string{
		`unknown key "epsilom"`:       strings.Replace(text, "epsilon =", "epsilom =", 1),
		`unknown key "recipe.depth"`:  text + "depth = 3\n",
		"format_version is 5":         strings.Replace(text, "format_version = 4", "format_version = 5", 1),
		`unknown key "draw_interval"`: strings.Replace(text, "format_version = 4", "format_version = 2", 1),
		"expected a duration":         strings.Replace(text, "2h0m0s", "2", 1),
		"share_lifetime is 59s":       strings.Replace(text, "2h0m0s", "59s", 1),
		"share_lifetime is 25h":       strings.Replace(text, "2h0m0s", "25h", 1),
		"line 3":                      strings.Replace(text, "format_version = 4", "format_version = one", 1),
		"slot_count":                  strings.Replace(text, "slot_count = 8", "slot_count = 8.5", 1),
		"is too low":                  strings.Replace(text, "epsilon = 4.0", "epsilon = 2", 1),
		"at most 65536 bytes":         text + strings.Repeat("\n", maxFileSize),
	} {
		_, err := ParseFile([]byte(variant))
		expectError(t, err, expected)
	}
}

func FuzzParseFile(f *testing.F) {
	f.Add(formatPolicy(f, newPolicy(f, 450)))
	f.Fuzz(func(t *testing.T, text string) {
		p, err := ParseFile([]byte(text))
		if err != nil {
			return
		}
		if reparsed, err := ParseFile([]byte(formatPolicy(t, p))); err != nil || reparsed != p {
			t.Errorf("%+v changed to %+v (error %v) when formatted and parsed", p, reparsed, err)
		}
	})
}
