package meter

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"testing"
)

// hostVariable has the state directory of the test's child process, which acts as a host program.
const hostVariable = "BLINDCOHORT_TEST_HOST_STATE"

func TestHostProcessNeverHasTheSeed(t *testing.T) {
	if directory := os.Getenv(hostVariable); directory != "" {
		debug.SetGCPercent(-1) // so that no copy is overwritten
		_, err := CreateKeys(directory, 17, false)
		requireNoError(t, err)
		_, err = (&Meter{config: Config{StateDirectory: directory}}).ListProblems()
		requireNoError(t, err)
		dump, err := os.Create(filepath.Join(directory, "heap"))
		requireNoError(t, err)
		debug.WriteHeapDump(dump.Fd()) // has the uncollected objects too
		requireNoError(t, dump.Close())
		return
	}
	directory := t.TempDir()
	host := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	host.Env = append(os.Environ(), hostVariable+"="+directory)
	if output, err := host.CombinedOutput(); err != nil {
		t.Fatalf("the host program has failed with %v: %s", err, output)
	}
	secret, err := os.ReadFile(filepath.Join(directory, "secret"))
	requireNoError(t, err)
	heap, err := os.ReadFile(filepath.Join(directory, "heap"))
	requireNoError(t, err)
	if !bytes.Contains(heap, []byte("meter_id,signing_key,vrf_key,eligible\n17,")) {
		t.Fatal("the dump lacks the discarded enrollment request, so it would lack a discarded seed too")
	}
	if seed := secret[5:37]; bytes.Contains(heap, seed) { // after the format version and the meter ID
		t.Error("the host program's heap has the seed of the private keys")
	}
}
