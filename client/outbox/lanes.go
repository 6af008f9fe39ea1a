package outbox

// lanes holds the numbers of the unsettled writes, in order, for each shard, and shares out the places for deliveries.
type lanes struct {
	byShard map[uint32][]uint64
	// ready and stuck have the shards whose first write is not in flight. They take turns.
	ready, stuck []turn
	// places is how many are free. Stuck shards may have only half, so that the others go on however many are dead.
	places, placesForStuck int
	tookStuck              bool
	last                   uint64
}

// turn is a try to deliver a shard's first write.
type turn struct {
	shard  uint32
	number uint64
	// failures counts its earlier turns, in which it got no id.
	failures int
}

func newLanes(places int) *lanes {
	return &lanes{byShard: map[uint32][]uint64{}, places: places, placesForStuck: max(places/2, 1)}
}

func (l *lanes) add(shard uint32, number uint64) {
	if len(l.byShard[shard]) == 0 {
		l.ready = append(l.ready, turn{shard: shard, number: number})
	}
	l.byShard[shard] = append(l.byShard[shard], number)
	l.last = number
}

// take gives a place to the next turn, if there are both. The two kinds alternate, so that neither starves where there is one place.
func (l *lanes) take() (t turn, ok bool) {
	switch {
	case l.places == 0:
		return t, false
	case len(l.stuck) > 0 && l.placesForStuck > 0 && (len(l.ready) == 0 || !l.tookStuck):
		t, l.stuck = l.stuck[0], l.stuck[1:]
		l.placesForStuck--
	case len(l.ready) > 0:
		t, l.ready = l.ready[0], l.ready[1:]
	default:
		return t, false
	}
	l.places--
	l.tookStuck = t.failures > 0
	return t, true
}

func (l *lanes) free(t turn) {
	l.places++
	if t.failures > 0 {
		l.placesForStuck++
	}
}

func (l *lanes) putBack(t turn) {
	t.failures++
	l.stuck = append(l.stuck, t)
}

// advance drops a shard's first write, which is settled.
func (l *lanes) advance(shard uint32) {
	if rest := l.byShard[shard][1:]; len(rest) > 0 {
		l.byShard[shard] = rest
		l.ready = append(l.ready, turn{shard: shard, number: rest[0]})
	} else {
		delete(l.byShard, shard)
	}
}
