package core

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger writes Raft's informational messages at debug level, because a
// member without quorum repeats them every second.
type raftLogger struct {
	// DefaultLogger supplies the methods that panic.
	*raft.DefaultLogger
	logger *slog.Logger
}

func newRaftLogger(logger *slog.Logger) raftLogger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelError)}, logger}
}

func (l raftLogger) writeMessage(level slog.Level, format string, values []any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, "raft: "+fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Info(values ...any) { l.writeMessage(slog.LevelDebug, "%v", []any{values}) }

func (l raftLogger) Infof(format string, values ...any) {
	l.writeMessage(slog.LevelDebug, format, values)
}

func (l raftLogger) Warningf(format string, values ...any) {
	l.writeMessage(slog.LevelWarn, format, values)
}
