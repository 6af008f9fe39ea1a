package sink

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

type closedPipe struct{}

func (closedPipe) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

func TestThePageThatWasBeingPrintedIsPrintedAgain(t *testing.T) {
	file := filepath.Join(t.TempDir(), "cursor")
	require.NoError(t, os.WriteFile(file, []byte("first\n"), 0o644))
	out, err := OpenLines(closedPipe{}, file)
	require.NoError(t, err)
	require.Equal(t, "first", out.Cursor())
	record := &api.Change{Key: "van/17", Kind: api.Change_RECORD, Record: &api.Record{States: map[string]string{"stop": "a\nb"}}}
	require.Error(t, out.Put(t.Context(), &api.ChangePage{Cursor: "second", Lineage: "a.1", Changes: []*api.Change{record, record}}))
	out.Close()

	line := strings.TrimSuffix(string(record.AppendJSON(nil)), "}") + `,"lineage":"a.1"}`
	for _, want := range []string{"\n" + strings.Repeat(line+"\n", 2), ""} {
		var printed strings.Builder
		out, err = OpenLines(&printed, file)
		require.NoError(t, err)
		out.Close()
		require.Equal(t, want, printed.String())
		require.Equal(t, "second", out.Cursor())
	}
}

func TestACursorIsSavedBehindItsLink(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "cursor"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(target, link))
	out, err := OpenLines(io.Discard, link)
	require.NoError(t, err)
	defer out.Close()
	require.NoError(t, out.Put(t.Context(), &api.ChangePage{Cursor: "next"}))
	saved, err := os.ReadFile(target)
	require.NoError(t, err)
	require.Equal(t, "next\n", string(saved))
	_, err = OpenLines(io.Discard, target)
	require.ErrorContains(t, err, "another process")
}

func TestLinesCannotSteerATerminal(t *testing.T) {
	var printed strings.Builder
	out, err := OpenLines(&printed, "")
	require.NoError(t, err)
	require.NoError(t, out.Put(t.Context(), &api.ChangePage{Changes: []*api.Change{{Key: "é\u009b\u007f\u202e"}}}))
	require.Contains(t, printed.String(), `"é\u009b\u007f\u202e"`)
}
