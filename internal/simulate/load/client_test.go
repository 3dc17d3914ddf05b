package load

import (
	"errors"
	"net"
	"net/rpc"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
)

// starvedProcess gets the call that opens the round late, and answers it late.
type starvedProcess struct{ openTime time.Time }

func (p *starvedProcess) OpenRound(_ protocol.RoundID, _ *struct{}) error {
	time.Sleep(700 * time.Millisecond)
	p.openTime = time.Now()
	time.Sleep(300 * time.Millisecond)
	return nil
}

func (p *starvedProcess) PollProgress(_ struct{}, progress *Progress) error {
	progress.Elapsed = time.Since(p.openTime)
	return nil
}

func (p *starvedProcess) FinishRound(_ struct{}, result *RoundResult) error {
	result.Meters = []MeterResult{{ReceiptTime: time.Since(p.openTime)}, {}}
	return nil
}

func TestResultTimesCountFromTheOpenTimeOfTheDriver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := rpc.NewServer()
		registrationErr := server.RegisterName(serviceName, new(starvedProcess))
		driverConn, processConn := net.Pipe()
		go server.ServeConn(processConn)
		client, openTime := NewClient(driverConn), time.Now()
		defer func() { _ = client.Close() }()

		openErr := client.OpenRound(t.Context(), testRound, openTime)
		_, pollErr := client.PollProgress(t.Context())
		result, finishErr := client.FinishRound(t.Context())
		if err := errors.Join(registrationErr, openErr, pollErr, finishErr); err != nil {
			t.Fatal(err)
		}
		if expected := time.Since(openTime); result.Meters[0].ReceiptTime != expected || result.Meters[1].ReceiptTime != 0 {
			t.Errorf("the receipt times are %v and %v, expected %v and 0", result.Meters[0].ReceiptTime, result.Meters[1].ReceiptTime, expected)
		}
	})
}
