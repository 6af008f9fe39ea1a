//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// Every write first adds a random amount to the counter "sum". Its total then names the write
// before it, so the results alone give each record's order, and a read of "sum" names the last write.
//
// Keys: k/ live for good. m/ expire and are deleted whole. w/ have many fields. u/ are new all the
// time, and are seldom used again. f/ are feeds, which only follow-ups write to.

func chance(percent float64) bool { return rand.Float64()*100 < percent }
func nap(most time.Duration)      { time.Sleep(rand.N(most)) }
func oneOf[T any](all ...T) T     { return all[rand.IntN(len(all))] }

var fresh atomic.Int64

func anyKey() string {
	if chance(opt.hot) {
		return hotKey()
	}
	skewed := int(float64(opt.keys) * math.Pow(rand.Float64(), 3))
	switch p := rand.IntN(100); {
	case p < 45:
		return fmt.Sprint("k/", skewed)
	case p < 80:
		return fmt.Sprint("m/", skewed)
	case p < 85:
		return fmt.Sprint("w/", skewed/20)
	case p < 90:
		return fmt.Sprint("u/", fresh.Add(1))
	}
	return fmt.Sprint("u/", int64(float64(fresh.Load())*math.Pow(rand.Float64(), 0.3)))
}

const feeds = 12

func anyFeed() string { return fmt.Sprint("f/", rand.IntN(feeds)) }

var noise = func() string {
	b := make([]byte, 128<<10)
	for i := range b {
		b[i] = 'a' + byte(rand.IntN(26))
	}
	return string(b)
}()

func event(amount int64, i int) string {
	size := rand.IntN(30)
	if rand.IntN(1000) < opt.large {
		size = rand.IntN(oneOf(500, 5000, 5000, 60000))
	}
	return fmt.Sprintf("%x.%d ", amount, i) + noise[rand.IntN(60000):][:size]
}

// lengths has what was last heard of each history, so that trims and reads aim near its end.
var lengths sync.Map

func lengthOf(key, field string) uint64 {
	n, _ := lengths.Load(key + " " + field)
	length, _ := n.(uint64)
	return length
}

func learn(key string, ops []*api.Op, results []*api.Result) {
	for i, r := range results {
		if i < len(ops) && ops[i].GetAppend() != nil {
			lengths.Store(key+" "+ops[i].GetAppend().Field, r.GetPosition())
		}
	}
}

func newOps(key string) []*api.Op {
	amount := newAmount()
	all := []*api.Op{client.Add("sum", amount)}
	add := func(ops ...*api.Op) { all = append(all, ops...) }
	state := func() string { return oneOf("", "a", "b") }
	for i := range rand.IntN(4) {
		switch p := rand.IntN(100); {
		case p < 45:
			text := event(amount, i)
			if chance(8) {
				text = oneOf("x", "left-the-hub", "left-the-hub", "\x00", "größe-\u20ac-\U0001f4e6", "\"\\\n")
			}
			add(client.Append(oneOf("h", "h", "g"), text))
		case p < 60:
			add(client.AddWithin("c", rand.Int64N(9)-4, 0, 10))
		case p < 70:
			add(safeMove("s", state(), state()))
		case p < 76:
			add(client.Set("s", state()))
		case p < 82:
			length := lengthOf(key, "g")
			add(client.Trim("g", length+2-min(length, rand.Uint64N(20))))
		case p < 84:
			add(client.Delete("g"))
		default:
			add(oneOf(client.Delete("x"), client.Delete("x"), client.Add("x", oneOf[int64](1, math.MaxInt64, math.MinInt64)),
				client.Set("x", state()), client.Append("x", event(amount, i)), client.Trim("x", rand.Uint64N(4))))
		}
	}
	switch key[0] {
	case 'm':
		if chance(4) {
			for _, field := range []string{"sum", "c", "s", "h", "g", "x"} {
				add(client.Delete(field))
			}
		}
		if chance(opt.expiring) {
			add(oneOf(client.ExpireAfter(time.Second), client.ExpireAfter(time.Second), client.ExpireAfter(time.Duration(1+rand.IntN(12))*time.Second), client.KeepForever()))
		}
	case 'u':
		if chance(20) {
			add(oneOf(client.ExpireAfter(time.Duration(1+rand.IntN(30))*time.Second), client.KeepForever()))
		}
	case 'w':
		for i := range rand.IntN(8) {
			n := rand.IntN(150)
			field := fmt.Sprint("wide-field-", n)
			if chance(12) {
				add(client.Delete(field))
			} else {
				add([]*api.Op{client.Add(field, rand.Int64N(1<<uint(rand.IntN(40)))), client.Set(field, noise[:rand.IntN(60)]), client.Append(field, event(amount, 10+i))}[n%3])
			}
		}
	}
	return all
}

