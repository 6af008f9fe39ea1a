package list

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// The shards' logs have come to logged, and the cluster's time to now.
const logged, now = 100, 200

func headOf(fields int) []byte {
	var ops []*api.Op
	for n := range fields {
		ops = append(ops, &api.Op{Op: &api.Op_Set{Set: &api.Set{Field: fmt.Sprint(n), To: strings.Repeat("s", fields)}}})
	}
	effect, err := new(record.Evaluator).Evaluate(nil, operation.Pack(nil, ops...), &entry.Times{}, 0)
	if err != nil {
		panic(err)
	}
	return effect.ApplyTo(nil)
}

// world is a cluster whose nodes all have every shard.
type world struct {
	t      *testing.T
	layout *cluster.Map
	shards [][]state.Head
	// fails says whether a node does not answer or is busy, a proof does not come, or a replica leaves.
	fails          func() bool
	left           bool
	unmetered      bool
	skipped        []uint32
	taken, queries int
}

func newWorld(t *testing.T, shards int, heads map[string][]byte) *world {
	w := &world{t: t, layout: &cluster.Map{}, shards: make([][]state.Head, shards), fails: func() bool { return false }}
	w.layout.Shards, w.layout.Nodes = shards, []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}
	for key, head := range heads {
		shard := api.ShardOf(key, shards)
		w.shards[shard] = append(w.shards[shard], state.Head{Key: key, Value: head})
	}
	for shard, heads := range w.shards {
		slices.SortFunc(heads, func(a, b state.Head) int { return strings.Compare(a.Key, b.Key) })
		w.layout.Placements = append(w.layout.Placements, cluster.Placement{Nodes: []cluster.NodeID{cluster.NodeID(1 + shard%3)}})
	}
	return w
}

func (w *world) Owner(uint32) cluster.NodeID { return 0 }
func (w *world) Silent(cluster.NodeID) bool  { return false }

func (w *world) Kept() (bool, []uint32, error) { return !w.left, w.skipped, nil }

func (w *world) Prove(shards []uint32) (map[uint32]entry.Times, uint64, error) {
	times := map[uint32]entry.Times{}
	for _, shard := range shards {
		if !w.fails() {
			times[shard] = entry.Times{Time: logged, Unmetered: w.unmetered}
		}
	}
	return times, now, nil
}

func (w *world) List(shards []uint32, from string, into state.Collector) error {
	if w.fails() {
		return ErrBusy
	}
	if w.left = w.fails(); w.left {
		return nil
	}
	for _, shard := range shards {
		into.Begin()
		at, _ := slices.BinarySearchFunc(w.shards[shard], from, func(h state.Head, key string) int { return strings.Compare(h.Key, key) })
		for heads := w.shards[shard][at:]; len(heads) > 0 && heads[0].Key <= into.Through(); heads = heads[1:] {
			w.taken++
			into.Take(shard, []byte(heads[0].Key), heads[0].Value)
		}
	}
	return nil
}

func (w *world) exchange(exchanges []*Exchange) {
	for _, e := range exchanges {
		if w.queries++; w.fails() {
			continue
		}
		query, err := DecodeQuery(e.Query.Encode())
		require.NoError(w.t, err)
		reply, err := Serve(query, w.layout, w)
		require.NoError(w.t, err)
		e.Reply, err = DecodeReply(reply.Encode())
		require.NoError(w.t, err)
	}
}

func (w *world) page(request *api.ListRequest) *api.RecordPage {
	g := Gather(request, w.layout)
	for w.taken, w.queries = 0, 0; !g.Pass(w, w.exchange); {
		require.Equal(w.t, api.Outcome_UNKNOWN, g.Refusal().Outcome)
	}
	page, err := g.Page()
	require.NoError(w.t, err)
	return page
}

func TestPagesHaveEachLiveRecordOnceWhateverFails(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		word := func(most int) (text string) {
			for range random.IntN(most + 1) {
				text += []string{"\x00", "a", "b", "é", "è", "📦"}[random.IntN(6)]
			}
			return text
		}
		heads, live := map[string][]byte{api.ClaimKey("a/b"): headOf(1), "\xff": headOf(1)}, []float64{0, 0.02, 0.9}[seed%3]
		request := &api.ListRequest{Prefix: word(1), After: word(2), Limit: random.Uint32N(40)}
		var want, got []string
		for range 1000 {
			if key := word(6); key != "" && heads[key] == nil {
				if heads[key] = []byte{}; random.Float64() < live {
					heads[key], want = headOf(1), append(want, key)
				}
			}
		}
		want = slices.DeleteFunc(want, func(key string) bool { return key <= request.After || !strings.HasPrefix(key, request.Prefix) })
		w := newWorld(t, 1+random.IntN(20), heads)
		w.fails = func() bool { return random.IntN(10) == 0 }
		for more := true; more; more = request.After != "" {
			page := w.page(request)
			require.Len(t, page.Records, min(request.Records(), len(want)-len(got)), "seed %d", seed)
			for _, r := range page.Records {
				got = append(got, r.Key)
			}
			require.Equal(t, len(got) == len(want), page.Next == "", "seed %d", seed)
			request.After = page.Next
		}
		require.Equal(t, slices.Sorted(slices.Values(want)), got, "seed %d", seed)
	}
}

