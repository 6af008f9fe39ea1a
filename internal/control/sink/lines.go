package sink

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/gofrs/flock"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/durable"
)

// lines prints changes, and then saves their cursor. No transaction spans the two, so a crash between them prints one page again.
type lines struct {
	out          io.Writer
	file, cursor string
	lock         *flock.Flock
	buf          []byte
}

// OpenLines returns a sink that writes a line of JSON for each change. It keeps the cursor in a file, unless that is "".
func OpenLines(out io.Writer, file string) (Sink, error) {
	l := &lines{out: out, file: file, lock: flock.New(file + ".lock")}
	if file == "" {
		return l, nil
	}
	if locked, err := l.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("another process is using %s", file)
	}
	text, err := os.ReadFile(file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.Close()
		return nil, err
	}
	l.cursor = strings.TrimSpace(string(text))
	return l, nil
}

func (l *lines) Cursor() string { return l.cursor }

func (l *lines) Put(_ context.Context, page *api.ChangePage) error {
	l.buf = l.buf[:0]
	for _, change := range page.Changes {
		l.buf = append(change.AppendJSON(l.buf), '\n')
	}
	_, err := l.out.Write(l.buf)
	if err == nil && l.file != "" {
		err = l.save(page.Cursor)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnfit, err)
	}
	return nil
}

func (l *lines) save(cursor string) error {
	// Otherwise a loss of power could keep the cursor, and lose the lines.
	if file, ok := l.out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			if err := file.Sync(); err != nil {
				return err
			}
		}
	}
	l.cursor = cursor
	return durable.WriteFile(l.file, []byte(cursor+"\n"), 0o644)
}

func (l *lines) Close() { _ = l.lock.Close() }
