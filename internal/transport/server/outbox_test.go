package server

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnOutboxKeepsItsBytesInOrderAndGoesBackToItsRoom(t *testing.T) {
	s := New(Config{Backend: &fakeBackend{}})
	defer s.Shutdown(t.Context())
	o, dice := &newStream(s, new(pass), nil, nobody{}).out, rand.NewChaCha8([32]byte{})
	var added, sent []byte
	add := func() {
		for range dice.Uint64() % 3 {
			frames := make([]byte, dice.Uint64()%(1<<(dice.Uint64()%12)))
			_, _ = dice.Read(frames)
			o.addFrames(frames)
			added = append(added, frames...)
		}
	}
	for range 2000 {
		add()
		for chunk := o.next(); len(chunk) > 0; chunk = o.next() {
			if dice.Uint64()%3 == 0 {
				add() // These come while the writer is busy.
			}
			n := 1 + int(dice.Uint64()%uint64(len(chunk)))
			sent = append(sent, chunk[:n]...)
			o.advance(n)
		}
		require.Same(t, &o.room[0], &o.frames[:1][0])
	}
	require.Equal(t, added, sent)
	require.Zero(t, s.buffered.Used())
}
