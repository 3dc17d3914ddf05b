package keyholder

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/secret"
	"blindcohort/internal/platform/secret/secrettest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

const (
	modeVariable = "ERASURE_TEST_MODE"
	messagesName = "messages"
	patternSize  = 80 // ten random small integers are not found by chance
)

// relayedMessages is what the coordinator sends to member 0. None of it is secret.
type relayedMessages struct {
	committee protocol.Committee
	deals     protocol.DealInbox
	gates     protocol.Sealed
}

func (m *relayedMessages) Code(c *wire.Codec) {
	m.committee.Code(c)
	m.deals.Code(c)
	m.gates.Code(c)
}

// secretPatterns maps the description of a secret to a part of it.
type secretPatterns map[string][]byte

// addEncoded adds three parts of value, so that a partial copy is found too.
func (p secretPatterns) addEncoded(name string, value []byte) {
	for _, offset := range []int{1, len(value) / 2, len(value) - patternSize} {
		p[fmt.Sprintf("%s at byte %d", name, offset)] = bytes.Clone(value[offset:][:patternSize])
	}
}

func (p secretPatterns) addDecoded(t *testing.T, name string, values any) {
	t.Helper()
	encoded, err := binary.Append(nil, binary.NativeEndian, values)
	requireNoError(t, err)
	p.addEncoded("decoded "+name, encoded)
}

// recordService runs a round for member 0, and stores its state after the ticket and the messages to it
// in directory. It returns the secrets that the member's own code holds, and the keys that the standard
// library holds.
func recordService(t *testing.T, directory store.Directory) (secrets, libraryKeys secretPatterns) {
	storage := new(store.Memory)
	holders := newCommittee(t, storage)
	member, scheme := holders[0], holders[0].committeeContext.Parameters.GetHeaderScheme()
	requireNoError(t, store.Save(directory, stateName, (*storedState)(member.state)))
	var dealings []protocol.Dealing
	for _, h := range holders[:lattice.Threshold] {
		dealings = append(dealings, h.makeDealing(t))
	}
	messages := relayedMessages{committee: *member.committeeContext.Committee, deals: selectInbox(dealings, 0)}
	for index, h := range holders[:lattice.AgreementQuorum] {
		messages.gates = append(messages.gates, h.makeGateShares(t, selectInbox(dealings, index))[0])
	}
	requireNoError(t, store.Save(directory, messagesName, &messages))

	openMessage := func(kind protocol.MessageKind, senderIndex, recipientIndex int, ciphertext []byte) []byte {
		key, err := deriveDecryptionKey(holders[recipientIndex].state.seed)
		requireNoError(t, err)
		plaintext, err := member.openFromMember(key, kind, senderIndex, ciphertext)
		requireNoError(t, err)
		return plaintext
	}
	secrets = secretPatterns{"seed": member.state.seed[:]}
	latticeOffset := len(member.state.keyShare) - scheme.KeyShareFormat.GetMessageSize()
	latticeShare, countShareSize := member.state.keyShare[latticeOffset:], counts.GetDealShareSize(member.committeeContext.GetSlotCount())
	secrets.addEncoded("key share", latticeShare)
	secrets["count key share"] = bytes.Clone(member.state.keyShare[latticeOffset-32 : latticeOffset])
	keyShare, err := scheme.KeyShareFormat.Parse("key share", latticeShare)
	requireNoError(t, err)
	secrets.addDecoded(t, "key share", keyShare[1])
	for _, indexes := range [][2]int{{0, 1}, {0, lattice.CommitteeSize - 1}, {1, 0}, {lattice.Threshold - 1, 0}} {
		name := fmt.Sprintf("deal share from %d to %d", indexes[0], indexes[1])
		compact, countShare := protocol.CutCountPart(openMessage(protocol.KindDeal, indexes[0], indexes[1], dealings[indexes[0]].Shares[indexes[1]]), countShareSize)
		secrets["count part of the "+name] = countShare[:32]
		share := keyshare.ExpandShare(member.committeeContext.Parameters, indexes[1], compact)
		secrets["start of the compact "+name] = compact[:len(keyshare.Seed{})]
		secrets.addEncoded(name, share)
		values := [2][]uint64{make([]uint64, scheme.Deal.WitnessFormat.GetLength()), make([]uint64, scheme.Deal.WitnessFormat.GetLength())}
		requireNoError(t, scheme.Deal.WitnessFormat.Unpack(values, share[1:]))
		secrets.addDecoded(t, name, values[1])
	}
	dealt := keyshare.SampleSecrets(member.committeeContext.Parameters, member.state.seed)
	secrets.addDecoded(t, "dealer's key", dealt.Key)
	secrets.addDecoded(t, "dealer's key error", dealt.KeyError)
	secrets.addDecoded(t, "dealer's flooding", dealt.Flooding)
	var wideKey, residues []int64
	for _, value := range dealt.Key[:64] {
		wideKey, residues = append(wideKey, int64(value)), append(residues, (int64(value)+int64(scheme.Primes[1]))%int64(scheme.Primes[1]))
	}
	secrets.addDecoded(t, "dealer's key in 64 bits", wideKey)
	secrets.addDecoded(t, "dealer's key modulo a prime", residues)
	for _, senderIndex := range []int{0, lattice.AgreementQuorum - 1} {
		plaintext := openMessage(protocol.KindGate, senderIndex, 0, messages.gates[senderIndex])
		secrets.addEncoded(fmt.Sprintf("gate share of %d", senderIndex), plaintext[len(identity.Signature{}):])
	}

	key, err := deriveDecryptionKey(member.state.seed)
	requireNoError(t, err)
	encodedKey, err := key.Bytes()
	requireNoError(t, err)
	return secrets, secretPatterns{"decryption key": encodedKey[1:31]} // clamping changes the first and last bytes
}

