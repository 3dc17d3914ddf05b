package evaluate

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// table is a titled grid of text, for the terminal and the HTML report alike.
type table struct {
	Title  string
	Header []string
	Rows   [][]string
}

func formatKWh(value float64) string        { return fmt.Sprintf("%.4f", value) }
func formatPercent(value float64) string    { return fmt.Sprintf("%.1f%%", 100*value) }
func formatDifference(value float64) string { return fmt.Sprintf("%+.1f%%", 100*value) }

func (r *Report) formatRange(span seedRange, formatValue func(float64) string) string {
	if r.SeedCount == 1 {
		return "-"
	}
	return formatValue(span.low) + " to " + formatValue(span.high)
}

// listMethods returns the names of the methods that were measured, in the order of the table.
func (r *Report) listMethods() (names []string) {
	for _, name := range methodOrder {
		isFineTuned := name == MethodSharedFineTuned || name == MethodClusteredFineTuned
		if _, ok := r.Methods[name]; ok && (!isFineTuned || r.FineTunedFraction > 0) {
			names = append(names, name)
		}
	}
	return names
}

// rankMethods is like listMethods, with the lowest error first.
func (r *Report) rankMethods() []string {
	names := r.listMethods()
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(r.Methods[a].MAE, r.Methods[b].MAE) })
	return names
}

// buildTables leaves out the gain of grouping if there is only one group.
func (r *Report) buildTables() []table {
	if r.SlotCount == 1 {
		return []table{r.buildMethodTable()}
	}
	return []table{r.buildMethodTable(), r.buildGainTable()}
}

func (r *Report) buildMethodTable() table {
	t := table{Title: "Day-ahead error (kWh per hour)", Header: []string{"method", "mae", "seed range", "rmse", "fleet_mape", "fleet_bias", "pinball", "coverage"}}
	for _, name := range r.listMethods() {
		m := r.Methods[name]
		span, pinball, coverage := r.formatRange(r.computeMAERange(name), formatKWh), formatKWh(m.Pinball), formatPercent(m.Coverage)
		if name == MethodYesterday || name == MethodMean7Days {
			span, pinball, coverage = "-", "-", "-" // these have no seed and no quantiles
		}
		t.Rows = append(t.Rows, []string{name, formatKWh(m.MAE), span, formatKWh(m.RMSE), formatPercent(m.FleetMAPE), formatDifference(m.FleetBias), pinball, coverage})
	}
	return t
}

func (r *Report) buildGainTable() table {
	t := table{Title: "Where grouping helps (mae, on the same test days)", Header: []string{"case", MethodSharedPrivate, MethodClusteredPrivate, "gain", "seed range"}}
	addRow := func(name string, selectPair func(Errors) Pair) {
		p, span := selectPair(r.Errors), r.computeRange(func(e Errors) float64 { return selectPair(e).ComputeGain() })
		t.Rows = append(t.Rows, []string{name, formatKWh(p.SharedMAE), formatKWh(p.ClusteredMAE), formatDifference(p.ComputeGain()), r.formatRange(span, formatDifference)})
	}
	for index, result := range r.Epsilons {
		addRow(fmt.Sprintf("epsilon %v", result.Epsilon), func(e Errors) Pair { return e.Epsilons[index].Pair })
	}
	if r.FineTunedFraction > 0 {
		addRow("fine-tuned", func(e Errors) Pair {
			return Pair{e.Methods[MethodSharedFineTuned].MAE, e.Methods[MethodClusteredFineTuned].MAE}
		})
	}
	for index, result := range r.NewMeters {
		addRow(fmt.Sprintf("%d-day history", result.HistoryDayCount), func(e Errors) Pair { return e.NewMeters[index].Pair })
	}
	for index, group := range r.Methods[MethodSharedPrivate].Groups {
		addRow(group.Name, func(e Errors) Pair {
			return Pair{e.Methods[MethodSharedPrivate].Groups[index].MAE, e.Methods[MethodClusteredPrivate].Groups[index].MAE}
		})
	}
	return t
}

// WriteText writes the report's tables and summary for a terminal.
func (r *Report) WriteText(w io.Writer) error {
	lines := r.describeMethod()
	for _, t := range r.buildTables() {
		lines = append(lines, "", t.Title, strings.Join(t.Header, "\t"))
		for _, row := range t.Rows {
			lines = append(lines, strings.Join(row, "\t"))
		}
	}
	lines = append(append(lines, ""), r.summarize()...)
	if note := r.describeNoiseGain(); note != "" {
		lines = append(lines, note)
	}
	aligned := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprintln(aligned, strings.Join(lines, "\n")); err != nil {
		return err
	}
	return aligned.Flush()
}
