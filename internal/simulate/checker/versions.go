package checker

import "blindcohort/internal/protocol"

// checkVersions verifies that each meter receives and accepts strictly rising versions, that it trains on
// the round's version, and that every version has one content, which is the whole bundle.
func checkVersions(r *run, finding *Finding) error {
	hashes := map[protocol.RoundID]string{}
	for _, part := range r.parts {
		for _, bundle := range part.bundles {
			if previous, ok := hashes[bundle.Version]; ok && previous != string(bundle.Hash) {
				finding.addViolation("version %v has two contents, %x and %x", bundle.Version, previous, bundle.Hash)
			}
			hashes[bundle.Version] = string(bundle.Hash)
		}
	}
	for _, part := range r.parts {
		for _, meterID := range part.listMeterIDs() {
			var version protocol.RoundID // zero if unknown
			for _, e := range part.meters[meterID].events {
				switch e.kind {
				case bundleReceived:
					if e.roundID <= version {
						finding.addViolation("meter %d received version %v after it had version %v", meterID, e.roundID, version)
					}
				case bundleAccepted:
					if version != 0 {
						finding.addEvidence(1)
					}
					if e.roundID <= version {
						finding.addViolation("meter %d accepted version %v after version %v", meterID, e.roundID, version)
					}
					// A download that was resumed has no resource record.
					if _, ok := hashes[e.roundID]; !ok {
						hashes[e.roundID] = e.hash
					} else if e.hash != hashes[e.roundID] {
						finding.addViolation("meter %d accepted content %x as version %v, which is %x", meterID, e.hash, e.roundID, hashes[e.roundID])
					}
					version = e.roundID
				case updateEncrypted:
					if e.roundID != version {
						finding.addViolation("meter %d trained on version %v in round %v", meterID, version, e.roundID)
					}
				case diskReplaced:
					version = 0
				}
			}
		}
	}
	return nil
}
