package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/wire"
)

// WitnessOptions locates the witness: a file outside the replica's disk, normally in tmpfs, that
// names the last batch after which a message may have been sent. A disk that contains this batch has
// lost nothing, so the rejoin rule can be skipped. The witness is never synced and is valid only
// within one boot of the machine. The zero value disables it.
type WitnessOptions struct {
	FS        vfs.FS
	Directory string
	BootID    string
	// DataDirectoryID differs between a data directory and its copies. A copy that skipped the rejoin rule would record
	// no cold start, and its commands could then replace those of the original.
	DataDirectoryID string
	// IsRestorable says that an old copy of the disk may come with its old witness. The witness can then prove
	// that the disk has lost a batch, but not that it has lost none.
	IsRestorable bool
}

type witness struct {
	WitnessOptions
	path    string
	file    vfs.File // nil before the first update
	scratch []byte
}

// newWitness derives the file name from identity alone. A replica that is started on another
// directory thereby invalidates the witness of the previous one.
func newWitness(options WitnessOptions, identity Identity) *witness {
	digest := wire.Hash("witness", &identity)
	return &witness{WitnessOptions: options, path: filepath.Join(options.Directory, fmt.Sprintf("witness-%x", digest[:16]))}
}

// readBatch returns the witnessed batch, or the zero value if there is no valid witness. isSufficient reports whether
// a disk with that batch may skip the rejoin rule.
func (w *witness) readBatch() (_ batchID, isSufficient bool) {
	if w.FS == nil {
		return batchID{}, false
	}
	result, err := readRecordAt(w.FS, w.path, 0, kindWitness)
	if err != nil {
		return batchID{}, false
	}
	bootID, directoryID, hasDirectoryID := strings.Cut(result.bootID, " ") // an earlier release wrote only the former
	if bootID != w.BootID {
		return batchID{}, false
	}
	return result.trailer.batch, !w.IsRestorable && (!hasDirectoryID || directoryID == w.DataDirectoryID)
}

func (w *witness) update(batch batchID) (err error) {
	if w.FS == nil {
		return nil
	}
	w.scratch = encodeRecordStart(w.scratch, &header{kind: kindWitness, bootID: w.BootID + " " + w.DataDirectoryID, trailer: trailer{batch: batch}}, nil)
	if w.file != nil {
		_, err = w.file.WriteAt(w.scratch, 0)
		return err
	}
	// The first update replaces the file atomically, so that a crash leaves a valid witness.
	if err := w.FS.MakeDirectory(w.Directory); err != nil {
		return err
	}
	if w.FS == vfs.OS {
		vfs.RemoveAbandonedFiles(w.path)
	}
	temporaryPath := vfs.NewTemporaryPath(w.path)
	if w.file, err = w.FS.Create(temporaryPath, vfs.Buffered); err != nil {
		return err
	}
	if _, err := w.file.WriteAt(w.scratch, 0); err != nil {
		return errors.Join(err, w.FS.Remove(temporaryPath))
	}
	return w.FS.Rename(temporaryPath, w.path)
}

func (w *witness) remove() error {
	if w.FS == nil {
		return nil
	}
	if err := w.FS.Remove(w.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (w *witness) close() error {
	if w.file == nil {
		return nil
	}
	return w.file.Close()
}
