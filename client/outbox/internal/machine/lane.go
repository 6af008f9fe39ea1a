package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
)

// weightBytes makes a large write count as many small ones, so that a bound on writes is one on bytes too.
const weightBytes = 512

// entry is an unsettled write, with what a restart may forget.
type entry struct {
	Write
	stream *stream
	// home is the shard of its key, and visits has the other shards that its parts are in.
	home   int64
	visits []int64
	// isNew says that its put is not yet known to be on disk.
	isNew bool
	// claimed says that a claim for it is under way. listed is the last id that its stream's record is known to have for it.
	claimed       bool
	listedSeq     int64
	listedLineage string
	// givenUp says that the record forbids it any further id.
	givenUp bool
	// absentUnder is the lineage under which its former id is known to have no result.
	absentUnder string
	// undoubted says that a node would not take it in a look-up.
	undoubted bool

	// These are about its present id. answer is the last word, and invalid a refusal of the write, which a cancel must bear out.
	answer, invalid *Answer
	expired         bool
	// answeredUnder is the lineage at that last word. A device that is out of touch settles the write later, perhaps under another.
	answeredUnder string
	// cancelled says that this cancel has left a record.
	cancelled bool
	// resend says that one more copy may tell what a look-up could not: that a cancel was of an invalid write, or the values of its parts.
	resend bool
	// resends counts the look-ups that were passed over for those values.
	resends int64

	result *Answer
}

func (e *entry) hasID() bool { return e.Seq != 0 && !e.Void }

// isListed reports whether the record has an id for e that e has not taken.
func (e *entry) isListed() bool { return e.listedSeq != 0 && e.listedSeq != e.Seq }

func (e *entry) item(after int64) Item {
	return Item{Number: e.Number, Client: cmp.Or(e.Client, e.Stream), Seq: e.Seq, Lineage: e.Lineage, After: after}
}

func (e *entry) weight() int64 { return 1 + e.Size/weightBytes }

func weightOf(entries []*entry) (weight int64) {
	for _, e := range entries {
		weight += e.weight()
	}
	return weight
}

// lane has one shard's unsettled writes, in order. It has at most one call under way, and only its first stream's writes get ids.
type lane struct {
	shard  int64
	writes []*entry
	busy   bool
	late   bool

	// failures and silences count its calls in a row that settled nothing, with an answer and without.
	failures, silences int64
	retryAt            int64
	// stuck says that its ids may stay unanswered for long, so they do not count against the limit.
	stuck   bool
	trouble *Answer

	search search
	// givingUp has the writes that end as EXPIRED once the record says so.
	givingUp []*entry
}

// ids returns the writes at the front that have ids.
func (l *lane) ids() []*entry {
	count := 0
	for count < len(l.writes) && l.writes[count].hasID() && l.writes[count].stream == l.writes[0].stream {
		count++
	}
	return l.writes[:count]
}

func (l *lane) unanswered() (open []*entry) {
	for _, e := range l.ids() {
		if e.answer == nil {
			open = append(open, e)
		}
	}
	return open
}

// inTrouble lanes are sent apart, so that they hold up no others, and get no more ids.
func (l *lane) inTrouble() bool { return l.failures > 0 || l.silences > 1 }

// isSlow leaves out a short fault. That may be the start of a disaster, which each further id would have to get through.
func (l *lane) isSlow() bool { return l.failures > 2 }

func (l *lane) recover() { l.failures, l.silences, l.retryAt, l.stuck, l.trouble = 0, 0, 0, false, nil }

func (m *Machine) shardOf(key string) int64 { return int64(api.ShardOf(key, int(m.shards))) }

func (m *Machine) enqueue(e *entry) {
	shard := m.shardOf(e.Key)
	if m.lanes[shard] == nil {
		m.lanes[shard] = &lane{shard: shard}
	}
	m.lanes[shard].writes = append(m.lanes[shard].writes, e)
	m.entries[e.Number], e.home = e, shard
	m.visit(e)
}

// regroup is for when the number of shards is learnt. Calls for the old lanes are given up.
func (m *Machine) regroup(shards int64) {
	for id, f := range m.flights {
		if f.stream == nil {
			m.land(id)
		}
	}
	m.shards, m.lanes, m.visitors = shards, map[int64]*lane{}, map[int64][]*entry{}
	for _, e := range slices.SortedFunc(maps.Values(m.entries), byNumber) {
		m.enqueue(e)
	}
}