func newWrite(key string) *api.WriteRequest {
	w := &api.WriteRequest{Key: key, Ops: newOps(key)}
	if amount := firstAmount(w.Ops); chance(20) {
		for i := range 1 + rand.IntN(2) {
			w.Then = append(w.Then, client.Then(anyFeed(), client.Add("sum", amount), client.Append("h", event(amount, 100+i))))
		}
	}
	if chance(opt.mixed) {
		addMixed(w)
	}
	return w
}

func writeOf(w *api.WriteRequest) *api.Request {
	return &api.Request{Request: &api.Request_Write{Write: w}}
}
func idOf(w *api.WriteRequest) *api.WriteID {
	return &api.WriteID{Client: w.Client, Seq: w.Seq, Key: w.Key, Lineage: w.Lineage}
}
func cancelOf(w *api.WriteRequest) *api.Request {
	return &api.Request{Request: &api.Request_Cancel{Cancel: idOf(w)}}
}
func outcomeOf(w *api.WriteRequest) *api.Request {
	return &api.Request{Request: &api.Request_Outcome{Outcome: idOf(w)}}
}
func recordOf(key string) *api.Request {
	return &api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: key}}}
}
func historyOf(h *api.HistoryRequest) *api.Request {
	return &api.Request{Request: &api.Request_History{History: h}}
}

func isFinal(r *api.Response) bool {
	return r != nil && (r.GetAnswer() == nil || r.GetAnswer().Outcome != api.Outcome_UNKNOWN)
}

// past has the writes so far, for those who send old ones again.
var past struct {
	sync.Mutex
	all []*api.WriteRequest
}

func remember(w *api.WriteRequest) {
	past.Lock()
	defer past.Unlock()
	past.all = append(past.all, w)
}

var names64 atomic.Int64

func newName(kind string) string { return fmt.Sprint(kind, "-", names64.Add(1)) }

func patience() time.Duration {
	if chance(15) {
		return rand.N(20 * time.Millisecond)
	}
	return oneOf(700*time.Millisecond, time.Second, 2*time.Second, 11*time.Second)
}

// insist sends copies, some side by side, until there is a final answer.
func insist(who string, w *api.WriteRequest, tries int, cancels float64) {
	for range tries {
		req := writeOf(w)
		if chance(15) {
			other := req
			if chance(cancels * 4) {
				other = cancelOf(w)
			} else if chance(30) {
				other = outcomeOf(w)
			}
			go ask(who, anyNode(), other, 5*time.Second)
		}
		if chance(cancels) {
			req = cancelOf(w)
		}
		if r := ask(who, anyNode(), req, patience()); isFinal(r) {
			learn(w.Key, w.Ops, r.GetAnswer().GetResults())
			return
		}
		nap(100 * time.Millisecond)
	}
}

// plain has one write in flight. Now and then it gives one up, or keeps one back.
func plain(end time.Time) {
	who, seq, lineage := newName("plain"), uint64(0), someLineage()
	for time.Now().Before(end) {
		w := someWrite(anyKey())
		seq = max(seq+1, uint64(now()))
		w.Client, w.Seq, w.Lineage = who, seq, lineage
		remember(w)
		insist(who, w, oneOf(0, 1, 1, 2, 50, 50, 50, 50, 50, 50), 3)
		if chance(30) {
			ask(who, anyNode(), recordOf(w.Key), time.Second)
		}
		nap(60 * time.Millisecond)
	}
}

