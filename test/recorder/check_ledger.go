//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"

	"github.com/parcelwise/waybill/api"
)

// cutSlack is how far the time of a cut, or of a survivor's last entry, may be from the recorder's clock.
const cutSlack = 250_000

type auditor struct {
	*checker
	*Ledger
	byTag map[string]*Entry
}

func text(v any) string { return string(must(json.Marshal(v))) }

func (a *auditor) shardOf(key string) uint32 { return api.ShardOf(key, a.Ledger.Shards) }

func (l *Loss) covers(shard uint32) bool { return l.Shard < 0 || l.Shard == int(shard) }
func (l *Loss) doubts(an Answer) bool {
	return slices.Contains(l.Doubts, fmt.Sprint(an.Client, " ", an.Seq))
}

// answeredBefore: an outbox may hand over a result long after it came, so there only the time of queueing counts.
func (e *Entry) answeredBefore(an Answer, l *Loss) bool {
	return an.T1 < l.Died+second || e.Boxed && e.T0 < l.Died
}

// mayBeUndone reports whether an accepted loss covers an answer's effect on the write's own record.
func (a *auditor) mayBeUndone(e *Entry, an Answer) bool {
	first := an.T1
	for _, other := range e.Answers {
		if other.Outcome == an.Outcome && other.Seq == an.Seq {
			first = min(first, other.T1)
		}
	}
	return slices.ContainsFunc(a.Losses, func(l *Loss) bool {
		return l.covers(a.shardOf(e.Keys[0])) && e.answeredBefore(an, l) && (first > l.From-cutSlack || l.Dropped && l.doubts(an))
	})
}

// isListed reports whether `refused list` has shown that a write and its change to this record have come apart.
func (a *auditor) isListed(e *Entry, key string) bool {
	decided := int64(never)
	if n := len(e.Answers); n > 0 && !e.Boxed && e.Answers[0].Outcome != "unknown" {
		decided = e.Answers[0].T1
	}
	return slices.ContainsFunc(a.Listed, func(l Listed) bool {
		return l.Tag == e.Tag && l.Key == key ||
			l.Tag == "" && l.Source == a.shardOf(e.Keys[0]) && l.Target == a.shardOf(key) && decided > l.After-cutSlack && e.T0 < l.Through+cutSlack
	})
}

type spot struct {
	Place
	Event
}

// index checks each record by itself, and finds each write in it.
func (a *auditor) index(s *State) map[string]spot {
	spots := map[string]spot{}
	for key, h := range s.Records {
		sum, imported, last := int64(0), 0, map[string]*Entry{}
		if strings.HasPrefix(key, "i/") {
			sum, imported = importedSum(key), importedLength(key)
		}
		for i, event := range h.Events {
			a.counts["events checked"]++
			if event.Spoilt || i < imported && event.Tag != fmt.Sprint(key, "#", i) {
				a.breach("L content", fmt.Sprintf("%s: event %d of %s is wrong", s.Name, i+1, key), event)
			}
			if i < imported {
				continue
			}
			e := a.byTag[event.Tag]
			if e == nil || !slices.Contains(e.Keys, key) && !slices.Contains(e.Then, key) {
				a.breach("L stray", fmt.Sprintf("%s: %s has an event that no write had for it", s.Name, key), event)
				continue
			}
			if other, twice := spots[key+" "+e.Tag]; twice {
				a.breach("L twice", fmt.Sprintf("%s: %s has a write twice", s.Name, key), other, event, text(e))
			}
			sum += amountOf(e.Tag)
			spots[key+" "+e.Tag] = spot{Place{sum, int64(i + 1)}, event}
			// A write that its client gave up, or that is gone from its outbox, keeps its place only among those of its own key.
			lane := e.Who
			if key[0] == 'd' {
				lane += " " + e.Keys[0]
			}
			if e.Dropped || strings.HasPrefix(e.Who, "holder") || !e.Boxed && key != e.Keys[0] && (len(e.Answers) == 0 || e.Answers[0].Outcome != "applied") {
				continue
			}
			if before := last[lane]; before != nil && before.N > e.N && a.wasReissued(e) {
				a.breach("L undone", fmt.Sprintf("%s: in %s, an undone write of a file that was put back has passed a later one", s.Name, key), text(before), text(e))
			} else if before != nil && before.N > e.N {
				a.breach("L order", fmt.Sprintf("%s: %s has a client's writes out of order", s.Name, key), text(before), text(e))
			}
			last[lane] = e
		}
		if sum != h.Sum && s.Since == 0 {
			a.breach("L sum", fmt.Sprintf("%s: the total of %s is %d, and its events come to %d", s.Name, key, h.Sum, sum))
		}
		if len(h.Events) < imported && s.From == never {
			a.breach("L import", fmt.Sprintf("%s: %s has %d of its %d events", s.Name, key, len(h.Events), imported))
		} else if len(h.Events) < imported {
			a.counts["half-imported histories in cuts"]++
		}
	}
	for prefix, records := range a.Imports {
		for i := 0; i < records && s.From == never && !s.Partial; i++ {
			if s.Records[fmt.Sprint(prefix, i)] == nil {
				a.breach("L import", fmt.Sprint(s.Name, ": ", prefix, i, " is missing"))
			}
		}
	}
	for _, queued := range s.Queued {
		if _, twice := spots[queued]; twice {
			a.breach("L twice", s.Name+": this has applied and is also queued: "+queued)
		}
		spots[queued] = spot{}
	}
	return spots
}

