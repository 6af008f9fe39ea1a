//go:build linux

package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// A solo client has its keys to itself, and one write in flight. So the model alone says what each answer must be,
// and its writes can have any shape: no counter need come first. Its keys begin with "s/", and only checkSolos looks at them.

func isSolo(key string) bool { return strings.HasPrefix(key, "s/") }

var soloKeys struct {
	sync.Mutex
	byClient map[string][]string
}

// soloAsk repeats a request until it has a final answer, and records only that.
func soloAsk(who string, req *api.Request, giveUp time.Time) *api.Response {
	for x := (&X{T0: now(), Via: "solo", Who: who, Req: shortRequest(req)}); time.Now().Before(giveUp); nap(100 * time.Millisecond) {
		n := anyNode()
		r := send(oneOf("http", "grpc", "stream", "stream"), n, req, patience())
		if w := req.GetWrite(); w != nil && r.GetAnswer().GetOutcome() == api.Outcome_EXPIRED {
			req, x.Note = outcomeOf(w), "looked up"
		} else if isFinal(r) && (req.GetWrite() == nil || chance(85)) {
			x.T1, x.Node, x.Resp = now(), n.id, shortResponse(r)
			rec.add(x)
			return r
		}
	}
	return nil
}

func soloOps(width, most int) (ops []*api.Op) {
	name := func() string {
		n := rand.IntN(width)
		return []string{"a", "a\x01", "é€", "sum", strings.Repeat("f", 60)}[n%5] + strings.TrimPrefix(fmt.Sprint(n/5), "0")
	}
	text := func(most int) string {
		return oneOf("", "a", "b", "\x00", noise[:rand.IntN(most+1)], noise[rand.IntN(9):][:rand.IntN(min(most, 40)+1)], noise[:most])
	}
	number := func() int64 {
		return oneOf(0, 1, -1, rand.Int64N(200)-100, rand.Int64()>>rand.IntN(63), -rand.Int64()>>rand.IntN(63), oneOf[int64](5, 7, math.MaxInt64, math.MinInt64))
	}
	for range 1 + rand.IntN(min(most, oneOf(1, 1, 2, 3, 6, 20, 64))) {
		field := name()
		kind := (len(field) + int(field[len(field)-1])) % 3
		if chance(1) {
			kind = rand.IntN(3)
		}
		switch p := rand.IntN(100); {
		case p < 3:
			ops = append(ops, oneOf(client.KeepForever(), client.ExpireAfter(time.Duration(24+rand.IntN(1000))*time.Hour)))
		case p < 3+max(4, 40-width):
			ops = append(ops, client.Delete(field))
		case kind == 0 && chance(90):
			ops = append(ops, client.Add(field, number()/oneOf[int64](1, 1<<20, 1<<20)))
		case kind == 0:
			ops = append(ops, client.AddWithin(field, number(), oneOf[int64](math.MinInt64, -100, 0), oneOf[int64](math.MaxInt64, 100, 0)))
		case kind == 1 && chance(90):
			ops = append(ops, client.Set(field, text(128)))
		case kind == 1:
			ops = append(ops, safeMove(field, oneOf("", "", "a"), text(128)))
		case chance(15):
			ops = append(ops, client.Trim(field, oneOf(0, 1, 2, rand.Uint64N(8), rand.Uint64N(60), math.MaxUint64)))
		default:
			ops = append(ops, client.Append(field, text(oneOf(8, 30, 30, 300, 300, 3000))))
		}
	}
	if chance(0.5) {
		ops[0] = client.Append("a1", noise[:oneOf(65535, 65536, 32768, 16384, 4096)])
	}
	return ops
}

