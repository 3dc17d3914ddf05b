package load

import (
	"net"
	"testing"
	"time"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/simulate/link"
)

func TestOnlyALinkWithoutEmulationHasSocketMeasurements(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for name, test := range map[string]struct {
		config     link.Config
		isMeasured bool
	}{
		"no emulation":  {link.Config{}, true},
		"only resets":   {link.Config{ResetProbability: 0.5}, true},
		"uplink rate":   {link.Config{UplinkBytesPerS: 1e6}, false},
		"downlink rate": {link.Config{DownlinkBytesPerS: 1e6}, false},
		"RTT":           {link.Config{RTT: time.Millisecond}, false},
	} {
		conn, err := link.New(test.config).WrapDialer(new(net.Dialer).DialContext)(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if silence := sendqueue.MeasureSilence(&shardConn{Conn: conn}); (silence > 0) != test.isMeasured {
			t.Errorf("%s: MeasureSilence is %v, expected a measurement: %t", name, silence, test.isMeasured)
		}
		_ = conn.Close()
	}
}
