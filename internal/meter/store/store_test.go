package store_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol/wire"
)

// saveDigest returns the content of the file that holds value.
func saveDigest(t testing.TB, directory string, value wire.Digest) []byte {
	if err := store.Save(store.Directory(directory), "value", &value); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(filepath.Join(directory, "value"))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestDirectoryReturnsTheLastValue(t *testing.T) {
	var actual wire.Digest
	directory := t.TempDir()
	if exists, err := store.Load(store.Directory(directory), "value", &actual); exists || err != nil {
		t.Errorf("loading from an empty directory gives %v, %v", exists, err)
	}
	saveDigest(t, directory, wire.Digest{1})
	saveDigest(t, directory, wire.Digest{2})
	if exists, err := store.Load(store.Directory(directory), "value", &actual); !exists || err != nil || actual != (wire.Digest{2}) {
		t.Errorf("loading gives %v, %v and value %v", exists, err, actual)
	}
}

// A damaged file must be an error. Treating it as absent would restore a spent privacy budget.
func FuzzDirectoryLoad(f *testing.F) {
	valid := saveDigest(f, f.TempDir(), wire.Digest{1})
	f.Add(valid)
	for index := range valid {
		damaged := bytes.Clone(valid)
		damaged[index] ^= 1
		f.Add(damaged)
		f.Add(valid[:index])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, "value"), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := store.Load(store.Directory(directory), "value", new(wire.Digest)); (err == nil) != bytes.Equal(data, valid) {
			t.Errorf("error for file %x is %v", data, err)
		}
	})
}
