//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// The ledger is a second load, for the stories in which an operator accepts a loss, or in which cluster time is not the recorder's.
// Each write has a tag. It adds the tag's amount to each of its records, and appends the tag there. Nothing is trimmed,
// so an export shows which writes a cluster or a backup holds, how often, and in which order.
//
// Keys: p/ are the writes' own, b/ are parts, d/ get follow-ups, i/ are imported, and x/ are outside every token's scope.

// Ledger is all that is recorded.
type Ledger struct {
	Shards   int
	Entries  []*Entry
	Reads    []Read
	States   []*State
	Losses   []*Loss
	Listed   []Listed
	Imports  map[string]int
	Revoked  map[string]int64
	Troubles []string
	Counts   map[string]int
	// LostPlace has the times at which the consumer of changes was told so.
	LostPlace []int64
}

// Entry is one write. Keys has its own key, and then its parts'.
type Entry struct {
	Tag, Who   string
	N, T0      int64
	Keys, Then []string
	// Fails has a condition that never holds. Expires sets a time to live that is far longer than any run.
	Fails, Expires bool
	// Owed is set while an outbox must give it a result. Dropped is set if its outbox went back to before it.
	Boxed, Owed, Dropped bool
	Answers              []Answer
	saved                *client.SavedWrite
}

// Answer is what one call returned. The first is the write's own.
type Answer struct {
	Call, Outcome, Cause string
	T0, T1               int64
	Client               string
	Seq                  uint64
	Places               []Place
	// PutBack is set if the outbox that gave it had been put back from a backup, and Copied if the write is older than such a backup.
	PutBack, Copied bool
}

// Place is a record's total and its history's length.
type Place struct{ Total, Position int64 }

// Read is a strong read that began after a write with this position had been acknowledged.
type Read struct {
	Key    string
	T0, T1 int64
	Place
	AtLeast int64
	Tag     string
}

var book = struct {
	sync.Mutex
	Ledger
}{Ledger: Ledger{Imports: map[string]int{}, Revoked: map[string]int64{}, Counts: map[string]int{}}}

func noting(f func())   { book.Lock(); defer book.Unlock(); f() }
func count(what string) { noting(func() { book.Counts[what]++ }) }

func amountOf(tag string) int64 { return int64(xxhash.Sum64String(tag)%1e9) + 1 }

func textOf(tag string) string {
	h := xxhash.Sum64String(tag)
	size := h % 40
	if strings.HasPrefix(tag, "i/big") {
		size = 700
	} else if h>>20%100 == 0 {
		size = h >> 30 % 3000
	}
	r, pad := rand.New(rand.NewPCG(h, 1)), make([]byte, size)
	for i := range pad {
		pad[i] = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789+/"[r.Uint64()%64]
	}
	return tag + " " + string(pad)
}

func (e *Entry) body() (ops []*api.Op, with []*api.Part, then []*api.FollowUp) {
	base := func() []*api.Op {
		return []*api.Op{client.Add("sum", amountOf(e.Tag)), client.Append("h", textOf(e.Tag))}
	}
	ops = base()
	for _, key := range e.Keys[1:] {
		with = append(with, client.With(key, base()...))
	}
	for _, key := range e.Then {
		then = append(then, client.Then(key, base()...))
	}
	if e.Expires {
		ops = append(ops, client.ExpireAfter(30*time.Minute))
	}
	if impossible := client.Move("s", "never", "x"); e.Fails && len(with) > 0 {
		with[len(with)-1].Ops = append(with[len(with)-1].Ops, impossible)
	} else if e.Fails {
		ops = append(ops, impossible)
	}
	return ops, with, then
}

func newEntry(who string, boxed bool) *Entry {
	n := names64.Add(1)
	skewed := func(prefix string) string {
		return fmt.Sprint(prefix, int(float64(opt.keys)*rand.Float64()*rand.Float64()))
	}
	e := &Entry{Tag: fmt.Sprint(who, ".", n), Who: who, N: n, Keys: []string{skewed("p/")}, Fails: chance(4), Expires: chance(5), Boxed: boxed}
	if opt.preload > 0 && chance(70) {
		e.Keys[0] = fmt.Sprint("i/big/", rand.IntN(opt.preload))
	}
	if chance(20) && inFormat9.Load() {
		for range 1 + rand.IntN(3) {
			if key := skewed(oneOf("b/", "b/", "p/")); !strings.Contains(" "+strings.Join(e.Keys, " ")+" ", " "+key+" ") {
				e.Keys = append(e.Keys, key)
			}
		}
	}
	if chance(25) {
		e.Then = []string{fmt.Sprint("d/", rand.IntN(40))}
	}
	if opt.secure && chance(2) {
		switch rand.IntN(3) {
		case 0:
			e.Keys[0] = "x/own"
		case 1:
			e.Keys = append(e.Keys, "x/part")
		default:
			e.Then = append(e.Then, "x/then")
		}
	}
	e.T0 = now()
	noting(func() { book.Entries = append(book.Entries, e) })
	return e
}