// replayService is member 0 in a process of its own. It pauses before and after the erasure.
func replayService(t *testing.T, directory store.Directory, mode string) {
	storage := store.Store(directory)
	if mode == "memory store" {
		stored, err := directory.Load(stateName)
		requireNoError(t, err)
		storage = new(store.Memory)
		requireNoError(t, storage.Save(stateName, stored))
		clear(stored)
	}
	var messages relayedMessages
	_, err := store.Load(directory, messagesName, &messages)
	requireNoError(t, err)
	h, _ := newHolder(t, 0, storage)
	h.joinCommittee(t, &messages.committee)
	h.makeDealing(t)

	// A review that fails at the last deal, a second key share, and a third that is refused.
	damaged := slices.Clone(messages.deals)
	damaged[len(damaged)-1].Shares = protocol.Sealed{{1}}
	for _, inbox := range []protocol.DealInbox{damaged, messages.deals} {
		requireNoError(t, h.computeWithSecrets(t.Context(), func() error {
			_, _, err := h.combineDeals(inbox)
			return err
		}))
	}
	h.makeGateShares(t, messages.deals)
	requireNoError(t, h.state.Decide(DecisionCertificate, h.state.certificate))
	if h.state.SetKeyShare(wire.Digest{1}, bytes.Clone(h.state.keyShare)) == nil {
		t.Fatal("the share of a signed certificate was replaced")
	}
	requireNoError(t, h.computeWithSecrets(t.Context(), func() error {
		_, err := h.applyGate(messages.gates)
		return err
	}))
	secrettest.Pause()
	h.eraseGateShares()
	requireNoError(t, h.state.EraseThrough(h.committeeContext.ID))
	secrettest.Pause()
}

func TestErasureLeavesNoSecretInMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("scans all memory of a process, which takes minutes under the race detector")
	}
	if directory := secrettest.GetDirectory(); directory != "" {
		mode := os.Getenv(modeVariable)
		if mode == "heap erasure" {
			requireNoError(t, secret.EnableHeapErasure())
		}
		replayService(t, store.Directory(directory), mode)
		return
	}
	recording := t.TempDir()
	secrets, libraryKeys := recordService(t, store.Directory(recording))
	patterns := maps.Clone(secrets)
	maps.Copy(patterns, libraryKeys)
	// Without a garbage collection, every buffer that the code has not cleared itself remains.
	for mode, remaining := range map[string]secretPatterns{"directory store": libraryKeys, "memory store": libraryKeys, "heap erasure": nil} {
		t.Run(mode, func(t *testing.T) {
			directory := t.TempDir()
			requireNoError(t, os.CopyFS(directory, os.DirFS(recording)))
			child := secrettest.StartChild(t, directory, modeVariable+"="+mode)
			if found := child.Find(patterns); !slices.Contains(found, "seed") || !slices.Contains(found, "key share at byte 1") {
				t.Fatalf("before the erasure the search finds %q, expected at least the seed and the key share", found)
			}
			if found, expected := child.Find(patterns), slices.Sorted(maps.Keys(remaining)); !slices.Equal(found, expected) {
				t.Errorf("after the erasure memory holds %q, expected %q", found, expected)
			}
		})
	}
}
