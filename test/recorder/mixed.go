//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// The load that mixes everything on the same keys: follow-ups to ordinary records, and the readers that only 1.4.0 has.

// hotKey gives one of the few keys that -hot is for. Half of them have deadlines, and are deleted.
func hotKey() string { return fmt.Sprint(oneOf("k/", "m/"), rand.IntN(opt.hotKeys)) }

func isFeed(key string) bool { return key[0] == 'f' }

func hasCondition(op *api.Op) bool {
	return op.GetMove() != nil || op.GetAdd() != nil && (op.GetAdd().Min != nil || op.GetAdd().Max != nil)
}

// addMixed gives a write follow-ups to ordinary records, and now and then to its own. Each is made as a write is, without conditions.
func addMixed(w *api.WriteRequest) {
	for range min(oneOf(1, 1, 2, 3), 3-len(w.Then)) {
		key := oneOf(anyKey(), anyKey(), anyKey(), contested(), w.Key)
		if ops := slices.DeleteFunc(newOps(key), hasCondition); countOps(w)+len(ops) <= 40 && eventBytes(ops) <= 60<<10 && allEventBytes(w)+eventBytes(ops) <= 128<<10 {
			w.Then = append(w.Then, client.Then(key, ops...))
		}
	}
}

func countOps(w *api.WriteRequest) int {
	count := len(w.Ops)
	for _, f := range w.Then {
		count += len(f.Ops)
	}
	return count
}

func allEventBytes(w *api.WriteRequest) int {
	size := eventBytes(w.Ops)
	for _, f := range w.Then {
		size += eventBytes(f.Ops)
	}
	return size
}

func adminCall(verb, path string) ([]byte, bool) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	r, err := web.RoundTrip(must(http.NewRequestWithContext(ctx, verb, "http://"+anyNode().addr()+"/v1/admin/"+path, nil)))
	if err != nil {
		return nil, false
	}
	defer r.Body.Close()
	text, err := io.ReadAll(r.Body)
	return text, err == nil && r.StatusCode == 200
}

// sweepRefused reads a shard's refused follow-ups, and mostly clears them. Each line's N is the shard. It reports whether it has seen them all.
func sweepRefused(shard int) bool {
	for from := uint64(0); ; {
		x, page := &X{T0: now(), Via: "refused", N: int64(shard)}, new(api.RefusedPage)
		text, ok := adminCall("GET", fmt.Sprintf("refused/%d?from=%d", shard, from))
		if !ok || protojson.Unmarshal(text, page) != nil {
			return false
		}
		if len(page.Refused) == 0 {
			return true
		}
		for _, r := range page.Refused {
			shorten(r.GetFollowUp().GetOps())
		}
		x.T1, x.Resp = now(), &api.Response{Response: &api.Response_Refused{Refused: page}}
		rec.add(x)
		if from = page.Next; chance(70) {
			through := page.Refused[len(page.Refused)-1].Position
			if _, ok := adminCall("DELETE", fmt.Sprintf("refused/%d?through=%d", shard, through)); ok {
				rec.add(&X{T0: now(), T1: now(), Via: "cleared", N: int64(shard), Status: int(through)})
			}
		}
		if from == 0 {
			return true
		}
	}
}

// watchRefused does an operator's duty for as long as the run lasts.
func watchRefused() {
	for ; ; nap(2 * time.Second) {
		for shard := range opt.shards {
			sweepRefused(shard)
		}
	}
}

// backwards reads histories from their newest events, by positions or by cursors.
func backwards(end time.Time) {
	for time.Now().Before(end) {
		h := &api.HistoryRequest{Key: anyKey(), Field: oneOf("h", "g", "g", "x"), Order: api.HistoryRequest_NEWEST, Cursor: oneOf("", "new")}
		if chance(30) {
			h.From = rand.Uint64N(lengthOf(h.Key, h.Field) + 3)
		}
		for i := 0; i < 6 && inFormat9.Load(); i++ {
			h.Limit, h.MaxStaleMillis = oneOf[uint32](0, 1, 2, 5, 5, 20), someStaleness()
			r := ask("backwards", anyNode(), historyOf(h), patience())
			if page := r.GetHistory(); page.GetNext() != 0 {
				if h = (&api.HistoryRequest{Key: h.Key, Field: h.Field, Order: h.Order, Cursor: page.Cursor}); h.Cursor == "" {
					h.From = page.Next
				}
			} else if isFinal(r) {
				break
			}
			nap(40 * time.Millisecond)
		}
		nap(40 * time.Millisecond)
	}
}

