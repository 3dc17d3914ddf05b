package readings

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"blindcohort/internal/platform/csvfile"
)

// errUnusedColumn is the cause of every error about a column that may change what the values mean.
var errUnusedColumn = errors.New("ambiguous column")

// newColumnError ends problem, which suggests one option, with the alternative of ignoring the column.
func newColumnError(name, problem string, arguments ...any) error {
	return fmt.Errorf("%w %q: %s, and otherwise --ignore-column %[2]q", errUnusedColumn, name, fmt.Sprintf(problem, arguments...))
}

// unusedColumn watches a column that the layout does not use, so that export in it is not dropped, and
// rows that it marks as gas or as export are not counted as import.
type unusedColumn struct {
	index int
	name  string
	// mayBeExport and mayBeValue say what a nonzero number in the column may be.
	mayBeExport, mayBeValue bool
	// givesCommodity means that the column's name says so. Of other columns, only the cells can.
	givesCommodity bool
	// labels caches the classification of the first distinct cells.
	labels map[string]rowLabel
	// examples holds a cell of each label that has occurred.
	examples [labelCount]string
}

// rowLabel is what a cell says about its row.
type rowLabel uint8

const (
	labelNone rowLabel = iota
	labelElectricity
	labelOtherCommodity
	labelAmbiguous // another commodity or a property of the home, such as "Heat"
	labelExport
	labelCount
)

const maxCachedCellCount = 256

// mayBeEnergy reports whether an unused column with the name may hold electric energy.
func (l *layout) mayBeEnergy(name string) bool {
	if !l.isWide() && l.channel == absent && !l.hasExportColumn() && mayNameExportOrPrice(name) {
		return true
	}
	w := splitWords(name)
	return (!l.isWide() || w.containsAny(exportWords) && len(l.ignoredLabels) == 0) && !w.namesOtherCommodity() && !namesAttribute(name, splitWords(l.names[l.values[0].index]))
}

func findUnusedColumns(l *layout, options *Options) (columns []unusedColumn) {
	hasExport := l.hasExportColumn()
	isNet := !l.isWide() && slices.ContainsFunc(l.values, func(column valueColumn) bool { return splitWords(l.names[column.index]).containsAny(netWords) })
	for index, name := range l.names {
		if l.time == absent && index >= l.values[0].index {
			break
		}
		// A file may name its meters by their commodity.
		if index == l.meter && index != l.channel && options.MeterID == "" && !slices.Contains(l.ignored, index) {
			columns = append(columns, unusedColumn{index: index, name: name, labels: map[string]rowLabel{}})
		}
		w := splitWords(name)
		if l.isColumnUsed(index) || w.containsAny(homeWords) && inferUnit(name).scale == 0 {
			continue
		}
		mayBeEnergy := l.mayBeEnergy(name)
		columns = append(columns, unusedColumn{
			index:          index,
			name:           name,
			mayBeExport:    mayBeEnergy && !isNet && !l.isWide() && (w.containsAny(exportWords) || !hasExport && w.containsAny(generationWords)),
			mayBeValue:     mayBeEnergy && name != "" && !w.containsAny(metadataWords) && (len(options.ImportColumns) == 0 || w.containsAny(netWords)),
			givesCommodity: slices.Contains(commodityColumnNames, csvfile.NormalizeName(name)),
			labels:         map[string]rowLabel{},
		})
	}
	return columns
}

func (u *unusedColumn) classifyCell(cell string) rowLabel {
	label, isCached := u.labels[cell]
	if isCached || len(cell) > maxNameSize || len(u.labels) == maxCachedCellCount && !u.givesCommodity {
		return label
	}
	switch w := splitWords(cell); {
	case len(cell) > len("m3") && w.consistsOf(gasWords, waterWords):
		label = labelOtherCommodity
	case w.consistsOf(heatWords), u.givesCommodity && strings.EqualFold(cell, "G"):
		label = labelAmbiguous
	case w.consistsOf(exportWords, []string{"generation", "production", "solar"}) && w.containsAny(exportWords, []string{"generation", "production"}):
		label = labelExport
	case w.consistsOf(electricityWords):
		label = labelElectricity
	}
	if len(u.labels) < maxCachedCellCount {
		u.labels[strings.Clone(cell)] = label
	}
	return label
}