func solo(end time.Time) {
	who, seq, lineage := newName("solo"), uint64(0), someLineage()
	base, giveUp := "s/"+who+"/", end.Add(100*time.Second)
	widths := map[string]int{}
	var keys []string
	for i, key := range []string{"", "\x00", "\x00\x00", "a", "a\x01", "a/", "é", "\U0010ffff", noise[:512-len(base)], noise[:511-len(base)], noise[:127], noise[:128]} {
		keys, widths[base+key] = append(keys, base+key), []int{1, 2, 3, 6, 12, 40, 150, 200}[(i+len(who))%8]
	}
	soloKeys.Lock()
	if soloKeys.byClient == nil {
		soloKeys.byClient = map[string][]string{}
	}
	soloKeys.byClient[who] = keys
	soloKeys.Unlock()
	for ; time.Now().Before(end); nap(30 * time.Millisecond) {
		// A few keys are busy, and the others lie for long enough to be read from the disk.
		key := keys[(int(float64(len(keys))*math.Pow(rand.Float64(), 4))+int(time.Since(epoch)/(20*time.Second)))%len(keys)]
		seq = max(seq+1, uint64(now()))
		w := &api.WriteRequest{Client: who, Seq: seq, Lineage: lineage, Key: key, Ops: soloOps(widths[key], 64)}
		for room := 64 - len(w.Ops); room > 0 && inFormat9.Load() && chance(15); {
			other := oneOf(keys...)
			ops := slices.DeleteFunc(soloOps(widths[other], room), func(op *api.Op) bool { return op.GetExpire() != nil })
			if len(ops) > 0 && eventBytes(ops) <= 64<<10 && len(w.With) < 2 && !slices.Contains(keysOf(w), other) {
				w.With, room = append(w.With, client.With(other, ops...)), room-len(ops)
			}
		}
		if r := soloAsk(who, writeOf(w), giveUp); r == nil || r.GetAnswer().GetOutcome() == api.Outcome_EXPIRED {
			rec.add(&X{T0: now(), T1: now(), Via: "solo", Who: who, Note: "gave up"})
			return
		}
		if chance(15) {
			soloRead(who, oneOf(keys...), 0, 2, giveUp)
		}
	}
}

// soloRead reads a record, and so many of its histories.
func soloRead(who, key string, stale uint32, histories int, giveUp time.Time) {
	req := recordOf(key)
	req.GetRecord().MaxStaleMillis = stale
	for field := range soloAsk(who, req, giveUp).GetRecord().GetHistories() {
		if histories--; histories < 0 {
			return
		}
		h := &api.HistoryRequest{Key: key, Field: field, Limit: 1000, MaxStaleMillis: stale}
		if inFormat9.Load() && chance(30) {
			h.Order = api.HistoryRequest_NEWEST
		}
		soloAsk(who, historyOf(h), giveUp)
	}
}

// readSolos reads all their records, from owners and from other replicas. The cluster has been calm for some seconds.
func readSolos() {
	for who, keys := range soloKeys.byClient {
		inParallel(keys, func(key string) {
			for _, stale := range []uint32{0, 2000, 2000, 2000} {
				soloRead(who, key, stale, 128, time.Now().Add(20*time.Second))
			}
		})
	}
}

