//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// The load of the requests that only HTTP and gRPC have: batches, lists and changes.

// call fills in out, or returns the node's refusal, or an error for silence. A path with a query is a GET.
func call(via string, n *node, path, method string, in, out proto.Message, patience time.Duration) (*api.Answer, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if via == "grpc" {
		err := channelTo(n).Invoke(ctx, "/waybill.v1.Waybill/"+method, in, out)
		for _, detail := range status.Convert(err).Details() {
			if a, ok := detail.(*api.Answer); ok {
				return a, nil
			}
		}
		return nil, err
	}
	verb, body := "GET", []byte(nil)
	if !bytes.ContainsRune([]byte(path), '?') {
		verb, body = "POST", must(protojson.Marshal(in))
	}
	r, err := web.RoundTrip(must(http.NewRequestWithContext(ctx, verb, "http://"+n.addr()+"/v1/"+path, bytes.NewReader(body))))
	if err != nil {
		return nil, err
	}
	defer r.Body.Close()
	text, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	var refusal *api.Answer
	if r.StatusCode != 200 {
		refusal = new(api.Answer)
		out = refusal
	}
	if err = protojson.Unmarshal(text, out); err != nil {
		trouble("B1 form", "%s answered /v1/%s with %d %.300q", n.name(), path, r.StatusCode, text)
		return nil, err
	}
	return refusal, nil
}

func trouble(promise, format string, a ...any) {
	rec.add(&X{T0: now(), T1: now(), Via: "trouble", Who: promise, Note: fmt.Sprintf(format, a...)})
}

// inBatch records a line for each request of a batch. One that the answer leaves out has the status 200, and no response.
func inBatch(who string, reqs []*api.Request, send func(via string, n *node) ([]*api.Response, *api.Answer, error)) []*api.Response {
	via, n, xs := oneOf("http", "grpc"), anyNode(), make([]*X, len(reqs))
	for i, req := range reqs {
		xs[i] = rec.begin(via+" batch", n.id, who, req)
	}
	got, refusal, err := send(via, n)
	resps := make([]*api.Response, len(reqs))
	for i, x := range xs {
		switch {
		case err != nil:
			rec.end(x, nil, 0, err.Error())
		case refusal != nil:
			resps[i] = answered(refusal)
			rec.end(x, resps[i], 0, "refused whole")
		case len(got) != len(reqs):
			rec.end(x, nil, 200, fmt.Sprint(len(got), " answers to ", len(reqs)))
		default:
			resps[i] = got[i]
			rec.end(x, resps[i], 0, "")
		}
	}
	return resps
}

func answersOf(b *api.AnswerBatch) (resps []*api.Response) {
	for _, a := range b.Answers {
		a.Lineage = b.Lineage
		resps = append(resps, answered(a))
	}
	return resps
}

// sendWrites records each write with the `after` that the node must give it.
func sendWrites(who string, ws []*api.WriteRequest) []*api.Response {
	var reqs []*api.Request
	for _, w := range ws {
		raised := w.CloneVT()
		for _, e := range ws {
			if e.Client == w.Client && e.Seq < w.Seq && len(e.Ops) > 0 && api.ShardOf(e.Key, opt.shards) == api.ShardOf(w.Key, opt.shards) {
				raised.After = max(raised.After, e.Seq)
			}
		}
		reqs = append(reqs, writeOf(raised))
	}
	return inBatch(who, reqs, func(via string, n *node) ([]*api.Response, *api.Answer, error) {
		out := new(api.AnswerBatch)
		refusal, err := call(via, n, "writes", "Writes", &api.WriteBatch{Writes: ws}, out, patience())
		return answersOf(out), refusal, err
	})
}

// batcher has one batch in flight, in any order, and puts all its unanswered writes into the next. So it sets no `after`.
func batcher(end time.Time) {
	who, seq, lineage := newName("batcher"), uint64(0), someLineage()
	var open []*api.WriteRequest
	for time.Now().Before(end) {
		batch := open
		for range min(1+rand.IntN(oneOf(4, 20, 20, 20, 150)), 400-len(open)) {
			w := someWrite(anyKey())
			if size := (&api.WriteBatch{Writes: batch}).SizeVT(); size+w.SizeVT() > 1<<20 {
				break
			}
			seq = max(seq+1, uint64(now()))
			if w.Client, w.Seq, w.Lineage = who, seq, lineage; chance(2) {
				w.Ops, w.Then, w.With = nil, nil, nil // Malformed.
			}
			batch = append(batch, w)
		}
		rand.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
		if open = nil; chance(15) {
			go sendWrites(who, append(slices.Clone(batch), batch[0]))
		}
		for i, r := range sendWrites(who, batch) {
			if w := batch[i]; len(w.Ops) > 0 && !isFinal(r) {
				open = append(open, w)
			} else if len(w.Ops) > 0 && chance(20) {
				remember(w)
			}
		}
		nap(400 * time.Millisecond)
	}
}

