package main

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/control/sink"
)

func TestALossIsToldThoughItsPageFailsAfterTheCursorIsSaved(t *testing.T) {
	reader, closed := io.Pipe()
	reader.Close()
	out, err := sink.OpenLines(closed, filepath.Join(t.TempDir(), "cursor"))
	require.NoError(t, err)
	defer out.Close()
	var said string
	c := &changesCommand{say: func(text string) { said += text }}
	require.Error(t, c.put(t.Context(), out, &api.ChangePage{Cursor: "next", Lost: []uint32{3, 7}, Changes: []*api.Change{{Key: "k"}}}))
	require.Contains(t, said, "a loss in these shards: [3 7]")
}
