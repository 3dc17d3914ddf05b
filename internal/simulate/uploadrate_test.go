package simulate_test

import (
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
)

// checkUploadRate checks that the round in the directory "history" stayed within maxRate uploads per second.
func (s shell) checkUploadRate(driverOutput string, maxRate float64) {
	var (
		releaseSeconds  float64
		heldCount       int
		openTime        time.Time
		encryptionTimes []time.Time
	)
	_, err := fmt.Sscanf(regexp.MustCompile(`[0-9.]+ s: releasing \d+`).FindString(driverOutput), "%f s: releasing %d", &releaseSeconds, &heldCount)
	s.checkError(err)
	directory := filepath.Join(s.directory, "history")
	parts, err := history.ListParts(directory)
	s.checkError(err)
	startTimes, receiptTimes := map[identity.MeterID]time.Time{}, map[identity.MeterID]time.Time{}
	for _, part := range parts {
		s.checkError(history.Read(directory, part, func(record *history.Record) error {
			switch exchange := record.Exchange; {
			case record.Result != nil:
				openTime = record.Result.OpenTime
			case record.Contribution != nil:
				encryptionTimes = append(encryptionTimes, record.Time)
			case exchange == nil:
			case exchange.Route.HasRecord() && startTimes[record.MeterID].IsZero():
				startTimes[record.MeterID] = exchange.StartTime
			case hasUploadReceipt(exchange) && receiptTimes[record.MeterID].IsZero():
				receiptTimes[record.MeterID] = record.Time
			}
			return nil
		}))
	}
	starts, receipts := slices.SortedFunc(maps.Values(startTimes), time.Time.Compare), slices.SortedFunc(maps.Values(receiptTimes), time.Time.Compare)
	round := s.readReport().Rounds[0]
	if len(starts) < round.ReceiptCount || len(receipts) < round.ReceiptCount*9/10 {
		s.Fatalf("the history has %d uploads and %d receipts, and the report has %d receipts", len(starts), len(receipts), round.ReceiptCount)
	}
	// The release follows the last held upload by 3 s. Its time is rounded, and the driver may lag behind by a few meters.
	slices.SortFunc(encryptionTimes, time.Time.Compare)
	readyCount, _ := slices.BinarySearchFunc(encryptionTimes, openTime.Add(time.Duration((releaseSeconds-2.9)*float64(time.Second))), time.Time.Compare)
	if heldCount < 200 || heldCount > readyCount || heldCount < readyCount*9/10 {
		s.Fatalf("the driver held %d uploads, and %d meters had encrypted 3 s before the release", heldCount, readyCount)
	}
	// Unlike the receipts, the starts do not bunch after a stall of the servers.
	if rate := computeCentralRate(starts, 10); heldCount == len(starts) && rate > maxRate {
		s.Errorf("the uploads started at %.0f per second, expected at most %.0f", rate, maxRate)
	}
	// The start times are random, so small counts have no bound. The rate does not apply to meters that were not held.
	for count := 200; count <= heldCount; count++ {
		if seconds := starts[len(starts)-heldCount+count-1].Sub(openTime).Seconds() - releaseSeconds; float64(count) > maxRate*seconds {
			s.Fatalf("%d uploads started within %.2f s of their release, expected at most %.0f per second", count, seconds, maxRate)
		}
	}
	// The report leaves out 10% at each end. A stall can separate neighbouring receipts, so the bounds leave out 5 and 15%.
	if rate := round.ReceiptsPerSecond; rate < computeCentralRate(receipts, 5) || rate > computeCentralRate(receipts, 15) {
		s.Errorf("receipts_per_s is %.0f, expected %.0f to %.0f by the history", rate, computeCentralRate(receipts, 5), computeCentralRate(receipts, 15))
	}
	s.Logf("%d of %d uploads were held, they started at %.0f per second, and receipts_per_s is %.0f", heldCount, len(starts), computeCentralRate(starts, 10), round.ReceiptsPerSecond)
}

// hasUploadReceipt includes the answer to a repeated record, which carries the receipt if a stall has cost the first answer.
func hasUploadReceipt(exchange *history.Exchange) bool {
	var status protocol.UploadStatus
	return (exchange.Route.HasRecord() || exchange.Route == protocol.RouteCiphertext) && exchange.Status == http.StatusOK && exchange.Error == "" &&
		wire.Unmarshal(exchange.Response.Data, &status) == nil && status.Receipt != nil
}

// computeCentralRate divides 80% of the count of the sorted times by their period without trimPercent at each end.
func computeCentralRate(times []time.Time, trimPercent int) float64 {
	return 0.8 * float64(len(times)) / times[len(times)*(100-trimPercent)/100].Sub(times[len(times)*trimPercent/100]).Seconds()
}
