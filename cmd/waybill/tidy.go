package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// tidyingTime is how long after a signal another does not yet end the process.
const tidyingTime = 10 * time.Second

// runTidily runs a verb that prints, and must remove files before the program ends. So it gets to return
// if its reader goes away or stalls, its terminal hangs up, or a signal comes twice.
func runTidily(cmd *cobra.Command, run func(context.Context, io.Writer) error) error {
	signal.Ignore(syscall.SIGPIPE)
	// The program timeout signals the process, and then its group.
	repeats := make(chan os.Signal, 1)
	signal.Notify(repeats, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(cmd.Context(), func() { time.AfterFunc(tidyingTime, func() { signal.Stop(repeats) }) })
	cmd.SetErr(impatientWriter{cmd.Context(), cmd.ErrOrStderr()})
	ctx, stop := cmd.Context(), func() {}
	// Asking for the signal would undo nohup.
	if !signal.Ignored(syscall.SIGHUP) {
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	defer stop()
	err := run(ctx, impatientWriter{ctx, cmd.OutOrStdout()})
	if errors.Is(err, syscall.EPIPE) {
		return &exitError{128 + int(syscall.SIGPIPE), errReported} // As a shell reports that signal.
	}
	return err
}

// An impatientWriter gives up a write that is still blocked a second after ctx has ended.
type impatientWriter struct {
	ctx context.Context
	io.Writer
}

func (w impatientWriter) Write(p []byte) (int, error) {
	var n int
	var err error
	done, own := make(chan struct{}), bytes.Clone(p)
	go func() {
		defer close(done)
		n, err = w.Writer.Write(own)
	}()
	select {
	case <-done:
	case <-w.ctx.Done():
		select {
		case <-done:
		case <-time.After(time.Second):
			return 0, context.Cause(w.ctx)
		}
	}
	return n, err
}
