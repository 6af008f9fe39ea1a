package backup

import (
	"bufio"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExportCannotSteerATerminal(t *testing.T) {
	var out strings.Builder
	e := exporter{out: bufio.NewWriter(&out)}
	require.NoError(t, e.write([]byte("{\"key\":\"é\u009b\u202e\U000e0001\"}")))
	require.NoError(t, e.out.Flush())
	require.Equal(t, `{"key":"é\u009b\u202e\udb40\udc01"}`+"\n", out.String())
}
