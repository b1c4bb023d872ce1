package consensus

import (
	"context"
	"fmt"
	"log/slog"
)

// libraryLogger adapts slog to Raft and Pebble. Their routine messages are logged at debug level. Both libraries
// require that a fatal call does not return.
type libraryLogger struct{ logger *slog.Logger }

// pebbleLogger ends the process at a fatal call, which reports a failure of the storage.
type pebbleLogger struct{ libraryLogger }

func (l pebbleLogger) Fatalf(format string, args ...any) {
	abortProcess(l.logger, fmt.Errorf(format, args...))
}

func (l libraryLogger) logFormatted(level slog.Level, format string, args []any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, fmt.Sprintf(format, args...))
	}
}

func (l libraryLogger) Debug(...any)          {}
func (l libraryLogger) Debugf(string, ...any) {}
func (l libraryLogger) Info(args ...any)      { l.Infof("%s", fmt.Sprint(args...)) }
func (l libraryLogger) Warning(args ...any)   { l.Warningf("%s", fmt.Sprint(args...)) }
func (l libraryLogger) Error(args ...any)     { l.Errorf("%s", fmt.Sprint(args...)) }
func (l libraryLogger) Fatal(args ...any)     { l.Panicf("%s", fmt.Sprint(args...)) }
func (l libraryLogger) Panic(args ...any)     { l.Panicf("%s", fmt.Sprint(args...)) }

func (l libraryLogger) Infof(format string, args ...any) {
	l.logFormatted(slog.LevelDebug, format, args)
}

func (l libraryLogger) Warningf(format string, args ...any) {
	l.logFormatted(slog.LevelWarn, format, args)
}

func (l libraryLogger) Errorf(format string, args ...any) {
	l.logFormatted(slog.LevelError, format, args)
}

func (l libraryLogger) Fatalf(format string, args ...any) { l.Panicf(format, args...) }

func (l libraryLogger) Panicf(format string, args ...any) {
	l.Errorf(format, args...)
	panic(fmt.Sprintf(format, args...))
}
