package checker

import (
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/history"
)

func TestInclusionAllowsWithheldReceiptsOnlyInAnIncompleteRound(t *testing.T) {
	newResult := func(outcome control.Outcome) *history.Result {
		return &history.Result{Summary: control.RoundSummary{Outcome: outcome}}
	}
	for name, test := range map[string]struct {
		result        *history.Result
		messageKind   protocol.MessageKind
		attestedCount int // there is one receipt, and every attested root is wrong
		isUnchecked   bool
	}{
		"never ended":          {nil, protocol.KindEndorse, 2, true},
		"abandoned":            {newResult(control.Abandoned), protocol.KindEndorse, 2, true},
		"published":            {newResult(control.Published), protocol.KindEndorse, 2, false},
		"refused":              {newResult(control.Refused), protocol.KindEndorse, 2, false},
		"gate message":         {nil, protocol.KindGate, 2, false},
		"release message":      {nil, protocol.KindRelease, 2, false},
		"another contributor":  {nil, protocol.KindEndorse, 1, false},
		"a receipt is omitted": {nil, protocol.KindEndorse, 0, false},
	} {
		r := &round{result: test.result, receipts: map[identity.MeterID]*protocol.Receipt{0: {}}}
		r.messages = []memberMessage{{kind: test.messageKind}}
		sent := attestation{summary: protocol.RangeSummary{RangeCount: 1, ContributorCount: test.attestedCount}}
		r.attestations = []attestation{sent, sent}
		finding := new(Finding)
		checkInclusion(r, finding)
		if (len(finding.UncheckedRounds) == 1) != test.isUnchecked || (finding.ViolationCount == 0) != test.isUnchecked {
			t.Errorf("%s: the finding is %+v; expected isUnchecked %t, and a violation otherwise", name, finding, test.isUnchecked)
		}
	}
}
