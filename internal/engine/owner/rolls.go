package owner

import (
	"sort"
	"strings"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// rollsAtOnce is for one tick. All shards have the same names to do at the same time.
const rollsAtOnce = 4

// rolling is how far an owner has got with making a once.Roll for each revocation.
type rolling struct {
	done           once.Revoked
	known, reading bool
}

// makeRolls goes on with the revocations whose last ids have expired, and are not forgotten yet.
func (o *Owner) makeRolls() {
	all, p := o.env.Revoked, &o.rolling
	if len(all) == 0 || all[len(all)-1].Compare(p.done) <= 0 || p.reading || !o.env.Now.Sure() || !o.Serves() || o.patrolRests() {
		return
	}
	endingBy := func(time uint64) int {
		return sort.Search(len(all), func(i int) bool {
			_, to := o.env.Policy.RollSpan(all[i].At)
			return to > time
		})
	}
	now := *o.times()
	first := max(endingBy(now.KeptFrom), sort.Search(len(all), func(i int) bool { return all[i].Compare(p.done) > 0 }))
	switch last := min(endingBy(now.Horizon), first+rollsAtOnce); {
	case first >= last:
	case p.known:
		o.roll(all[first:last])
	default:
		o.loadRolling()
	}
}

func (o *Owner) loadRolling() {
	o.rolling.reading = true
	var done once.Revoked
	o.scan(func(store state.Reader) error {
		head, err := store.Head(o.shard, once.RolledKey)
		if err == nil {
			done, err = once.ReadRevoked(head)
		}
		return err
	}, func() {
		o.rolling = rolling{done: done, known: true}
		o.makeRolls()
	})
}

func (o *Owner) roll(names []once.Revoked) {
	o.rolling.reading = true
	earlier, made := map[string]once.Rolls{}, make([]once.Roll, len(names))
	for i, revoked := range names {
		from, to := o.env.Policy.RollSpan(revoked.At)
		made[i] = once.Roll{From: from, To: to, Highest: map[string]uint64{}}
	}
	end, horizon, applied := made[len(made)-1].To, o.applied.Times.Horizon, o.pending.applied
	o.scan(func(store state.Reader) (err error) {
		for i, r := range made {
			if earlier[names[i].Name], err = o.readRolls(store, names[i].Name); err != nil {
				return err
			}
			if err := store.Decided(o.shard, names[i].Name+"/", r.From, func(d state.Decision) {
				if d.Seq < r.To {
					r.Highest[strings.Clone(d.Client)] = max(r.Highest[d.Client], d.Seq)
				}
			}); err != nil {
				return err
			}
		}
		return nil
	}, func() {
		// Late copies must be shut out from the read on: by an applied entry, or by the rolls' own if that is the next.
		if o.pending.empty() && o.pending.applied == applied {
			horizon = o.times().Horizon
		}
		if o.rolling.reading = false; horizon < end || !o.HasRoom() {
			return
		}
		for i, r := range made {
			r.From = max(r.From, o.applied.Times.KeptFrom) // The store may have dropped any below that.
			name := names[i].Name
			earlier[name] = earlier[name].With(r) // A name may be here twice.
			o.add(&entry.Write{Key: []byte(once.RollsKey(name)), Head: earlier[name].Head()})
		}
		o.rolling.done = names[len(names)-1]
		o.add(&entry.Write{Key: []byte(once.RolledKey), Head: o.rolling.done.Head()})
	})
}

func (o *Owner) readRolls(store state.Reader, name string) (once.Rolls, error) {
	head, err := store.Head(o.shard, once.RollsKey(name))
	if err != nil {
		return nil, err
	}
	return once.ReadRolls(head)
}

// answerByRolls is for a look-up of a forgotten id. A roll does not show whether the write got a later id,
// so it serves only a client that would issue the write again, and whose claims must still show that.
func (o *Owner) answerByRolls(t *task, forgotten *api.Answer) {
	id := t.call.Request().GetOutcome()
	name, _, tagged := strings.Cut(strings.Clone(id.Client), "/")
	if !id.Trace || !tagged || o.attemptOf(t.call.Brief()).Origin != once.Here || id.Seq < o.env.Origins.ClaimsLost(id.Client, o.env.Policy) {
		o.answer(t, forgotten)
		return
	}
	var rolls once.Rolls
	o.load(func(store state.Reader) (err error) {
		rolls, err = o.readRolls(store, name)
		return err
	}, func() {
		if !t.answered() && rolls.Lack(id.Client, id.Seq) {
			o.answer(t, api.Refusal(api.Cause_NEVER_ARRIVED, "no copy of this write arrived before its token was revoked"))
		} else {
			o.answer(t, forgotten)
		}
	})
}
