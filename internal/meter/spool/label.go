package spool

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/platform/vfs"
)

// The files of a segment share a stem, which is its sequence number and a random suffix. No stem recurs after an erasure,
// so a worker that was stopped cannot remove a later segment by mistake. A stream's log has the newest label.
const (
	labelSuffix   = ".json"
	segmentSuffix = ".csv"
	// mergedSuffix marks a segment whose rows the history has. It stays while there is room, because a late row needs the
	// other rows of its hour.
	mergedSuffix   = ".merged"
	sequenceLength = 10
	labelVersion   = 1

	// unknownSettingsID is that of a segment whose label is missing or damaged.
	unknownSettingsID = "unknown"
)

// Settings is how the rows of a stream are to be read.
type Settings struct {
	// ID identifies Options. If it is empty, no settings have read the rows yet.
	ID string
	// Options is nil if only the ID is recorded.
	Options *readings.Options
}

// label is the stored form of [Settings].
type label struct {
	Version    int            `json:"version"`
	SettingsID string         `json:"settings_id"`
	Options    *storedOptions `json:"options,omitempty"`
}

// storedOptions replaces the options that have no JSON form by their names.
type storedOptions struct {
	readings.Options
	TimeZone, Encoding string
}

func newLabel(settings Settings) label {
	l := label{Version: labelVersion, SettingsID: settings.ID}
	if options := settings.Options; options != nil {
		if l.Options = (&storedOptions{Options: *options}); options.TimeZone != nil {
			l.Options.TimeZone = options.TimeZone.String()
		}
		if options.Encoding != nil {
			l.Options.Encoding = fmt.Sprint(options.Encoding)
		}
	}
	return l
}

// decodeSettings leaves out a zone or an encoding that is unknown. The options then have another ID.
func (l label) decodeSettings() Settings {
	if l.Options == nil {
		return Settings{ID: l.SettingsID}
	}
	options := l.Options.Options
	if l.Options.TimeZone != "" {
		options.TimeZone, _ = time.LoadLocation(l.Options.TimeZone)
	}
	for _, candidate := range append([]encoding.Encoding{encoding.Nop}, charmap.All...) {
		if fmt.Sprint(candidate) == l.Options.Encoding {
			options.Encoding = candidate
		}
	}
	return Settings{l.SettingsID, &options}
}

func (s *Spool) loadLabel(stem string) (label, error) {
	content, err := vfs.ReadFile(s.FS, s.getPath(stem+labelSuffix))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return label{}, err
	}
	var l label
	if json.Unmarshal(content, &l) != nil || l.Version != labelVersion {
		l = label{SettingsID: unknownSettingsID}
	}
	return l, nil
}

func (s *Spool) saveLabel(stem string, settings Settings) error {
	content, err := json.Marshal(newLabel(settings))
	if err != nil {
		return err
	}
	return s.writeFile(stem+labelSuffix, append(content, '\n'))
}

// listing holds the sorted names of the spool's files.
type listing []string

func (s *Spool) listFiles() (listing, error) { return s.FS.ListDirectory(s.Directory) }

// parseSequence returns the sequence number of a segment's file, or 0 for another name.
func parseSequence(name string) int64 {
	sequence, _ := strconv.ParseInt(name[:min(len(name), sequenceLength)], 10, 64)
	return sequence
}

// listStems returns the stems of the files that have one of suffixes.
func (l listing) listStems(suffixes ...string) (stems []string) {
	for _, name := range l {
		if stem, suffix, _ := strings.Cut(name, "."); parseSequence(name) > 0 && slices.Contains(suffixes, "."+suffix) {
			stems = append(stems, stem)
		}
	}
	return stems
}

// findLogStem returns the stem of the newest label if no segment has it, and otherwise "".
func (l listing) findLogStem() string {
	stems := l.listStems(labelSuffix, segmentSuffix, mergedSuffix)
	if last := len(stems) - 1; last >= 0 && !slices.Contains(l.listStems(segmentSuffix, mergedSuffix), stems[last]) {
		return stems[last]
	}
	return ""
}

// createLabel returns the stem of a new label, which follows all segments.
func (s *Spool) createLabel(settings Settings) (stem string, err error) {
	if err := s.removeUnusedLabel(); err != nil {
		return "", err
	}
	names, err := s.listFiles()
	if err != nil {
		return "", err
	}
	var sequence int64
	for _, earlier := range names.listStems(labelSuffix, segmentSuffix, mergedSuffix) {
		sequence = max(sequence, parseSequence(earlier))
	}
	stem = fmt.Sprintf("%0*d-%s", sequenceLength, sequence+1, rand.Text()[:8])
	return stem, s.saveLabel(stem, settings)
}

// removeUnusedLabel removes the labels that a new log would otherwise get.
func (s *Spool) removeUnusedLabel() error {
	for {
		names, err := s.listFiles()
		if err != nil || names.findLogStem() == "" {
			return err
		}
		if err := s.removeFile(names.findLogStem() + labelSuffix); err != nil {
			return err
		}
	}
}

// LabelReleasedLog records settingsID for a log of 39375743, which has no label. It opens no file that has readings.
func (s *Spool) LabelReleasedLog(ctx context.Context, settingsID string) error {
	return s.runLocked(ctx, func() error {
		names, err := s.listFiles()
		if err == nil && slices.Contains(names, logName) && names.findLogStem() == "" {
			_, err = s.createLabel(Settings{ID: settingsID})
		}
		return err
	})
}
