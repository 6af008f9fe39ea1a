package client

// A lane holds one client's unresolved writes to one shard, in order of seq,
// with those that have no seq yet at the end. Client.lanes points at the last.
//
// Each attempt names its nearest predecessor in the lane as `after`, so the
// owner decides no write before all that are ahead of it. A write leaves the
// lane when it has a final answer, in whatever order those come.
type laneKey struct {
	client string
	shard  uint32
}

func (w *call) laneKey() laneKey { return laneKey{w.write.Client, w.shard} }

// precedes reports whether w has a seq, and one lower than that of other.
func (w *call) precedes(other *call) bool {
	return w.write.Seq != 0 && (other.write.Seq == 0 || w.write.Seq < other.write.Seq)
}

// after returns the seq that w must wait for, as things stand.
func (w *call) after() uint64 {
	for p := w.earlier; p != nil; p = p.earlier {
		if p.precedes(w) {
			return max(p.write.Seq, w.minAfter)
		}
	}
	return w.minAfter
}

func (c *Client) joinLane(w *call) {
	key := w.laneKey()
	w.earlier, w.inLane = c.lanes[key], true
	for w.earlier != nil && w.precedes(w.earlier) {
		w.earlier, w.later = w.earlier.earlier, w.earlier
	}
	if w.earlier != nil {
		w.earlier.later = w
	}
	if w.later != nil {
		w.later.earlier = w
	} else {
		c.lanes[key] = w
	}

	// A retry takes over from the abandoned call. The lane knows better than
	// the saved write what is ahead of it.
	if p := w.earlier; w.kind == kindRetry && p != nil && c.isAbandoned(p) && p.write.Seq == w.write.Seq {
		w.minAfter = p.minAfter
		c.forget(p, false)
	}
}

func (c *Client) leaveLane(w *call, recorded bool) {
	if !w.inLane {
		return
	}
	// A record of w settles all that is ahead of it, and nobody wants to hear how.
	for recorded && w.earlier != nil && c.isAbandoned(w.earlier) {
		c.forget(w.earlier, true)
	}
	earlier, later := w.earlier, w.later
	w.earlier, w.later, w.inLane = nil, nil, false
	if earlier != nil {
		earlier.later = later
	}
	switch {
	case later != nil:
		later.earlier = earlier
	case earlier != nil:
		c.lanes[w.laneKey()] = earlier
	default:
		delete(c.lanes, w.laneKey())
	}
	if later == nil {
		return
	}
	if !recorded && later.link != nil && later.write.After != later.after() {
		// The copy that is out waits for a record that may never be written.
		c.withdraw(later)
		later.due = c.now
	}
	if later.link == nil || c.isAbandoned(later) {
		c.wakeAt(c.now)
	}
}

func (c *Client) isAbandoned(w *call) bool { return w.list == &c.abandoned }

// clearAhead reports whether w may be sent now, as far as its lane goes. If so,
// it first sends the predecessors that the owner may lack.
func (c *Client) clearAhead(w *call, link *link) bool {
	if w.kind == kindCancel {
		return !c.hasOpenPredecessor(w)
	}
	first := w
	for p := w.earlier; p != nil; p = p.earlier {
		abandoned := c.isAbandoned(p)
		if p.link == nil && (!abandoned || c.now < p.due) {
			// The owner could only hold w, so it waits here.
			w.due = max(w.due, p.due)
			return false
		}
		lapsed := abandoned && (p.link == nil || p.link.closed || c.now >= p.due)
		suspect := w.slow && p.sentAt <= w.sentAt
		if !lapsed && !suspect {
			break
		}
		first = p
	}
	for p := first; p != w; p = p.later {
		c.withdraw(p)
		p.charged = true
		c.transmit(p, link)
	}
	return true
}

// hasOpenPredecessor reports whether a caller waits for a write ahead of w.
func (c *Client) hasOpenPredecessor(w *call) bool {
	for p := w.earlier; p != nil; p = p.earlier {
		if p.precedes(w) && !c.isAbandoned(p) {
			return true
		}
	}
	return false
}

// hasInLane reports whether the write with the given seq is ahead of w.
func (w *call) hasInLane(seq uint64) bool {
	for p := w.earlier; p != nil; p = p.earlier {
		if p.write.Seq == seq {
			return true
		}
	}
	return false
}
