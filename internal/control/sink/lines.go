package sink

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/base/escape"
)

// lines prints changes, and keeps their cursor in a file. No transaction spans the two, so a crash may print one page again.
// That must be the very same page, and to ask again gives another: records are read anew, and one that was printed may have gone without a change.
// So the file has the page's lines, after its cursor, until they have been printed.
type lines struct {
	out          io.Writer
	file, cursor string
	lock         *flock.Flock
	buf          []byte
}

// OpenLines returns a sink that writes a line of JSON for each change. It keeps the cursor in a file, unless that is "".
// It first prints what a crash has left there.
func OpenLines(out io.Writer, file string) (Sink, error) {
	if file == "" {
		return &lines{out: out, lock: flock.New("")}, nil
	}
	// To save would replace a link, and leave its target behind. That must exist to be found.
	made, err := os.OpenFile(file, os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	made.Close()
	if file, err = filepath.EvalSymlinks(file); err != nil {
		return nil, err
	}
	l := &lines{out: out, file: file, lock: flock.New(file + ".lock")}
	if locked, err := l.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("another process is using %s", file)
	}
	text, err := os.ReadFile(file)
	cursor, unprinted, _ := strings.Cut(strings.TrimSpace(string(text)), "\n")
	if l.cursor = cursor; err == nil && unprinted != "" {
		err = l.print([]byte("\n" + unprinted + "\n")) // The first line must not join one that was cut short.
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *lines) Cursor() string { return l.cursor }

func (l *lines) Put(_ context.Context, page *api.ChangePage) (err error) {
	l.buf, l.cursor = l.buf[:0], page.Cursor
	// After a restore or a recovery, positions are given out again.
	end := fmt.Sprintf(`,"lineage":%q}`+"\n", page.Lineage)
	for _, change := range page.Changes {
		l.buf = change.AppendJSON(l.buf)
		l.buf = append(l.buf[:len(l.buf)-1], end...)
	}
	text := escape.JSON(l.buf)
	if l.file != "" && len(text) > 0 {
		err = durable.WriteFile(l.file, slices.Concat([]byte(l.cursor+"\n"), text), 0o600)
	}
	if err == nil {
		err = l.print(text)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnfit, err)
	}
	return nil
}

// print then leaves only the cursor in the file.
func (l *lines) print(text []byte) error {
	if _, err := l.out.Write(text); err != nil || l.file == "" {
		return err
	}
	// Otherwise a loss of power could keep the cursor, and lose the lines.
	if file, ok := l.out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			if err := file.Sync(); err != nil {
				return err
			}
		}
	}
	return durable.WriteFile(l.file, []byte(l.cursor+"\n"), 0o644)
}

func (l *lines) Close() { _ = l.lock.Close() }