func answerOf(call string, t0 int64, id client.ID, results []*api.Result, with []*api.PartResults, err error) Answer {
	a := Answer{Call: call, Outcome: "applied", T0: t0, T1: now(), Client: id.Client, Seq: id.Seq}
	if err != nil {
		a.Outcome, a.Cause = "other", err.Error()
		for _, kind := range []struct {
			name string
			err  error
		}{{"invalid", client.ErrInvalid}, {"notsent", client.ErrNotSent}, {"notapplied", client.ErrNotApplied}, {"expired", client.ErrExpired}, {"unknown", client.ErrUnknown}} {
			if errors.Is(err, kind.err) {
				a.Outcome = kind.name
			}
		}
		if refused := new(client.RefusedError); errors.As(err, &refused) {
			a.Cause = refused.Cause.String()
		}
		return a
	}
	all := [][]*api.Result{results}
	for _, part := range with {
		all = append(all, part.Results)
	}
	for _, r := range all {
		if len(r) >= 2 {
			a.Places = append(a.Places, Place{r[0].GetTotal(), int64(r[1].GetPosition())})
		}
	}
	return a
}

func (e *Entry) add(a Answer) { noting(func() { e.Answers = append(e.Answers, a) }) }

func inDir(name ...string) string { return filepath.Join(append([]string{opt.dir}, name...)...) }

func tlsOf(ca string) *tls.Config {
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(must(os.ReadFile(ca)))
	return &tls.Config{RootCAs: pool}
}

// secured gives a configuration the token in dir/NAME.token, which it reads again when that is refused.
func secured(config client.Config, dir string) client.Config {
	config.TLS = tlsOf(filepath.Join(dir, "keys", "ca.pem"))
	config.RenewToken = func(context.Context) (string, error) {
		text, err := os.ReadFile(filepath.Join(dir, config.Name+".token"))
		return strings.TrimSpace(string(text)), err
	}
	config.Token = must(config.RenewToken(nil))
	return config
}

func clientOf(who string) *client.Client {
	config := client.Config{Name: who, Addrs: addrs(), Direct: chance(40), Dialer: dial}
	if opt.secure {
		config = secured(config, opt.dir)
	}
	return must(client.New(config))
}

func (e *Entry) write(c *client.Client, patience time.Duration) Answer {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	ops, with, then := e.body()
	r, err := c.WriteWith(ctx, e.Keys[0], ops, with, then...)
	a := answerOf("write", e.T0, r.ID, r.Results, r.With, err)
	if unknown := new(client.UnknownError); errors.As(err, &unknown) {
		noting(func() { e.saved = &unknown.Write })
	} else if r.ID.Seq != 0 {
		noting(func() { e.saved = &client.SavedWrite{ID: r.ID, Ops: ops, With: with, Then: then} })
	}
	e.add(a)
	return a
}

// clerk has one write in flight, and reads some of them back.
func clerk(end time.Time, who string) {
	c := clientOf(who)
	defer c.Close()
	for ; time.Now().Before(end); nap(time.Duration(2e9 * clerks / opt.rate)) {
		e := newEntry(who, false)
		if a := e.write(c, oneOf(40*time.Second, 40*time.Second, 40*time.Second, patience())); a.Outcome == "applied" && chance(30) {
			i, t0 := rand.IntN(len(a.Places)), now()
			ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
			if r, err := c.Get(ctx, e.Keys[i]); err == nil || errors.Is(err, client.ErrNotFound) {
				read := Read{e.Keys[i], t0, now(), Place{r.GetCounters()["sum"], int64(r.GetHistories()["h"])}, a.Places[i].Position, e.Tag}
				noting(func() { book.Reads = append(book.Reads, read) })
			}
			cancel()
		}
	}
}

