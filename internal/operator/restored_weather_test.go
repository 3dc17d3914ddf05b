package operator

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/centroids"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/nettest"
	"blindcohort/internal/tests/releasedtest"
)

func TestGroupsThatDifferInTheColdAreNotRestoredWithoutWeather(t *testing.T) {
	client, _ := newUnreachableClient(t)
	issuer, err := authority.New()
	releasedtest.Check(t, err)
	certificate, err := issuer.IssueServer("test")
	releasedtest.Check(t, err)
	node, err := identity.ParseNode(certificate, issuer.GetTrust())
	releasedtest.Check(t, err)
	for _, test := range []struct {
		coldResponse float32
		dayCount     int
		isRefused    bool
	}{{0.6, 0, true}, {0.6, 14, true}, {0.6, 365, false}, {0.05, 0, false}} {
		var publicData []byte
		if test.dayCount > 0 {
			publicData = weather.NewSeriesFromHourly(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC), make([]float32, 24*test.dayCount), nil).Encode()
		}
		network := nettest.NewNetwork(0)
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(publicData) })}
		go func() { _ = server.Serve(tls.NewListener(network, node.NewPublicTLS())) }()
		client.control = control.NewClient(issuer.GetTrust().NewClientTLS(), network.Dial)
		groups := []centroids.Centroid{{Size: 400, Values: make([]float32, models.SignatureCount)}, {Size: 400, Values: make([]float32, models.SignatureCount)}}
		groups[1].Values[features.ColdResponseIndex] = test.coldResponse
		if err := client.checkGroupWeather(t.Context(), groups); (err != nil) != test.isRefused {
			t.Errorf("with coldResponse %v and %d days of weather, the error is %v", test.coldResponse, test.dayCount, err)
		}
		client.Close()
		_ = server.Close()
	}
}
