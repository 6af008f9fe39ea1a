package api

import (
	"bytes"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestEveryByteOfATextIsChecked(t *testing.T) {
	for size := range 40 {
		plain := bytes.Repeat([]byte{'x'}, size)
		require.True(t, isUTF8(plain))
		for at := range size {
			for _, other := range []string{"\x80", "\xff", "é"} {
				text := bytes.Clone(plain)
				copy(text[at:], other)
				require.Equal(t, utf8.Valid(text), isUTF8(text), "%q", text)
			}
		}
	}
}
