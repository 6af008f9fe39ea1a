package once

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/store"
)

func TestAnImageOfManyErasuresTakesLittleMemoryAndIsNeverSilent(t *testing.T) {
	const keys, room = 30_000, 4_000
	s, _, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer s.Close()
	log := func(client []byte, seq uint64, content entry.Completion) {
		s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{Client: client, Seq: seq, Completion: content}))
	}
	for i := range uint64(keys) {
		key, text := fmt.Append(nil, i), "it lives"
		if i%10 != 0 {
			text = "a secret"
			log(Erasures[:], 2*i+2, ErasureOf(key))
		}
		answer := &api.Answer{Outcome: api.Outcome_APPLIED, Results: []*api.Result{{Result: &api.Result_State{State: text}}}}
		// The notes sort between these clients.
		log(bytes.Repeat([]byte("scanner"), int(1+i%3)), 2*i+1, entry.Completion{Answer: Label(api.AppendMessage(nil, answer), key, 0, false)})
	}
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())

	censor := NewCensor(&entry.Times{Horizon: math.MaxUint64}, 40*room)
	send := func(to io.Writer, pulse func() error) error {
		image := store.Censored(s.Export(0), censor, pulse)
		defer image.Close()
		_, err := image.WriteTo(to)
		return err
	}
	var image bytes.Buffer
	require.NoError(t, send(&image, func() error {
		require.LessOrEqual(t, len(censor.erasedAt), room)
		return nil
	}))
	require.Zero(t, bytes.Count(image.Bytes(), []byte("a secret")))
	require.Equal(t, keys/10, bytes.Count(image.Bytes(), []byte("it lives")))
	require.ErrorIs(t, send(io.Discard, func() error { return io.ErrClosedPipe }), io.ErrClosedPipe)
}
