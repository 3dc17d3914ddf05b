package operations

import (
	"bytes"
	"embed"
	"html/template"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/overview"
)

const (
	chartRoundCount = 100 // the latest rounds in the charts
	tableRoundCount = 8   // and in the table
)

//go:embed dashboard.html dashboard.css
var assets embed.FS

// getTemplate parses on first use, so that meters, which run the same binary, spend no memory on it.
var getTemplate = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("dashboard.html").Funcs(template.FuncMap{
		"formatDuration": overview.FormatDuration,
		"describeLoss":   overview.DescribeLoss,
		"describeMember": newMemberView,
		"selectColor":    func(slot int) int { return slot % paletteSize },
	}).ParseFS(assets, "dashboard.html"))
})

// page is the input of dashboard.html. It has either a Report, or a Failure with its Remedy.
type page struct {
	Self         *control.ReplicaStatus
	Time         string
	IsRefreshing bool

	Failure, Remedy string

	*overview.Report
	Phases       []phaseView
	Charts       []chart
	RecentRounds []control.RoundSummary // newest first
	SlotIndexes  []int
}

type phaseView struct {
	Label string
	Class string // "done", "current" or "pending"
}

type memberView struct {
	control.MemberStatus
	Role, Cause string
}

func newMemberView(member control.MemberStatus) memberView {
	role, cause := overview.DescribeRole(&member)
	return memberView{member, role, cause}
}

func (s *Source) serveDashboard(writer http.ResponseWriter, request *http.Request) {
	p := &page{Self: s.GetReplicaStatus(), Time: time.Now().UTC().Format(time.DateTime), IsRefreshing: !request.URL.Query().Has("static")}
	if report, err := s.fetchReport(request.Context()); err != nil {
		p.Failure, p.Remedy = err.Error(), overview.NoLeaderRemedy
	} else {
		p.setReport(report)
	}
	var body bytes.Buffer
	if err := getTemplate().Execute(&body, p); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = body.WriteTo(writer) // the browser is gone, and there is nobody to tell
}

func (p *page) setReport(report *overview.Report) {
	p.Report = report
	for _, phase := range overview.ListPhases() {
		view := phaseView{strings.ReplaceAll(phase.String(), "_", "-"), "pending"}
		if phase.String() == report.Phase {
			view.Class = "current"
		} else if overview.HasReached(report.Status, phase) {
			view.Class = "done"
		}
		p.Phases = append(p.Phases, view)
	}
	selectLatest := func(count int) []control.RoundSummary { return report.History[max(len(report.History)-count, 0):] }
	p.Charts = []chart{
		newChart("Group sizes", "Noised number of meters per released slot", selectLatest(chartRoundCount),
			func(slot control.SlotSummary) float64 { return slot.Size }),
		newChart("Loss", "Noised mean absolute error, as a fraction of mean load", selectLatest(chartRoundCount),
			func(slot control.SlotSummary) float64 { return slot.Loss }),
	}
	p.RecentRounds = slices.Clone(selectLatest(tableRoundCount))
	slices.Reverse(p.RecentRounds)
	for _, summary := range p.RecentRounds {
		for len(p.SlotIndexes) < len(summary.Slots) {
			p.SlotIndexes = append(p.SlotIndexes, len(p.SlotIndexes))
		}
	}
}
