package changes

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

// The simulator tests most of this package. These are the cases that its runs don't have.

// expiries is a node that owns one shard. From index 2 on, its log has an expiry at each of these times.
type expiries []uint64

func (log expiries) entry(index uint64) longlog.Entry {
	stored := entry.AppendTimes([]byte{0}, entry.Times{Time: log[index-2]})
	return longlog.Entry{Index: index, Stored: entry.AppendWrite(stored, &entry.Write{Key: []byte("k"), Change: record.ExpiryChange})}
}

func (log expiries) last() uint64 { return uint64(len(log) + 1) }

func (log expiries) Tips(_, _ []uint32, _ uint64) ([]Tip, error) {
	return []Tip{{Index: log.last(), Time: log[len(log)-1], Owned: true, Leader: 1, Current: true}}, nil
}

func (log expiries) Read(cursors []longlog.Cursor, _ int) (runs []longlog.Run) {
	for _, at := range cursors {
		run := longlog.Run{Last: log.last(), First: 2}
		if at.Next < run.First {
			run.Status = longlog.Gone
		} else if at.Next > run.First && at.Follows != 0 && at.Follows != log.entry(at.Next-1).Checksum() {
			run.Status = longlog.Rewound
		}
		for index := at.Next; run.Status == longlog.Found && index <= run.Last; index++ {
			run.Entries = append(run.Entries, log.entry(index))
		}
		runs = append(runs, run)
	}
	return runs
}

func (expiries) Pin(uint32, func(Records) error) error { return nil }

func oneShard(recoveries ...cluster.Recovery) *cluster.Map {
	layout := &cluster.Map{Nodes: []cluster.Node{{ID: 1}}, Placements: []cluster.Placement{{Nodes: []cluster.NodeID{1}}}, Recoveries: recoveries}
	layout.Shards = 1
	return layout
}

func (log expiries) ask(t *testing.T, layout *cluster.Map, now uint64, request *api.ChangesRequest) (*api.ChangePage, api.Cause) {
	return askAmong(t, []Source{log}, layout, now, request)
}

// askAmong takes the nodes from 1 on.
func askAmong(t *testing.T, nodes []Source, layout *cluster.Map, now uint64, request *api.ChangesRequest) (*api.ChangePage, api.Cause) {
	return askInPasses(t, 3, nodes, layout, now, request)
}

// voter is in contact with all the others.
type voter struct {
	Source
	all []cluster.NodeID
}

func (v voter) Tips(shards, starts []uint32, until uint64) ([]Tip, error) {
	tips, err := v.Source.Tips(shards, starts, until)
	for i := range tips {
		tips[i].Keepers = func(time.Duration) []cluster.NodeID { return v.all }
	}
	return tips, err
}

func askInPasses(t *testing.T, passes int, nodes []Source, layout *cluster.Map, now uint64, request *api.ChangesRequest) (*api.ChangePage, api.Cause) {
	reader, refusal := Open(request, layout, now)
	for ; refusal == nil && passes > 0; passes-- {
		refusal = reader.Pass(layout, make(Owners, layout.Shards), now, 1<<20, func(exchanges []*Exchange) {
			for _, e := range exchanges {
				var err error
				e.Reply, err = Serve(e.Query, layout, voter{nodes[e.Node-1], layout.Placements[0].Nodes})
				require.NoError(t, err)
			}
		})
	}
	if refusal != nil {
		return nil, refusal.Cause
	}
	page, runs := reader.Page(now)
	require.NoError(t, page.UnmarshalVT(slices.Concat(runs...)))
	return page, 0
}

func TestACursorNoticesThatAllDisksWerePutBack(t *testing.T) {
	page, _ := expiries{10, 20, 30}.ask(t, oneShard(), 35, &api.ChangesRequest{})
	require.Len(t, page.Changes, 3)
	lagging, _ := expiries{10, 20}.ask(t, oneShard(), 100, &api.ChangesRequest{Cursor: page.Cursor})
	require.Equal(t, []uint32{0}, lagging.Stuck)
	for _, other := range []expiries{{10, 40}, {10, 40, 50}, {10, 40, 50, 60}} {
		_, cause := other.ask(t, oneShard(), 100, &api.ChangesRequest{Cursor: page.Cursor})
		require.Equal(t, api.Cause_REWOUND, cause)
		accepted, _ := other.ask(t, oneShard(), 100, &api.ChangesRequest{Cursor: page.Cursor, AcceptLoss: true})
		require.Equal(t, []uint32{0}, accepted.Lost)
		require.Empty(t, accepted.Changes)
		next, _ := append(other, 110).ask(t, oneShard(), 120, &api.ChangesRequest{Cursor: accepted.Cursor})
		require.Len(t, next.Changes, 1)
	}
}

// replica has lost the entries before first.
type replica struct {
	expiries
	first uint64
	owned bool
}

