package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

// take handles a request that has just arrived.
func (f *fakeCluster) take(c *fakeCall) {
	n, r := c.node, c.request
	if n.health == paused {
		return
	}
	if refusal := r.Check(); refusal != nil {
		f.t.Errorf("the library sent %v: %s", r, refusal.Reason)
	}
	if r.GetWrite() != nil {
		n.writes++
		if f.owners[api.ShardOf(r.Key(), fakeShards)] != n.id {
			n.forwards++
		}
	}
	if f.answer != nil {
		if response := f.answer(n, r); response != nil {
			f.reply(c, response)
			return
		}
	}
	switch {
	case r.GetPing() != nil:
		n.pings++
		pong := &api.Pong{}
		for _, other := range f.waiting {
			if other.out == c.out {
				pong.Open = append(pong.Open, other.request.Tag)
			}
		}
		f.reply(c, &api.Response{Response: &api.Response_Pong{Pong: pong}})
	case r.GetMap() != nil:
		n.maps++
		f.reply(c, &api.Response{Response: &api.Response_Map{Map: f.shardMap(r.GetMap().Owners)}})
	case f.serve(c):
		for before := -1; before != len(f.waiting); {
			before = len(f.waiting)
			f.waiting = slices.DeleteFunc(f.waiting, f.serve)
		}
	default:
		f.waiting = append(f.waiting, c)
		f.later(fakeHold, func() {})
		f.later(fakeDetour, func() {})
		f.later(fakePark, func() {})
		if f.lateBy != nil {
			f.later(f.lateBy(r), func() {})
		}
	}
}

func (f *fakeCluster) reply(c *fakeCall, response *api.Response) {
	response.Tag, response.Now = c.request.Tag, f.now()
	if response.GetAnswer().GetCause() == api.Cause_NOT_SERVING {
		response.Now = 0
	}
	response.GatherMicros = uint32(f.gather.Microseconds())
	at := time.Now()
	if key := c.request.Key(); key != "" {
		if f.lap != 0 {
			turn := f.lap - time.Duration(at.UnixNano())%f.lap
			at, response.TurnMicros, response.LapMicros = at.Add(turn), uint32(turn.Microseconds()), uint32(f.lap.Microseconds())
		}
		f.servedAt = at.Add(max(f.servedAt.Sub(at), 0) + f.service)
		at = f.servedAt.Add(fakeCommit)
		if shard := api.ShardOf(key, fakeShards); response.Hint == nil && f.owners[shard] != c.node.id {
			response.Hint = &api.Hint{Shard: shard, Node: uint32(f.owners[shard]), Term: f.terms[shard]}
		}
	}
	select {
	case c.out <- fakeReply{at, response}:
	default:
	}
}

func (f *fakeCluster) shardMap(owners bool) *api.ShardMap {
	m := &api.ShardMap{Shards: fakeShards, WindowMicros: uint64(fakeWindow.Microseconds())}
	for _, n := range f.nodes {
		m.Nodes = append(m.Nodes, &api.NodeAddress{Id: uint32(n.id), Address: n.addr, Zone: fmt.Sprint("zone-", n.id%3)})
	}
	for shard := 0; owners && shard < fakeShards; shard++ {
		m.Owners, m.Terms = append(m.Owners, uint32(f.owners[shard])), append(m.Terms, f.terms[shard])
	}
	return m
}

// serve answers c, or reports false if it has to wait.
func (f *fakeCluster) serve(c *fakeCall) bool {
	r, waited := c.request, time.Since(c.arrived)
	var response *api.Response
	switch owner := f.nodes[f.owners[api.ShardOf(r.Key(), fakeShards)]]; {
	case c.node.health == killed || c.node.health == paused:
		return true
	case c.node.health == isolated || c.node.cutFrom == owner:
		if waited < fakeDetour {
			return false
		}
		response = refusal(api.Cause_NO_OWNER)
	case c.node.health == ownerless || owner.health != healthy:
		if waited < fakePark {
			return false
		}
		response = refusal(api.Cause_NO_OWNER)
	case f.lateBy != nil && waited < f.lateBy(r):
		return false
	case r.GetRecord() != nil || r.GetHistory() != nil:
		response = f.read(r)
	default:
		answer := f.decide(r)
		if answer.Cause == api.Cause_WAITING && waited < fakeHold {
			return false
		}
		response = answer.Response()
	}
	f.reply(c, response)
	return true
}

func refusal(cause api.Cause) *api.Response { return api.Refusal(cause, "by the fake").Response() }

func (f *fakeCluster) read(r *api.Request) *api.Response {
	events := f.events[r.Key()]
	if events == nil {
		return &api.Response{Response: &api.Response_NotFound{NotFound: &api.Empty{}}}
	}
	if r.GetRecord() != nil {
		record := &api.Record{Histories: map[string]uint64{"log": uint64(len(events))}}
		return &api.Response{Response: &api.Response_Record{Record: record}}
	}
	page := &api.HistoryPage{}
	for i, event := range events {
		page.Events = append(page.Events, &api.Event{Position: uint64(i + 1), Event: event})
	}
	if r.GetHistory().IsWhole() {
		whole := &api.KeyedRecord{Key: r.Key(), Found: true, Events: map[string]*api.HistoryPage{"log": page}}
		return &api.Response{Response: &api.Response_WithEvents{WithEvents: whole}}
	}
	return &api.Response{Response: &api.Response_History{History: page}}
}

// decide is the owner's table. Appends apply, and any other operation fails its condition.
func (f *fakeCluster) decide(r *api.Request) *api.Answer {
	write, lookUp := r.GetWrite(), r.GetOutcome()
	id := ID{Client: write.GetClient(), Seq: write.GetSeq(), Key: r.Key()}
	for _, other := range []*api.WriteID{r.GetCancel(), lookUp} {
		if other != nil {
			id.Client, id.Seq = other.Client, other.Seq
		}
	}
	lane := fakeLane{id.Client, api.ShardOf(id.Key, fakeShards)}
	grace := uint64((fakeWindow / 15).Microseconds())
	horizon := f.now() - uint64(fakeWindow.Microseconds()) - grace
	switch {
	case id.Seq < horizon && lookUp == nil:
		return &api.Answer{Outcome: api.Outcome_EXPIRED}
	case f.records[id] != nil:
		return f.records[id]
	case id.Seq < horizon:
		return api.Refusal(api.Cause_NEVER_ARRIVED, "")
	case f.latest[lane] > id.Seq:
		return api.Refusal(api.Cause_SUPERSEDED, "")
	case lookUp != nil:
		return api.Refusal(api.Cause_STILL_OPEN, "")
	case id.Seq > f.now()+grace:
		return api.Refusal(api.Cause_CLOCK_AHEAD, "")
	case write.GetAfter() >= horizon && f.latest[lane] < write.GetAfter():
		return api.Refusal(api.Cause_WAITING, "")
	}
	answer := api.Refusal(api.Cause_CANCELLED, "")
	if write != nil && write.Ops[0].GetAppend() == nil {
		answer = api.Refusal(api.Cause_CONDITION_FAILED, "")
	} else if write != nil {
		f.events[id.Key] = append(f.events[id.Key], write.Ops[0].GetAppend().Event)
		for _, part := range write.With {
			f.events[part.Key] = append(f.events[part.Key], part.Ops[0].GetAppend().GetEvent())
		}
		position := &api.Result_Position{Position: uint64(len(f.events[id.Key]))}
		answer = &api.Answer{Outcome: api.Outcome_APPLIED, Results: []*api.Result{{Result: position}}}
	}
	f.records[id], f.latest[lane] = answer, id.Seq
	return answer
}
