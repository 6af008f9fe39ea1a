package followup

import (
	"cmp"
	"slices"
)

// This is an exhaustive model of the rules in doc.go, for one source and one target. It shares no code with them.
//
// Owners fail at any step, and lose what they have not committed. A client may then send its write again. Messages are
// lost, repeated and overtaken, also those of past owners. Clocks stand still or leap. Both shards may be restored to a cut.
// Either may be recovered from a replica that fell behind at any step, with whatever it had not committed.

const writes = 3

// A moment is a shard time, or a number. In a log, 0 means never.
type moment = int8

// fence is how far a restore or a recovery moves a shard's time. It is above all that a leap can lead to.
const fence = 10

type item struct{ number, term int8 }

type mark struct {
	item
	digest uint16
}

func (m mark) next(i item) mark { return mark{i, m.digest*211 + uint16(i.number)*7 + uint16(i.term)} }

// A set has a bit for each write, or for each number.
type set uint32

func (s set) has(i int8) bool { return s&(1<<i) != 0 }

// source is a log, and what its owner has in memory. Arrays are by write.
type source struct {
	time, last       moment
	items            [writes]item
	written, removed [writes]moment
	receipt          mark
	// Its list has the writes in doubted, and the numbers in gaps.
	doubted, gaps set

	term, firstTerm      int8
	committed, notBefore moment
	acknowledged         set
	heard                mark
	listing              bool
}

type target struct {
	time moment
	mark mark
	gaps set
	done [writes]moment
	as   [writes]item
}

type delivery struct {
	after mark
	items [writes]item
}

type answer struct {
	given bool
	mark  mark
	time  moment
}

type world struct {
	// Each shard has what is committed, what its owner would have if all that it has logged were, and a replica that fell behind.
	source, sourceAhead, sourceBehind source
	target, targetAhead, targetBehind target
	// zombie is set if sourceBehind is a past owner, which goes on.
	zombie bool

	// The owner waits for the answer to sent. Stale is any earlier delivery.
	sent, stale delivery
	taken       bool
	answer      answer

	// Closed has the writes that may not be sent again.
	issued, closed            set
	failovers                 int8
	sourcesLost, targetsLost  int8
	restored, twice, backward bool
}

// faults says what may happen in a run.
type faults struct {
	writes, failovers int8
	// A run has so many recoveries in all, of the shards that are named.
	recoveries         int8
	ofSource, ofTarget bool
	// leaps are what a clock may show.
	leaps                               []moment
	restores, zombies, stale, targetLag bool
}

// mistakes are the ways to break a rule.
type mistakes struct {
	sendsUncommitted, acknowledgesUncommitted, ignoresMark bool
	targetIgnoresTime, sourceIgnoresTime                   bool
	listsNoGap, sendsDoubtful, doubtsAll, trustsNumbers    bool
	takesOldGeneration                                     bool
	goesOnAtOnce, zombieLists, noDigest                    bool
}

type model struct {
	faults
	mistakes
}

type stepper func(name string, next world)

func (m model) steps(w world, step stepper) {
	m.ownerSteps(w, step)
	m.zombieSteps(w, step)
	m.targetSteps(w, step)
	m.disasters(w, step)
}

// inOrder returns the writes that have items, by their numbers.
func inOrder(items [writes]item) []int8 {
	order := slices.DeleteFunc([]int8{0, 1, 2}, func(i int8) bool { return items[i].number == 0 })
	slices.SortFunc(order, func(a, b int8) int { return cmp.Compare(items[a].number, items[b].number) })
	return order
}

// line returns the writes that are queued and not acknowledged.
func (s *source) line() []int8 {
	return slices.DeleteFunc(inOrder(s.items), func(i int8) bool { return s.removed[i] != 0 || s.acknowledged.has(i) })
}

func (s *source) write(i int8, clock moment) {
	s.time = max(s.time, s.notBefore, clock)
	s.last = max(s.last+1, s.time)
	s.items[i], s.written[i] = item{s.last, s.term}, s.time
}

// remove gives up the slots of what is acknowledged, and logs the receipt.
func (s *source) remove(clock moment) {
	s.time = max(s.time, s.notBefore, clock)
	for i := range int8(writes) {
		if s.acknowledged.has(i) {
			s.removed[i] = s.time
		}
	}
	s.acknowledged, s.receipt = 0, s.heard
}

// owned returns the log under a new owner.
func (s source) owned(term int8) source {
	s.term, s.committed, s.heard = term, s.last, s.receipt
	s.notBefore, s.acknowledged, s.listing = 0, 0, false
	return s
}

