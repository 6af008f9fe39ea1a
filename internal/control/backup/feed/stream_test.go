package feed

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAWholeStreamEnds(t *testing.T) {
	var sent bytes.Buffer
	w := NewWriter(&sent)
	for _, message := range []string{"first", "", "last"} {
		require.NoError(t, w.Message([]byte(message)))
		require.NoError(t, w.Flush())
		require.NoError(t, w.Pulse())
	}
	require.NoError(t, w.End())
	read := func(stream []byte) (messages []string, err error) {
		for r := NewReader(bytes.NewReader(stream)); ; {
			message, err := r.Message()
			if err != nil {
				return messages, err
			}
			messages = append(messages, string(message))
		}
	}
	messages, err := read(sent.Bytes())
	require.Equal(t, io.EOF, err)
	require.Equal(t, []string{"first", "", "last"}, messages)
	for i := range sent.Len() {
		_, err = read(sent.Bytes()[:i])
		require.NotErrorIs(t, err, io.EOF, "cut short at %d", i)
		flipped := slices.Clone(sent.Bytes())
		flipped[i] ^= 1
		_, err = read(flipped)
		require.NotErrorIs(t, err, io.EOF, "damaged at %d", i)
	}
}
