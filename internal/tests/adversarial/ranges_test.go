package adversarial

import (
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// rangeContent is what the scripted server shows of one range.
type rangeContent struct {
	CertificateDigest wire.Digest
	Key               protocol.RoundKey
	Entries           []protocol.RosterEntry
	// editPage, unless nil, changes each response.
	editPage func(page *protocol.RangePage)
}

func (r *rangeContent) selectPage(body []byte, isSealed bool) (*protocol.RangePage, error) {
	var request protocol.RangeRequest
	err := wire.Unmarshal(body, &request)
	page := &protocol.RangePage{RangeHeader: protocol.RangeHeader{CertificateDigest: r.CertificateDigest, RangeCount: rangeCount, EntryCount: len(r.Entries)}}
	page.Entries = request.SelectEntries(func(yield func(int, *protocol.RosterEntry) bool) {
		for index := range r.Entries {
			if !yield(index, &r.Entries[index]) {
				return
			}
		}
	}, isSealed)
	if request.NeedsKey(page.Entries) {
		page.Key = new(r.Key)
	}
	if r.editPage != nil {
		r.editPage(page)
	}
	return page, err
}

// followUploads shows a verifier of range 0 the open uploads, without the records from recordCount on. It
// returns a function that seals the round and waits for that verifier.
func (s *script) followUploads(recordCount int) (seal func() (isObtained bool, err error)) {
	verifier := s.listMeters(s.round, protocol.NewVerifierRole(0))[0]
	s.disks[verifier], s.attestations, s.exchanges = new(store.Memory), nil, nil
	sealedEntries := s.ranges[0].Entries
	s.ranges[0].Entries = slices.Clone(sealedEntries)
	for index := recordCount; index < len(sealedEntries); index++ {
		s.ranges[0].Entries[index].Record = nil
	}
	s.bootMeters(verifier)
	s.enterPhase(protocol.PhaseUpload)
	if len(s.attestations) > 0 || s.sumResponseSizes(protocol.RouteRange) > 0 {
		s.t.Fatal("the verifier attested, or asked for the sealed range, during the uploads")
	}
	s.ranges[0].Entries = sealedEntries
	return func() (bool, error) {
		s.enterPhase(protocol.PhaseAttest)
		return len(s.attestations) > 0, s.homes[verifier].Err
	}
}

func (s *script) sumResponseSizes(route protocol.Route) (size int) {
	for _, exchange := range s.exchanges {
		if exchange.route == route {
			size += exchange.responseSize
		}
	}
	return size
}

// expectOneAttestation requires that seal gives one attestation, of the summary that the recorded tally has.
func (s *script) expectOneAttestation(seal func() (bool, error)) {
	s.t.Helper()
	if _, err := seal(); err != nil || len(s.attestations) != 1 {
		s.t.Fatalf("the verifier sent %d attestations with error %v, expected one", len(s.attestations), err)
	}
	if actual, expected := s.attestations[0].Summary, s.tally.Attestations[0].Summary; !reflect.DeepEqual(actual, expected) {
		s.t.Errorf("the summary is %+v, expected that of a verifier that started after the seal, %+v", actual, expected)
	}
}

func TestVerifierFetchesOnlyTheRemainderAfterTheSeal(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		s.buildRanges()
		s.expectOneAttestation(s.followUploads(len(s.ranges[0].Entries) * 9 / 10))
		if earlySize, lateSize := s.sumResponseSizes(protocol.RouteRangeRecords), s.sumResponseSizes(protocol.RouteRange); lateSize > earlySize/5 {
			s.t.Errorf("the verifier fetched %d bytes before the seal and %d after it, expected at most a fifth", earlySize, lateSize)
		}
	})
}

func TestVerifierCompletesItsRangeDuringTheSumAndSignsAfterIt(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		s.buildRanges()
		attest := s.followUploads(2)
		s.enterPhase(protocol.PhaseSeal)
		sealedSize := s.sumResponseSizes(protocol.RouteRange)
		if sealedSize == 0 || len(s.attestations) > 0 {
			s.t.Fatalf("the verifier fetched %d bytes and sent %d attestations in the seal phase, expected only the download", sealedSize, len(s.attestations))
		}
		if s.expectOneAttestation(attest); s.sumResponseSizes(protocol.RouteRange) != sealedSize {
			s.t.Error("the verifier fetched a page in the attest phase, expected none")
		}
	})
}