// wasReissued reports whether an outbox that was put back has sent again a write that a disaster had undone. The manual does not let that pass a later write.
func (a *auditor) wasReissued(e *Entry) bool {
	return e.Boxed && len(e.Answers) > 1 && a.mayBeUndone(e, e.Answers[0]) &&
		slices.ContainsFunc(e.Answers, func(an Answer) bool { return an.PutBack && an.Seq != e.Answers[0].Seq })
}

func (a *auditor) checkState(s *State) {
	spots := a.index(s)
	a.counts["states"]++
	a.counts["queued in cuts"] += len(s.Queued)
	newest := map[string]int64{}
	for _, e := range slices.Backward(a.Entries) {
		own, has := spots[e.Keys[0]+" "+e.Tag]
		broken := func(promise, what string) { a.breach(promise, s.Name+": "+what, text(e), text(own)) }
		if s.Since != 0 {
			if len(e.Answers) > 0 && e.Answers[0].Outcome == "applied" && (has && e.Answers[0].T1 < s.Since-slack || !has && e.T0 > s.Since+slack+second/2) && e.Keys[0][0] == 'p' {
				broken("L since", "a change is on the wrong side of the time")
			}
			continue
		} else if s.Partial {
			break
		}
		some := has
		for _, key := range slices.Concat(e.Keys[1:], e.Then) {
			_, there := spots[key+" "+e.Tag]
			if some = some || there; there != has && !a.isListed(e, key) {
				broken("L torn", "the write and its change to "+key+" have come apart, and nothing lists that")
			} else if there != has && s.Name == "the end" {
				a.counts["torn by a recovery, and listed"]++
			}
		}
		forbidden := slices.ContainsFunc(slices.Concat(e.Keys, e.Then), func(key string) bool { return key[0] == 'x' })
		switch revoked := a.Revoked[e.Who]; {
		case !some:
		case e.T0 > s.To:
			broken("L cut", "it has a write that was sent after its time")
		case e.Fails:
			broken("L condition", "a write applied whose condition never held")
		case forbidden:
			broken("L scope", "a write applied that its token did not cover")
		case revoked != 0 && e.T0 > revoked:
			broken("L revoked", "a write applied that was sent after its token had been revoked on every node")
		}
		for i, an := range e.Answers {
			undone := a.mayBeUndone(e, an)
			// A state from before a disaster may differ from the answers after it.
			later := slices.ContainsFunc(a.Losses, func(l *Loss) bool { return s.From < l.Died && s.Name != "restored" && an.T1 > l.Died })
			switch an.Outcome {
			case "applied":
				// A write in doubt keeps the survivor's effect, though the lost replicas gave another answer. An outbox may send a lost write again.
				other := e.Boxed && (undone || later) || undone && slices.ContainsFunc(a.Losses, func(l *Loss) bool { return l.doubts(an) })
				owed := an.T1 < s.From || i == 0 && !e.Boxed && an.T1 < newest[e.Who]
				if !has && owed && !undone {
					broken("L lost", "an acknowledged write is missing")
				} else if !has && s.Name == "the end" && i == 0 {
					a.counts["acknowledged, and within an accepted loss"]++
				}
				if has && !other && (len(an.Places) == 0 || an.Places[0] != own.Place || an.Client != own.Client || an.Seq != own.Seq) {
					broken("L results", "an answer does not fit the record")
				}
				for j := 1; j < len(an.Places) && has && !other; j++ {
					if part := spots[e.Keys[j]+" "+e.Tag]; part.Position != 0 && part.Place != an.Places[j] {
						broken("L results", "an answer does not fit the record "+e.Keys[j])
					}
				}
			case "notapplied", "notsent", "invalid":
				aboutMessage := an.Outcome != "notapplied" && (an.Call == "retry" || an.Call == "cancel" || an.Call == "outcome")
				if some && !aboutMessage && !later && !slices.ContainsFunc(a.Losses, func(l *Loss) bool { return l.doubts(an) && an.T1 < l.Died+second }) {
					broken("L refused", "a write applied that was said not to have")
				}
			}
		}
		if has && !e.Boxed && !strings.HasPrefix(e.Who, "holder") {
			newest[e.Who] = max(newest[e.Who], e.T0)
		}
	}
}

