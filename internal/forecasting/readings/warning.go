package readings

import (
	"fmt"
	"slices"
)

// WarningKind is the stable code of a [Warning].
type WarningKind string

// The kinds of warnings.
const (
	WarningReplacedValue   WarningKind = "replaced_value"
	WarningFutureRow       WarningKind = "future_row"
	WarningIsolatedRow     WarningKind = "isolated_row"
	WarningIntervalChange  WarningKind = "interval_change"
	WarningIncompleteLine  WarningKind = "incomplete_line"
	WarningUnreadableRow   WarningKind = "unreadable_row"
	WarningRegisterDropout WarningKind = "register_dropout"
	WarningInference       WarningKind = "inference"
	WarningIgnoredData     WarningKind = "ignored_data"
	WarningAbsentChannel   WarningKind = "absent_channel"
	WarningConstantValues  WarningKind = "constant_values"
	WarningHistoryLimit    WarningKind = "history_limit"
)

// Warning reports values that the reader skipped or replaced, or a property that it inferred from
// them. Its message may quote the file, so it must not leave the home.
type Warning struct {
	Kind WarningKind `json:"kind"`
	// Count is the number of occurrences. Line and Message describe the first that was found.
	Count   int    `json:"count"`
	Line    int    `json:"line"`
	Message string `json:"message"`
}

func (w Warning) String() string {
	text := w.Message
	if w.Line != 0 {
		text = fmt.Sprintf("line %d: %s", w.Line, text)
	}
	if w.Count > 1 {
		return fmt.Sprintf("%s (%d occurrences)", text, w.Count)
	}
	return text
}

// warningLog merges the occurrences of one format string, so its size does not depend on the file's.
type warningLog struct {
	warnings []Warning
	formats  []string
}

func (l *warningLog) addWarning(kind WarningKind, line uint32, format string, arguments ...any) {
	if index := slices.Index(l.formats, format); index >= 0 {
		l.warnings[index].Count++
		return
	}
	l.formats = append(l.formats, format)
	l.warnings = append(l.warnings, Warning{Kind: kind, Count: 1, Line: int(line), Message: fmt.Sprintf(format, arguments...)})
}