// batchGhost sends again, or looks up, the old writes of many clients at once.
func batchGhost(end time.Time) {
	for ; time.Now().Before(end); nap(400 * time.Millisecond) {
		var ws []*api.WriteRequest
		var reqs []*api.Request
		ids := new(api.IDBatch)
		for range 1 + rand.IntN(40) {
			if w := oldWrite(); w != nil {
				ws, reqs, ids.Ids = append(ws, w), append(reqs, outcomeOf(w)), append(ids.Ids, idOf(w))
			}
		}
		if len(ws) > 0 && chance(40) {
			sendWrites("ghost", ws)
		} else if len(ws) > 0 {
			inBatch("ghost", reqs, func(via string, n *node) ([]*api.Response, *api.Answer, error) {
				out := new(api.AnswerBatch)
				refusal, err := call(via, n, "outcomes", "GetOutcomes", ids, out, patience())
				return answersOf(out), refusal, err
			})
		}
	}
}

func someStaleness() uint32 { return oneOf[uint32](0, 0, 0, 0, 0, 1, 20, 100, 300, 1000, 1000, 6000) }

func asRead(r *api.KeyedRecord) *api.Response {
	if r.Refusal != nil {
		return answered(r.Refusal)
	} else if !r.Found {
		return notFound()
	}
	return wrap(&api.Record{Counters: r.Counters, States: r.States, Histories: r.Histories, ExpiresAt: r.ExpiresAt})
}

func readRecords(who string, in *api.RecordsRequest, patience time.Duration) {
	var reqs []*api.Request
	for _, key := range in.Keys {
		req := recordOf(key)
		req.GetRecord().MaxStaleMillis = in.MaxStaleMillis
		reqs = append(reqs, req)
	}
	inBatch(who, reqs, func(via string, n *node) (resps []*api.Response, refusal *api.Answer, err error) {
		out := new(api.RecordBatch)
		refusal, err = call(via, n, "records", "GetRecords", in, out, patience)
		for i, r := range out.Records {
			if i >= len(in.Keys) || r.Key != in.Keys[i] || r.Refusal != nil && !in.Partial {
				return nil, refusal, err
			}
			if resps = append(resps, asRead(r)); in.Last > 0 && r.Found {
				rec.add(&X{T0: now(), T1: now(), Via: "events", Node: n.id, N: int64(in.Last), Req: reqs[i],
					Resp: shortResponse(&api.Response{Response: &api.Response_WithEvents{WithEvents: r}})})
			}
		}
		return resps, refusal, err
	})
}

func batchReader(end time.Time) {
	for ; time.Now().Before(end); nap(200 * time.Millisecond) {
		in := &api.RecordsRequest{Last: oneOf[uint32](0, 1, 3, 8), Partial: chance(50), MaxStaleMillis: someStaleness()}
		for range 1 + rand.IntN(20) {
			in.Keys = append(in.Keys, anyKey())
		}
		readRecords("reader", in, patience())
	}
}

// lister goes through lists, with each page from any node.
func lister(end time.Time) {
	for time.Now().Before(end) {
		key := anyKey()
		in := &api.ListRequest{Prefix: key[:rand.IntN(min(len(key), 5)+1)], After: oneOf("", "", key)}
		for i := 0; i < 12 && time.Now().Before(end); i++ {
			nap(250 * time.Millisecond)
			in.Limit = oneOf[uint32](0, 1, 2, 7, 7, 30, 30, 30, 250)
			n, page := anyNode(), new(api.RecordPage)
			x := &X{T0: now(), Via: "list", Node: n.id, Who: oneOf("http", "grpc"), List: in.CloneVT()}
			q := url.Values{"prefix": {in.Prefix}, "after": {in.After}}
			if in.Limit != 0 {
				q.Set("limit", fmt.Sprint(in.Limit))
			}
			refusal, err := call(x.Who, n, "records?"+q.Encode(), "ListRecords", in, page, patience())
			if x.T1 = now(); refusal != nil {
				x.Resp = answered(refusal)
			} else if err == nil {
				withoutSolos(page)
				x.Page, in.After = page, page.Next
			}
			if rec.add(x); x.Page != nil && page.Next == "" {
				break
			}
		}
	}
}

// lastChange is 0 until all is settled. The lasting consumers of changes then read up to it.
var lastChange atomic.Int64
var lasting sync.WaitGroup

// changes follows the stream from any node, until it has all up to the time that until gives. It loses pages, and asks for them again.
// It has a cursor for each part, and now and then halves one. A line's N is the least `through` of them all.
func changes(from api.ChangesRequest_From, prefix string, mostParts int, until func() int64) {
	follow(&api.ChangesRequest{From: from, Prefix: prefix}, newName("changes"), mostParts, until)
}