// nearRecovery reports whether a write was under way, or had just been answered, when the shard of this key lost its disks.
func (a *auditor) nearRecovery(e *Entry, key string) bool {
	return slices.ContainsFunc(a.Losses, func(l *Loss) bool {
		return l.Shard == int(a.shardOf(key)) && e.T0 < l.Died && e.Answers[0].T1 > l.From-2*second
	})
}

func (a *auditor) checkAnswers(e *Entry) {
	broken := func(promise, what string) { a.breach(promise, what, text(e)) }
	if e.Owed {
		broken("L owed", "an outbox never gave a result for a write that it had queued")
	}
	if revoked := a.Revoked[e.Who]; revoked != 0 && e.T0 > revoked {
		a.counts["writes under a revoked token"]++
	}
	forbidden := slices.ContainsFunc(slices.Concat(e.Keys, e.Then), func(key string) bool { return key[0] == 'x' })
	settled := len(e.Answers) == 0 || strings.HasPrefix(e.Who, "holder")
	for _, an := range e.Answers {
		a.counts["calls"]++
		a.counts[an.Call+" "+an.Outcome]++
		if an.Outcome == "expired" && e.Boxed && an.Seq == 0 {
			a.counts["expired without an id"]++
		}
		settled = settled || an.Outcome != "unknown"
		switch {
		case an.Outcome == "other":
			broken("L error", "not one of the library's errors")
		case an.Outcome == "expired" && e.Boxed && an.Seq == 0 && !an.Copied:
			broken("L unsent", "a write ended as expired that never had an id, and was in no other copy of its file")
		case an.Outcome == "expired" && !slices.ContainsFunc(a.Losses, func(l *Loss) bool {
			// A restore can expire only the writes of a backup that was put back, for which it may have lost a claim.
			if l.Shard < 0 {
				return an.Copied && e.T0 < l.Died+lostFor && an.T1 > l.Died
			}
			return e.T0 < l.Done+2*second && (an.Copied || l.Shard == int(a.shardOf(e.Keys[0]))) && an.T1 > l.Died
		}):
			broken("L expired", "an outcome is gone, though it is still kept and no recovery covers it")
		case an.Cause == "CONDITION_FAILED" && !e.Fails:
			broken("L condition", "a write failed a condition that held")
		case an.PutBack && an.Cause == "SUPERSEDED" && e.Answers[0].Outcome == "applied" && a.mayBeUndone(e, e.Answers[0]):
			// A disaster has undone the write, and the original file has gone on without it.
		case e.Boxed && (an.Outcome == "notapplied" && !e.Fails || an.Outcome == "invalid") && !forbidden:
			broken("L outbox", "an outbox gave up a good write")
		}
	}
	if !settled {
		broken("L unsettled", "a calm cluster gave no final answer")
	}
}