// checkSolos replays each solo client, and compares every answer, read, change and the last export with the model.
func (c *checker) checkSolos() {
	states, due, lost := map[string]*state{}, map[string][]*api.Change{}, map[string]bool{}
	stateOf := func(key string) *state {
		if states[key] == nil {
			return absent
		}
		return states[key]
	}
	clientOf := func(key string) string { return strings.Split(key, "/")[1] }
	shows := func(s *state, r *api.Record) bool {
		plain := r.CloneVT()
		plain.ExpiresAt = 0
		return r.ExpiresAt >= s.expiresAt && (r.ExpiresAt == 0) == (s.expiresAt == 0) && c.shows("", &state{fields: s.fields}, plain, 0, 0)
	}
	for _, x := range c.xs {
		if x.Via != "solo" || lost[x.Who] {
			continue
		}
		w, a := x.Req.GetWrite(), x.Resp.GetAnswer()
		wrong := func(what string, s *state) {
			c.breach("SO model", what, x.Req, x.Resp, s)
			lost[x.Who] = true
		}
		switch c.counts["solo requests"]++; {
		case x.Req == nil:
			lost[x.Who] = true
			c.counts["solo clients that gave up"]++
		case x.Req.GetHistory() != nil:
			if s := stateOf(x.Req.Key()); !s.answers(x.Req.GetHistory(), x.Resp, nil) {
				wrong("a page is not the model's", s)
			}
		case w == nil:
			if s, r := stateOf(x.Req.Key()), x.Resp.GetRecord(); r == nil && (x.Resp.GetNotFound() == nil || len(s.fields) > 0) || r != nil && (len(s.fields) == 0 || !shows(s, r)) {
				wrong("a record is not the model's", s)
			}
		case a.GetCause() == api.Cause_NEVER_ARRIVED, a.GetOutcome() == api.Outcome_EXPIRED:
		case a.GetCause() == api.Cause_CONDITION_FAILED:
			failed := &write{body: w, truth: x}
			if a.FailedPart != nil {
				failed.body = &api.WriteRequest{Key: w.With[*a.FailedPart].Key, Ops: w.With[*a.FailedPart].Ops}
			}
			// An `expire` fails only once the write's last operation has left no field.
			ops, s := failed.body.Ops, stateOf(failed.body.Key)
			if after, _ := s.apply(ops, id{}, nil, false); after == nil && ops[a.GetFailedOp()].GetExpire() != nil {
				continue
			}
			failed.body = &api.WriteRequest{Ops: slices.Clone(ops)}
			for i, op := range ops {
				if op.GetExpire() != nil {
					failed.body.Ops[i] = client.Delete("no such field")
				}
			}
			if a.FailedOp == nil {
				failed.body.Ops = ops
			}
			if !s.refuses(failed) {
				wrong("a refusal is not the model's", s)
			}
		case a.GetOutcome() != api.Outcome_APPLIED || len(a.With) != len(w.With):
			wrong("a sound write was refused", absent)
		default:
			for i, key := range keysOf(w) {
				ops, real := w.Ops, a.Results
				if i > 0 {
					ops, real = w.With[i-1].Ops, a.With[i-1].Results
				}
				after, results := stateOf(key).apply(ops, id{w.Client, w.Seq}, real, true)
				if after == nil || !sameResults(results, real) && (i == 0 || x.Note == "") {
					wrong("the results are not the model's", stateOf(key))
					break
				}
				states[key], due[key] = after, append(due[key], &api.Change{Client: w.Client, Seq: w.Seq, Ops: ops, Results: results})
			}
		}
	}
	for _, x := range c.xs {
		if x.Via == "solo changes" {
			for _, got := range x.Changes.Changes {
				if lost[clientOf(got.Key)] {
					continue
				}
				c.counts["solo changes"]++
				want := due[got.Key]
				if len(want) == 0 || got.Kind != api.Change_WRITE || want[0].Seq != got.Seq || want[0].Client != got.Client || !sameEffects(want[0].Ops, got.Ops) || !sameResults(want[0].Results, got.Results) {
					c.breach("SO change", "a change is not the next write of its key", got, want[:min(1, len(want))])
					lost[clientOf(got.Key)] = true
					continue
				}
				due[got.Key] = want[1:]
			}
		} else if x.Via == "solo export" {
			exported := map[string]bool{}
			for _, r := range x.Page.Records {
				s := stateOf(r.Key)
				if exported[r.Key] = true; lost[clientOf(r.Key)] {
					continue
				} else if !shows(s, asRead(r).GetRecord()) {
					c.breach("SO export", "an exported record is not the model's", r, s)
					continue
				}
				for name := range r.Histories {
					if f := s.history(name); !slices.EqualFunc(r.Events[name].GetEvents(), f.log.events[f.trimmed:f.number], sameEvent) {
						c.breach("SO export", "the exported events of "+name+" are not the model's", r, s)
					}
				}
			}
			for key, s := range states {
				if len(s.fields) > 0 && !exported[key] && !lost[clientOf(key)] {
					c.breach("SO export", "an export lacks "+key, s)
				}
			}
		}
	}
	for key, want := range due {
		if len(want) > 0 && !lost[clientOf(key)] && c.calm != never {
			c.breach("SO change", "a write never came as a change of "+key, want[0])
		}
	}
}

// sameEffects is sameOps, except that a bound which no total can pass counts as none.
func sameEffects(a, b []*api.Op) bool {
	return slices.EqualFunc(a, b, func(a, b *api.Op) bool {
		if x, y := a.GetAdd(), b.GetAdd(); x != nil && y != nil {
			bound := func(p *int64, otherwise int64) int64 {
				if p == nil {
					return otherwise
				}
				return *p
			}
			return x.Field == y.Field && x.Amount == y.Amount && bound(x.Min, math.MinInt64) == bound(y.Min, math.MinInt64) && bound(x.Max, math.MaxInt64) == bound(y.Max, math.MaxInt64)
		}
		return sameOps([]*api.Op{a}, []*api.Op{b})
	})
}

// withoutSolos takes their records out of a page.
func withoutSolos(page *api.RecordPage) (solos []*api.KeyedRecord) {
	page.Records = slices.DeleteFunc(page.Records, func(r *api.KeyedRecord) bool {
		if isSolo(r.Key) {
			solos = append(solos, r)
		}
		return isSolo(r.Key)
	})
	return solos
}
