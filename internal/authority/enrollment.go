package authority

import (
	"cmp"
	"fmt"
	"runtime"
	"sync"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// Enrollment is a meter's request for a credential.
type Enrollment struct {
	MeterID  identity.MeterID
	Keys     identity.PublicKeys
	Eligible bool
	// Line locates the request in its file, for error messages. It is 0 once recorded.
	Line int

	// These are set when the request is recorded, and mean the same as in [identity.Credential].
	isVersion1                           bool
	firstSequence, minRevocationSequence uint32
}

// codeFields codes an element of the enrollments file. All credentials of a version 1 file have version 1.
func (e *Enrollment) codeFields(c *wire.Codec, isVersion1File bool) {
	e.MeterID.Code(c)
	e.Keys.SigningKey.Code(c)
	c.Fixed(e.Keys.VRFKey[:])
	c.Bool(&e.Eligible)
	wire.Uint32(c, &e.firstSequence)
	if isVersion1File {
		e.isVersion1 = true
		return
	}
	c.Bool(&e.isVersion1)
	wire.Uint32(c, &e.minRevocationSequence)
}

// listKeys returns the keys in the order of keyColumns. Both are points on the same curve.
func (e *Enrollment) listKeys() [2]identity.PublicKey {
	return [...]identity.PublicKey{e.Keys.SigningKey, identity.PublicKey(e.Keys.VRFKey)}
}

var keyColumns = [...]string{signingKeyColumn, vrfKeyColumn}

// describeOrigin tells where e comes from, for an error message.
func (e *Enrollment) describeOrigin() string {
	if e.Line == 0 {
		return "in an earlier enrollment"
	}
	return fmt.Sprintf("on line %d", e.Line)
}

// enrollmentList is the content of the enrollments file, in order of enrollment.
type enrollmentList []Enrollment

// Code implements [wire.Message]. It decodes both format versions, and encodes version 2.
func (l *enrollmentList) Code(c *wire.Codec) {
	var isVersion1 bool
	c.Version1Or2(&isVersion1)
	wire.ListFunc(c, (*[]Enrollment)(l), func(c *wire.Codec, e *Enrollment) { e.codeFields(c, isVersion1) })
}

// Enroll records all requests and returns their credentials in the same order. If one has an
// invalid key, or an ID or key that another request or an earlier enrollment has, it records none.
//
// The meters refuse every task before the latest, and can be drawn from the next task on. If the fleet
// has outgrown the latest policy, they also refuse that one, and every task that was signed without counting them.
//
// Unless [Registry.IsComplete], it returns no credentials, so that a copy can record the meters that another has enrolled.
func (r *Registry) Enroll(requests []Enrollment) ([]identity.Credential, error) {
	if r.status == statusCopied {
		return nil, r.checkComplete("the meters could serve on committees of a task whose seed is already public")
	}
	var tasks taskState
	var enrollments enrollmentList
	if err := cmp.Or(r.loadState(tasksFileName, &tasks), r.loadState(enrollmentsFileName, &enrollments)); err != nil {
		return nil, err
	}
	firstSequence := tasks.getNextSequence(enrollments)
	enrollments = append(enrollments, requests...)
	if tasks.isOutgrownBy(enrollments, len(requests)) {
		// A meter accepts the policy before its first one, so that sequence number is left unused.
		firstSequence = tasks.policy.Sequence + 2
	}
	added := enrollments[len(enrollments)-len(requests):]
	minRevocationSequence := tasks.selectMinRevocationSequence(enrollments, firstSequence)
	for index := range added {
		added[index].firstSequence, added[index].minRevocationSequence = firstSequence, minRevocationSequence
	}
	if err := checkDistinct(enrollments); err != nil {
		return nil, err
	}
	if err := checkKeys(added); err != nil {
		return nil, err
	}
	if err := r.saveState(enrollmentsFileName, &enrollments); err != nil || !r.IsComplete() {
		return nil, err
	}
	return mapInParallel(added, r.authority.signCredential), nil
}

// isOutgrownBy reports whether the latest policy does not protect the fleet with the last addedCount enrollments.
// That is so above its population limit, and if most meters are later than the policy, because its bound on
// stolen keys was then chosen for another fleet.
func (s *taskState) isOutgrownBy(enrollments enrollmentList, addedCount int) bool {
	if s.policy == nil {
		return false
	}
	laterCount := addedCount
	for index := range len(enrollments) - addedCount {
		if enrollments[index].firstSequence > s.policy.Sequence {
			laterCount++
		}
	}
	return 2*laterCount > len(enrollments) || s.checkPopulation(s.countPopulation(enrollments, s.pilotMeters), enrollments) != nil
}

// ListCredentials returns the credential of every meter, revoked or not, in order of enrollment.
// Signing is deterministic, so they equal the originals.
func (r *Registry) ListCredentials() ([]identity.Credential, error) {
	var enrollments enrollmentList
	if err := cmp.Or(r.loadState(enrollmentsFileName, &enrollments), r.checkComplete(uncountedMetersConsequence)); err != nil {
		return nil, err
	}
	return mapInParallel(enrollments, r.authority.signCredential), nil
}

func (r *Registry) checkEnrolled(ids []identity.MeterID) error {
	var enrollments enrollmentList
	if err := r.loadState(enrollmentsFileName, &enrollments); err != nil {
		return err
	}
	enrolled := make(map[identity.MeterID]bool, len(enrollments))
	for index := range enrollments {
		enrolled[enrollments[index].MeterID] = true
	}
	for _, id := range ids {
		if !enrolled[id] {
			return fmt.Errorf("meter %d is not enrolled", id)
		}
	}
	return nil
}

// checkDistinct rejects a repeated ID or key. A shared key would let one stolen key count as
// several meters, and a shared VRF key would give all of them the same tickets.
func checkDistinct(enrollments []Enrollment) error {
	byID := make(map[identity.MeterID]*Enrollment, len(enrollments))
	byKey := make(map[identity.PublicKey]*Enrollment, len(keyColumns)*len(enrollments))
	for index := range enrollments {
		current := &enrollments[index]
		if first := byID[current.MeterID]; first != nil {
			return fmt.Errorf("line %d: %s %d is already %s", current.Line, meterIDColumn, current.MeterID, first.describeOrigin())
		}
		byID[current.MeterID] = current
		for keyIndex, key := range current.listKeys() {
			if first := byKey[key]; first != nil {
				return fmt.Errorf("line %d: %s %v is already a key of meter %d %s",
					current.Line, keyColumns[keyIndex], key, first.MeterID, first.describeOrigin())
			}
			byKey[key] = current
		}
	}
	return nil
}

// checkKeys returns the error of the first request with an invalid key.
func checkKeys(requests []Enrollment) error {
	return cmp.Or(mapInParallel(requests, func(request *Enrollment) error {
		for keyIndex, key := range request.listKeys() {
			if err := key.Validate(); err != nil {
				return fmt.Errorf("line %d: %s %w", request.Line, keyColumns[keyIndex], err)
			}
		}
		return nil
	})...)
}

// mapInParallel applies transform to every input, on all cores.
func mapInParallel[Input, Output any](inputs []Input, transform func(*Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	chunkSize := len(inputs)/runtime.GOMAXPROCS(0) + 1
	var group sync.WaitGroup
	for start := 0; start < len(inputs); start += chunkSize {
		group.Go(func() {
			for index := start; index < min(start+chunkSize, len(inputs)); index++ {
				outputs[index] = transform(&inputs[index])
			}
		})
	}
	group.Wait()
	return outputs
}