// lostFor is the longest that the stories' devices go without hearing of a restore.
const lostFor = 120 * second

func judgeLedger(l *Ledger) *checker {
	a := &auditor{&checker{broken: map[string][]string{}, counts: map[string]int{}}, l, map[string]*Entry{}}
	a.xs = make([]*X, len(l.Entries))
	for name, n := range l.Counts {
		a.counts[name] = n
	}
	for _, what := range l.Troubles {
		a.breach("L trouble", what)
	}
	for _, e := range l.Entries {
		a.byTag[e.Tag] = e
		a.checkAnswers(e)
	}
	var end *State
	for _, s := range l.States {
		if a.checkState(s); s.Name == "the end" {
			end = s
		} else if end != nil && s.From == never {
			for key, h := range s.Records {
				if other := end.Records[key]; other == nil || !slices.Equal(h.Events, other.Events) {
					a.breach("L same", fmt.Sprintf("%s differs from the export in %s", s.Name, key))
				}
			}
		}
	}
	if end == nil {
		a.breach("L trouble", "the cluster was not read at the end")
		return a.checker
	}
	totals := map[string][]int64{}
	for _, r := range l.Reads {
		if slices.ContainsFunc(l.Losses, func(l *Loss) bool {
			return l.covers(a.shardOf(r.Key)) && r.T1 > l.From-2*second && r.T0 < l.Died+second
		}) {
			continue
		}
		if totals[r.Key] == nil && end.Records[r.Key] != nil {
			totals[r.Key] = []int64{0}
			for i, event := range end.Records[r.Key].Events {
				totals[r.Key] = append(totals[r.Key], totals[r.Key][i]+amountOf(event.Tag))
			}
		}
		if e := a.byTag[r.Tag]; r.Key != e.Keys[0] && a.nearRecovery(e, r.Key) && a.isListed(e, r.Key) {
			r.AtLeast = 0 // The write was answered after a recovery that had lost this part.
		}
		if a.counts["reads"]++; r.Position < r.AtLeast || int(r.Position) >= len(totals[r.Key]) || totals[r.Key][r.Position] != r.Total {
			a.breach("L read", "a strong read missed a write, or showed a state that the record never had", text(r))
		}
	}
	for _, loss := range l.Losses {
		if a.counts["losses"]++; !slices.ContainsFunc(l.LostPlace, func(t int64) bool { return t > loss.Died }) && l.Imports["i/big/"] == 0 {
			a.breach("L rewound", "a consumer of changes was not told of a loss", text(loss))
		}
	}
	if len(l.Losses) == 0 && len(l.LostPlace)+len(l.Listed) > 0 {
		a.breach("L rewound", "a consumer lost its place, or a follow-up was listed, without a disaster", l.Listed)
	}
	return a.checker
}

func saveLedger(path string, l *Ledger) {
	f := must(os.Create(path))
	z := must(gzip.NewWriterLevel(f, gzip.BestSpeed))
	check(json.NewEncoder(z).Encode(l))
	check(z.Close())
	check(f.Close())
}

func loadLedger(path string) *Ledger {
	l := new(Ledger)
	check(json.NewDecoder(must(gzip.NewReader(must(os.Open(path))))).Decode(l))
	return l
}
