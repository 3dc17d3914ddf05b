package checker

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/history"
)

// partPath locates one part of a history.
type partPath struct{ directory, name string }

// groupParts returns the parts of each run, with the driver's first.
func groupParts(directories []string) ([][]partPath, error) {
	var (
		runParts    [][]partPath
		remoteParts []partPath // of directories without a driver's part
	)
	for _, directory := range directories {
		names, err := history.ListParts(directory)
		if err != nil {
			return nil, err
		}
		if len(names) == 0 {
			return nil, fmt.Errorf("%s holds no history; record one with `blindcohort simulate SCENARIO --history DIR`", directory)
		}
		var parts []partPath
		for _, name := range names {
			parts = append(parts, partPath{directory, name})
		}
		if names[0] == history.DriverPart {
			runParts = append(runParts, parts)
		} else {
			remoteParts = append(remoteParts, parts...)
		}
	}
	if len(remoteParts) > 0 {
		if len(runParts) != 1 {
			return nil, fmt.Errorf("%s has no driver part, so exactly one other directory must have one, but %d do", remoteParts[0].directory, len(runParts))
		}
		runParts[0] = append(runParts[0], remoteParts...)
	}
	return runParts, nil
}

// run is one simulation, reduced to what the checks need.
type run struct {
	directory string // the driver's
	parts     []*loadPart
	rounds    []*round // ascending
	faults    []*fault

	majorityLossTime time.Time // see [run.findMajorityLossTime]

	scanner     *scanner
	needleCount int // of secrets in scanner

	description *history.Run
	roundsByID  map[protocol.RoundID]*round
}

// fault is an injected fault and the interval in which it certainly was in effect.
type fault struct {
	history.Fault
	startTime, endTime time.Time // endTime is zero if it was never lifted
}

func (f *fault) isActiveAt(instant time.Time) bool {
	return !f.startTime.After(instant) && (f.endTime.IsZero() || f.endTime.After(instant))
}

func loadRun(paths []partPath) (*run, error) {
	r := &run{directory: paths[0].directory, roundsByID: map[protocol.RoundID]*round{}}
	if err := history.Read(r.directory, history.DriverPart, r.addDriverRecord); err != nil {
		return nil, err
	}
	if r.description == nil {
		return nil, fmt.Errorf("%s: the driver's part has no run record", r.directory)
	}
	paths = paths[1:]
	names := map[string]bool{}
	for _, path := range paths {
		names[path.name] = true
	}
	if len(paths) != r.description.LoadPartCount || len(names) != len(paths) {
		return nil, fmt.Errorf("%s: found %d load parts with %d distinct names, expected load_part_count %d",
			r.directory, len(paths), len(names), r.description.LoadPartCount)
	}
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range paths {
		part := newLoadPart()
		r.parts = append(r.parts, part)
		readers.Go(func() error { return history.Read(path.directory, path.name, part.addRecord) })
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	r.scanner, r.needleCount = newSecretScanner(r)
	r.majorityLossTime = r.findMajorityLossTime()
	return r, r.assembleRounds()
}

func (r *run) addDriverRecord(record *history.Record) error {
	switch {
	case record.Run != nil:
		r.description = record.Run
	case record.Result != nil:
		current := r.getRound(record.Round)
		current.result = record.Result
		current.resultCount++
	case record.Fault != nil && !record.Fault.IsEnd:
		r.faults = append(r.faults, &fault{Fault: *record.Fault, startTime: record.Time})
	case record.Fault != nil:
		index := slices.IndexFunc(r.faults, func(f *fault) bool { return f.Index == record.Fault.Index && f.endTime.IsZero() })
		if index < 0 {
			return fmt.Errorf("fault %d ends without a start", record.Fault.Index)
		}
		r.faults[index].endTime = record.Time
	default:
		return errors.New("expected a run, result or fault record")
	}
	return nil
}

// getRound returns the round with the given ID, and creates it if necessary.
func (r *run) getRound(id protocol.RoundID) *round {
	if r.roundsByID[id] == nil {
		r.roundsByID[id] = &round{id: id, run: r, sessionsByID: map[identity.MeterID]*session{}}
	}
	return r.roundsByID[id]
}

// assembleRounds regroups the parts' observations by round.
func (r *run) assembleRounds() error {
	for _, part := range r.parts {
		for _, meterID := range part.listMeterIDs() {
			for _, s := range part.meters[meterID].sessions {
				current := r.getRound(s.roundID)
				current.sessions, current.sessionsByID[meterID] = append(current.sessions, s), s
			}
		}
	}
	for _, part := range r.parts {
		for id, traffic := range part.traffic {
			r.getRound(id).merge(traffic)
		}
	}
	trust, err := identity.ParseTrust([]byte(r.description.TrustPEM))
	if err != nil {
		return fmt.Errorf("%s: trust_pem: %w", r.directory, err)
	}
	r.rounds = slices.SortedFunc(maps.Values(r.roundsByID), func(a, b *round) int { return cmp.Compare(a.id, b.id) })
	for _, current := range r.rounds {
		if err := current.deriveFacts(trust.GetKey()); err != nil {
			return fmt.Errorf("%s: round %v: %w", r.directory, current.id, err)
		}
	}
	return nil
}