// piper sends a chain of writes to one shard, tied by `after`, in any order and through any nodes.
func piper(end time.Time) {
	who, seq, lineage := newName("piper"), uint64(0), someLineage()
	for time.Now().Before(end) {
		key, after, cancels := anyKey(), uint64(0), oneOf(0, 0, 0, 3.0)
		shard, strict := api.ShardOf(key, opt.shards), chance(40)
		var wg sync.WaitGroup
		for range 2 + rand.IntN(12) {
			if other := anyKey(); api.ShardOf(other, opt.shards) == shard {
				key = other
			}
			w := someWrite(key)
			seq = max(seq+1, uint64(now()))
			w.Client, w.Seq, w.After, after = who, seq, after, seq
			w.Lineage, w.Strict = lineage, strict
			remember(w)
			wg.Go(func() { nap(10 * time.Millisecond); insist(who, w, 40, cancels) })
		}
		wg.Wait()
		nap(200 * time.Millisecond)
	}
}

// edger stamps ids at the edges of the window and of the future, and races their copies, cancels and look-ups.
func edger(end time.Time) {
	window := opt.window.Microseconds()
	for time.Now().Before(end) {
		w := someWrite(anyKey())
		age := oneOf(window+window/15, window+window/15, window, window*6/5, -window/15) + oneOf(rand.Int64N(20000)-15000, rand.Int64N(2*second)-second)
		w.Client, w.Seq, w.Lineage = newName("edge"), uint64(now()-age), someLineage()
		remember(w)
		var wg sync.WaitGroup
		for range 4 {
			wg.Go(func() {
				nap(15 * time.Millisecond)
				ask(w.Client, anyNode(), oneOf(writeOf(w), writeOf(w), outcomeOf(w), outcomeOf(w), cancelOf(w)), 2*time.Second)
			})
		}
		wg.Wait()
		nap(100 * time.Millisecond)
	}
}

func oldWrite() *api.WriteRequest {
	age := oneOf(rand.N(time.Second), rand.N(opt.window), opt.window*9/10+rand.N(opt.window*4/10), rand.N(time.Since(epoch)), opt.keep+rand.N(opt.window/5))
	past.Lock()
	low, high := 0, len(past.all)-1
	for low < high {
		if mid := (low + high) / 2; int64(past.all[mid].Seq) < now()-age.Microseconds() {
			low = mid + 1
		} else {
			high = mid
		}
	}
	var w *api.WriteRequest
	if low < 20 && high >= 0 {
		w = oneOf(past.all...) // None is as old as was wanted.
	} else if high >= 0 {
		w = past.all[low-rand.IntN(20)]
	}
	past.Unlock()
	return w
}

// ghost sends old writes again, cancels them and looks them up. It reuses ids that it knows to be recorded.
func ghost(end time.Time) {
	for time.Now().Before(end) {
		nap(40 * time.Millisecond)
		w := oldWrite()
		if w == nil {
			continue
		}
		a := ask("ghost", anyNode(), oneOf(writeOf(w), writeOf(w), writeOf(w), outcomeOf(w), outcomeOf(w), cancelOf(w)), patience()).GetAnswer()
		if (a.GetOutcome() == api.Outcome_APPLIED || a.GetCause() == api.Cause_CONDITION_FAILED) && chance(10) {
			other := w.CloneVT()
			if len(other.With) > 0 {
				oneOf(other.With...).Ops[0].GetAdd().Amount++
			} else if chance(50) {
				other.Ops[0].GetAdd().Amount++
			} else {
				other.Then = append(other.Then, client.Then(anyFeed(), client.Add("sum", 1)))
			}
			ask("reuser", anyNode(), writeOf(other), time.Second)
		}
	}
}

