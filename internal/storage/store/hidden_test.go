package store

import (
	"crypto/rand"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func TestALongHistoryGivesItsRoomBackSoon(t *testing.T) {
	const events, eventSize = 200, 60_000
	key, field := []byte("parcel"), []byte("history")
	drop := func(before uint64) entry.Write {
		return entry.Write{Key: key, Head: []byte("head"), Events: []entry.Event{entry.Drop(field, before)}}
	}
	for name, c := range map[string]struct {
		writes []entry.Write
		left   int
	}{
		"erased":  {[]entry.Write{{Key: key}}, 0},
		"deleted": {[]entry.Write{drop(entry.All)}, 0},
		"trimmed": {[]entry.Write{drop(21), drop(41), drop(61)}, events - 60},
		// Each of these trims covers those before, and all together are not worth a rewrite.
		"hardly trimmed": {[]entry.Write{drop(21), drop(22), drop(23), drop(24)}, events},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := testConfig(newMemDisk())
				config.sizes = nil
				s, _ := mustOpen(t, config)
				defer s.Close()
				apply := func(w entry.Write) { s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w)) }
				for position := range uint64(events) {
					text := make([]byte, eventSize)
					rand.Read(text)
					apply(entry.Write{Key: key, Head: []byte("head"), Events: []entry.Event{{Field: field, Position: position + 1, Text: text}}})
				}
				require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: formatsOf(t)})())
				for _, w := range c.writes {
					apply(w)
					require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: formatsOf(t)})())
					time.Sleep(2 * surveyPeriod)
				}
				require.InDelta(t, c.left*eventSize, fileSize(s.current().all()...), eventSize)

				synctest.Wait()
				names, err := config.FS.List(testDir)
				require.NoError(t, err)
				var onDisk int64
				for _, name := range names {
					info, err := config.FS.Stat(config.FS.PathJoin(testDir, name))
					require.NoError(t, err)
					onDisk += info.Size()
				}
				require.InDelta(t, c.left*eventSize, onDisk, 40<<10)
			})
		})
	}
}

// Neither trim is worth a rewrite without the other.
func TestARestartForgetsNoneOfWhatTrimsHide(t *testing.T) {
	const events, trimmed, eventSize = 100, 35, 60_000
	synctest.Test(t, func(t *testing.T) {
		config := testConfig(newMemDisk())
		config.sizes = nil
		s, _ := mustOpen(t, config)
		defer func() { require.NoError(t, s.Close()) }()
		keys, field, text := []string{"a", "b"}, []byte("history"), make([]byte, eventSize)
		apply := func(key string, event entry.Event) {
			s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{Key: []byte(key), Head: []byte("head"), Events: []entry.Event{event}}))
		}
		for i := range uint64(2 * events) {
			rand.Read(text)
			apply(keys[i%2], entry.Event{Field: field, Position: i/2 + 1, Text: text})
		}
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: formatsOf(t)})())
		for _, key := range keys {
			require.NoError(t, s.Close())
			s, _ = mustOpen(t, config)
			synctest.Wait()
			apply(key, entry.Drop(field, trimmed+1))
			require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: formatsOf(t)})())
			time.Sleep(2 * surveyPeriod)
		}
		require.InDelta(t, 2*(events-trimmed)*eventSize, fileSize(s.current().all()...), eventSize)
	})
}

// The photos are a fifteenth of the events, and nine tenths of their bytes. No purge falls due, so only their weight frees the room.
func TestDeadEventsCountByTheirSize(t *testing.T) {
	const photos, scansEach = 600, 14
	key := func(name string, n int) []byte { return fmt.Append(nil, name, n) }
	type load func(n int) (photo entry.Write, end *entry.Write)
	with := func(key []byte, events ...entry.Event) *entry.Write {
		return &entry.Write{Key: key, Head: []byte("head"), Events: events}
	}
	for name, next := range map[string]load{
		"trimmed beside other histories": func(n int) (entry.Write, *entry.Write) {
			return *with(key("van", 0), entry.Event{Field: []byte("photos"), Position: uint64(n + 1)}), with(key("van", 0), entry.Drop([]byte("photos"), uint64(n+2)))
		},
		"erased beside other records": func(n int) (entry.Write, *entry.Write) {
			return *with(key("van", n+1), entry.Event{Field: []byte("photos"), Position: 1}), &entry.Write{Key: key("van", n+1)}
		},
		"one history among many records": func(n int) (entry.Write, *entry.Write) {
			photo := *with(key("album", 0), entry.Event{Field: []byte("photos"), Position: uint64(n + 1)})
			if n > 0 {
				return photo, nil
			}
			return photo, &entry.Write{Key: photo.Key}
		},
	} {
		// Photos of 2 KB share their packs with events that stay.
		for _, size := range []int{2 << 10, 60 << 10} {
			t.Run(fmt.Sprint(name, "/", size), func(t *testing.T) {
				t.Parallel()
				d := openDepot(t, newMemDisk(), 0)
				defer d.Close()
				d.simulation.FanIn = 1 << 30
				apply := func(w *entry.Write) { d.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), w)) }
				var ends []*entry.Write
				for n := range photos {
					photo, end := next(n)
					photo.Events[0].Text = make([]byte, size)
					rand.Read(photo.Events[0].Text)
					if apply(&photo); end != nil {
						ends = append(ends, end)
					}
					for i := range scansEach {
						apply(with(key("van", n%20*photos*2), entry.Event{Field: []byte("scans"), Position: uint64(n/20*scansEach + i + 1), Text: []byte("scan")}))
					}
					if n%50 == 49 {
						d.save()
						tidyFully(t, d.Store)
					}
				}
				require.Greater(t, totalSize(d.view.files), photos*size)
				for _, end := range ends {
					apply(end)
				}
				d.save()
				tidyFully(t, d.Store)
				require.Less(t, totalSize(d.view.files), photos*size/5)
				scans, err := d.Events(0, "van0", "scans", 1, photos/20*scansEach)
				require.NoError(t, err)
				require.Len(t, scans, photos/20*scansEach)
			})
		}
	}
}
