package checker

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/history"
)

// A group is too short to search for. The independence check covers what meters' exchanges record: paths,
// bodies, sizes and times. This check shows that a request holds nothing else.
var (
	requestLinePattern = regexp.MustCompile(`^(GET|POST|PUT) /v([0-9])(/[a-z0-9-]+)+$`)
	pollLinePattern    = regexp.MustCompile(`^GET /v[0-9]/(announcement/|rounds/[0-9]+/key$)`)
	headerPatterns     = map[string]*regexp.Regexp{
		"Content-Length":    regexp.MustCompile(`^[0-9]+$`),
		"Wait-Ms":           regexp.MustCompile(`^[0-9]+$`),
		"Idle-Seconds":      regexp.MustCompile(`^[0-9]+$`),
		"Allowance-Seconds": regexp.MustCompile(`^\d{1,5}$`),
		"Resend":            regexp.MustCompile(`^1$`),
		"Prefer":            regexp.MustCompile(`^date$`),
		"Receipt":           regexp.MustCompile(`^[A-Za-z0-9+/]{144}$`),
		"Stored-Bundle":     regexp.MustCompile(`^[0-9]+-[0-9a-f]{1,16}$`),
		"Range":             regexp.MustCompile(`^bytes=[0-9]+-$`),
		"If-Range":          regexp.MustCompile(`^"[0-9a-f]+"$`),
	}
)

// checkRequests parses everything that the servers' public listeners received.
func checkRequests(r *run, finding *Finding) error {
	checkPresenters(r, finding)
	paths, err := listFiles(r, history.TrafficDirectory)
	if err != nil {
		return err
	}
	wireVersion, remainingCounts := strconv.Itoa(r.description.WireVersion), countOwnPresentations(r)
	for _, path := range paths {
		if !strings.HasSuffix(path, ".public.in") {
			continue
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		finding.location = path
		checkConnection(bufio.NewReader(file), wireVersion, remainingCounts, finding)
		if err := file.Close(); err != nil {
			return err
		}
	}
	return nil
}

// presentation is a value of [protocol.ReceiptHeader] with a meter.
type presentation struct {
	meterID identity.MeterID
	receipt string
}

// countOwnPresentations returns, for each issued receipt, how many exchanges of the meter that got it had it as their header. A captured
// connection does not name its meter, but a receipt that the servers received more often than that was sent by another.
func countOwnPresentations(r *run) map[string]int {
	counts := map[string]int{}
	for _, current := range r.rounds {
		for meterID, receipt := range current.receipts {
			value := protocol.FormatReceiptHeader(receipt)
			for _, part := range r.parts {
				counts[value] += part.presentationCounts[presentation{meterID, value}]
			}
		}
	}
	return counts
}

// checkPresenters reports each meter whose exchanges have the receipt of another.
func checkPresenters(r *run, finding *Finding) {
	for _, part := range r.parts {
		for presented := range part.presentationCounts {
			if receipt, err := protocol.ParseReceiptHeader(presented.receipt); err != nil || receipt.MeterID != presented.meterID {
				finding.addViolation("meter %d presented a receipt that is not its own", presented.meterID)
			}
		}
	}
}

// checkConnection parses the requests of one connection, which may end at any byte. It deducts each presented receipt from remainingCounts.
func checkConnection(input *bufio.Reader, wireVersion string, remainingCounts map[string]int, finding *Finding) {
	for {
		request, err := http.ReadRequest(input)
		if err != nil {
			if _, peekErr := input.Peek(1); !errors.Is(peekErr, io.EOF) {
				finding.addViolation("a request is malformed: %v", err)
			}
			return
		}
		finding.addEvidence(1)
		line := request.Method + " " + request.RequestURI
		if match := requestLinePattern.FindStringSubmatch(line); match == nil || match[2] != wireVersion {
			finding.addViolation("request %q has an undocumented form", line)
		}
		for name, values := range request.Header {
			if pattern := headerPatterns[name]; pattern == nil || len(values) != 1 || !pattern.MatchString(values[0]) {
				finding.addViolation("request %q has the undocumented header %s", line, name)
			}
		}
		if value := request.Header.Get(protocol.ReceiptHeader); value != "" {
			if remainingCounts[value]--; remainingCounts[value] < 0 || !pollLinePattern.MatchString(line) {
				finding.addViolation("request %q has the header %s, but is not a poll of the announcement or the round key by the meter that got that receipt", line, protocol.ReceiptHeader)
			}
		}
		if _, err := io.Copy(io.Discard, request.Body); err != nil {
			return
		}
	}
}
