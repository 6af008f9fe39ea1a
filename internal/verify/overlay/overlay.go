// Package overlay lets a test build the program with some of its source changed.
//
// It uses the go command's -overlay, which reads an edited copy in place of a file.
// No source file changes, so no other build can contain the edit.
package overlay

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// An Overlay is a set of edited files. Paths are relative to the test's package.
type Overlay struct {
	t *testing.T
	// sources has the edited text, by absolute path.
	sources map[string]string
}

// New returns an overlay that changes nothing yet.
func New(t *testing.T) *Overlay { return &Overlay{t: t, sources: make(map[string]string)} }

// Source returns a file's text, with the edits so far.
func (o *Overlay) Source(path string) string {
	if source, edited := o.sources[o.absolute(path)]; edited {
		return source
	}
	source, err := os.ReadFile(path)
	require.NoError(o.t, err)
	return string(source)
}

// Set replaces all of a file's text.
func (o *Overlay) Set(path, source string) { o.sources[o.absolute(path)] = source }

// Replace changes a piece of a file's text. The test fails unless the file has that piece exactly once.
func (o *Overlay) Replace(path, from, to string) {
	source := o.Source(path)
	require.Equal(o.t, 1, strings.Count(source, from), "%s must hold this once: %s", path, from)
	o.Set(path, strings.Replace(source, from, to, 1))
}

// Flag writes the copies, and returns the flag that has "go build" or "go test" use them.
func (o *Overlay) Flag() string {
	copies := make(map[string]string)
	for path, source := range o.sources {
		copies[path] = o.write(filepath.Base(path), []byte(source))
	}
	list, err := json.Marshal(map[string]any{"Replace": copies})
	require.NoError(o.t, err)
	return "-overlay=" + o.write("overlay.json", list)
}

func (o *Overlay) write(name string, data []byte) (path string) {
	path = filepath.Join(o.t.TempDir(), name)
	require.NoError(o.t, os.WriteFile(path, data, 0o600))
	return path
}

func (o *Overlay) absolute(path string) string {
	path, err := filepath.Abs(path)
	require.NoError(o.t, err)
	return path
}
