package owner_test

import (
	"fmt"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/cache"
)

// BenchmarkWrite times one owner's part in a write, from Submit to the answer, with no log and no store.
// Where keys are few, all is in the processor's cache, so this is what a write takes to compute.
func BenchmarkWrite(b *testing.B) {
	add := []client.Op{client.Add("bags", 1)}
	scan := []client.Op{client.Set("state", "out_for_delivery"), client.Append("history", strings.Repeat("e", 100))}
	var many, large []client.Op
	for i := range api.MaxFields - 1 {
		many = append(many, client.Add(fmt.Sprint("counter-", i), 1))
		large = append(large, client.Set(fmt.Sprintf("%064d", i), strings.Repeat("s", api.MaxStateSize)))
	}
	for _, shape := range []struct {
		name           string
		keys, perEntry int
		first, ops     []client.Op
	}{
		{"add", 64, 1, nil, add},
		{"scan", 64, 1, nil, scan},
		{"hot-counter", 1, 256, nil, add},
		{"64-operations", 64, 1, nil, many[:api.MaxOps]},
		{"large-record", 1, 16, large, add},
		{"large-records", 2048, 8, large, add},
	} {
		b.Run(shape.name, func(b *testing.B) {
			defer debug.SetGCPercent(debug.SetGCPercent(2000)) // The garbage is the benchmark's.
			r := newRig(b)
			heads, err := cache.New(1, 256<<20)
			require.NoError(b, err)
			r.env.Cache, r.env.Records = heads[0], once.NewRecords(4<<20)
			writes := &benchWrites{rig: r, seq: start}
			writes.run(shape.keys, 1, append(shape.first, shape.ops...))
			writes.spent, writes.done = 0, 0
			for b.Loop() {
				writes.run(shape.keys, shape.perEntry, shape.ops)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(writes.spent)/float64(writes.done), "ns/write")
		})
	}
}

type benchWrites struct {
	*rig
	seq   uint64
	calls [256]call.Call
	spent time.Duration
	done  int
}

// run writes to every key, and to no fewer than a batch of calls has.
func (w *benchWrites) run(keys, perEntry int, ops []client.Op) {
	for key := 0; key < keys; {
		for i := range w.calls {
			w.seq, w.now.Cluster, key = w.seq+1, w.seq, key+1
			write := &api.WriteRequest{Client: fmt.Sprint("hub-", i), Seq: w.seq, Key: fmt.Sprint("parcel/", key%keys), Ops: ops}
			w.calls[i].Reset(&api.Request{Request: &api.Request_Write{Write: write}}, w)
			w.calls[i].Prepare()
		}
		began := time.Now()
		for i := range w.calls {
			if w.owner.Submit(&w.calls[i]); (i+1)%perEntry == 0 {
				w.commit()
			}
		}
		w.spent += time.Since(began)
	}
}

func (w *benchWrites) commit() {
	if len(w.loads) > 0 {
		w.readDisk()()
	}
	entries := 0
	_ = w.owner.Propose(w.hasRoom, func([]byte) error {
		entries++
		return nil
	})
	for range entries {
		w.owner.Applied()
	}
}

func (w *benchWrites) Reply(response *api.Response) { w.t.Fatal(response) }

func (w *benchWrites) ReplyEncoded(e api.Encoded) {
	if w.done++; !e.Applied() {
		w.t.Fatal(e.Response())
	}
}
