package readings

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"blindcohort/internal/platform/csvfile"
)

// checkTitleZones fails if a title names a zone that would change a timestamp, and warns if it would in another season.
func (t *tableReader) checkTitleZones() error {
	if t.times.zoneConflict != nil {
		return t.newZoneError(t.times.zoneConflict)
	}
	for _, month := range []time.Month{time.January, time.July} {
		start := csvfile.Timestamp{Base: t.collector.timeBase, Minute: int32(time.Date(time.Now().Year(), month, 1, 0, 0, 0, 0, time.UTC).Unix() / 60)}
		if conflict := csvfile.FindZoneConflict(t.times.titleZones, start, t.collector.TimeZone); conflict != nil {
			t.collector.addWarning(WarningInference, uint32(t.times.firstLine), "the file will be refused once the clocks change: %v", t.newZoneError(conflict))
		}
	}
	return nil
}

func (t *tableReader) newZoneError(conflict *csvfile.TitleZone) error {
	localRemedy := "remove the title"
	if index := slices.IndexFunc(conflict.Title, func(cell string) bool { return cell != "" }); index < len(t.names) {
		localRemedy = fmt.Sprintf("pass --skip-rows %q", t.names[index]+"="+conflict.Title[index])
	}
	return conflict.NewConflictError(fmt.Sprintf("pass --time-zone %s", conflict.Location), localRemedy)
}

// checkSubject fails if the titles or the name of the only value column leave in doubt that the table is
// consumed electricity, and no option says so.
func (t *tableReader) checkSubject() error {
	c := t.collector
	for _, label := range t.ignoredLabels {
		c.addWarning(WarningIgnoredData, uint32(t.rows.Line), "the columns of channel %q are skipped", label)
	}
	index := slices.IndexFunc(t.values, func(column valueColumn) bool { return column.direction == directionImport })
	if index == absent || len(c.ImportColumns) > 0 || t.isWide() && len(c.ImportChannels) > 0 {
		return nil
	}
	name := t.names[t.values[index].index]
	remedy := fmt.Sprintf("--import-column %q", name)
	if t.isWide() {
		remedy = "--import-channel import"
	}
	isAlone := t.channel == absent && !t.hasExportColumn()
	switch {
	case t.isWide() || namesConsumption(name):
	case isAlone && t.net == absent:
		return fmt.Errorf("the name of column %q does not say that it is consumed electricity; if it is, pass %s", name, remedy)
	default:
		c.addWarning(WarningInference, uint32(t.rows.Line), "column %q is read as consumed electricity only because of its unit; if that is right, pass %s", name, remedy)
	}
	if !isAlone {
		return nil
	}
	for _, title := range t.rows.Titles {
		if namesOtherSubject(title, splitWords(name)) {
			t.subjectErr = fmt.Errorf("the title %.80q suggests that the values are not consumed electricity; if they are, pass %s", strings.TrimSpace(strings.Join(title, " ")), remedy)
		}
	}
	return nil
}

// namesOtherSubject reports whether title names a commodity or a direction that the value column's name does not rule out.
func namesOtherSubject(title []string, columnWords words) bool {
	if splitWords(title[len(csvfile.TrimEmptyCells(title))-1]).consistsOf([]string{"yes", "no", "true", "false"}) {
		return false // a property of the home
	}
	text := strings.ReplaceAll(strings.ToLower(strings.Join(title, ":")), "british gas", "") // a supplier of both
	w, isCommodity, isOutput := splitWords(text), false, false
	for part := range strings.SplitSeq(text, ":") {
		partWords := splitWords(part)
		isCommodity = isCommodity || partWords.consistsOf(waterWords, heatWords)
		// "Export" alone also describes the file.
		isOutput = isOutput || partWords.consistsOf(exportWords, generationWords) && !strings.ContainsAny(text, "0123456789") &&
			(partWords.containsAny([]string{"feedin", "injection", "generation", "production"}) || partWords.containsAny(exportWords) && w.containsAny(channelColumnNames))
	}
	isCommodity = isCommodity || w.containsAny(gasNames) && !w.containsAny(electricityWords, homeWords)
	return isCommodity && !columnWords.containsAny(electricityWords) || isOutput && !columnWords.containsAny(importWords, consumptionWords, netWords)
}

// isTitleRow also accepts the title of another meter if the data rows name theirs. row is unreadable as data.
func (t *tableReader) isTitleRow(row []string) bool {
	row = csvfile.TrimEmptyCells(row)
	return t.rows.IsTitleRow(row) || t.meter != absent && len(row) != len(t.names) && row[0] != t.names[0] &&
		slices.ContainsFunc(t.rows.Titles, func(title []string) bool { return title[0] == row[0] && len(csvfile.TrimEmptyCells(title)) == len(row) })
}

// resemblesTitle reports whether row has no date and is as wide as a title, and starts like that or is wider than the header.
func (t *tableReader) resemblesTitle(row []string) bool {
	width := len(csvfile.TrimEmptyCells(row))
	return !slices.ContainsFunc(row, csvfile.StartsWithDate) &&
		slices.ContainsFunc(t.rows.Titles, func(title []string) bool {
			return len(csvfile.TrimEmptyCells(title)) == width && (title[0] == row[0] || width > len(t.names))
		})
}

// skipTitle fails if title names a commodity or a direction that the titles above the header do not.
// In a growing file it may be a log message, so it fails only if a header or conflicting values follow.
func (t *tableReader) skipTitle(title []string) error {
	w, above := splitWords(strings.Join(title, " ")), splitWords(strings.Join(slices.Concat(t.rows.Titles...), " "))
	for _, subject := range [][]string{gasWords, waterWords, heatWords, importWords, exportWords, generationWords} {
		if !w.containsAny(subject) || above.containsAny(subject) {
			continue
		}
		if !t.collector.isGrowing {
			return errSectionChange
		}
		t.followsSectionTitle = true
		t.collector.sectionErr = cmp.Or(t.collector.sectionErr, fmt.Errorf("line %d: %w", t.rows.Line, errSectionChange))
	}
	t.collector.addWarning(WarningIgnoredData, uint32(t.rows.Line), "the row is skipped as a title")
	return nil
}
