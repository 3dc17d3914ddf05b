package secret

import (
	"crypto/aes"
	"crypto/sha256"
	"os"
	"runtime"
	"slices"
	"testing"

	"blindcohort/internal/platform/secret/secrettest"
)

// useKeys leaves one key on the stack, and one in an AES key schedule on the heap.
//
//go:noinline
func useKeys() error {
	stackKey, heapKey := sha256.Sum256([]byte("stack")), sha256.Sum256([]byte("heap"))
	block, err := aes.NewCipher(heapKey[:])
	block.Encrypt(make([]byte, aes.BlockSize), make([]byte, aes.BlockSize))
	runtime.KeepAlive(&stackKey)
	return err
}

// callDeeply calls work below the frames that later calls overwrite.
//
//go:noinline
func callDeeply(work func() error) error {
	var padding [8 << 10]byte
	err := work()
	runtime.KeepAlive(&padding)
	return err
}

func TestErasure(t *testing.T) {
	const modeVariable = "SECRET_TEST_MODE"
	if secrettest.GetDirectory() != "" {
		mode, work := os.Getenv(modeVariable), func() error { return callDeeply(useKeys) }
		if mode == "stack and heap" {
			if err := EnableHeapErasure(); err != nil {
				t.Fatal(err)
			}
		}
		if mode != "none" {
			work = func() error { return RunWithErasure(func() error { return callDeeply(useKeys) }) }
		}
		if err := work(); err != nil {
			t.Fatal(err)
		}
		EraseFreedMemory()
		secrettest.Pause()
		return
	}
	stackKey, heapKey := sha256.Sum256([]byte("stack")), sha256.Sum256([]byte("heap"))
	// A key schedule starts with the key, in an order of bytes that depends on the implementation.
	swappedKey := slices.Clone(heapKey[:])
	for word := range slices.Chunk(swappedKey, 4) {
		slices.Reverse(word)
	}
	for mode, expected := range map[string][2]bool{"none": {true, true}, "stack": {false, true}, "stack and heap": {}} {
		child := secrettest.StartChild(t, t.TempDir(), modeVariable+"="+mode)
		found := child.Find(map[string][]byte{"stack": stackKey[:], "heap": heapKey[:], "swapped": swappedKey})
		if actual := [2]bool{slices.Contains(found, "stack"), slices.Contains(found, "heap") || slices.Contains(found, "swapped")}; actual != expected {
			t.Errorf("erasure %q leaves the keys %q, expected the stack and heap keys to remain: %v", mode, found, expected)
		}
	}
}
