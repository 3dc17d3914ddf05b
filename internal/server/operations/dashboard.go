package operations

import (
	"bytes"
	"cmp"
	"embed"
	"html/template"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"blindcohort/internal/platform/chart"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

// tableRoundCount is the number of latest rounds in the table.
const tableRoundCount = 8

//go:embed dashboard.html dashboard.js
var assets embed.FS

//go:embed dashboard.css
var pageStyle string

// getTemplate parses on first use, so that the other commands of the program spend no memory on it.
var getTemplate = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("dashboard.html").Funcs(template.FuncMap{
		"formatDuration": overview.FormatDuration,
		"formatStep":     overview.FormatSummaryStep,
		"formatTime":     overview.FormatTime,
		"splitCommands":  new(Source).splitCommands, // serveDashboard substitutes its own Source
		"describeMember": newMemberView,
		"selectColor":    func(slot int) int { return slot % chart.ColorCount },
		"newLossChart":   newLossChart,
		"newSizeChart":   newSizeChart,
		"newPlotChart":   newPlotChart,
	}).ParseFS(assets, "dashboard.html"))
})

// page is the input of dashboard.html. It has either a Report, or a Failure with its Remedy.
type page struct {
	Self         *control.ReplicaStatus
	Time         string
	IsRefreshing bool
	Alternatives []alternative

	Failure, Remedy string

	*overview.Report
	Phases       []phaseView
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

// textPart is a run of a message that is either a command or prose.
type textPart struct {
	Text      string
	IsCommand bool
}

// formatConnectionFlags names the server's own cluster directory if that has an operator's certificate, as a test cluster's does.
func (s *Source) formatConnectionFlags() string {
	if _, err := os.Stat(filepath.Join(s.ClusterDirectory, "operator.pem")); err != nil || s.ClusterDirectory == "" {
		return overview.DefaultConnectionFlags
	}
	return "--cluster " + overview.QuoteShellWord(s.ClusterDirectory)
}

// splitCommands splits message at its backticks, after completing the commands between them.
func (s *Source) splitCommands(message string) (parts []textPart) {
	for index, text := range strings.Split(overview.CompleteCommands(message, s.formatConnectionFlags(), s.ClusterDirectory), "`") {
		parts = append(parts, textPart{text, index%2 == 1})
	}
	return parts
}

func (s *Source) serveDashboard(writer http.ResponseWriter, request *http.Request) {
	p := &page{Self: s.GetReplicaStatus(), Time: time.Now().UTC().Format(time.DateTime), IsRefreshing: !request.URL.Query().Has("static")}
	if report, err := s.fetchReport(request.Context()); err != nil {
		p.Failure, p.Remedy = err.Error(), cmp.Or(overview.FindRemedy(err.Error()), overview.NoLeaderRemedy)
	} else {
		p.setReport(report)
	}
	p.Alternatives = listAlternatives(p.Self, p.Report)
	var body bytes.Buffer
	view := template.Must(getTemplate().Clone()).Funcs(template.FuncMap{"splitCommands": s.splitCommands})
	if err := view.Execute(&body, p); err != nil {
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
	p.RecentRounds = slices.Clone(report.History[max(len(report.History)-tableRoundCount, 0):])
	slices.Reverse(p.RecentRounds)
	for _, summary := range p.RecentRounds {
		for len(p.SlotIndexes) < len(summary.Slots) {
			p.SlotIndexes = append(p.SlotIndexes, len(p.SlotIndexes))
		}
	}
}

func serveStyle(writer http.ResponseWriter, request *http.Request) {
	http.ServeContent(writer, request, "dashboard.css", time.Time{}, strings.NewReader(pageStyle+chart.Style))
}
