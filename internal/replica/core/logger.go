package core

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger implements the Raft library's Logger. It lowers the levels of that library, which
// reports routine events as warnings; the Core logs the notable ones itself.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) logf(level slog.Level, format string, values ...any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, "raft: "+fmt.Sprintf(format, values...))
	}
}

func (raftLogger) Debug(...any)                            {}
func (raftLogger) Debugf(string, ...any)                   {}
func (l raftLogger) Info(values ...any)                    { l.Infof("%s", fmt.Sprint(values...)) }
func (l raftLogger) Infof(format string, values ...any)    { l.logf(slog.LevelDebug, format, values...) }
func (l raftLogger) Warning(values ...any)                 { l.Info(values...) }
func (l raftLogger) Warningf(format string, values ...any) { l.Infof(format, values...) }
func (l raftLogger) Error(values ...any)                   { l.Errorf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.logf(slog.LevelError, format, values...) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (raftLogger) Panic(values ...any)                     { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, values ...any)     { panic(fmt.Sprintf(format, values...)) }
