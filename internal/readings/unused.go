package readings

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"blindcohort/internal/csvfile"
)

// errUnusedColumn is the cause of every error about a column that may change what the values mean.
var errUnusedColumn = errors.New("pass --ignore-column if the column does not matter")

// unusedColumn watches a column that the layout does not use, so that export in it is not dropped, and
// rows that it marks as gas or as export are not counted as import.
type unusedColumn struct {
	index int
	name  string
	// mayBeExport and mayBeValue say what a nonzero number in the column may be.
	mayBeExport, mayBeValue bool
	// givesCommodity means that the column's name says so. Of other columns, only the cells can.
	givesCommodity           bool
	hasElectricity, hasOther bool
	// labels caches the classification of the first distinct cells.
	labels map[string]rowLabel
}

// rowLabel is what a cell says about its row.
type rowLabel uint8

const (
	labelNone rowLabel = iota
	labelElectricity
	labelOtherCommodity
	labelExport
)

const maxLabelCount = 256

func findUnusedColumns(l *layout, options *Options) (columns []unusedColumn) {
	hasExport := slices.ContainsFunc(l.values, func(column valueColumn) bool { return column.direction == directionExport })
	isNet := !l.isWide() && slices.ContainsFunc(l.values, func(column valueColumn) bool { return splitWords(l.names[column.index]).containsAny(netWords) })
	for index, name := range l.names {
		if l.time == absent && index >= l.values[0].index {
			break
		}
		// A file may name its meters by their commodity.
		if index == l.meter && index != l.channel && options.MeterID == "" && !slices.Contains(l.ignored, index) {
			columns = append(columns, unusedColumn{index: index, name: name, labels: map[string]rowLabel{}})
		}
		if l.isColumnUsed(index) {
			continue
		}
		w := splitWords(name)
		mayBeEnergy := !l.isWide() && !w.namesOtherCommodity() && !w.containsAny(attributeWords) && !pricePattern.MatchString(name)
		columns = append(columns, unusedColumn{
			index:          index,
			name:           name,
			mayBeExport:    mayBeEnergy && !isNet && (w.containsAny(exportWords) || !hasExport && w.containsAny(generationWords, netWords)),
			mayBeValue:     mayBeEnergy && name != "" && !w.containsAny(metadataWords) && len(options.ImportColumns) == 0,
			givesCommodity: slices.Contains(commodityColumnNames, csvfile.NormalizeName(name)),
			labels:         map[string]rowLabel{},
		})
	}
	return columns
}

func (u *unusedColumn) classifyCell(cell string) rowLabel {
	label, isCached := u.labels[cell]
	if isCached || len(cell) > maxNameSize || len(u.labels) == maxLabelCount && !u.givesCommodity {
		return label
	}
	switch w := splitWords(cell); {
	case u.givesCommodity && (w.namesOtherCommodity() || strings.EqualFold(cell, "G")), len(cell) > len("m3") && w.consistsOf(gasWords, waterWords):
		label = labelOtherCommodity
	case w.consistsOf(exportWords, []string{"generation", "production", "solar"}) && w.containsAny(exportWords, []string{"generation", "production"}):
		label = labelExport
	case w.consistsOf(electricityWords):
		label = labelElectricity
	}
	if len(u.labels) < maxLabelCount {
		u.labels[strings.Clone(cell)] = label
	}
	return label
}

// checkLabels reports whether an unused cell marks row as another commodity than electricity.
func (t *tableReader) checkLabels(row []string) (isOtherCommodity bool, err error) {
	for position := range t.unusedColumns {
		u := &t.unusedColumns[position]
		if u.index >= len(row) || row[u.index] == "" || row[u.index][0] < 'A' {
			continue
		}
		switch cell := row[u.index]; u.classifyCell(cell) {
		case labelNone:
			// In a growing file, an unknown word is more likely a damaged row.
			u.hasOther = u.hasOther || u.givesCommodity && !t.collector.isGrowing
		case labelElectricity:
			u.hasElectricity = true
		case labelOtherCommodity:
			if u.givesCommodity {
				t.collector.addWarning(WarningIgnoredData, uint32(t.rows.Line), "the row is skipped because column %q is %q, not electricity", u.name, cell)
				return true, nil
			}
			u.hasOther = true
			t.collector.addWarning(WarningInference, uint32(t.rows.Line), "the row is read as electricity, although column %q is %q; if that is its commodity, pass it as --channel-column", u.name, cell)
		case labelExport:
			if t.channel == absent {
				return false, fmt.Errorf("column %q is %q, so the row may be export; pass --channel-column %[1]q, or %[3]w", u.name, cell, errUnusedColumn)
			}
		}
		if u.hasElectricity && u.hasOther {
			return false, fmt.Errorf("column %q names electricity and another commodity; pass --channel-column %[1]q to read electricity only, or %w", u.name, errUnusedColumn)
		}
	}
	return false, nil
}

// checkUnusedValues fails if an unused column has export, and warns once of another that has numbers.
func (t *tableReader) checkUnusedValues(row []string) error {
	for position := range t.unusedColumns {
		u := &t.unusedColumns[position]
		if !u.mayBeExport && !u.mayBeValue || u.index >= len(row) || !isNonzeroNumber(row[u.index]) {
			continue
		}
		if u.mayBeExport {
			return fmt.Errorf("column %q has the value %.40q and is not read; pass --export-column %[1]q to subtract it, or --import-column alone with a net column, or %[3]w", u.name, row[u.index], errUnusedColumn)
		}
		u.mayBeValue = false
		t.collector.addWarning(WarningIgnoredData, uint32(t.rows.Line), "column %q has numbers and is not read; pass it as --import-column, --export-column or --ignore-column", u.name)
	}
	return nil
}

func isNonzeroNumber(cell string) bool {
	if !strings.ContainsAny(cell, "123456789") || strings.ContainsFunc(cell, unicode.IsLetter) {
		return false
	}
	numbers := csvfile.NewNumberParser("", 0, "")
	_, err := numbers.Parse(cell, 0)
	return err == nil
}
