//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
)

// partResults gives an answer's results for each part, with the states that a look-up or a cancel leaves empty.
func (w *write) partResults(x *X) (all [][]*api.Result) {
	for i, part := range x.Resp.GetAnswer().GetWith() {
		results := slices.Clone(part.Results)
		if with := w.body.GetWith(); i < len(with) && len(results) == len(with[i].Ops) && (x.Req.GetWrite() == nil || x.Who == "rescuer" && x.N > 0) {
			for j, op := range with[i].Ops {
				if (op.GetSet() != nil || op.GetMove() != nil) && results[j].GetState() == "" {
					results[j] = &api.Result{Result: &api.Result_State{State: op.GetSet().GetTo() + op.GetMove().GetTo()}}
				}
			}
		}
		all = append(all, results)
	}
	return all
}

func (w *write) sameParts(x *X) bool {
	return slices.EqualFunc(w.partResults(x), w.partResults(w.truth), sameResults)
}

func sameFailure(a, b *api.Answer) bool {
	which := func(a *api.Answer) *api.Answer {
		return &api.Answer{FailedPart: a.FailedPart, FailedOp: a.FailedOp, Current: a.Current}
	}
	return proto.Equal(which(a), which(b))
}

// splitParts makes each part a write of its own to its key, which all the checks of one record then judge.
// It runs before a client's order narrows the times, as that order holds only in the shard of the write's own key.
func (c *checker) splitParts(w *write) {
	with, a := w.body.GetWith(), w.answer()
	if len(with) == 0 {
		return
	}
	if w.applied() && len(a.With) != len(with) || w.failed() && int(a.GetFailedPart()) >= len(with) {
		c.breach("AT results", "the answer does not fit the write's parts", w.truth)
		return
	}
	if a != nil {
		c.counts["with parts "+strings.TrimSuffix(fmt.Sprint(a.Outcome, " ", a.Cause), " CAUSE_UNSPECIFIED")]++
	}
	for _, x := range w.xs {
		if b := x.Resp.GetAnswer(); b.GetCause() == api.Cause_CONDITION_FAILED && x.Req.GetWrite() != nil && w.failed() {
			if key := keysOf(w.body)[map[bool]uint32{true: a.GetFailedPart() + 1}[a.FailedPart != nil]]; b.FailedKey != key {
				c.breach("AT results", "failedKey is not "+key, x)
			}
		}
	}
	for i, part := range with {
		c.firstSent[part.Key] = min(cmp.Or(c.firstSent[part.Key], never), w.sent)
		p := &write{id: w.id, key: part.Key, body: &api.WriteRequest{Key: part.Key, Ops: part.Ops}, whole: w, sent: w.sent, acked: never}
		if w.truth != nil {
			truth := *w.truth
			switch {
			case w.applied():
				truth.Resp = answered(&api.Answer{Outcome: a.Outcome, Results: w.partResults(w.truth)[i]})
			case w.failed() && a.FailedPart != nil && int(*a.FailedPart) == i:
				truth.Resp = answered(&api.Answer{Outcome: a.Outcome, Cause: a.Cause, FailedOp: a.FailedOp, Current: a.Current})
			default:
				truth.Resp = answered(&api.Answer{Outcome: a.Outcome})
			}
			truth.Note, p.truth, p.acked = "the part for "+part.Key, &truth, w.truth.T1
		}
		w.parts = append(w.parts, p)
	}
}

// part gives what a write does to this key.
func (w *write) part(key string) *write {
	for _, p := range w.parts {
		if p.key == key {
			return p
		}
	}
	return w
}

func (w *write) transaction() *write { return cmp.Or(w.whole, w) }

// lane names the writes among which a client's order is promised. Only a library that never gives up keeps it across shards.
func (c *checker) lane(w *write) string {
	if w.source != nil {
		return fmt.Sprint("then ", w.client, " ", w.source.key)
	}
	if strings.HasPrefix(w.client, "steady") {
		return w.client
	}
	return fmt.Sprint(w.client, " ", c.shard(w.transaction().key))
}

// refuses reports whether a write could fail in this state as its answer says.
func (s *state) refuses(w *write) bool {
	ops, a := w.body.Ops, w.answer()
	if a.FailedOp == nil {
		after, _ := s.apply(ops, w.id, nil, false)
		return after == nil
	}
	at := int(*a.FailedOp)
	if at >= len(ops) {
		return false
	}
	before, _ := s.apply(ops[:at], w.id, nil, false)
	if after, _ := s.apply(ops[:at+1], w.id, nil, false); before == nil || after != nil {
		return false
	}
	op := ops[at]
	if op.GetExpire() != nil {
		return a.Current == nil
	}
	f := s.fields[op.GetAdd().GetField()+op.GetAppend().GetField()+op.GetMove().GetField()+op.GetSet().GetField()+op.GetTrim().GetField()]
	switch current := a.Current.GetResult().(type) {
	case *api.Result_Total:
		return (f.kind == 'c' || f.kind == 0) && current.Total == f.number
	case *api.Result_Position:
		return (f.kind == 'h' || f.kind == 0) && int64(current.Position) == f.number
	case *api.Result_State:
		return (f.kind == 's' || f.kind == 0) && current.State == f.text
	}
	return false
}

// precedence is a graph of what must come before what. Its nodes are writes with all their parts, strong reads and moments.
type precedence struct {
	index map[any]int
	nodes []any
	next  [][]int
}

func (g *precedence) node(v any) int {
	i, known := g.index[v]
	if !known {
		i = len(g.nodes)
		g.index[v], g.nodes, g.next = i, append(g.nodes, v), append(g.next, nil)
	}
	return i
}