func (r replica) Tips(shards, starts []uint32, until uint64) ([]Tip, error) {
	tips, err := r.expiries.Tips(shards, starts, until)
	tips[0].Owned = r.owned
	return tips, err
}

func (r replica) Read(cursors []longlog.Cursor, size int) []longlog.Run {
	runs := r.expiries.Read(cursors, size)
	for i, at := range cursors {
		if at.Next < r.first {
			runs[i] = longlog.Run{Status: longlog.Gone, First: r.first, Last: r.last()}
		}
	}
	return runs
}

func TestTheOldestChangesAreThoseOfAnyReplica(t *testing.T) {
	log, layout := expiries{10, 20, 30, 40}, oneShard()
	layout.Nodes, layout.Placements[0].Nodes = []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}, []cluster.NodeID{1, 2, 3}
	for name, nodes := range map[string][]Source{
		"the owner has the least":       {replica{log, 4, true}, replica{log, 3, false}, replica{log, 2, false}},
		"the owner has none":            {replica{log, 6, true}, replica{log, 2, false}, replica{log, 3, false}},
		"the one with the most is late": {replica{log, 4, true}, replica{log[:3], 2, false}, replica{log[:1], 3, false}},
	} {
		page, _ := askAmong(t, nodes, layout, 50, &api.ChangesRequest{})
		var times expiries
		for _, change := range page.Changes {
			times = append(times, change.Time)
		}
		require.Equal(t, log, times, name)
	}
}

func TestAllThatFollowsAnAcceptedLossComes(t *testing.T) {
	page, _ := expiries{10, 20}.ask(t, oneShard(), 25, &api.ChangesRequest{})
	for name, node := range map[string]replica{"trimmed": {expiries{10, 20, 30, 40}, 5, true}, "put back": {expiries{10, 40}, 2, true}} {
		request := &api.ChangesRequest{Cursor: page.Cursor, AcceptLoss: true, From: api.ChangesRequest_NOW}
		told, _ := askInPasses(t, 1, []Source{node}, oneShard(), 45, request)
		require.Equal(t, []uint32{0}, told.Lost, name)
		node.expiries = append(node.expiries, 50)
		next, _ := askAmong(t, []Source{node}, oneShard(), 55, &api.ChangesRequest{Cursor: told.Cursor})
		require.Len(t, next.Changes, 1, name)
	}
}

// replaced takes itself for the owner, and gets no proof.
type replaced struct{ expiries }

func (r replaced) Tips(shards, starts []uint32, until uint64) ([]Tip, error) {
	tips, err := r.expiries.Tips(shards, starts, until)
	tips[0].Current = false
	return tips, err
}

func TestAStartAtThePresentTakesNoOwnersWord(t *testing.T) {
	log, layout, fromNow := expiries{10, 20, 30}, oneShard(), &api.ChangesRequest{From: api.ChangesRequest_NOW}
	_, cause := askAmong(t, []Source{replaced{log[:1]}}, layout, 50, fromNow)
	require.Equal(t, api.Cause_NO_OWNER, cause)

	layout.Nodes, layout.Placements[0].Nodes = []cluster.Node{{ID: 1}, {ID: 2}}, []cluster.NodeID{1, 2}
	page, _ := askAmong(t, []Source{replaced{log[:1]}, log}, layout, 50, fromNow)
	page, _ = askAmong(t, []Source{log, log}, layout, 60, &api.ChangesRequest{Cursor: page.Cursor})
	require.Empty(t, page.Changes)
}

// halfDead has two records in each shard, and serves none of the shards below this number.
type halfDead uint32

func (dead halfDead) Tips(shards, _ []uint32, _ uint64) ([]Tip, error) {
	tips := make([]Tip, len(shards))
	for i, shard := range shards {
		if shard >= uint32(dead) {
			tips[i] = Tip{Index: 2, Time: 10, Owned: true, Leader: 1}
		}
	}
	return tips, nil
}

func (halfDead) Read(cursors []longlog.Cursor, _ int) []longlog.Run {
	return make([]longlog.Run, len(cursors))
}

func (halfDead) Pin(_ uint32, use func(Records) error) error {
	return use(Records{Index: 2, Scan: func(after string, visit func(key, head []byte) error) (err error) {
		for _, key := range []string{"a", "b"} {
			if key > after && err == nil {
				err = visit([]byte(key), nil)
			}
		}
		return err
	}})
}

