package spool

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func noteGap(out io.Writer, lines int) { fmt.Fprintln(out, lines, "dropped") }

func TestALineIsWrittenBeforeItsWriterGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		w := New(&log, noteGap)
		for i := range 3 {
			fmt.Fprintln(w, "line")
			require.Equal(t, strings.Repeat("line\n", i+1), log.String())
		}
	})
}

func TestABlockedLogCostsOneWaitAndBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w, began := New(pipe, noteGap), time.Now()
		const size, tooMany = 1024, 7
		var want strings.Builder
		for i := range 1 + maxBytes/size + tooMany {
			fmt.Fprintf(w, "%*d\n", size-1, i)
			if i <= maxBytes/size {
				fmt.Fprintf(&want, "%*d\n", size-1, i)
			}
		}
		require.Equal(t, patience, time.Since(began))
		require.False(t, w.Flush())

		var got strings.Builder
		go func() { _, _ = io.Copy(&got, reader) }()
		require.True(t, w.Flush())
		fmt.Fprintln(w, "later")
		require.NoError(t, pipe.Close())
		synctest.Wait()
		require.Equal(t, want.String()+"7 dropped\nlater\n", got.String())
	})
}
