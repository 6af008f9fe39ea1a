//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/api"
)

// doctorLedger spoils a clean ledger in one way at a time, and fails unless the checker names the promise.
// A way that this ledger gives no occasion for is skipped.
func doctorLedger(path string) (status int) {
	// Most ledgers with a disaster show the bug undone-write-passes-a-later-one.
	broken := judgeLedger(loadLedger(path)).broken
	if delete(broken, "L undone"); len(broken) > 0 {
		cannot("the ledger is not clean")
	}
	var l *Ledger
	state := func(prefix string) *State {
		return l.States[slices.IndexFunc(l.States, func(s *State) bool { return strings.HasPrefix(s.Name, prefix) })]
	}
	// entry gives the first such write, and so one from before any disaster.
	entry := func(ok func(*Entry) bool) *Entry {
		return l.Entries[slices.IndexFunc(l.Entries, func(e *Entry) bool { return len(e.Answers) > 0 && ok(e) })]
	}
	applied := func(e *Entry) bool { return e.Answers[0].Outcome == "applied" }
	plain := func(e *Entry) bool { return applied(e) && !e.Boxed && len(e.Keys)+len(e.Then) == 1 }
	acrossARecovery := func(e *Entry, ofItsShard bool) bool {
		var across, own bool
		for _, loss := range l.Losses {
			if loss.Shard >= 0 && e.T0 < loss.Done+2*second && e.Answers[0].T1 > loss.Died {
				across, own = true, own || loss.covers(api.ShardOf(e.Keys[0], l.Shards))
			}
		}
		return e.Boxed && !e.Answers[0].Copied && across && own == ofItsShard
	}
	put := func(s *State, key string, e *Entry) {
		if s.Records[key] == nil {
			s.Records[key] = new(Held)
		}
		h := s.Records[key]
		h.Sum, h.Events = h.Sum+amountOf(e.Tag), append(h.Events, Event{Tag: e.Tag, Client: e.Answers[0].Client, Seq: e.Answers[0].Seq})
	}
	remove := func(s *State, key string, e *Entry) {
		h := s.Records[key]
		i := slices.IndexFunc(h.Events, func(event Event) bool { return event.Tag == e.Tag })
		h.Sum, h.Events = h.Sum-amountOf(e.Tag), slices.Delete(h.Events, i, i+1)
	}
	in := func(name string, change func(*State, string, *Entry), key func(*Entry) string, ok func(*Entry) bool) func() {
		return func() { e := entry(ok); change(state(name), key(e), e) }
	}
	own := func(e *Entry) string { return e.Keys[0] }
	imported := func() string {
		keys := slices.Sorted(maps.Keys(state("the end").Records))
		return keys[slices.IndexFunc(keys, func(key string) bool { return key[0] == 'i' && importedLength(key) > 1 })]
	}
	for _, way := range []struct {
		what, promise string
		spoil         func()
	}{
		{"a write applies twice", "L twice", in("the end", put, own, plain)},
		{"an outbox's write applies twice", "L twice", in("the end", put, own, func(e *Entry) bool { return e.Boxed && applied(e) })},
		{"a write is lost", "L lost", in("the end", remove, own, plain)},
		{"an outbox's write is lost", "L lost", in("the end", remove, own, func(e *Entry) bool { return e.Boxed && applied(e) })},
		{"a part is lost", "L torn", in("the end", remove, func(e *Entry) string { return e.Keys[1] }, func(e *Entry) bool { return applied(e) && len(e.Keys) > 1 })},
		{"a follow-up is lost", "L torn", in("the end", remove, func(e *Entry) string { return e.Then[0] }, func(e *Entry) bool { return applied(e) && len(e.Then) > 0 })},
		{"a refused write applies", "L refused", in("the end", put, own, func(e *Entry) bool { return e.Answers[0].Outcome == "notapplied" })},
		{"a write outside its token applies", "L scope", in("the end", put, own, func(e *Entry) bool { return e.Keys[0][0] == 'x' && !e.Fails })},
		{"a write under a revoked token applies", "L revoked", in("the end", put, own, func(e *Entry) bool { return l.Revoked[e.Who] != 0 && e.T0 > l.Revoked[e.Who] && !e.Fails })},
		{"a backup lacks a write", "L lost", in("the backup", remove, own, plain)},
		{"a backup has a later write", "L cut", in("the backup", put, own, func(e *Entry) bool { return plain(e) && e.T0 > state("the backup").To })},
		{"a restored cluster lacks a write", "L lost", in("restored", remove, own, plain)},
		{"a migrated cluster lacks a write", "L lost", in("migrated", remove, own, plain)},
		{"a consumer misses a change", "L lost", in("changes", remove, own, plain)},
		{"changes from a time have an earlier one", "L since", in("changes from", put, own, plain)},
		{"a history read backwards lacks an event", "L same", func() { h := state("newest").Records["p/0"]; h.Events = h.Events[1:] }},
		{"a cut drops what it has queued", "L torn", func() {
			l.States[slices.IndexFunc(l.States, func(s *State) bool { return len(s.Queued) > 0 })].Queued = nil
		}},
		{"a recovery names a later time than it lost", "L lost", func() {
			_ = l.Losses[0]
			for _, loss := range l.Losses {
				loss.From = loss.Died + second
			}
		}},
		{"a recovery lists nothing that it tore", "L torn", func() { _ = l.Listed[0]; l.Listed = nil }},
		{"a consumer is not told of a loss", "L rewound", func() { _ = l.LostPlace[0]; l.LostPlace = nil }},
		{"a total is off", "L sum", func() { state("the end").Records["p/0"].Sum++ }},
		{"an event is damaged", "L content", func() { state("the end").Records["p/0"].Events[0].Spoilt = true }},
		{"a history is reversed", "L order", func() { slices.Reverse(state("the end").Records["p/0"].Events) }},
		{"a retry gets other results", "L results", func() {
			entry(func(e *Entry) bool { return plain(e) && len(e.Answers) > 1 && e.Answers[1].Outcome == "applied" }).Answers[1].Places[0].Total++
		}},
		{"a look-up denies a write", "L refused", func() {
			entry(func(e *Entry) bool { return plain(e) && len(e.Answers) > 1 }).Answers[1].Outcome = "notapplied"
		}},
		{"an outcome is gone early", "L expired", func() { entry(plain).Answers[0].Outcome = "expired" }},
		{"a recovery expires a write without an id", "L unsent", func() {
			e := entry(func(e *Entry) bool { return acrossARecovery(e, true) })
			e.Answers[0].Outcome, e.Answers[0].Seq = "expired", 0
		}},
		{"a recovery expires a write of another shard", "L expired", func() {
			entry(func(e *Entry) bool { return acrossARecovery(e, false) }).Answers[0].Outcome = "expired"
		}},
		{"an outbox forgets a write", "L owed", func() { entry(func(e *Entry) bool { return e.Boxed }).Owed = true }},
		{"a read is stale", "L read", func() { l.Reads[0].AtLeast = l.Reads[0].Position + 1 }},
		{"an imported record is missing", "L import", func() { delete(state("the end").Records, imported()) }},
		{"an imported history is short", "L import", func() { h := state("the end").Records[imported()]; h.Events = h.Events[:1] }},
	} {
		l = loadLedger(path)
		if possible := func() bool { defer func() { recover() }(); way.spoil(); return true }(); !possible {
			fmt.Println("no occasion:", way.what)
		} else if broken := judgeLedger(l).broken; broken[way.promise] != nil {
			fmt.Println("caught:", way.what)
		} else {
			fmt.Println("MISSED:", way.what, slices.Sorted(maps.Keys(broken)))
			status = 1
		}
	}
	return status
}