func reader(end time.Time) {
	for time.Now().Before(end) {
		key := anyKey()
		if chance(10) {
			key = anyFeed()
		}
		req := recordOf(key)
		req.GetRecord().MaxStaleMillis = someStaleness()
		if chance(50) {
			h := &api.HistoryRequest{Key: key, Field: oneOf("h", "h", "g", "g", "x"), MaxStaleMillis: someStaleness()}
			length := lengthOf(key, h.Field)
			switch rand.IntN(4) {
			case 0:
				h.Last = uint32(1 + rand.IntN(8))
			case 1:
				h.From, h.Limit = rand.Uint64N(length+3), uint32(rand.IntN(20))
			case 2:
				h.From, h.Limit = length+2-min(length, rand.Uint64N(6)), uint32(1+rand.IntN(10))
			default:
				h.From, h.Limit, h.WaitMillis = length+1, 5, uint32(rand.IntN(200))
			}
			if chance(15) {
				h.Cursor = "new"
			}
			req = historyOf(h)
		}
		ask("reader", anyNode(), req, patience())
		nap(20 * time.Millisecond)
	}
}

// follower goes by cursors, on histories that are trimmed, deleted and expire.
func follower(end time.Time) {
	for time.Now().Before(end) {
		h := &api.HistoryRequest{Key: anyKey(), Field: oneOf("h", "g", "g", "x"), Cursor: "new", Last: 2}
		for i := 0; i < 30 && time.Now().Before(end); i++ {
			r := ask("follower", anyNode(), historyOf(h), patience())
			if page := r.GetHistory(); page != nil {
				h = &api.HistoryRequest{Key: h.Key, Field: h.Field, Cursor: page.Cursor, Limit: uint32(rand.IntN(10)), WaitMillis: oneOf[uint32](0, 50, 300, 2500)}
				if len(page.Events) == 0 {
					i += 5
				}
			} else if isFinal(r) {
				break
			}
			nap(100 * time.Millisecond)
		}
	}
}

// tap records the library's own messages, and loses some.
type tap struct {
	who  string
	loss float64
	open sync.Map
}

type tagged struct {
	addr string
	tag  uint64
}

func (t *tap) Request(l client.Link, r *api.Request) bool {
	if t.loss > 0 && chance(t.loss) {
		if chance(10) {
			go l.Break()
		}
		return false
	}
	if r.Key() != "" {
		var id int
		fmt.Sscanf(l.Addr(), "127.0.0.%d", &id)
		t.open.Store(tagged{l.Addr(), r.Tag}, rec.begin("tap", id-10, t.who, r))
	}
	return true
}

func (t *tap) Response(l client.Link, r *api.Response) bool {
	if x, ok := t.open.LoadAndDelete(tagged{l.Addr(), r.Tag}); ok {
		rec.end(x.(*X), r, 0, "")
	}
	return t.loss == 0 || !chance(t.loss)
}

func library(who string, direct bool, loss float64) *client.Client {
	return must(client.New(client.Config{Name: who, Addrs: addrs(), Direct: direct, Dialer: dial, MaxQueued: 1 << 16, Tap: &tap{who: who, loss: loss}}))
}

// concluded records what a library call returned.
func concluded(x *X, receipt client.Receipt, err error) {
	var kinds []string
	for name, kind := range map[string]error{"notapplied": client.ErrNotApplied, "notsent": client.ErrNotSent,
		"invalid": client.ErrInvalid, "unknown": client.ErrUnknown, "expired": client.ErrExpired} {
		if errors.Is(err, kind) {
			kinds = append(kinds, name)
		}
	}
	if err == nil {
		kinds = []string{"applied"}
	}
	rec.Lock()
	x.Req.GetWrite().Client, x.Req.GetWrite().Seq = receipt.ID.Client, receipt.ID.Seq
	rec.Unlock()
	rec.end(x, answered(&api.Answer{Results: receipt.Results, With: receipt.With, Reason: fmt.Sprint(err)}), receipt.Attempts, strings.Join(kinds, "+"))
}

// issue makes one asynchronous write. Calls from one goroutine are in the record in their order.
func issue(ctx context.Context, c *client.Client, who string, open *sync.WaitGroup, then func(error)) {
	w := someWrite(anyKey())
	// A library's writes with parts mostly run in turn, so the clients with many in flight have none.
	if strings.HasPrefix(who, "flood") || strings.HasPrefix(who, "steady-") {
		w.With = nil
	}
	x := rec.begin("lib", 0, who, writeOf(w))
	open.Add(1)
	done := func(receipt client.Receipt, err error) {
		concluded(x, receipt, err)
		learn(w.Key, w.Ops, receipt.Results)
		if err == nil && chance(10) {
			w.Client, w.Seq, w.Lineage = receipt.ID.Client, receipt.ID.Seq, receipt.ID.Lineage
			remember(w)
		}
		then(err)
		open.Done()
	}
	if err := c.WriteWithAsync(ctx, w.Key, w.Ops, w.With, w.Then, done); err != nil {
		done(client.Receipt{}, err)
	}
}

