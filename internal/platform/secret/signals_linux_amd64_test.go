package secret

import (
	_ "net" // links the C library wherever the meter's build does
	"os"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/platform/secret/secrettest"
)

// registerSize is the size of an SSE register.
const registerSize = 16

// fillWithKey repeats a key of registerSize bytes. It computes single bytes, so that it makes no copy.
func fillWithKey(buffer []byte) []byte {
	for index := range buffer {
		buffer[index] = byte(index%registerSize*37 + 11)
	}
	return buffer
}

// keyBuffer is a variable, so that copying one half to the other calls memmove, which uses every SSE register.
var keyBuffer = make([]byte, 2*16*registerSize)

// loadKeyIntoRegisters leaves the key nowhere else.
func loadKeyIntoRegisters() {
	copy(keyBuffer, fillWithKey(keyBuffer[len(keyBuffer)/2:]))
	clear(keyBuffer)
}

// sendPreemptionSignal returns after the handler has run, unless the calling thread blocks the signal.
func sendPreemptionSignal() {
	_ = syscall.Tgkill(syscall.Getpid(), syscall.Gettid(), syscall.SIGURG) // the thread exists
}

func TestSignalSavesNoSecretRegister(t *testing.T) {
	const modeVariable = "SECRET_TEST_MODE"
	if secrettest.GetDirectory() != "" {
		runtime.LockOSThread()
		work := func() error {
			loadKeyIntoRegisters()
			sendPreemptionSignal()
			return nil
		}
		if isProtected, _ := strconv.ParseBool(os.Getenv(modeVariable)); !isProtected {
			_ = work()
		} else if err := RunWithErasure(work); err != nil {
			t.Fatal(err)
		}
		sendPreemptionSignal()
		secrettest.Pause()
		return
	}
	for _, isProtected := range []bool{false, true} {
		child := secrettest.StartChild(t, t.TempDir(), modeVariable+"="+strconv.FormatBool(isProtected))
		if found := child.Find(map[string][]byte{"key": fillWithKey(make([]byte, registerSize))}); (len(found) == 0) != isProtected {
			t.Errorf("with isProtected = %v, the search of memory finds %q", isProtected, found)
		}
	}
}

// In a program with cgo, the exiting thread that first overflows glibc's cache of stacks calls a function that is not
// bound yet. The dynamic linker then saves that thread's registers on its stack, which stays in the cache.
func TestExitingThreadSavesNoSecretRegister(t *testing.T) {
	const threadCount = 16
	if secrettest.GetDirectory() != "" {
		if err := EnableHeapErasure(); err != nil {
			t.Fatal(err)
		}
		started, exiting := make(chan struct{}), make(chan int)
		for range threadCount {
			go func() {
				_ = RunWithErasure(func() error {
					started <- struct{}{}
					exiting <- syscall.Gettid()
					loadKeyIntoRegisters()
					return nil
				})
			}()
			<-started
		}
		for range threadCount {
			for threadID := <-exiting; syscall.Tgkill(syscall.Getpid(), threadID, 0) == nil; {
				time.Sleep(time.Millisecond)
			}
			secrettest.Pause()
		}
		return
	}
	child := secrettest.StartChild(t, t.TempDir(), "LD_BIND_NOW=")
	for index := range threadCount {
		if found := child.Find(map[string][]byte{"key": fillWithKey(make([]byte, registerSize))}); len(found) > 0 {
			t.Fatalf("after %d threads have exited, the search of memory finds %q", index+1, found)
		}
	}
}
