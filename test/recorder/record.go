//go:build linux

package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/gzip"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
)

var epoch = time.Now()

// now is in µs since 1970, and runs on the monotonic clock. The nodes share this machine, so it is near cluster time.
func now() int64 { return epoch.UnixMicro() + time.Since(epoch).Microseconds() }

const second = int64(1e6)

// X is one line of the record.
type X struct {
	// T0 is before the request left, and T1 after its answer came.
	T0, T1 int64
	// Via is http, grpc, stream or tap (the library's own messages) for an exchange;
	// lib for what a library call returned; feed for what a Consumer gave; fault; or setup.
	// Each request of a batch has a line of its own, by "http batch" or "grpc batch". The others are list, changes and events.
	Via    string
	Node   int           `json:",omitempty"`
	Who    string        `json:",omitempty"`
	Note   string        `json:",omitempty"`
	Status int           `json:",omitempty"`
	N      int64         `json:",omitempty"`
	Req    *api.Request  `json:"-"`
	Resp   *api.Response `json:"-"`
	Setup  *Setup        `json:",omitempty"`
	// Restarts counts the processes that a fault has started.
	Restarts int                 `json:",omitempty"`
	List     *api.ListRequest    `json:"-"`
	Page     *api.RecordPage     `json:"-"`
	Ask      *api.ChangesRequest `json:"-"`
	Changes  *api.ChangePage     `json:"-"`
	// The checker sets these. A weak read may show a write before any strong one does, and its T0 has been put back by its staleness.
	weak      bool
	staleness int64
}

// Setup is what the checker must know of the cluster.
type Setup struct {
	Shards       int
	Window, Keep int64
	// These are 0 if the run is too short for them to matter.
	KeepLog, Erase int64
}

type line struct {
	*X
	Request                                             json.RawMessage `json:",omitempty"`
	Response                                            json.RawMessage `json:",omitempty"`
	ListRequest, RecordPage, ChangesRequest, ChangePage json.RawMessage `json:",omitempty"`
}

func encoded(m proto.Message) json.RawMessage {
	if !m.ProtoReflect().IsValid() {
		return nil
	}
	return must(protojson.Marshal(m))
}

func decoded[T any, P interface {
	*T
	proto.Message
}](text json.RawMessage) P {
	if text == nil {
		return nil
	}
	m := P(new(T))
	check(protojson.Unmarshal(text, m))
	return m
}

func (x *X) String() string {
	l := line{x, encoded(x.Req), encoded(x.Resp), encoded(x.List), encoded(x.Page), encoded(x.Ask), encoded(x.Changes)}
	return string(must(json.Marshal(l)))
}

type Record struct {
	sync.Mutex
	xs []*X
}

var rec Record

func (r *Record) add(x *X) *X {
	r.Lock()
	defer r.Unlock()
	r.xs = append(r.xs, x)
	return x
}

// begin notes a request before it is sent, so that one with no answer is in the record too.
func (r *Record) begin(via string, node int, who string, req *api.Request) *X {
	return r.add(&X{T0: now(), Via: via, Node: node, Who: who, Req: shortRequest(req)})
}

func (r *Record) end(x *X, resp *api.Response, status int, note string) {
	t := now()
	resp = shortResponse(resp)
	r.Lock()
	defer r.Unlock()
	x.T1, x.Resp, x.Status, x.Note = t, resp, status, note
}

func (r *Record) snapshot() []*X {
	r.Lock()
	defer r.Unlock()
	xs := make([]*X, len(r.xs))
	for i, x := range r.xs {
		copied := *x
		xs[i] = &copied
	}
	return xs
}

// short stands for a long event by its start, its hash and its size.
func short(text string) string {
	if len(text) <= 64 {
		return text
	}
	return fmt.Sprintf("%s#%x#%d", text[:20], xxhash.Sum64String(text), len(text))
}

func sizeOf(text string) int {
	if i := strings.LastIndexByte(text, '#'); i >= 0 {
		n, _ := strconv.Atoi(text[i+1:])
		return n
	}
	return len(text)
}

func shorten(ops []*api.Op) {
	for _, op := range ops {
		if a := op.GetAppend(); a != nil {
			a.Event = short(a.Event)
		}
	}
}

func shortRequest(r *api.Request) *api.Request {
	r = r.CloneVT()
	shorten(r.GetWrite().GetOps())
	for _, f := range r.GetWrite().GetThen() {
		shorten(f.Ops)
	}
	for _, part := range r.GetWrite().GetWith() {
		shorten(part.Ops)
	}
	return r
}

func shortResponse(r *api.Response) *api.Response {
	r = r.CloneVT()
	for _, e := range r.GetHistory().GetEvents() {
		e.Event = short(e.Event)
	}
	for _, page := range r.GetWithEvents().GetEvents() {
		for _, e := range page.Events {
			e.Event = short(e.Event)
		}
	}
	return r
}

func save(path string, xs []*X) {
	f := must(os.Create(path))
	z := must(gzip.NewWriterLevel(f, gzip.BestSpeed))
	for _, x := range xs {
		fmt.Fprintln(z, x)
	}
	check(z.Close())
	check(f.Close())
}

func load(path string) (xs []*X) {
	s := bufio.NewScanner(must(gzip.NewReader(must(os.Open(path)))))
	s.Buffer(nil, 1<<30)
	for s.Scan() {
		l := line{X: new(X)}
		check(json.Unmarshal(s.Bytes(), &l))
		l.Req, l.Resp = decoded[api.Request](l.Request), decoded[api.Response](l.Response)
		l.List, l.Page = decoded[api.ListRequest](l.ListRequest), decoded[api.RecordPage](l.RecordPage)
		l.Ask, l.Changes = decoded[api.ChangesRequest](l.ChangesRequest), decoded[api.ChangePage](l.ChangePage)
		xs = append(xs, l.X)
	}
	check(s.Err())
	return xs
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T { check(err); return v }
