package sim

import (
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/changes"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/storage/longlog"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// ChangeSeeds is the first of the MixedSeeds whose consumers of changes also have shards log the time, and scan package store.
// In all other seeds they only watch, by dice of their own, so that those play as they would without them.
const ChangeSeeds = FeedSeeds + ExpiringSeeds/2

// ChangeMarks are what those seeds must reach.
var ChangeMarks = []Mark{ChangeGiven, ExpiryGiven, FollowUpGiven, RecordGiven, GivenAmidCopy, GivenWithoutOwner, ConsumerTooLate, ConsumerMadeSure}

const (
	ChangeGiven       Mark = "a consumer got a change"
	ExpiryGiven       Mark = "a consumer got an expiry"
	FollowUpGiven     Mark = "a consumer got a follow-up"
	RecordGiven       Mark = "a consumer got a record"
	GivenAmidCopy     Mark = "a consumer got a change between two pieces of its shard's records"
	GivenWithoutOwner Mark = "a consumer got changes of a shard whose owner it could not ask"
	ConsumerTooLate   Mark = "a consumer was told TRIMMED"
	ConsumerRewound   Mark = "a consumer was told REWOUND"
	ConsumerMadeSure  Mark = "a consumer got through a time that it had named"
)

func (s *shape) useChanges(d dice) {
	s.activeConsumers, s.keysPerShard = true, pick(d, 2, 8)
	s.retainedLog = pick(d, s.retainedLog, roomyLog)
}

// A subscriber is a consumer of changes.
type subscriber struct {
	dice    dice
	request api.ChangesRequest
	lineage string
	// eagerness is the chance that it asks, at each opportunity.
	eagerness float64
	// largest is the size of the largest page that it asks for.
	largest int
	// caughtUp is when every owner last said that it had no more.
	caughtUp time.Duration
	// shares is nil for the shards of other parts, and until it has started.
	shares []*share
}

func (w *world) startSubscribers() {
	if len(w.subscribers) > 0 {
		return // They have outlived the cluster that this one is restored from.
	}
	d := newDice(w.digest.Sum64() + uint64(w.shape.faultTime))
	for from := range api.ChangesRequest_RECORDS + 1 {
		s := &subscriber{dice: d, eagerness: pick(d, 0.02, 0.1, 0.4), largest: pick(d, 400, 1<<20), shares: make([]*share, w.shape.shards)}
		r := &s.request
		r.From, r.Parts, r.Prefix = from, uint32(pick(d, 1, 1, min(2, w.shape.shards))), pick(d, "", "", "", w.keys[0])
		r.Part = d.Uint32N(r.Parts + 1)
		if w.shape.activeConsumers && d.chance(0.5) {
			r.Until = 1
		}
		w.subscribers = append(w.subscribers, s)
	}
}

// tendSubscribers has each ask any node, for a page of any size. Some pages are lost.
func (w *world) tendSubscribers() {
	for _, s := range w.subscribers {
		if !s.dice.chance(s.eagerness) || w.divided {
			continue
		}
		if m := pick(s.dice, w.machines...); m.servesChanges() {
			if page := w.askForChanges(s, m, pick(s.dice, 1, 50, 300, s.largest)); page != nil && s.dice.chance(0.9) {
				w.takePage(s, page)
			}
		}
	}
}

// servesChanges has the conditions of package node.
func (m *machine) servesChanges() bool {
	p := m.process
	return p != nil && p.core != nil && !p.halted && p.roundWas >= p.pausedUntil && p.core.Now().Sure()
}

// askForChanges returns nil for a refusal.
func (w *world) askForChanges(s *subscriber, m *machine, size int) *api.ChangePage {
	p := m.process
	layout, now := p.core.Map(), p.clusterTime()
	if p.owners == nil {
		p.owners = make(changes.Owners, layout.Shards)
	}
	reader, refusal := changes.Open(&s.request, layout, now)
	for passes := 1 + s.dice.IntN(3); refusal == nil && passes > 0; passes-- {
		refusal = reader.Pass(layout, p.owners, now, size, func(exchanges []*changes.Exchange) {
			for _, e := range exchanges {
				e.Reply = w.exchangeQuery(s.dice, m, w.machine(e.Node), e.Query)
			}
		})
	}
	if refusal != nil {
		w.logf("%v refuses the consumer from %v: %v", m, s.request.From, refusal.Cause)
		w.takeRefusal(s, layout.LineageName().String(), refusal)
		return nil
	}
	page, runs := reader.Page(now)
	w.logf("%v gives %d changes to the consumer from %v, in %s: stuck %v, lost %v", m, reader.Count(), s.request.From, page.Lineage, page.Stuck, page.Lost)
	must(page.UnmarshalVT(slices.Concat(runs...)))
	return page
}

func (w *world) exchangeQuery(d dice, from, to *machine, sent *changes.Query) *changes.Reply {
	if !to.servesChanges() || w.network.isCut(from, to) || w.network.isCut(to, from) || !w.calm && d.chance(0.1) {
		return nil
	}
	query, err := changes.DecodeQuery(sent.Encode())
	must(err)
	reply, err := changes.Serve(query, to.process.core.Map(), changeSource{to.process, d})
	if err != nil && to.process.core.Map().LineageName() != from.process.core.Map().LineageName() {
		return nil
	}
	must(err)
	reply, err = sent.DecodeReply(reply.Encode())
	must(err)
	return reply
}

// changeSource implements changes.Source.
type changeSource struct {
	*process
	dice dice
}

// Tips can't wait for proofs. So it takes a replica to get one just if that would be true.
func (s changeSource) Tips(shards, _ []uint32, until uint64) ([]changes.Tip, error) {
	if until != 0 {
		s.between(func() { s.core.Tips(shards, until, new(core.Proving)) })
	}
	tips := s.core.Tips(shards, 0, new(core.Proving))
	for i, shard := range shards {
		tips[i].Current = tips[i].Index >= s.world.ledgers[shard].last.index
	}
	return tips, nil
}

// Read leaves out some last entries, as if they had been applied only afterwards.
func (s changeSource) Read(cursors []longlog.Cursor, maxSize int) []longlog.Run {
	runs := s.core.LongLog().Read(cursors, maxSize)
	for i := range runs {
		if entries := runs[i].Entries; s.dice.chance(0.3) {
			runs[i].Entries = entries[:s.dice.IntN(len(entries)+1)]
		}
	}
	return runs
}

func (s changeSource) Pin(shard uint32, use func(changes.Records) error) error {
	summary := s.core.Source(shard).Summary()
	records := changes.Records{Generation: summary.Replica.Generation(), Index: summary.Applied.Index, Times: summary.Times}
	var model state.Reader = s.machine.disk.store
	if s.store != nil {
		model = s.store.model
	}
	records.Scan = func(after string, visit func(key, head []byte) error) error {
		heads, err := model.Latest(shard, math.MaxInt)
		for _, head := range heads {
			if err == nil && head.Key > after {
				err = visit([]byte(head.Key), head.Value)
			}
		}
		return err
	}
	if s.store != nil && s.world.shape.activeConsumers && !slices.Contains(s.world.shape.faults, "bad-table") {
		pinned := s.store.real.Export(shard)
		defer func() { must(pinned.Close()) }()
		records.Scan = func(after string, visit func(key, head []byte) error) error {
			return s.store.real.Scan(pinned, after, visit)
		}
	}
	return use(records)
}