func awaitOrClose(open *sync.WaitGroup, c *client.Client) {
	timer := time.AfterFunc(100*time.Second, func() { c.Close() })
	open.Wait()
	timer.Stop()
	c.Close()
}

// steady writes at a fixed rate and never gives up. Its waits are the ones that are judged.
func steady(end time.Time, kind string, direct bool, rate float64) {
	who := newName(kind)
	c := library(who, direct, 0)
	var open sync.WaitGroup
	for due := time.Now(); due.Before(end); due = due.Add(time.Duration(rand.ExpFloat64() * 1e9 / rate)) {
		time.Sleep(time.Until(due))
		issue(context.Background(), c, who, &open, func(error) {})
	}
	awaitOrClose(&open, c)
}

// hasty has a bad link and short deadlines, is closed with calls open, and hands unknown writes to another client.
func hasty(end time.Time) {
	rescuer := library(newName("rescuer"), chance(50), 1)
	var rescued sync.WaitGroup
	for time.Now().Before(end) {
		who := newName("hasty")
		c := library(who, chance(50), 2)
		var open sync.WaitGroup
		for i := rand.IntN(600); i > 0 && time.Now().Before(end); i-- {
			ctx, cancel := context.WithTimeout(context.Background(), patience())
			issue(ctx, c, who, &open, func(err error) {
				cancel()
				var unknown *client.UnknownError
				if errors.As(err, &unknown) && chance(70) {
					rescued.Go(func() {
						s := unknown.Write
						ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
						defer cancel()
						x := rec.add(&X{T0: now(), Via: "lib", Who: "rescuer", N: rand.Int64N(3),
							Req: shortRequest(writeOf(&api.WriteRequest{Key: s.ID.Key, Ops: s.Ops, Then: s.Then, With: s.With}))})
						receipt, err := []func() (client.Receipt, error){
							func() (client.Receipt, error) { return rescuer.Retry(ctx, s) },
							func() (client.Receipt, error) { return rescuer.Cancel(ctx, s.ID) },
							func() (client.Receipt, error) { return rescuer.Outcome(ctx, s.ID) }}[x.N]()
						concluded(x, receipt, err)
					})
				}
			})
			if chance(30) {
				nap(150 * time.Millisecond)
			}
		}
		c.Close()
		open.Wait()
	}
	awaitOrClose(&rescued, rescuer)
}

// consumer follows a feed with the library, and often starts anew from its saved cursor.
func consumer(end time.Time, key string) {
	who, cursor := newName("consumer"), ""
	c := library(who, chance(50), 0.5)
	defer c.Close()
	for time.Now().Before(end) {
		feed := c.Consume(key, "h", cursor)
		for i := rand.IntN(50); i > 0 && time.Now().Before(end); i-- {
			ctx, cancel := context.WithTimeout(context.Background(), patience())
			t0 := now()
			page, err := feed.Next(ctx)
			cancel()
			x := &X{T0: t0, T1: now(), Via: "feed", Who: who, Req: recordOf(key)}
			if err == nil {
				cursor, x.Resp = page.Cursor, shortResponse(wrap(page))
				rec.add(x)
			} else if errors.Is(err, client.ErrInvalid) {
				x.Note = err.Error()
				rec.add(x)
				return
			}
			nap(30 * time.Millisecond)
		}
	}
}

// overload keeps thousands of writes in flight for a time, and at most 60,000 in all.
func overload(d time.Duration) {
	end := time.Now().Add(d)
	var wg sync.WaitGroup
	for range 30 {
		wg.Go(func() {
			who := newName("flood")
			c := library(who, chance(50), 0)
			var open sync.WaitGroup
			room := make(chan struct{}, 512)
			for i := 0; i < 2000 && time.Now().Before(end); i++ {
				room <- struct{}{}
				issue(context.Background(), c, who, &open, func(error) { <-room })
			}
			awaitOrClose(&open, c)
		})
	}
	wg.Wait()
}