func TestRecordsOfAShardThatHasSkippedTimeAreReadAlone(t *testing.T) {
	heads := map[string][]byte{}
	for n := range 20 {
		heads[fmt.Sprint("parcel/", n)] = headOf(1)
	}
	w := newWorld(t, 3, heads)
	w.skipped = []uint32{api.ShardOf("parcel/0", 3)}
	records := w.page(new(api.ListRequest)).Records
	require.Len(t, records, len(heads))
	for _, r := range records {
		require.Equal(t, api.ShardOf(r.Key, 3) != w.skipped[0], r.Found, r.Key)
	}
}

func TestAPageAsksEachNodeOnceAndTakesFewRecords(t *testing.T) {
	heads, head := map[string][]byte{}, headOf(1)
	for n := range 100_000 {
		heads[fmt.Sprint("parcel/", n)] = head
	}
	w := newWorld(t, 2000, heads)
	require.Len(t, w.page(&api.ListRequest{Limit: 200}).Records, 200)
	require.Equal(t, 3, w.queries)
	require.Less(t, w.taken, 3*200)
}

func TestAPageIsFullThoughItsKeysAreInFewShards(t *testing.T) {
	for _, some := range [][]uint32{{0}, {31}, {59}, {0, 1, 2}, {0, 3, 57}} {
		heads, head := map[string][]byte{}, headOf(1)
		for n := 0; len(heads) < 500; n++ {
			if key := fmt.Sprint("parcel/", n); slices.Contains(some, api.ShardOf(key, 60)) {
				heads[key] = head
			}
		}
		w, request, random := newWorld(t, 60, heads), &api.ListRequest{Limit: 200}, rand.New(rand.NewPCG(1, 0))
		for _, failing := range []bool{false, true} {
			w.fails = func() bool { return failing && random.IntN(10) == 0 }
			for want := range slices.Chunk(slices.Sorted(maps.Keys(heads)), 200) {
				page := w.page(request)
				var got []string
				for _, r := range page.Records {
					got = append(got, r.Key)
				}
				require.Equal(t, want, got, "shards %v", some)
				request.After = page.Next
			}
			require.Empty(t, request.After)
		}
	}
}

func TestAPageAmongErasedRecordsEndsEarlyAndShowsNone(t *testing.T) {
	heads := map[string][]byte{}
	var want, got []string
	for n := range 250_000 {
		key := fmt.Sprintf("%c%c/name", 'あ'+n/500, 'あ'+n%500)
		if heads[key] = nil; n%9973 == 0 {
			heads[key], want = headOf(1), append(want, key)
		}
	}
	w, request := newWorld(t, 300, heads), new(api.ListRequest)
	for more := true; more; more = request.After != "" {
		page := w.page(request)
		for _, r := range page.Records {
			got = append(got, r.Key)
		}
		require.LessOrEqual(t, w.taken, 3*mostPassed+len(want))
		require.True(t, utf8.ValidString(page.Next) && !strings.Contains(page.Next, "name") && (page.Next == "" || page.Next > request.After), page.Next)
		request.After = page.Next
	}
	require.Equal(t, want, got)
}

func TestAPageOfLargeRecordsEndsAtItsSize(t *testing.T) {
	heads, head := map[string][]byte{}, headOf(api.MaxOps)
	for n := range 1000 {
		heads[fmt.Sprint(n)] = head
	}
	page := newWorld(t, 16, heads).page(&api.ListRequest{Limit: 1000})
	require.InEpsilon(t, api.MaxListSize, page.SizeVT(), 0.02)
	require.Equal(t, page.Records[len(page.Records)-1].Key, page.Next)
}

func TestARecordThatMayHaveExpiredIsLeftToItsOwner(t *testing.T) {
	until := func(at uint64) []byte { return append(record.AppendExpiry(nil, 0, at), headOf(1)...) }
	found := map[string]bool{}
	for _, r := range newWorld(t, 2, map[string][]byte{"surely": until(logged), "perhaps": until(now), "not": until(now + 1)}).page(new(api.ListRequest)).Records {
		found[r.Key] = r.Found
	}
	require.Equal(t, map[string]bool{"perhaps": false, "not": true}, found)
}

func TestARecordWhoseDeadlineAnUpgradeMayPutOffIsLeftToItsOwner(t *testing.T) {
	w := newWorld(t, 1, map[string][]byte{"k": append(record.AppendExpiry(nil, 0, logged), headOf(1)...)})
	w.unmetered = true
	records := w.page(new(api.ListRequest)).Records
	require.Len(t, records, 1)
	require.False(t, records[0].Found)
}