// holder keeps using a token that will be revoked, on an open connection and then on new ones.
func holder(end time.Time, who string) {
	for time.Now().Before(end) {
		c := clientOf(who)
		for time.Now().Before(end) && newEntry(who, false).write(c, 2*time.Second).Outcome == "applied" {
			nap(40 * time.Millisecond)
		}
		c.Close()
		nap(400 * time.Millisecond)
	}
}

var helpers sync.Map

// again asks about a write through another client of the same name.
func (e *Entry) again(call string, patience time.Duration) (outcome string) {
	var saved *client.SavedWrite
	if noting(func() { saved = e.saved }); saved == nil || strings.HasPrefix(e.Who, "holder") {
		return ""
	}
	found, _ := helpers.Load(e.Who)
	c := found.(*client.Client)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var r client.Receipt
	var err error
	t0 := now()
	switch call {
	case "retry":
		r, err = c.Retry(ctx, *saved)
	case "cancel":
		r, err = c.Cancel(ctx, saved.ID)
	default:
		r, err = c.Outcome(ctx, saved.ID)
	}
	a := answerOf(call, t0, saved.ID, r.Results, r.With, err)
	e.add(a)
	return a.Outcome
}

// cancelOverHTTP does what docs/operators/access.md says for a write that was refused as out of scope.
func (e *Entry) cancelOverHTTP() {
	id := &api.WriteID{Client: e.saved.ID.Client, Seq: e.saved.ID.Seq, Key: e.Keys[0], Lineage: e.saved.ID.Lineage, FateSuffices: true}
	within(40*time.Second, func() bool {
		t0, answer := now(), new(api.Answer)
		request := must(http.NewRequest("POST", scheme()+anyNode().addr()+"/v1/cancel", bytes.NewReader(must(protojson.Marshal(id)))))
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(must(os.ReadFile(inDir(e.Who+".token"))))))
		r, err := web.RoundTrip(request)
		if err != nil {
			return false
		}
		defer r.Body.Close()
		text, _ := io.ReadAll(r.Body)
		if protojson.Unmarshal(text, answer) != nil || answer.Outcome == api.Outcome_UNKNOWN || answer.Outcome == api.Outcome_INVALID {
			return false
		}
		e.add(Answer{Call: "cancel", Outcome: strings.ToLower(strings.ReplaceAll(answer.Outcome.String(), "_", "")), Cause: answer.Cause.String(), T0: t0, T1: now(), Client: id.Client, Seq: id.Seq})
		if answer.Outcome == api.Outcome_EXPIRED { // Past the window, a cancel says only that.
			noting(func() { e.Answers[len(e.Answers)-1].Outcome = "too old" })
		}
		return true
	})
}

// echo retries and looks up recent writes all the time, and so also just after a disaster.
func echo(end time.Time) {
	for ; time.Now().Before(end); nap(20 * time.Millisecond) {
		var e *Entry
		noting(func() {
			if n := len(book.Entries); n > 0 {
				e = book.Entries[n-1-rand.IntN(min(n, oneOf(100, 1000, 5000, n)))]
			}
		})
		if e != nil {
			e.again(oneOf("retry", "retry", "outcome"), time.Second)
		}
	}
}

// State is what an export, or another way of reading, has shown.
type State struct {
	Name string
	// It must have each write that was acknowledged before From, and none that was sent after To.
	From, To int64
	// Partial is set if it has only some records. Since is set if it has only the changes from that time on.
	Partial bool
	Since   int64
	Records map[string]*Held
	// Queued has "KEY TAG" for each follow-up or part that a cut has yet to apply.
	Queued []string
}

// Held is one record.
type Held struct {
	Sum    int64
	Events []Event
}

// Event has Spoilt set if its text or its position is wrong.
type Event struct {
	Tag, Client string
	Seq         uint64
	Spoilt      bool `json:",omitempty"`
}

func (s *State) append(key, text, client string, seq, position uint64) {
	if s.Records[key] == nil {
		s.Records[key] = new(Held)
	}
	tag, _, _ := strings.Cut(text, " ")
	h := s.Records[key]
	h.Events = append(h.Events, Event{strings.Clone(tag), client, seq, text != textOf(tag) || s.Since == 0 && int(position) != len(h.Events)+1})
}

func (s *State) keep() {
	say("state %q: %d records, %d queued", s.Name, len(s.Records), len(s.Queued))
	noting(func() { book.States = append(book.States, s) })
}

