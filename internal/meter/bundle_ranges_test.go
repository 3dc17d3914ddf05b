package meter

import (
	"context"
	"math"
	"net/http"
	"strings"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/forecasting/models/modelstest"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/daily"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
)

func TestBundleWithAValueOutOfRangeIsNotSaved(t *testing.T) {
	t.Parallel()
	issuer, err := authority.New()
	releasedtest.Check(t, err)
	task, err := issuer.SignTask(*protocoltest.NewTask(1))
	releasedtest.Check(t, err)
	keys, dimension := identity.NewMeterKeys([32]byte{1}), task.Policy.Recipe.GetUploadDimension()
	encodeDay := func(date daily.Date) []byte {
		return (&daily.Series{First: date, RecordSize: 4, Records: []byte{1, 0, 0, 0}}).Encode()
	}
	for _, test := range []struct {
		bundle        protocol.Bundle
		expectedError string
	}{
		{protocol.Bundle{Step: 1, PublicData: encodeDay(20000), Measurement: wire.Marshal(&measurement.Record{ValueCount: 1})}, ""},
		{protocol.Bundle{Step: 0}, "step is 0"},
		{protocol.Bundle{Step: 1, PublicData: encodeDay(math.MinInt32)}, "starts on day"},
		{protocol.Bundle{Step: 1, PublicData: encodeDay(math.MaxInt32 - 1)}, "starts on day"},
		{protocol.Bundle{Step: 1, Measurement: []byte{0xff}}, "measurement"},
		{protocol.Bundle{Step: 1, Measurement: wire.Marshal(&measurement.Record{ValueCount: dimension + 1})}, "measurement"},
		{protocol.Bundle{Step: 1, Measurement: wire.Marshal(&measurement.Record{ValueCount: 1, PublicData: encodeDay(math.MinInt32)})}, "starts on day"},
	} {
		bundle := test.bundle
		bundle.Version, bundle.Models = protocol.NewRoundID(1, 1), modelstest.EncodeUntrainedModels(task.Policy.Recipe)
		m, err := New(Config{
			Keys: keys, Credential: issuer.Enroll(1, keys.GetPublicKeys(), false), Trust: issuer.GetTrust(), Servers: []string{"unused:1"}, Store: new(store.Memory),
			Network: client.Options{Intercept: func(context.Context, *client.Request, client.Sender) (client.Response, error) {
				return client.Response{Status: http.StatusOK, Body: wire.Marshal(&bundle)}, nil
			}},
		})
		releasedtest.Check(t, err)
		releasedtest.Check(t, m.acceptTask(wire.Marshal(task)))
		m.announcement.Round, m.announcement.BundleDigest = bundle.Version, bundle.ComputeDigest()
		err = m.updateBundle(t.Context())
		if isValid := test.expectedError == ""; (m.view.bundle != nil) != isValid || (err == nil) != isValid || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("the bundle is saved: %t, with error %v, expected the error %q", m.view.bundle != nil, err, test.expectedError)
		}
	}
}
