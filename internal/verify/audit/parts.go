package audit

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// A part has results, as its write has. So each key's ledger takes its part for a write of its own, and all the
// checks of one key apply. What is left is to check that one moment fits the write in all its records.

// dealParts gives each key that x has a part for a copy of x, which is a write of that part alone. The copy's
// own `with` has one item without operations, which names the write's key.
func (a *auditor) dealParts(x *exchange) {
	w := x.Request.GetWrite()
	for i, part := range w.GetWith() {
		alone := *x
		alone.Request = &api.Request{Request: &api.Request_Write{Write: &api.WriteRequest{
			Client: w.Client, Seq: w.Seq, Key: part.Key, Ops: part.Ops, With: []*api.Part{{Key: w.Key}},
		}}}
		if answer := x.Response.GetAnswer(); answer != nil {
			alone.Response = answerToPart(answer, i).Response()
			alone.Response.Now = x.Response.Now
		}
		a.scratch = trace.AppendExchange(a.scratch[:0], &alone)
		a.byKey.add(part.Key, a.scratch)
	}
}

// answerToPart returns what an answer says of one part. As in any answer, FailedPart is set if the failed condition is another record's.
func answerToPart(whole *api.Answer, index int) *api.Answer {
	answer := &api.Answer{Outcome: whole.Outcome, Cause: whole.Cause, Reason: whole.Reason, Now: whole.Now}
	if index < len(whole.With) {
		answer.Results = whole.With[index].GetResults()
	}
	if whole.FailedPart == nil || int(*whole.FailedPart) != index {
		answer.FailedPart = new(uint32)
	} else {
		answer.FailedOp, answer.Current = whole.FailedOp, whole.Current
	}
	return answer
}

// homeKey returns the key of the write that w is a part of, or "" if w is no part.
func (w *write) homeKey() string {
	if w.content == nil {
		return ""
	}
	if with := w.content.Request.GetWrite().With; len(with) == 1 && len(with[0].GetOps()) == 0 {
		return with[0].GetKey()
	}
	return ""
}

// orderedWith names the writes to a key among which w keeps its client's order. Those are the ones with the same home.
func (a *auditor) orderedWith(w *write, key string) string {
	home, shards := w.homeKey(), a.header.Shards
	switch {
	case home == "" || shards != 0 && api.ShardOf(home, shards) == api.ShardOf(key, shards):
		return w.client
	case shards != 0:
		return fmt.Sprint(w.client, "\x00", api.ShardOf(home, shards))
	}
	return w.client + "\x00" + home
}

// sameParts compares what two answers say of parts. A look-up lacks their states, and under a narrow token all their results.
func sameParts(x, y *api.Answer) bool {
	sameNumbers := func(a, b *api.Result) bool { return a.GetTotal() == b.GetTotal() && a.GetPosition() == b.GetPosition() }
	sameResults := func(a, b *api.PartResults) bool { return slices.EqualFunc(a.GetResults(), b.GetResults(), sameNumbers) }
	return (x.FailedPart == nil) == (y.FailedPart == nil) && x.GetFailedPart() == y.GetFailedPart() &&
		(len(x.With) == 0 || len(y.With) == 0 || slices.EqualFunc(x.With, y.With, sameResults))
}

// moment is what one record shows of when an applied write with parts took effect.
type moment struct {
	// write is the id, and the write's own key.
	write, key       string
	earliest, latest micros
}

// spillMoment passes an applied write on to the last pass, if it has parts or is one.
func (a *auditor) spillMoment(key string, w *write) {
	if w.content == nil || len(w.content.Request.GetWrite().With) == 0 {
		return
	}
	name := fmt.Sprintf("%v to %s", w, cmp.Or(w.homeKey(), key))
	buf := a.scratch[:0]
	for _, n := range []micros{max(w.sent, w.unseenAt), w.latest, micros(len(name))} {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(n))
	}
	a.scratch = append(append(buf, name...), key...)
	a.byWrite.add(xxhash.Sum64String(name), a.scratch)
}

func parseMoment(record []byte) moment {
	number := func(i int) micros { return micros(binary.LittleEndian.Uint64(record[8*i:])) }
	text, split := record[3*8:], number(2)
	return moment{write: string(text[:split]), key: string(text[split:]), earliest: number(0), latest: number(1)}
}

// checkOneMoment takes the records of one write, and demands that none has shown the write before another still lacked it.
func (a *auditor) checkOneMoment(records [][]byte) error {
	first := parseMoment(records[0])
	soonest, slowest := first, first
	for _, record := range records[1:] {
		m := parseMoment(record)
		if m.write == first.write && m.latest < soonest.latest {
			soonest = m
		}
		if m.write == first.write && m.earliest > slowest.earliest {
			slowest = m
		}
	}
	if len(records) > 1 {
		a.tested(Atomic, soonest.earliest, slowest.latest)
	}
	if soonest.key != slowest.key && soonest.latest < slowest.earliest {
		a.broke(Atomic, nil, "%s had applied to %s by %d, but not to %s at %d", first.write, soonest.key, soonest.latest, slowest.key, slowest.earliest)
	}
	return nil
}