// follow is changes for any first request. The consumer that is named "witness" takes large pages, so that it keeps up.
func follow(first *api.ChangesRequest, who string, mostParts int, until func() int64) {
	type part struct {
		*api.ChangesRequest
		through int64
	}
	parts := []*part{{ChangesRequest: first}}
	var through int64
	for turn := 0; until() == 0 || through < until(); turn++ {
		if until() != 0 && now() > until()+60*second {
			if until() == lastChange.Load() {
				trouble("hang", "%s did not reach the end of the changes of a calm cluster", who)
			}
			return
		}
		p, n, page := parts[turn%len(parts)], anyNode(), new(api.ChangePage)
		p.MaxBytes, p.WaitMillis = oneOf[uint32](0, 0, 1, 2000, 30000, 300000), oneOf[uint32](0, 100, 500)
		if who == "witness" {
			p.MaxBytes = 0
		}
		if until() < now() {
			p.Until = uint64(until())
		}
		x := &X{T0: now(), Via: "changes", Node: n.id, Who: who, Note: oneOf("http", "grpc", "grpc"), Ask: p.CloneVT()}
		refusal, err := call(x.Note, n, "changes", "GetChanges", x.Ask, page, patience()+time.Duration(p.WaitMillis)*time.Millisecond)
		if x.T1 = now(); refusal != nil {
			x.Resp = answered(refusal)
			if rec.add(x); isFinal(x.Resp) {
				return
			}
		} else if err == nil && chance(90) {
			p.Cursor, p.through = page.Cursor, max(p.through, int64(page.Through))
			through = never
			for _, p := range parts {
				through = min(through, p.through)
			}
			for _, change := range page.Changes {
				shorten(change.Ops)
			}
			if solos := slices.DeleteFunc(slices.Clone(page.Changes), func(c *api.Change) bool { return !isSolo(c.Key) }); who == "witness" && len(solos) > 0 {
				rec.add(&X{T0: x.T0, T1: x.T1, Via: "solo changes", Changes: &api.ChangePage{Changes: solos}})
			}
			page.Changes = slices.DeleteFunc(page.Changes, func(c *api.Change) bool { return isSolo(c.Key) })
			x.Changes, x.N = page, through
			if rec.add(x); len(parts) < mostParts && int(2*max(p.Parts, 1)) <= opt.shards && chance(2) {
				of := max(p.Parts, 1)
				other := &part{p.CloneVT(), p.through}
				p.Part, p.Parts = max(p.Part, 1), 2*of
				other.Part, other.Parts = p.Part+of, 2*of
				parts = append(parts, other)
			}
		}
		if nap(20 * time.Millisecond); !page.More {
			nap(150 * time.Millisecond)
		}
	}
}

// briefChanges starts again and again, from the records or from the present.
func briefChanges(end time.Time) {
	for time.Now().Before(end) {
		until := min(now()+rand.Int64N(8*second), end.UnixMicro())
		changes(oneOf(api.ChangesRequest_RECORDS, api.ChangesRequest_RECORDS, api.ChangesRequest_NOW), oneOf("", "m/", "m/", "k/1", "u/", "f/"), 2, func() int64 { return until })
	}
}

// Each shard has a sentinel: a record that would live for a day. Its deadline shows how far the shard has put off all of them.
var sentinels []string

func watchDeadlines() {
	found := map[uint32]bool{}
	for i := 0; len(found) < opt.shards; i++ {
		if key := fmt.Sprint("t/", i); !found[api.ShardOf(key, opt.shards)] {
			found[api.ShardOf(key, opt.shards)], sentinels = true, append(sentinels, key)
		}
	}
	inParallel(sentinels, func(key string) {
		surely(writeOf(&api.WriteRequest{Client: newName("sentinel"), Seq: uint64(now()), Key: key,
			Ops: []*api.Op{client.Add("sum", newAmount()), client.ExpireAfter(24 * time.Hour)}}))
	})
	go func() {
		for range time.Tick(max(400*time.Millisecond, time.Duration(opt.shards)*4*time.Millisecond)) {
			for keys := range slices.Chunk(sentinels, 1000) {
				go readRecords("sentinel", &api.RecordsRequest{Keys: keys, Partial: true}, 2*time.Second)
			}
		}
	}()
}

var lineage string

func someLineage() string { return oneOf("", lineage) }

func learnLineage() {
	t := new(api.Time)
	if !within(10*time.Second, func() bool { call("http", anyNode(), "time?", "", nil, t, time.Second); return t.Lineage != "" }) {
		cannot("no node tells the lineage")
	}
	lineage = t.Lineage
}
