package vfs_test

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/platform/vfs/faultfs"
	"blindcohort/internal/platform/vfs/memfs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestImplementationsAgree(t *testing.T) {
	for name, fileSystem := range map[string]vfs.FS{"os": vfs.OS, "memfs": memfs.New(), "faultfs": faultfs.New(vfs.OS)} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "parent", "child")
			requireNoError(t, fileSystem.MakeDirectory(directory))
			checkDirectWrite(t, fileSystem, filepath.Join(directory, "b"))
			requireNoError(t, vfs.WriteFileAtomic(fileSystem, filepath.Join(directory, "a"), []byte("x")))
			if names, err := fileSystem.ListDirectory(directory); err != nil || !slices.Equal(names, []string{"a", "b"}) {
				t.Fatalf("names = %v, %v; expected a and b", names, err)
			}
			requireNoError(t, fileSystem.Remove(filepath.Join(directory, "a")))
			if _, err := fileSystem.Open(filepath.Join(directory, "a")); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("error = %v, expected ErrNotExist", err)
			}
			checkLock(t, fileSystem, directory)
		})
	}
}

func checkDirectWrite(t *testing.T, fileSystem vfs.FS, path string) {
	t.Helper()
	file, err := fileSystem.Create(path, vfs.Direct)
	requireNoError(t, err)
	requireNoError(t, file.Allocate(3*vfs.BlockSize))
	block := vfs.NewAlignedBuffer(vfs.BlockSize)
	copy(block, "content")
	_, err = file.WriteAt(block, vfs.BlockSize)
	requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
	zeros := make([]byte, vfs.BlockSize)
	if actual, err := vfs.ReadFile(fileSystem, path); err != nil || !bytes.Equal(actual, slices.Concat(zeros, block, zeros)) {
		t.Fatalf("read %d bytes, %v; expected the written block between two blocks of zeros", len(actual), err)
	}
}

func checkLock(t *testing.T, fileSystem vfs.FS, directory string) {
	t.Helper()
	for range 2 {
		lock, err := fileSystem.Lock(directory)
		requireNoError(t, err)
		if _, err := fileSystem.Lock(directory); !errors.Is(err, vfs.ErrLocked) {
			t.Fatalf("error of the second lock = %v, expected ErrLocked", err)
		}
		requireNoError(t, lock.Close())
	}
}

func TestWriteFileAtomicRestrictsPermissions(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	requireNoError(t, vfs.WriteFileAtomic(vfs.OS, path, []byte("secret")))
	info, err := os.Stat(path)
	requireNoError(t, err)
	if info.Mode().Perm() != 0o600 {
		t.Fatalf("permissions = %o, expected 600", info.Mode().Perm())
	}
}

func TestWriteFileAtomicSurvivesPowerLossAtEveryStep(t *testing.T) {
	oldContent, newContent := bytes.Repeat([]byte("o"), 2000), bytes.Repeat([]byte("n"), 3000)
	random := rand.New(rand.NewPCG(1, 1))
	for stepCount, isComplete := 0, false; !isComplete; stepCount++ {
		disk := memfs.New()
		requireNoError(t, vfs.WriteFileAtomic(disk, "/d/file", oldContent))
		disk.FailAfter(stepCount)
		isComplete = vfs.WriteFileAtomic(disk, "/d/file", newContent) == nil
		for range 50 {
			actual, err := vfs.ReadFile(disk.CloneAfterPowerLoss(random), "/d/file")
			requireNoError(t, err)
			if !bytes.Equal(actual, newContent) && (isComplete || !bytes.Equal(actual, oldContent)) {
				t.Fatalf("after %d steps (complete: %t) the file has %d unexpected bytes", stepCount, isComplete, len(actual))
			}
		}
	}
}