// settler looks up the ids that have left the window without a final answer, while their outcomes are still kept.
func settler(end time.Time) {
	open, done := map[id]*api.WriteRequest{}, map[id]bool{}
	for next := 0; time.Now().Before(end); time.Sleep(time.Second) {
		var due []*api.WriteRequest
		rec.Lock()
		for ; next < len(rec.xs) && rec.xs[next].T0 < now()-opt.window.Microseconds()*6/5; next++ {
			x := rec.xs[next]
			if i, ok := idIn(x); ok && x.Via != "lib" && x.Via != "solo" && x.Who != "reuser" {
				if o := x.Resp.GetAnswer().GetOutcome(); o == api.Outcome_APPLIED || o == api.Outcome_NOT_APPLIED {
					done[i] = true
				} else if w := x.Req.GetWrite(); w != nil {
					open[i] = w
				}
			}
		}
		rec.Unlock()
		for i, w := range open {
			if done[i] {
				delete(open, i)
			} else {
				due = append(due, w)
			}
		}
		var mu sync.Mutex
		inParallel(due, func(w *api.WriteRequest) {
			if time.Now().Before(end) && isFinal(ask("settler", anyNode(), outcomeOf(w), time.Second)) {
				mu.Lock()
				defer mu.Unlock()
				done[id{w.Client, w.Seq}] = true
			}
		})
	}
}

func startLoad(end time.Time) (wait func()) {
	var wg sync.WaitGroup
	const steadies = 12
	for i := range steadies {
		wg.Go(func() { steady(end, "steady", i%3 == 0, float64(opt.rate)/steadies) })
		wg.Go(func() { steady(end, "steadyparts", i%3 == 0, 8) })
	}
	if opt.keep < opt.duration+2*time.Minute {
		wg.Go(func() { settler(end) })
	}
	lasting.Go(func() { follow(new(api.ChangesRequest), "witness", 1, lastChange.Load) })
	if opt.load == "all" {
		lasting.Go(func() { changes(api.ChangesRequest_OLDEST, oneOf("", "m/"), oneOf(1, 3), lastChange.Load) })
		for _, kind := range []struct {
			count float64
			run   func(time.Time)
		}{{16, plain}, {6, contender}, {4, piper}, {2, edger}, {6, ghost}, {12, reader}, {2, batcher}, {1, batchGhost}, {2, batchReader}, {2, lister}, {2, briefChanges},
			{6, follower}, {3, backwards}, {1, sinceChanges}, {1, exporter}, {float64(opt.solos) / opt.scale, solo}, {3, hasty}, {3, func(end time.Time) { consumer(end, anyFeed()) }}} {
			name := strings.TrimPrefix(runtime.FuncForPC(reflect.ValueOf(kind.run).Pointer()).Name(), "main.")
			if slices.Contains(strings.Split(opt.without, ","), name) {
				continue
			}
			for range int(math.Ceil(kind.count * opt.scale)) {
				wg.Go(func() { kind.run(end) })
			}
		}
	}
	return wg.Wait
}

func inParallel[T any](all []T, f func(T)) {
	var next atomic.Int64
	var wg sync.WaitGroup
	for range 64 {
		wg.Go(func() {
			for i := next.Add(1); int(i) <= len(all); i = next.Add(1) {
				f(all[i-1])
			}
		})
	}
	wg.Wait()
}

var gaveUp atomic.Bool

// surely asks the nodes that are up until one gives a final answer.
func surely(req *api.Request) *api.Response {
	for end := time.Now().Add(30*time.Second + opt.window/15); time.Now().Before(end) && !gaveUp.Load(); {
		if n := anyNode(); !n.busy.Load() {
			if r := askVia("stream", "last", n, req, 5*time.Second); isFinal(r) {
				return r
			}
			nap(100 * time.Millisecond)
		}
	}
	if !gaveUp.Swap(true) {
		rec.add(&X{T0: now(), T1: now(), Via: "trouble", Who: "hang", Note: fmt.Sprint("no final answer from a calm cluster to ", shortRequest(req))})
	}
	return nil
}

