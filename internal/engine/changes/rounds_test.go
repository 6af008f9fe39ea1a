package changes

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

// uneven has so many entries in each second of each shard. Its first seconds are trimmed, and it starts a reader its head start after those.
type uneven struct {
	logs             []expiries
	seconds, trimmed uint64
}

func (u *uneven) headStart() uint64 { return min(60, u.seconds/8) }

// upTo counts the entries of so many seconds.
func (log expiries) upTo(seconds uint64) uint64 {
	count, _ := slices.BinarySearch(log, seconds*second+1)
	return uint64(count)
}

func unevenShards(nodes int, seconds uint64, rates []uint64) (*uneven, *cluster.Map) {
	u, layout := &uneven{seconds: seconds, logs: make([]expiries, len(rates))}, &cluster.Map{}
	layout.Shards, layout.KeepLog = len(rates), time.Duration(seconds)*time.Second
	for n := range nodes {
		layout.Nodes = append(layout.Nodes, cluster.Node{ID: cluster.NodeID(n + 1)})
	}
	for shard, rate := range rates {
		layout.Placements = append(layout.Placements, cluster.Placement{Nodes: []cluster.NodeID{layout.Nodes[shard%nodes].ID}})
		for i := range seconds * rate {
			u.logs[shard] = append(u.logs[shard], (i+1)*second/rate)
		}
	}
	return u, layout
}

func (u *uneven) Tips(shards, _ []uint32, _ uint64) (tips []Tip, _ error) {
	for _, shard := range shards {
		tip, _ := u.logs[shard].Tips(nil, nil, 0)
		tips = append(tips, tip...)
	}
	return tips, nil
}

// Read shares the room out evenly, as the long log does.
func (u *uneven) Read(cursors []longlog.Cursor, size int) (runs []longlog.Run) {
	for _, at := range cursors {
		log := u.logs[at.Shard]
		run := longlog.Run{First: firstEntry + log.upTo(u.trimmed), Last: log.last()}
		if at.Lasting {
			run.First, run.Lasts = firstEntry+log.upTo(u.trimmed+u.headStart()), time.Duration(u.seconds-u.trimmed-u.headStart())*time.Second
		}
		if at.Next < run.First {
			run.Status = longlog.Gone
		}
		for index, room := at.Next, size; run.Status == longlog.Found && index <= run.Last && room > 0; index++ {
			e := log.entry(index)
			run.Entries, room = append(run.Entries, e), room-len(cursors)*len(e.Stored)
		}
		runs = append(runs, run)
	}
	return runs
}

func (*uneven) Pin(uint32, func(Records) error) error { return nil }

// page makes one pass, whose queries and replies are encoded on their way.
func (u *uneven) page(t *testing.T, layout *cluster.Map, size int, request *api.ChangesRequest) *api.ChangePage {
	now := u.seconds * second
	reader, refusal := Open(request, layout, now)
	require.Nil(t, refusal)
	require.Zero(t, reader.Pass(layout, make(Owners, layout.Shards), now, size, func(exchanges []*Exchange) {
		for _, e := range exchanges {
			query, err := DecodeQuery(e.Query.Encode())
			require.NoError(t, err)
			reply, err := Serve(query, layout, voter{Source: u})
			require.NoError(t, err)
			e.Reply, err = query.DecodeReply(reply.Encode())
			require.NoError(t, err)
		}
	}).GetReason())
	page, runs := reader.Page(now)
	require.NoError(t, page.UnmarshalVT(slices.Concat(runs...)))
	return page
}

// drain reads so many changes for each second that is trimmed, and must get them all.
func (u *uneven) drain(t *testing.T, layout *cluster.Map, size, rate int) {
	var owed []expiries
	for _, log := range u.logs {
		owed = append(owed, log[log.upTo(u.headStart()):])
	}
	got := 0
	for page := (&api.ChangePage{More: true}); page.More; u.trimmed = uint64(got / rate) {
		page = u.page(t, layout, size, &api.ChangesRequest{Cursor: page.Cursor})
		for _, change := range page.Changes {
			require.Equal(t, owed[change.Shard][0], change.Time)
			owed[change.Shard], got = owed[change.Shard][1:], got+1
		}
		require.False(t, slices.ContainsFunc(owed, func(log expiries) bool { return len(log) > 0 && log[0] <= page.Through }))
	}
	require.Empty(t, slices.Concat(owed...))
}

func TestAMovingLoadOvertakesNoConsumerThatIsTwiceAsFast(t *testing.T) {
	const seconds, rate = 1000, 20
	for _, c := range []struct{ nodes, shards, stay int }{{1, 64, 15}, {3, 64, 5}, {3, 16, 40}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			u, layout := unevenShards(c.nodes, seconds, make([]uint64, c.shards))
			for n := range seconds * rate {
				shard := n / rate / c.stay * 27 % c.shards
				u.logs[shard] = append(u.logs[shard], uint64(n+1)*second/rate)
			}
			u.drain(t, layout, 4<<10, 2*rate)
		})
	}
}

func TestAHotShardOvertakesNoConsumerThatIsTwiceAsFast(t *testing.T) {
	const shards, seconds, timesAsFast = 32, 1000, 2
	for _, c := range []struct{ nodes, hot, rate, size int }{{1, 0, 10, 4 << 10}, {3, 7, 10, 2 << 10}, {3, shards - 1, 60, 16 << 10}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			rates := slices.Repeat([]uint64{1}, shards)
			rates[c.hot] = uint64(c.rate)
			u, layout := unevenShards(c.nodes, seconds, rates)
			u.drain(t, layout, c.size, timesAsFast*(shards-1+c.rate))
		})
	}
}

func TestALogThatIsCutForRoomOvertakesNoConsumerThatIsTwiceAsFast(t *testing.T) {
	const shards, rate = 16, 10
	for _, seconds := range []uint64{64, 120, 240} {
		t.Run(fmt.Sprint(seconds), func(t *testing.T) {
			u, layout := unevenShards(3, seconds, slices.Repeat([]uint64{rate}, shards))
			layout.KeepLog = 24 * time.Hour
			u.drain(t, layout, 1<<10, 2*shards*rate)
		})
	}
}

func TestACursorGoesOnFromTheMiddleOfARound(t *testing.T) {
	u, layout := unevenShards(2, 1000, []uint64{20, 1, 1, 1})
	page, given := &api.ChangePage{}, 0
	for range 5 {
		page = u.page(t, layout, 4<<10, &api.ChangesRequest{Cursor: page.Cursor})
		given += len(page.Changes)
	}
	const ofVersion2 = "ApnT44715raj7wEAAJnT44715raj7wEAAYC_ix____________8BgJTr3AOAlOvcAwAAAASiowGTubCZAr2OAf2brUAC_ZutQAL9m61AgJycOWFqBpc"
	const ofVersion3 = "A5nT44715raj7wEAAJnT44715raj7wEAAcDm7B3AmbIrgJTr3AOAlOvcAwAAAATiqQHa79yuB42eAem-87MCAum-87MCAum-87MCgIenDtCb-CoBAQEypGM2"
	for cursor, before := range map[string]int{page.Cursor: given, ofVersion2: 416, ofVersion3: 249} {
		for _, parts := range []uint32{1, 2} {
			got := before
			for part := range parts {
				for page := (&api.ChangePage{Cursor: cursor, More: true}); page.More; got += len(page.Changes) {
					page = u.page(t, layout, 4<<10, &api.ChangesRequest{Cursor: page.Cursor, Part: part, Parts: parts})
				}
			}
			require.Equal(t, 23*940, got)
		}
	}
}
