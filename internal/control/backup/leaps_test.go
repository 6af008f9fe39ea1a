package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

func TestNothingIsCutOrRestoredInsideALeap(t *testing.T) {
	at := func(seconds uint64) uint64 { return 1e15 + seconds*1e6 }
	source := nodeThatAnswers(t, func(string) any {
		return admin.Whereabouts{Protocol: peer.Protocol, Cluster: "c", Now: at(0), Settings: cluster.Settings{Shards: 2}}
	})
	to, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	var worker *taker
	restart := func() {
		worker, err = newTaker(Config{To: to, Follow: true}, source)
		require.NoError(t, err)
		worker.tokenless = true
		require.NoError(t, worker.resume(t.Context()))
	}
	cutAfter := func(took time.Duration, logged ...entry.Times) uint64 {
		p := worker.newPass(0)
		asked := time.Now()
		var cursors []feed.Cursor
		for i, times := range logged {
			c := worker.shards[i].cursor
			cursors = append(cursors, c)
			leaps := c.Pass(&times, 3, 0, nil)
			p.got[c.Shard] = feed.Progress{Count: 1, Current: true, Time: times.Time, Outran: c.Outran, Leaps: leaps}
			p.trips[c.Shard] = trip{asked, asked.Add(took)}
		}
		p.advance(cursors)
		_, err := worker.cut(t.Context())
		require.NoError(t, err)
		return worker.last.Time
	}
	sound := func(seconds uint64) entry.Times { return entry.Times{Time: at(seconds)} }
	leapt := func(seconds uint64) entry.Times { return entry.Times{Time: at(seconds), Skipped: 3e6} }

	restart()
	for i := range uint32(2) {
		worker.shards[i] = shardState{following: true, cursor: feed.Cursor{Shard: i}, newer: &archive.Image{Shard: i, Stamp: at(0)}}
	}
	require.Zero(t, cutAfter(0, sound(3), sound(1)))
	require.Zero(t, cutAfter(0, sound(5), sound(4)), "an image may be from inside a leap")
	require.Zero(t, cutAfter(0, sound(5), sound(5)))
	require.Equal(t, at(6)-1, cutAfter(0, sound(6), sound(6)))

	restart()
	require.Equal(t, at(9), cutAfter(0, leapt(13), sound(10)))
	restart()
	require.Equal(t, at(9), cutAfter(0, leapt(13), sound(12)))
	require.Equal(t, at(9), cutAfter(time.Second, leapt(13), sound(13)), "a slow pass can hide a lead")
	require.Equal(t, at(9), cutAfter(0, leapt(14), sound(14)))
	require.Equal(t, at(15)-1, cutAfter(0, leapt(15), sound(15)))

	for seconds, restores := range map[uint64]bool{9: true, 10: false, 13: false, 14: true} {
		_, err := archive.Choose(t.Context(), []archive.Series{worker.series}, at(seconds))
		if restores {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, archive.Describe(at(9))+" and "+archive.Describe(at(14)))
		}
	}
}

func TestShardsAreAbreastOnlyIfTheirTripsProveIt(t *testing.T) {
	// These are milliseconds.
	type reading struct{ asked, logged, answered int }
	for name, c := range map[string]struct {
		shards  [2]reading
		abreast bool
	}{
		"one was asked again":                 {[2]reading{{0, 50, 100}, {700, 750, 800}}, true},
		"one is ahead, and was asked first":   {[2]reading{{0, 1050, 100}, {700, 750, 800}}, false},
		"one may have stood still meanwhile":  {[2]reading{{0, 50, 100}, {3000, 3050, 3100}}, false},
		"a slow answer may hide one's delays": {[2]reading{{0, 50, 100}, {0, 50, 1100}}, false},
	} {
		p, began := (&taker{shards: make([]shardState, 2)}).newPass(0), time.Now()
		for i, r := range c.shards {
			p.got[uint32(i)] = feed.Progress{Count: 1, Current: true, Time: uint64(1e15 + r.logged*1000)}
			p.trips[uint32(i)] = trip{began.Add(time.Duration(r.asked) * time.Millisecond), began.Add(time.Duration(r.answered) * time.Millisecond)}
		}
		_, abreast := p.abreast()
		require.Equal(t, c.abreast, abreast, name)
	}
}
