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
	require.Error(t, out.Put(t.Context(), &api.ChangePage{Cursor: "second", Changes: []*api.Change{record, record}}))
	out.Close()

	for _, want := range []string{strings.Repeat(string(record.AppendJSON(nil))+"\n", 2), ""} {
		var printed strings.Builder
		out, err = OpenLines(&printed, file)
		require.NoError(t, err)
		out.Close()
		require.Equal(t, want, printed.String())
		require.Equal(t, "second", out.Cursor())
	}
}

func TestLinesCannotSteerATerminal(t *testing.T) {
	var printed strings.Builder
	out, err := OpenLines(&printed, "")
	require.NoError(t, err)
	require.NoError(t, out.Put(t.Context(), &api.ChangePage{Changes: []*api.Change{{Key: "é\u009b\u007f\u202e"}}}))
	require.Contains(t, printed.String(), `"é\u009b\u007f\u202e"`)
}
