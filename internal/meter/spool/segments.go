package spool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// openLog is the log and what its label says.
type openLog struct {
	*openFile // nil if there is no log
	stem      string
	label     label        // the zero value if stem is empty
	intervals *intervalLog // nil unless the log is that of AddReadings
}

func (s *Spool) openLog() (log openLog, err error) {
	names, err := s.listFiles()
	if err != nil {
		return log, err
	}
	if log.stem = names.findLogStem(); log.stem != "" {
		if log.label, err = s.loadLabel(log.stem); err != nil {
			return log, err
		}
	}
	if log.openFile, err = s.openFile(logName); err != nil {
		return log, err
	}
	if log.intervals, err = parseIntervalLog(log.openFile, log.label); err != nil {
		log.closeFile()
	}
	return log, err
}

// retireLog durably moves the rows of log to the table or to a segment, so that the log may be replaced.
func (s *Spool) retireLog(ctx context.Context, log openLog, now time.Time) (err error) {
	if log.openFile == nil {
		return nil
	}
	// If the table had a killed writer's batch and the log lost it, the log's earlier rows would override a part of it.
	if err := s.FS.SyncFile(s.getPath(logName)); err != nil {
		return err
	}
	switch {
	case log.intervals != nil:
		entries, _, err := log.intervals.readEntries(ctx)
		if err != nil {
			return err
		}
		return s.updateTable(entries, now)
	case log.stem == "":
		if log.stem, err = s.createLabel(Settings{}); err != nil {
			return err
		}
	}
	if err := s.FS.Rename(s.getPath(logName), s.getPath(log.stem+segmentSuffix)); err != nil {
		return err
	}
	return s.FS.SyncDirectory(s.Directory)
}

// AppendRows durably adds rows, which are whole lines under header.
func (s *Spool) AppendRows(ctx context.Context, settings Settings, header, rows []byte) error {
	return s.runLocked(ctx, func() error { return s.appendRows(ctx, settings, header, rows) })
}

func (s *Spool) appendRows(ctx context.Context, settings Settings, header, rows []byte) error {
	log, err := s.openLog()
	if err != nil {
		return err
	}
	defer log.closeFile()
	if log.openFile != nil && log.intervals == nil && (log.label.SettingsID == settings.ID || log.label.SettingsID == "") {
		head, err := log.readRange(0, int64(len(header)))
		if err != nil {
			return err
		}
		if bytes.Equal(head, header) {
			if log, err = s.completeLabel(log, settings); err != nil {
				return err
			} else if log.Size() < s.LogSize {
				return s.continueLog(log.openFile, rows)
			}
		}
	}
	if err := s.retireLog(ctx, log, time.Now()); err != nil {
		return err
	}
	if log.intervals != nil { // With a stream's label, one of format 1 would count as that stream's.
		if err := s.removeFile(logName); err != nil {
			return err
		}
	}
	if err := s.reserveLog(); err != nil {
		return err
	}
	if _, err := s.createLabel(settings); err != nil {
		return err
	}
	return s.writeFile(logName, slices.Concat(header, rows))
}

// completeLabel records the options of a log of 39375743.
func (s *Spool) completeLabel(log openLog, settings Settings) (_ openLog, err error) {
	if log.stem == "" {
		log.stem, err = s.createLabel(settings)
	} else if log.label.Options == nil {
		err = s.saveLabel(log.stem, settings)
	}
	return log, err
}

// continueLog appends rows, after removing the partial line of an interrupted write.
func (s *Spool) continueLog(log *openFile, rows []byte) error {
	lastByte, err := log.readRange(log.Size()-1, log.Size())
	if err != nil {
		return err
	} else if string(lastByte) == "\n" {
		return s.appendToLog(log, rows)
	}
	content, err := log.readRange(0, log.Size())
	if err != nil {
		return err
	}
	return s.writeFile(logName, append(content[:bytes.LastIndexByte(content, '\n')+1], rows...))
}

// measureFiles returns the total size of the files of stems with suffix.
func (s *Spool) measureFiles(stems []string, suffix string) (size int64, err error) {
	for _, stem := range stems {
		file, err := s.openFile(stem + suffix)
		if err != nil {
			return 0, err
		} else if file != nil {
			size += file.Size()
			file.closeFile()
		}
	}
	return size, nil
}

// measureFreeSize returns the room that the rows which must stay leave. The newest segment does not count, since the worker
// never marks it as merged. The error wraps [ErrFull] if there is no room for a new log.
func (s *Spool) measureFreeSize(names listing) (int64, error) {
	stems := names.listStems(segmentSuffix)
	segmentSize, segmentErr := s.measureFiles(stems[:max(len(stems)-1, 0)], segmentSuffix)
	tableSize, tableErr := s.measureFiles([]string{tableName}, "")
	if err := errors.Join(segmentErr, tableErr); err != nil || segmentSize+tableSize <= s.Capacity {
		return s.Capacity - segmentSize - tableSize, err
	}
	return 0, fmt.Errorf("%w, so new rows are dropped; correct the options with which its rows cannot be read, or delete the files of %s", ErrFull, s.Directory)
}

// reserveLog removes the oldest merged segments until there is room for a new log.
func (s *Spool) reserveLog() error {
	names, err := s.listFiles()
	if err != nil {
		return err
	}
	freeSize, err := s.measureFreeSize(names)
	if err != nil {
		return err
	}
	freeSize = min(freeSize, maxMergedSize)
	for _, stem := range slices.Backward(names.listStems(mergedSuffix)) {
		size, err := s.measureFiles([]string{stem}, mergedSuffix)
		if err != nil {
			return err
		} else if freeSize -= size; freeSize < 0 {
			return s.removeMergedSegments(stem)
		}
	}
	return nil
}

// removeMergedSegments removes those up to lastStem. It starts with the oldest, whose rows the later ones may have corrected.
func (s *Spool) removeMergedSegments(lastStem string) error {
	names, err := s.listFiles()
	for _, stem := range names.listStems(mergedSuffix) {
		for _, suffix := range []string{mergedSuffix, labelSuffix} {
			if err == nil && stem <= lastStem {
				err = s.removeFile(stem + suffix)
			}
		}
	}
	return err
}
