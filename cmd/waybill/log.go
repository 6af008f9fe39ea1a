package main

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"
)

// logFlags say how a node logs.
type logFlags struct {
	format string
	level  slog.Level
}

func (l *logFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&l.format, "log-format", "text", "text or json, on standard error")
	cmd.Flags().TextVar(&l.level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	completeWords(cmd, "log-format", "text", "json")
	completeWords(cmd, "log-level", "debug", "info", "warn", "error")
}

func (l *logFlags) logger() (*slog.Logger, error) {
	options := &slog.HandlerOptions{Level: l.level}
	switch l.format {
	case "text":
		return slog.New(slog.NewTextHandler(os.Stderr, options)), nil
	case "json":
		options.ReplaceAttr = spellDurations
		return slog.New(slog.NewJSONHandler(os.Stderr, options)), nil
	}
	return nil, fmt.Errorf("--log-format must be text or json, not %q", l.format)
}

// spellDurations writes "5m0s" where JSON would have a count of nanoseconds.
func spellDurations(_ []string, attr slog.Attr) slog.Attr {
	if attr.Value.Kind() == slog.KindDuration {
		return slog.String(attr.Key, attr.Value.Duration().String())
	}
	return attr
}

// lastWords puts the error that ends a node into a JSON log, where a plain line would be lost.
func (l *logFlags) lastWords(logger *slog.Logger, err error) error {
	if err == nil || l.format != "json" {
		return err
	}
	logger.Error("the node stops", "error", err)
	return errReported
}
