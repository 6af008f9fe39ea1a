package main

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExportThatFailsBeforeItsFirstRecordFailsItsReader(t *testing.T) {
	for _, flags := range [][]string{{"--from", t.TempDir()}, {"--from", "nothing://here"}, {"--at", "2026-01-01T00:00:00Z"}} {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(append([]string{"export"}, flags...))
		root.SetOut(&output)
		root.SetErr(io.Discard)
		require.Error(t, root.ExecuteContext(t.Context()), flags)
		require.ErrorIs(t, json.NewDecoder(&output).Decode(new(any)), io.ErrUnexpectedEOF, flags)
	}
}