// deliveries calls send for each start of the line, the empty one too.
func (m model) deliveries(s *source, send func(delivery)) {
	d := delivery{after: s.heard}
	if s.listing && !m.goesOnAtOnce {
		return
	}
	send(d)
	for _, i := range s.line() {
		if s.items[i].number <= s.committed || m.sendsUncommitted {
			d.items[i] = s.items[i]
			send(d)
		}
	}
}

// hear takes the target's mark.
func (m model) hear(s *source, a answer) {
	if !m.sourceIgnoresTime {
		s.notBefore = max(s.notBefore, a.time)
	}
	if a.mark == s.heard || a.mark.term > s.term && !m.zombieLists {
		return
	}
	chain, done := s.heard, set(0)
	for _, i := range s.line() {
		chain, done = chain.next(s.items[i]), done|1<<i
		if chain == a.mark || m.noDigest && chain.item == a.mark.item || m.trustsNumbers && chain.number == a.mark.number {
			s.heard, s.acknowledged = a.mark, s.acknowledged|done
			return
		}
	}
	m.list(s, a.mark)
}

// list is for a mark that is not in the source's own chain.
func (m model) list(s *source, theirs mark) {
	s.listing = true
	line := s.line()
	doubtful := func(i int8) bool {
		return s.items[i].term < s.firstTerm && (s.items[i].term != theirs.term || m.doubtsAll)
	}
	if slices.ContainsFunc(line, doubtful) && !m.sendsDoubtful {
		s.doubted, s.removed[line[0]] = s.doubted|1<<line[0], s.time
		return
	}
	for _, i := range line {
		if s.items[i].term == theirs.term && s.items[i].number <= theirs.number {
			s.acknowledged |= 1 << i
		}
	}
	s.gaps |= m.gap(s.heard, theirs)
	s.heard = theirs
	s.remove(0)
}

func (m model) gap(after, through mark) (numbers set) {
	for number := after.number + 1; number <= through.number && !m.listsNoGap; number++ {
		numbers |= 1 << number
	}
	return numbers
}

// writable calls write for each write that a log lacks, and that a client may send.
func (m model) writable(w *world, s *source, write func(i int8, clock moment)) {
	for i := range m.writes {
		if s.written[i] == 0 && !w.closed.has(i) && (i == 0 || w.issued.has(i-1)) {
			for _, clock := range m.leaps {
				write(i, clock)
			}
		}
	}
}

func (m model) ownerSteps(w world, step stepper) {
	m.writable(&w, &w.sourceAhead, func(i int8, clock moment) {
		next := w
		next.sourceAhead.write(i, clock)
		next.issued |= 1 << i
		step("write", next)
	})
	for _, clock := range m.leaps {
		if next := w; w.sourceAhead.acknowledged != 0 {
			next.sourceAhead.remove(clock)
			step("remove", next)
		}
	}

	next := w
	next.sourceAhead.committed, next.sourceAhead.listing = w.sourceAhead.last, false
	next.source = next.sourceAhead.owned(0)
	step("commit at the source", next)
	if next = w; w.failovers < m.failovers {
		next.failovers++
		next.sourceAhead = w.source.owned(w.sourceAhead.term + 1)
		m.hangUp(next, "fail over the source", step)
		if m.zombies {
			next.sourceBehind, next.zombie = w.sourceAhead, true
			m.hangUp(next, "fail over the source, and leave a zombie", step)
		}
	}

	if w.sent == (delivery{}) {
		m.deliveries(&w.sourceAhead, func(d delivery) {
			next := w
			next.sent = d
			step("send", next)
		})
		return
	}
	m.hangUp(w, "time out", step)
	if next = w; w.answer.given {
		m.hear(&next.sourceAhead, w.answer)
		m.hangUp(next, "hear the answer", step)
	}
}

// hangUp ends the owner's delivery. A copy may stay in the network.
func (m model) hangUp(w world, name string, step stepper) {
	sent := w.sent
	w.sent, w.taken, w.answer = delivery{}, false, answer{}
	step(name, w)
	if w.stale = sent; m.stale && sent.items != [writes]item{} {
		step(name+", and leave a copy", w)
	}
}

func (m model) zombieSteps(w world, step stepper) {
	if !w.zombie {
		return
	}
	m.writable(&w, &w.sourceBehind, func(i int8, clock moment) {
		next := w
		next.sourceBehind.write(i, clock)
		next.issued |= 1 << i
		step("the zombie writes", next)
	})
	if next := w; !w.sourceBehind.listing {
		m.take(&next, delivery{after: w.sourceBehind.heard}, 0)
		m.hear(&next.sourceBehind, answer{mark: next.targetAhead.mark, time: next.targetAhead.time})
		m.commit(next, "the zombie asks, and hears", step)
	}
}

