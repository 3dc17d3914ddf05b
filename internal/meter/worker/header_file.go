package worker

import (
	"bytes"
	"errors"
	"path/filepath"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/wire"
)

const headerName = "history-header"

// storedHeader is the [readings.Tail.Header] of the readings file at path.
type storedHeader struct {
	erasureID int64
	path      string
	lines     []byte
}

func (s *storedHeader) Code(c *wire.Codec) {
	wire.Uint64(c, &s.erasureID)
	c.String(&s.path)
	c.Bytes(&s.lines)
}

// hasTitles reports whether other lines precede that of the columns. They may name the customer, so an erasure removes such a header.
// It keeps any other, since the logger may never repeat it.
func hasTitles(lines []byte) bool { return bytes.Count(lines, []byte("\n")) > 1 }

// removeTitledHeader durably removes the stored header, unless it is known to have no titles.
func removeTitledHeader(stateDirectory string) error {
	var stored storedHeader
	path := filepath.Join(stateDirectory, headerName)
	if _, err := store.Load(store.Directory(stateDirectory), headerName, &stored); err == nil && !hasTitles(stored.lines) {
		return vfs.RemoveTemporaryFiles(path)
	}
	return vfs.RemoveWithTemporaryFiles(path)
}

// headerFile writes a [storedHeader] only if it has changed.
type headerFile struct{ saved storedHeader }

// loadLines returns nil if the header is damaged, is that of another file, or has titles and precedes the erasure with erasureID.
func (f *headerFile) loadLines(options *Options, erasureID int64) ([]byte, error) {
	var stored storedHeader
	if _, err := store.Load(store.Directory(options.StateDirectory), headerName, &stored); errors.Is(err, store.ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if f.saved = stored; stored.erasureID != erasureID && hasTitles(stored.lines) || stored.path != options.ReadingsPath {
		return nil, nil
	}
	return stored.lines, nil
}

func (f *headerFile) saveHeader(files store.Store, header storedHeader) error {
	if bytes.Equal(header.lines, f.saved.lines) && (len(header.lines) == 0 || header.erasureID == f.saved.erasureID && header.path == f.saved.path) {
		return nil
	}
	err := store.Save(files, headerName, &header)
	if err == nil {
		f.saved = header
	}
	return err
}