// finish settles every id, waits for the follow-ups, and reads all that there is.
func finish() {
	time.Sleep(500 * time.Millisecond)
	writes, settled, seen := map[id]*api.WriteRequest{}, map[id]bool{}, map[string]bool{}
	var keys []string
	for _, x := range rec.snapshot() {
		if i, ok := idIn(x); ok && x.Via != "lib" && x.Via != "solo" && x.Who != "reuser" {
			if w := x.Req.GetWrite(); w != nil {
				writes[i] = w
			}
			if o := x.Resp.GetAnswer().GetOutcome(); o == api.Outcome_APPLIED || o == api.Outcome_NOT_APPLIED {
				settled[i] = true
			}
		}
	}
	var open, all []*api.WriteRequest
	for i, w := range writes {
		if all = append(all, w); !settled[i] {
			open = append(open, w)
		}
		for _, key := range append(keysOf(w), targetsOf(w)...) {
			if !seen[key] {
				seen[key], keys = true, append(keys, key)
			}
		}
	}
	inParallel(open, func(w *api.WriteRequest) {
		if surely(cancelOf(w)).GetAnswer().GetOutcome() == api.Outcome_EXPIRED {
			surely(outcomeOf(w))
		}
	})
	var targets []string
	for i := range feeds {
		targets = append(targets, fmt.Sprint("f/", i))
	}
	for calm, last, end := 0, uint64(0), time.Now().Add(30*time.Second); calm < 3 && time.Now().Before(end); time.Sleep(time.Second) {
		total := uint64(0)
		for _, key := range targets {
			total += surely(recordOf(key)).GetRecord().GetHistories()["h"]
		}
		if calm++; total != last {
			calm, last = 0, total
		}
	}
	readAll := func(share int) {
		inParallel(append(targets[:feeds:feeds], keys...), func(key string) {
			for field := range surely(recordOf(key)).GetRecord().GetHistories() {
				for h := (&api.HistoryRequest{Key: key, Field: field, Limit: 1000}); h != nil; {
					if h.From = surely(historyOf(h)).GetHistory().GetNext(); h.From == 0 {
						h = nil
					}
				}
			}
		})
		rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		inParallel(all[:min(len(all), share)], func(w *api.WriteRequest) { surely(outcomeOf(w)) })
	}
	rec.add(&X{T0: now(), T1: now(), Via: "calm"})
	lastChange.Store(now())
	// This one reads the long logs from their start, wherever they have been moved and copied to.
	if opt.keepLog == 0 {
		lasting.Go(func() { changes(api.ChangesRequest_OLDEST, "", 1, lastChange.Load) })
	}
	if opt.erase != 0 {
		scanDisks()
	}
	for shard := range opt.shards {
		if opt.mixed > 0 && !within(30*time.Second, func() bool { return sweepRefused(shard) }) {
			trouble("hang", "a calm cluster did not list the refused follow-ups of shard %d", shard)
		}
	}
	readAll(20000)
	if inFormat9.Load() && !recordExport("") {
		trouble("hang", "a calm cluster could not be exported")
	}
	readSolos()
	readEveryReplica(slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key[0] == 'u' && chance(80) }))
	lasting.Wait()
	defer inParallel(sentinels, func(key string) { surely(recordOf(key)) })
	up := members()
	for _, i := range rand.Perm(len(up))[:min(len(up), 3)] {
		if n := up[i]; opt.tour && opt.replicas > 2 {
			x := &X{T0: now(), Via: "fault", Who: "tour", Restarts: 1, N: 1 << n.id}
			n.busy.Store(true)
			n.kill()
			readAll(5000)
			n.start()
			within(30*time.Second, n.ready)
			n.busy.Store(false)
			x.T1 = now()
			rec.add(x)
		}
	}
}

// safeMove leaves out the move from "" to "" across an upgrade, as 1.4.0 creates the field.
func safeMove(field, from, to string) client.Op {
	if opt.old != "" && from == "" && to == "" {
		to = "a"
	}
	return client.Move(field, from, to)
}