func TestShardsWithoutAnOwnerHoldUpNoCopy(t *testing.T) {
	const shards, dead = 200, 3 * copiedAtOnce
	layout := oneShard()
	layout.Shards, layout.Placements = shards, slices.Repeat(layout.Placements, shards)
	for _, begun := range []int{0, copiedAtOnce} {
		reader, _ := Open(&api.ChangesRequest{From: api.ChangesRequest_RECORDS}, layout, 20)
		for i := range begun {
			reader.cursor.places[i] = place{next: 3, after: "a", mode: copying}
		}
		page := &api.ChangePage{Cursor: reader.cursor.text()}
		copied := func(node halfDead) (count int) {
			for range 5 {
				page, _ = askAmong(t, []Source{node}, layout, 20, &api.ChangesRequest{Cursor: page.Cursor})
				count += len(page.Changes)
			}
			require.False(t, page.More)
			return count
		}
		require.Equal(t, 2*(shards-dead), copied(dead))
		require.Len(t, page.Stuck, listedStuck)
		require.Zero(t, page.Through)
		require.Equal(t, 2*dead-begun, copied(0))
	}
}

// overdue has a record whose deadline is before the time of the shard's last entry.
type overdue struct {
	halfDead
	unmetered bool
}

func (o overdue) Pin(_ uint32, use func(Records) error) error {
	return use(Records{Index: 2, Times: entry.Times{Time: 10, Unmetered: o.unmetered}, Scan: func(_ string, visit func(key, head []byte) error) error {
		return visit([]byte("k"), record.AppendExpiry(nil, 0, 5))
	}})
}

func TestACopyHasARecordWhoseDeadlineAnUpgradeMayPutOff(t *testing.T) {
	for unmetered, records := range map[bool]int{true: 1, false: 0} {
		page, _ := askAmong(t, []Source{overdue{unmetered: unmetered}}, oneShard(), 20, &api.ChangesRequest{From: api.ChangesRequest_RECORDS})
		require.Len(t, page.Changes, records)
	}
}

func TestANodeWithALateMapDoesNotRewindACursor(t *testing.T) {
	log := expiries{10}
	page, _ := log.ask(t, oneShard(cluster.Recovery{ID: 7}), 20, &api.ChangesRequest{})
	_, cause := log.ask(t, oneShard(), 30, &api.ChangesRequest{Cursor: page.Cursor, AcceptLoss: true})
	require.Equal(t, api.Cause_NOT_SERVING, cause)
	_, cause = log.ask(t, oneShard(), 30+uint64(mapDelay.Microseconds()), &api.ChangesRequest{Cursor: page.Cursor})
	require.Equal(t, api.Cause_REWOUND, cause, "by now that recovery can only have been a rehearsal")
}

// Anyone can give a cursor the right checksum.
func TestNoCursorMakesANodeFail(t *testing.T) {
	log, random := expiries{10, 20, 30}, rand.New(rand.NewPCG(1, 2))
	page, _ := log.ask(t, oneShard(), 35, &api.ChangesRequest{})
	number := func() uint64 { return []uint64{0, 1, 2, 4, 5, 6, math.MaxUint32, math.MaxUint64}[random.IntN(8)] }
	for range 2000 {
		c, _ := parseCursor(page.Cursor)
		*[]*uint64{&c.first, &c.step, &c.generation, &c.latest, &c.began, &c.lineage.Cluster}[random.IntN(6)] = number()
		c.places = slices.Repeat([]place{{next: number(), follows: uint32(number()), mode: mode(random.IntN(4)), after: "k"[random.IntN(2):]}}, random.IntN(3))
		c.turn, c.span = random.IntN(2), random.IntN(3)
		got, cause := log.ask(t, oneShard(), 40, &api.ChangesRequest{Cursor: c.text(), AcceptLoss: random.IntN(2) == 0})
		require.True(t, got != nil || cause != 0)
	}
}

func TestACursorOfManyBusyShardsStaysSmall(t *testing.T) {
	c, random := cursor{step: 1, places: make([]place, 16_000)}, rand.New(rand.NewPCG(1, 2))
	for i := range c.places {
		c.places[i].next = 1e9 + random.Uint64N(1e7) // They have had over a year of peaks, and differ by 1%.
	}
	require.Less(t, len(c.text()), 90_000)
	parsed, ok := parseCursor(c.text())
	require.True(t, ok)
	require.Equal(t, c, parsed)
}

// lockedOverdue also has a lock on a key.
type lockedOverdue struct {
	overdue
	key string
}

func (o lockedOverdue) Pin(shard uint32, use func(Records) error) error {
	return o.overdue.Pin(shard, func(r Records) error {
		scan, slot := r.Scan, followup.LockKey(0)
		r.Scan = func(after string, visit func(key, head []byte) error) error {
			if after >= "k" {
				return visit(slot[:], (&lock.Lock{Name: lock.Name{KeyHash: api.HashOf(o.key)}}).Append(nil))
			}
			return scan(after, visit)
		}
		return use(r)
	})
}

func TestACopyHasARecordThatIsLockedPastItsDeadline(t *testing.T) {
	for key, records := range map[string]int{"k": 1, "another": 0} {
		page, _ := askAmong(t, []Source{lockedOverdue{key: key}}, oneShard(), 20, &api.ChangesRequest{From: api.ChangesRequest_RECORDS})
		require.Len(t, page.Changes, records)
	}
}
