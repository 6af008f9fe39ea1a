package backup

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/importfile"
)

func TestAnExportCannotSteerATerminal(t *testing.T) {
	var out strings.Builder
	e := exporter{out: exportOutput{out: &out}}
	require.NoError(t, e.write([]byte("{\"key\":\"é\u009b\u202e\U000e0001\"}")))
	require.NoError(t, e.out.close())
	require.Equal(t, `{"key":"é\u009b\u202e\udb40\udc01"}`+"\n", out.String())
}

type writes [][]byte

func (w *writes) Write(p []byte) (int, error) {
	*w = append(*w, slices.Clone(p))
	return len(p), nil
}

func TestAnExportThatStopsEarlyCannotBeImported(t *testing.T) {
	var written writes
	out, want := exportOutput{out: &written}, ""
	for i := range 3000 {
		line := fmt.Sprintf(`{"key":"%0*d","counters":{"n":"1"}}`, 4+i%61, i)
		require.NoError(t, out.writeLine([]byte(line)))
		want += line + "\n"
	}
	require.NoError(t, out.close())
	require.Equal(t, want, string(slices.Concat(written...)))
	for count := range len(written) + 1 {
		_, err := importfile.Read(t.Context(), bytes.NewReader(slices.Concat(written[:count]...)), importfile.Options{}, func(importfile.Piece) error { return nil })
		require.Equal(t, count < len(written), err != nil, "after %d of %d writes: %v", count, len(written), err)
	}
}