// export runs the command. From and To are set only if it has read a cut.
func export(name string, copyTo io.Writer, args ...string) (*State, error) {
	s, complaint := &State{Name: name, Records: map[string]*Held{}}, new(strings.Builder)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, opt.waybill, append([]string{"export", "--events"}, args...)...)
	cmd.Stderr = complaint
	out := must(cmd.StdoutPipe())
	spawn(cmd)
	lines := bufio.NewScanner(io.TeeReader(out, copyTo))
	lines.Buffer(nil, 256<<20)
	number := func(text string) int64 { n, _ := strconv.ParseInt(text, 10, 64); return n }
	for lines.Scan() {
		var l struct {
			Key                 string
			Counters, Histories map[string]string
			Events              map[string]struct {
				Events []struct{ Position, Event, Client, Seq string }
			}
			Cut    struct{ Time string }
			Queued *struct {
				FollowUp struct {
					Key string
					Ops []struct{ Append struct{ Event string } }
				}
			}
		}
		if json.Unmarshal(lines.Bytes(), &l) != nil {
			continue // The last line of a failed export.
		}
		if t := number(l.Cut.Time); t != 0 {
			s.From, s.To = ours(t)-cutSlack, ours(t)+cutSlack
		} else if q := l.Queued; q != nil && len(q.FollowUp.Ops) > 1 {
			s.Queued = append(s.Queued, q.FollowUp.Key+" "+strings.Fields(q.FollowUp.Ops[1].Append.Event)[0])
		} else if l.Key != "" {
			if s.Records[l.Key] != nil || number(l.Histories["h"]) != int64(len(l.Events["h"].Events)) {
				trouble("export", "%s has %s twice, or without all its events", name, l.Key)
			}
			s.Records[l.Key] = &Held{Sum: number(l.Counters["sum"])}
			for _, e := range l.Events["h"].Events {
				s.append(l.Key, e.Event, e.Client, uint64(number(e.Seq)), uint64(number(e.Position)))
			}
		}
	}
	if err := cmd.Wait(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, complaint)
	}
	return s, nil
}

// exportLive reads a cluster that nobody writes to.
func exportLive(name string, from, to int64) {
	s, err := export(name, io.Discard, "--addr", adminAddrs())
	if err != nil {
		trouble("hang", "%s: %v", name, err)
		return
	}
	s.From, s.To = from, to
	s.keep()
}

func (s *State) take(page *api.ChangePage) {
	for _, c := range page.Changes {
		if c.Kind == api.Change_RECORD {
			s.Records[c.Key] = &Held{Sum: c.Record.GetCounters()["sum"]}
		}
		for i, op := range c.Ops {
			if a := op.GetAppend(); a != nil {
				s.append(c.Key, a.Event, c.Client, c.Seq, c.Results[i].GetPosition())
				if i > 0 {
					s.Records[c.Key].Sum = c.Results[0].GetTotal()
				}
			}
		}
	}
}

// consume follows the changes until stop, and then reads the rest. Once it has lost its place, it starts anew from the present.
func consume(stop context.Context, c *client.Client) {
	s, options := &State{Name: "changes", From: never, To: never, Records: map[string]*Held{}}, client.ChangeOptions{Follow: true}
	for ctx, whole := stop, true; ; nap(200 * time.Millisecond) {
		var failed error
		for page, err := range c.Changes(ctx, options) {
			if failed = err; err == nil {
				s.take(page)
				options.Cursor = page.Cursor
			}
		}
		switch {
		case errors.Is(failed, client.ErrLostPlace):
			noting(func() { book.LostPlace = append(book.LostPlace, now()) })
			whole, options.Cursor, options.From = false, "", api.ChangesRequest_NOW
		case !options.Follow && failed != nil:
			trouble("hang", "the changes of a calm cluster: %v", failed)
			return
		case !options.Follow:
			if whole {
				s.keep()
			}
			return
		case stop.Err() != nil:
			var cancel func()
			ctx, cancel = context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			options.Follow = false
		}
	}
}