func (g *precedence) add(before, after any) {
	if a, b := g.node(before), g.node(after); a != b {
		g.next[a] = append(g.next[a], b)
	}
}

// cycle gives the nodes of one cycle, or nil.
func (g *precedence) cycle() []any {
	const open, done = 1, 2
	colour, path := make([]byte, len(g.nodes)), []int(nil)
	var visit func(int) []any
	visit = func(i int) (found []any) {
		if colour[i] == open {
			for _, j := range path[slices.Index(path, i):] {
				found = append(found, g.nodes[j])
			}
		}
		if colour[i] != 0 {
			return found
		}
		colour[i], path = open, append(path, i)
		for _, j := range g.next[i] {
			if found = visit(j); found != nil {
				return found
			}
		}
		colour[i], path = done, path[:len(path)-1]
		return nil
	}
	for i := range g.nodes {
		if found := visit(i); found != nil {
			return found
		}
	}
	return nil
}

// checkSerial: the record is strictly serializable if one order of all writes and strong reads fits each record's order, what each read saw, and real time.
// The totals give each record's order exactly, so such an order exists unless the graph has a cycle.
// The order between two lives of a record is left to checkLives, and so are the refusals and pages that fit several states.
func (c *checker) checkSerial(reads map[string][]*X) {
	g := &precedence{index: map[any]int{}}
	saw := func(reader any, key string, sum int64) {
		p := c.places[total{key, sum}]
		if lives := c.lives[key]; sum == 0 && key[0] == 'k' && len(lives) == 1 {
			g.add(reader, lives[0].states[0].by.transaction())
		} else if p.life != nil {
			g.add(p.state().by.transaction(), reader)
			// A follow-up applies some time after its write, so a read without it may still come after that write.
			if p.index+1 < len(p.life.states) && key[0] != 'f' {
				g.add(reader, p.life.states[p.index+1].by.transaction())
			}
		}
	}
	for key, lives := range c.lives {
		for _, l := range lives {
			for i := 1; i < len(l.states) && key[0] != 'f'; i++ {
				g.add(l.states[i-1].by.transaction(), l.states[i].by.transaction())
			}
		}
	}
	c.orderMixed(g)
	lanes := map[string][]*write{}
	for _, w := range c.writes {
		if !w.applied() && !w.failed() || w.body == nil {
			continue
		}
		g.node(w)
		for _, p := range append([]*write{w}, w.parts...) {
			a := p.answer()
			if p.applied() && onlyReads(p.body.Ops) && len(a.Results) == 1 {
				if c.counts["parts that only read"]++; c.checked[p.key] && c.places[total{p.key, a.Results[0].GetTotal()}].life == nil {
					c.breach("AT content", "a part read a total that no applied write left", p.truth)
				}
				saw(w, p.key, a.Results[0].GetTotal())
			} else if p.failed() && a.FailedPart == nil && a.FailedOp != nil && *a.FailedOp == 0 {
				c.counts["refusals that name a state"]++
				saw(w, p.key, a.Current.GetTotal())
			}
			if p == w || strings.HasPrefix(w.client, "steady") {
				lane := fmt.Sprint(w.client, " ", c.shard(p.key))
				lanes[lane] = append(lanes[lane], w)
			}
		}
	}
	for _, ws := range lanes {
		slices.SortFunc(ws, func(a, b *write) int { return cmp.Compare(a.seq, b.seq) })
		for i := 1; i < len(ws); i++ {
			g.add(ws[i-1], ws[i])
		}
	}
	for key, xs := range reads {
		for _, x := range xs {
			if events := x.Resp.GetHistory().GetEvents(); x.weak {
			} else if len(events) > 0 {
				newest := slices.MaxFunc(events, func(a, b *api.Event) int { return cmp.Compare(a.Position, b.Position) })
				if w := c.writes[id{newest.Client, newest.Seq}]; w != nil && w.applied() {
					g.add(w, x)
				}
			} else if x.Req.GetRecord() != nil {
				saw(x, key, x.Resp.GetRecord().GetCounters()["sum"])
			}
		}
	}
	span := func(v any) (from, to int64) {
		if w, ok := v.(*write); ok {
			return w.sent, w.truth.T1
		}
		return v.(*X).T0, v.(*X).T1
	}
	var ends []int64
	calls := slices.DeleteFunc(slices.Clone(g.nodes), func(v any) bool { w, ok := v.(*write); return ok && w.truth == nil })
	for _, v := range calls {
		_, to := span(v)
		ends = append(ends, to)
	}
	slices.Sort(ends)
	for i := 1; i < len(ends); i++ {
		g.add(ends[i-1], ends[i])
	}
	for _, v := range calls {
		from, to := span(v)
		g.add(v, to)
		if i := sort.Search(len(ends), func(i int) bool { return ends[i] >= from }); i > 0 {
			g.add(ends[i-1], v)
		}
	}
	c.counts["calls in one serial order"] = len(calls)
	var evidence []any
	for _, v := range g.cycle() {
		if w, ok := v.(*write); ok {
			evidence = append(evidence, fmt.Sprint(keysOf(w.body), " sent ", w.sent, " ", w.truth))
		} else if x, ok := v.(*X); ok {
			evidence = append(evidence, x)
		}
	}
	if evidence != nil {
		c.breach("AT serial", fmt.Sprintf("no serial order: each of these %d calls must come before the next", len(evidence)), evidence[:min(len(evidence), 12)]...)
	}
}