// sinceChanges starts again and again at a time that lies a little in the past or in the future.
func sinceChanges(end time.Time) {
	for time.Sleep(6 * time.Second); time.Now().Before(end); nap(time.Second) {
		if since := now() - rand.Int64N(5*second) + second/2; inFormat9.Load() {
			until := min(now()+rand.Int64N(4*second), end.UnixMicro())
			follow(&api.ChangesRequest{From: api.ChangesRequest_NOW, Prefix: oneOf("", "m/", "k/"), Cursor: time.UnixMicro(since).UTC().Format(time.RFC3339Nano)},
				newName("changes"), 1, func() int64 { return until })
		}
	}
}

// recordExport records a live export as a list of one page, whose records have all their events.
func recordExport(prefix string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
	defer cancel()
	x := &X{T0: now(), Via: "list", Who: "export", List: &api.ListRequest{Prefix: prefix, Limit: 1 << 30}, Page: &api.RecordPage{Now: 1}}
	out, err := exec.CommandContext(ctx, program(nodes...), "export", "--events", "--prefix", prefix, "--addr", adminAddrs()).Output()
	if x.T1 = now(); err != nil {
		return false
	}
	for line := range bytes.Lines(out) {
		r := new(api.KeyedRecord)
		if err := protojson.Unmarshal(line, r); err != nil {
			trouble("EX form", "an export has a line that is no record: %v: %.200s", err, line)
			return true
		}
		for _, page := range r.Events {
			for _, e := range page.Events {
				e.Event = short(e.Event)
			}
		}
		r.Found, x.Page.Records = true, append(x.Page.Records, r)
	}
	slices.SortFunc(x.Page.Records, func(a, b *api.KeyedRecord) int { return strings.Compare(a.Key, b.Key) })
	if solos := withoutSolos(x.Page); prefix == "" {
		rec.add(&X{T0: x.T0, T1: x.T1, Via: "solo export", Page: &api.RecordPage{Records: solos}})
	}
	rec.add(x)
	return true
}

func exporter(end time.Time) {
	for nap(8 * time.Second); time.Now().Before(end); nap(min(12*time.Second, max(time.Until(end), 1))) {
		if inFormat9.Load() {
			recordExport(oneOf("m/", "m/", "m/1", "w/", "u/1"))
		}
	}
}

// readEveryReplica reads these records whole from each node, with a staleness that lets its own store answer. The cluster has been calm for longer.
func readEveryReplica(keys []string) {
	for _, n := range members() {
		inParallel(keys, func(key string) {
			req := recordOf(key)
			req.GetRecord().MaxStaleMillis = 6000
			for field := range askVia("stream", "replica", n, req, 5*time.Second).GetRecord().GetHistories() {
				for h := (&api.HistoryRequest{Key: key, Field: field, Limit: 1000, MaxStaleMillis: 6000}); h != nil; {
					if h.From = askVia("stream", "replica", n, historyOf(h), 5*time.Second).GetHistory().GetNext(); h.From == 0 {
						h = nil
					}
				}
			}
		})
	}
}

// Each event of the load begins with such a tag.
var tagPattern = regexp.MustCompile(`[0-9a-f]{9,12}\.[0-9]+ `)

// scanDisks records the tags that each node's files hold in plain text. A line's Note has "TAG=FILE" for each.
func scanDisks() {
	var wg sync.WaitGroup
	for _, n := range members() {
		wg.Go(func() {
			x, found := &X{T0: now(), Via: "disk", Node: n.id}, map[string]string{}
			filepath.WalkDir(n.dir(), func(path string, d fs.DirEntry, err error) error {
				if err != nil || !d.Type().IsRegular() {
					return nil
				}
				text, _ := os.ReadFile(path)
				for at := 0; ; {
					dot := bytes.IndexByte(text[at:], '.')
					if dot < 0 {
						return nil
					}
					at += dot + 1
					if tag := tagPattern.Find(text[max(0, at-12):min(len(text), at+5)]); tag != nil {
						found[strings.TrimSpace(string(tag))] = path[len(n.dir())+1:]
					}
				}
			})
			var all []string
			for _, tag := range slices.Sorted(maps.Keys(found)) {
				all = append(all, tag+"="+found[tag])
			}
			x.T1, x.Note = now(), strings.Join(all, " ")
			rec.add(x)
		})
	}
	wg.Wait()
}