// readLabels reports whether an unused cell marks row as gas, water or export. checkCommodities must confirm that.
func (t *tableReader) readLabels(row []string) (isSkipped bool) {
	for position := range t.unusedColumns {
		u := &t.unusedColumns[position]
		if u.index >= len(row) || row[u.index] == "" || row[u.index][0] < 'A' {
			continue
		}
		cell := row[u.index]
		label := u.classifyCell(cell)
		switch u.examples[label] = cell; {
		case label == labelOtherCommodity && u.givesCommodity:
			t.collector.addWarning(WarningIgnoredData, uint32(t.rows.Line), "the row is skipped because column %q is %q; if that only describes the home, pass --ignore-column %[1]q", u.name, cell)
			return true
		case label == labelOtherCommodity:
			t.collector.addWarning(WarningInference, uint32(t.rows.Line), "the row is read as electricity; if it is not, pass --skip-rows %q", u.name+"="+cell)
		case label == labelExport && t.channel == absent:
			return true // checkCommodities refuses the file.
		}
	}
	return false
}

// checkCommodities fails if the file leaves in doubt which rows are electricity. Rows may only have been
// skipped beside one electricity meter, since among several homes "Gas" may be how a home heats.
func (t *tableReader) checkCommodities() error {
	for _, u := range t.unusedColumns {
		hasElectricity, other, ambiguous := u.examples[labelElectricity] != "", u.examples[labelOtherCommodity], u.examples[labelAmbiguous]
		// In a growing file, an unknown word is more likely a damaged row.
		hasUnknown := u.givesCommodity && u.examples[labelNone] != "" && !t.collector.isGrowing
		var cell string
		switch {
		case u.examples[labelExport] != "" && t.channel == absent:
			return newColumnError(u.name, "it is %q; if it gives each row's direction, pass --channel-column %q", u.examples[labelExport], u.name)
		case ambiguous != "" && (u.givesCommodity || hasElectricity):
			cell = ambiguous
		case other != "" && u.givesCommodity && (!hasElectricity || hasUnknown || t.mayDescribeHomes(&u)), other != "" && !u.givesCommodity && hasElectricity:
			cell = other
		case hasUnknown && hasElectricity:
			cell = u.examples[labelNone]
		default:
			continue
		}
		return newColumnError(u.name, "if the rows with %q are not electricity, pass --skip-rows %q", cell, u.name+"="+cell)
	}
	if t.subjectErr != nil && !slices.ContainsFunc(t.unusedColumns, func(u unusedColumn) bool { return u.examples[labelElectricity] != "" }) {
		return t.subjectErr
	}
	return t.checkVolumeUnits()
}

// mayDescribeHomes reports whether the rows that u marks as gas or water may be the electricity of other homes.
func (t *tableReader) mayDescribeHomes(u *unusedColumn) bool {
	if len(t.collector.meters) > 1 || t.meter == absent {
		return t.meter != absent
	}
	idWords := splitWords(t.names[t.meter])
	isVague := slices.Contains(genericColumnNames, csvfile.NormalizeName(u.name)) && !idWords.containsAny(supplyPointNames) &&
		!splitWords(u.examples[labelOtherCommodity]).containsAny(importWords, consumptionWords, waterWords, []string{"meter"})
	for key := range t.commodityMeters {
		if t.collector.metersByKey[key] == nil && (isVague || idWords.containsAny(homeIDWords)) {
			return true
		}
	}
	return false
}

// checkVolumeUnits fails if a channel has values in a unit of volume and in one of energy.
func (t *tableReader) checkVolumeUnits() error {
	for _, m := range t.collector.meters {
		for _, ch := range m.channels {
			if unit, hasVolume := t.volumeUnits[channelKey{normalizeMeterID(m.id), ch.name}]; hasVolume {
				remedy := "export the electricity meter instead"
				if t.meter != absent {
					remedy = fmt.Sprintf("pass --skip-rows %q", t.names[t.meter]+"="+m.id)
				}
				return fmt.Errorf("meter %q has values in %s and in a unit of energy, so it may be a gas meter; if so, %s, and otherwise pass --skip-rows %q",
					m.id, unit, remedy, t.names[t.unit]+"="+unit)
			}
		}
	}
	return nil
}

// checkUnusedValues fails if an unused column has export, and warns once of another that has numbers.
func (t *tableReader) checkUnusedValues(row []string) error {
	for position := range t.unusedColumns {
		u := &t.unusedColumns[position]
		if !u.mayBeExport && !u.mayBeValue || u.index >= len(row) || !isNonzeroNumber(row[u.index]) {
			continue
		}
		if u.mayBeExport {
			return newColumnError(u.name, "it has the value %.40q; if that is energy that must be subtracted to give the net import, pass --export-column %q", row[u.index], u.name)
		}
		u.mayBeValue = false
		t.collector.addWarning(WarningIgnoredData, uint32(t.rows.Line), "column %q has numbers and is not read; compare the total with a bill, and pass --ignore-column %[1]q if it is right", u.name)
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