// Each edit makes the pages before the seal invalid. The verifier must keep nothing of them.
func TestInvalidEarlyPageDoesNotReachTheSummary(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(page *protocol.RangePage){
		"altered counts": func(page *protocol.RangePage) {
			page.Entries[0].Record = new(*page.Entries[0].Record)
			page.Entries[0].Record.Counts = page.Entries[1].Record.Counts
		},
		"key withheld":        func(page *protocol.RangePage) { page.Key = nil },
		"record withheld":     func(page *protocol.RangePage) { page.Entries[0].Record = nil },
		"another certificate": func(page *protocol.RangePage) { page.CertificateDigest[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				s.buildRanges()
				s.ranges[0].editPage = edit
				seal := s.followUploads(2)
				s.ranges[0].editPage = nil
				s.expectOneAttestation(seal)
			})
		})
	}
}

// The verifier has verified the first two records when the server changes the range.
func TestServerChangesRangeAtTheSeal(t *testing.T) {
	t.Parallel()
	var seal func() (bool, error)
	followUploads := func(s *script) {
		s.buildRanges()
		seal = s.followUploads(2)
	}
	changeAtSeal := func(edit func(content *rangeContent, page *protocol.RangePage)) func(*script) {
		return func(s *script) {
			followUploads(s)
			s.ranges[0].editPage = func(page *protocol.RangePage) { edit(&s.ranges[0], page) }
		}
	}
	probe := func(s *script) (bool, error) {
		if seal == nil {
			followUploads(s)
		}
		defer func() { seal = nil }()
		return seal()
	}
	getRecording(t).attested.runAttacks(t, probe,
		attack{"unsigned record at a verified index", changeAtSeal(func(content *rangeContent, page *protocol.RangePage) {
			forged := protocol.RangeEntry{RosterEntry: content.Entries[0]}
			forged.Record = new(*forged.Record)
			forged.Record.HeaderHash = content.Entries[1].Record.HeaderHash
			page.Entries = append(page.Entries, forged)
		}), "index 0 of meter"},
		attack{"unsigned record of a verified meter at another index", changeAtSeal(func(content *rangeContent, page *protocol.RangePage) {
			page.Entries[0].RosterEntry = content.Entries[1]
			page.Entries[0].Record = new(*content.Entries[1].Record)
			page.Entries[0].Record.HeaderHash = content.Entries[0].Record.HeaderHash
		}), "signature"},
		attack{"verified record at another index", changeAtSeal(func(content *rangeContent, page *protocol.RangePage) {
			page.Entries[0].RosterEntry = content.Entries[1]
		}), "repeated or out of order"},
		attack{"verified records under another certificate", changeAtSeal(func(_ *rangeContent, page *protocol.RangePage) {
			page.CertificateDigest[0]++
		}), "an earlier one had"},
		attack{"range cut to the verified records", changeAtSeal(func(_ *rangeContent, page *protocol.RangePage) {
			page.EntryCount, page.Entries = 2, nil
		}), "an earlier one had"},
		attack{"endless empty pages", changeAtSeal(func(_ *rangeContent, page *protocol.RangePage) { page.Entries = nil }), "is empty"})
}

func TestUnregisteredVerifierStartsOnlyIfTheRoundOutlastsItsDelay(t *testing.T) {
	t.Parallel()
	for name, isStalled := range map[string]bool{"the round ends": false, "the range lacks its quorum": true} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				s.buildRanges()
				verifier := s.listMeters(s.round, protocol.NewVerifierRole(0))[0]
				s.disks[verifier], s.attestations, s.exchanges = new(store.Memory), nil, nil
				s.verifierRank, s.announcement.Phase = protocol.RegisteredVerifierCount, protocol.PhaseUpload
				s.bootMeters(verifier)
				s.enterPhase(protocol.PhaseUpload)
				s.announcement.Phase, s.progress.Phase = protocol.PhaseSeal, protocol.PhaseAttest
				s.wakeMeters()
				time.Sleep(time.Second) // virtual
				synctest.Wait()
				if s.sumResponseSizes(protocol.RouteVerifierRank) == 0 || s.sumResponseSizes(protocol.RouteRangeProgress)+s.sumResponseSizes(protocol.RouteRangeRecords) > 0 {
					s.t.Fatalf("the exchanges are %v, expected a rank, and neither a progress nor a page", s.exchanges)
				}
				if !isStalled {
					s.announcement.Cursor = protocol.Cursor{Round: s.round.ID + 1}
				}
				s.waitUntilIdle()
				if err := s.homes[verifier].Err; err != nil || (len(s.attestations) == 1) != isStalled {
					s.t.Errorf("the verifier sent %d attestations with error %v", len(s.attestations), err)
				}
			})
		})
	}
}