// readOtherWays reads histories from the newest event back, and the changes from a time on.
func readOtherWays(c *client.Client, since int64) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	s := &State{Name: "newest first", From: never, To: never, Partial: true, Records: map[string]*Held{}}
	for i := range 60 {
		key := fmt.Sprint([]string{"p/", "b/", "d/"}[i%3], i/3)
		r, err := c.Get(ctx, key)
		var events []*api.Event
		for from := uint64(0); err == nil; {
			var page *api.HistoryPage
			if page, err = c.HistoryNewestFirst(ctx, key, "h", from, 1+rand.IntN(200)); err == nil {
				if events, from = append(events, page.Events...), page.Next; from == 0 {
					break
				}
			}
		}
		if errors.Is(err, client.ErrNotFound) {
			continue
		} else if err != nil {
			trouble("hang", "newest first: %v", err)
			return
		}
		s.Records[key] = &Held{Sum: r.Counters["sum"]}
		for j := range events {
			e := events[len(events)-1-j]
			s.append(key, e.Event, e.Client, e.Seq, e.Position)
		}
	}
	if s.keep(); since == 0 {
		return
	}
	s = &State{Name: "changes from a time", Since: since, Records: map[string]*Held{}}
	for page, err := range c.Changes(ctx, client.ChangeOptions{Since: time.UnixMicro(since), Prefix: "p/"}) {
		if err != nil {
			trouble("hang", "changes from a time: %v", err)
			return
		}
		s.take(page)
	}
	s.keep()
}

const clerks, devices, holders = 24, 7, 4

func runLedger() int {
	book.Shards = opt.shards
	if opt.preload > 0 {
		imports.begin("i/big/", opt.preload).wait()
		imports.forget()
		go evictPages()
	}
	if opt.follow {
		continuous.start()
	}
	began, end := now(), time.Now().Add(opt.duration)
	var wg, consuming sync.WaitGroup
	for i := range clerks {
		who := fmt.Sprint("clerk", i)
		keepToken(who, true)
		helpers.Store(who, clientOf(who))
		wg.Go(func() { clerk(end, who) })
	}
	for i := range devices {
		who := fmt.Sprint("device", i)
		keepToken(who, true)
		wg.Go(func() { newDevice(i).run(end) })
	}
	for i := 0; i < holders && opt.secure; i++ {
		who := fmt.Sprint("holder", i)
		keepToken(who, false)
		wg.Go(func() { holder(end, who) })
	}
	for range 4 {
		wg.Go(func() { echo(end) })
	}
	operator := clientOf("operator")
	stop, stopConsuming := context.WithCancel(context.Background())
	defer stopConsuming()
	if opt.preload == 0 {
		consuming.Go(func() { consume(stop, operator) })
	}
	runFaults(end)
	for _, n := range nodes {
		setClock(n.name(), 0)
	}
	each(nodes, (*node).start)
	close(faultsOver)
	wg.Wait()
	imports.finish()
	say("settling")
	inParallel(book.Entries, func(e *Entry) {
		near := len(e.Answers) > 0 && e.Answers[0].Outcome == "unknown"
		if near && e.Keys[0][0] == 'x' && !strings.HasPrefix(e.Who, "holder") {
			// Go's Cancel does not set fateSuffices, so the library cannot settle a write whose key its token does not cover.
			e.cancelOverHTTP()
		} else if near {
			within(40*time.Second, func() bool { return e.again("cancel", 10*time.Second) != "unknown" })
		}
		for _, l := range book.Losses {
			near = near || e.T0 > l.From-2*second && e.T0 < l.Died+second
		}
		if near || chance(10) {
			e.again(oneOf("retry", "outcome"), 10*time.Second)
		}
	})
	time.Sleep(4 * time.Second) // For the follow-ups.
	listRefused()
	if awaitHealth(90 * time.Second) {
		exportLive("the end", never, never)
		stopConsuming()
		consuming.Wait()
		since := began + opt.duration.Microseconds()/2
		if len(book.Losses) > 0 || timeIsOff.Load() || opt.preload > 0 {
			since = 0
		}
		readOtherWays(operator, since)
		for _, n := range nodes[:2] {
			n.kill()
			exportLive("without "+n.name(), never, never)
			revive([]*node{n})
		}
		if opt.follow {
			continuous.finish()
		}
		if opt.migrate > 0 {
			migrate()
		}
	}
	continuous.stop()
	killAll()
	book.Lock()
	for _, x := range rec.snapshot() {
		if x.Via == "trouble" {
			book.Troubles = append(book.Troubles, x.Who+": "+x.Note)
		} else if x.Via == "fault" {
			book.Counts["faults"]++
			book.Counts["fault "+x.Who]++
		}
	}
	status := judgeLedger(&book.Ledger).report()
	if opt.save != "" {
		saveLedger(opt.save, &book.Ledger)
	}
	if status != 0 && opt.logs != "" {
		keepLogs()
		saveLedger(opt.logs+"/ledger.gz", &book.Ledger)
	}
	return status
}
