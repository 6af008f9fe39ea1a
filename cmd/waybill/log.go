package main

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/spool"
	"github.com/parcelwise/waybill/internal/control/catalog"
)

// logFlags say how a node logs.
type logFlags struct {
	format string
	level  slog.Level
	out    *spool.Writer
	// catalog has the nodes' names, once there is a node.
	catalog atomic.Pointer[catalog.Catalog]
}

func (l *logFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&l.format, "log-format", "text", "text or json, on standard error")
	cmd.Flags().TextVar(&l.level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	completeWords(cmd, "log-format", "text", "json")
	completeWords(cmd, "log-level", "debug", "info", "warn", "error")
}

func (l *logFlags) logger() (*slog.Logger, error) {
	if l.format != "text" && l.format != "json" {
		return nil, fmt.Errorf("--log-format must be text or json, not %q", l.format)
	}
	l.out = spool.New(os.Stderr, func(out io.Writer, lines int) {
		l.loggerTo(out).Warn("the log was blocked, and lines were dropped", "lines", lines)
	})
	return l.loggerTo(l.out), nil
}

func (l *logFlags) loggerTo(out io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: l.level, ReplaceAttr: l.spell}
	if l.format == "json" {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}

// spell calls nodes by name, as operators never see their numbers. It writes "5m0s" where JSON would have a count of nanoseconds.
func (l *logFlags) spell(_ []string, attr slog.Attr) slog.Attr {
	switch value := attr.Value.Any().(type) {
	case time.Duration:
		return slog.String(attr.Key, value.String())
	case cluster.NodeID:
		return slog.String(attr.Key, l.names(value))
	case []cluster.NodeID:
		return slog.String(attr.Key, l.names(value...))
	}
	return attr
}

func (l *logFlags) names(ids ...cluster.NodeID) string {
	layout := new(cluster.Map)
	if c := l.catalog.Load(); c != nil {
		layout = cmp.Or(c.Map(), layout)
	}
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = layout.NameOf(id)
	}
	return strings.Join(names, ",")
}

// lastWords ends the log. The error that ends a node goes into a JSON log, where a plain line would be lost.
func (l *logFlags) lastWords(logger *slog.Logger, err error) error {
	if err != nil && l.format == "json" {
		logger.Error("the node stops", "error", err)
		err = errReported
	}
	if !l.out.Flush() && err != nil {
		return errReported // To print it would keep the process from ending.
	}
	return err
}
