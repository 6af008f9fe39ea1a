//go:build ignore

package store

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func TestKnownLongHistoryKeepsItsRoom(t *testing.T) {
	records, events := 600, uint64(20)
	if os.Getenv("CONTROL") != "" {
		records, events = 1, 12_000
	}
	synctest.Test(t, func(t *testing.T) {
		config := testConfig(newMemDisk())
		config.sizes = nil
		s, _ := mustOpen(t, config)
		defer s.Close()
		field, text := []byte("history"), make([]byte, 1000)
		apply := func(record int, event entry.Event) {
			w := entry.Write{Key: fmt.Append(nil, "parcel/", record), Head: []byte("head"), Events: []entry.Event{event}}
			s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w))
		}
		for record := range records {
			for position := range events {
				rand.Read(text)
				apply(record, entry.Event{Field: field, Position: position + 1, Text: text})
			}
		}
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
		before := fileSize(s.current().all()...)
		for record := range records {
			apply(record, entry.Drop(field, events))
		}
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
		time.Sleep(20 * time.Second)
		after := fileSize(s.current().all()...)
		require.Less(t, after, before/2, "the store still takes %d of %d bytes, 20 s after nearly all events were trimmed", after, before)
	})
}