func (m model) targetSteps(w world, step stepper) {
	for _, clock := range m.leaps {
		if next := w; w.sent != (delivery{}) && !w.answer.given {
			m.take(&next, w.sent, clock)
			next.taken = true
			m.log(next, "take the delivery", step)
		}
		if next := w; w.stale != (delivery{}) {
			m.take(&next, w.stale, clock)
			m.log(next, "take the copy", step)
		}
	}
	if m.targetLag {
		m.commit(w, "commit at the target", step)
		next := w
		next.targetAhead, next.taken = w.target, false
		step("fail over the target", next)
	}
}

func (m model) log(w world, name string, step stepper) {
	if !m.targetLag {
		m.commit(w, name, step)
		return
	}
	if m.acknowledgesUncommitted && w.taken {
		w.answer = answer{true, w.targetAhead.mark, w.targetAhead.time}
	}
	step(name, w)
}

func (m model) commit(w world, name string, step stepper) {
	if w.target = w.targetAhead; w.taken {
		w.taken, w.answer = false, answer{true, w.target.mark, w.target.time}
	}
	step(name, w)
}

// take does those of a delivery that follow the mark.
func (m model) take(w *world, d delivery, clock moment) {
	t := &w.targetAhead
	if d.after.number > t.mark.number {
		t.gaps, t.mark = t.gaps|m.gap(t.mark, d.after), d.after
	}
	chain, fits := d.after, d.after == t.mark || m.ignoresMark
	for _, i := range inOrder(d.items) {
		if chain = chain.next(d.items[i]); !fits {
			fits = chain == t.mark
			continue
		}
		if t.time = max(t.time, clock); !m.targetIgnoresTime {
			t.time = max(t.time, chain.number)
		}
		w.twice, w.backward = w.twice || t.done[i] != 0, w.backward || chain.number <= t.mark.number
		t.done[i], t.as[i], t.mark = t.time, d.items[i], chain
	}
}

func (m model) disasters(w world, step stepper) {
	for cut := range max(w.source.time, w.target.time) + 1 {
		if m.restores && !w.restored {
			step("restore", w.restoredTo(cut))
		}
	}
	lost := w.sourcesLost + w.targetsLost
	if lost == m.recoveries {
		return
	}
	if m.ofSource {
		next := w
		next.sourceBehind, next.zombie = w.sourceAhead.owned(0), false
		step("a replica of the source falls behind", next)

		next.sourcesLost, next.closed = w.sourcesLost+1, w.issued
		next.source = w.sourceBehind.owned(0)
		next.source.time, next.source.firstTerm = fence*(lost+1), w.sourceAhead.term+1
		next.sourceAhead, next.sourceBehind = next.source.owned(next.source.firstTerm), next.source
		if !m.takesOldGeneration {
			next.sent, next.stale = delivery{}, delivery{}
		}
		m.hangUp(next.forgetSurvivors(m), "recover the source", step)
	}
	if m.ofTarget {
		next := w
		next.targetBehind = w.targetAhead
		step("a replica of the target falls behind", next)

		next = w
		next.targetsLost, next.target, next.targetAhead, next.taken = w.targetsLost+1, w.targetBehind, w.targetBehind, false
		step("recover the target", next.forgetSurvivors(m))
	}
}

// forgetSurvivors saves states, once no recovery is left.
func (w world) forgetSurvivors(m model) world {
	if w.sourcesLost+w.targetsLost == m.recoveries {
		w.sourceBehind, w.targetBehind, w.zombie = source{}, target{}, false
	}
	return w
}

func (w world) restoredTo(cut moment) world {
	s, t := source{time: fence, firstTerm: w.sourceAhead.term + 1}, target{time: fence}
	for _, i := range inOrder(w.source.items) {
		it := w.source.items[i]
		if w.source.written[i] <= cut {
			s.items[i], s.written[i], s.last = it, w.source.written[i], it.number
		}
		if at := w.source.removed[i]; at != 0 && at <= cut {
			s.removed[i], s.receipt = at, s.receipt.next(it)
		}
		if at := w.target.done[i]; at != 0 && at <= cut {
			t.done[i], t.as[i], t.mark = at, it, t.mark.next(it)
		}
	}
	return world{
		source: s.owned(0), sourceAhead: s.owned(s.firstTerm), target: t, targetAhead: t,
		issued: w.issued, closed: w.issued, failovers: w.failovers, restored: true,
	}
}
