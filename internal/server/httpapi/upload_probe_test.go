package httpapi

import (
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
)

func TestUploadProbeReturnsTheRestOfTheWindow(t *testing.T) {
	for _, test := range []struct {
		phase        protocol.Phase
		size         int
		expectedCode protocol.Code
	}{
		{protocol.PhaseUpload, 0, 0},
		{protocol.PhaseUpload, protocol.MaxProbeSize, 0},
		{protocol.PhaseUpload, protocol.MaxProbeSize + 1, protocol.TooLarge},
		{protocol.PhaseCheckIn, 0, protocol.Unavailable},
		{protocol.PhaseSeal, protocol.MaxProbeSize, protocol.Closed},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := startTestServer(t, 100)
			announcement := protocol.Announcement{Cursor: protocol.Cursor{Round: testRound, Phase: test.phase}, UploadTime: time.Minute}
			s.Publish(&control.Directive{Announcement: announcement, RoundKey: make([]byte, 40<<10)})
			request := client.Request{Route: protocol.RouteUploadProbe, Arguments: []any{testRound}, Body: [][]byte{make([]byte, test.size)}}
			response, err := s.newSession(t, nil).Try(t.Context(), request)
			if protocol.GetCode(err) != test.expectedCode || test.expectedCode == 0 && (len(response.Body) > 0 || time.Until(response.UploadDeadline) != time.Minute) {
				t.Errorf("%+v: the response is %+v with error %v", test, response, err)
			}
		})
	}
}
