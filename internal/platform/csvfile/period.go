package csvfile

import (
	"regexp"
	"strings"
)

// periodPattern matches the first time of day in a text, and what separates it from a second time.
var periodPattern = regexp.MustCompile(
	`(?i)^(.*?\d:\d\d(?::\d\d(?:\.\d+)?)?(?: ?[ap]m)?(?: ?(?:z|utc|[-+][01]\d:?\d\d))?)(?: +(?:to|until|bis|tot|à|a) +| *(?:[-–—/~]|--|\.\.) *)(.*\d:\d\d.*)$`)

// SplitPeriod splits a text such as "2026-01-31 18:00 to 2026-01-31 19:00" or "18:00-18:15" into its
// start and its end. "2026-01-31 06:00-07:00" splits too, although it may be a time with an offset.
func SplitPeriod(text string) (start, end string, isPeriod bool) {
	if strings.Count(text, ":") < 2 {
		return "", "", false
	}
	match := periodPattern.FindStringSubmatch(text)
	if match == nil {
		return "", "", false
	}
	return match[1], match[2], true
}
