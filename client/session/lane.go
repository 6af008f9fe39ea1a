package session

import (
	"strings"
	"time"

	"github.com/kamstrup/intmap"
)

// A lane holds one program's unresolved writes to one shard, in the order in
// which they must apply. A write leaves when it has a final answer.
//
// Within an identity the owner keeps that order: each attempt names its predecessor
// as `after`. Between identities only the client can, so a write is not sent
// until those of earlier identities have left. That happens when a program retries what it saved
// before a restart, and when cluster time has stepped back.
type lane struct {
	key         laneKey
	first, last *Call
	// wanted counts the writes that a caller waits for.
	wanted int
	// out counts the calls that are on a link, and held waits for there to be fewer (share.go).
	out  int
	held *Call
	// most bounds out since the owner refused a write for want of room, at cutAt. It is 0 until then.
	most  float64
	cutAt time.Duration
	// stuck says that a write got a refusal that is likely to last, and none has had a final answer since.
	stuck bool
}

type laneKey struct {
	// stranger is the client, if it is not an identity of this program.
	stranger string
	shard    uint32
}

type lanes struct {
	prefix    string                    // of this program's identities
	own       intmap.Map[uint32, *lane] // by shard
	strangers map[laneKey]*lane
	// spare saves an allocation for most writes, as they have a lane to themselves.
	spare []*lane
}

func newLanes(name string) lanes {
	return lanes{prefix: name + "/", own: newTable[uint32, *lane](), strangers: map[laneKey]*lane{}}
}

func (ls *lanes) find(key laneKey) *lane {
	if key.stranger != "" {
		return ls.strangers[key]
	}
	l, _ := ls.own.Get(key.shard)
	return l
}

func (ls *lanes) list(l *lane) {
	if l.key.stranger != "" {
		ls.strangers[l.key] = l
	} else {
		ls.own.Put(l.key.shard, l)
	}
}

func (ls *lanes) unlist(l *lane) {
	if l.key.stranger != "" {
		delete(ls.strangers, l.key)
	} else {
		ls.own.Del(l.key.shard)
	}
}

// isOwn reports whether client is an identity of this program, in this run or another.
func (ls *lanes) isOwn(client string) bool {
	suffix, ok := strings.CutPrefix(client, ls.prefix)
	return ok && len(suffix) == SuffixSize
}

func (ls *lanes) laneOf(w *Call) *lane {
	key := laneKey{shard: w.shard}
	if !ls.isOwn(w.Write.Client) {
		key.stranger = w.Write.Client // Empty for a new write.
	}
	l := ls.find(key)
	if l != nil {
		return l
	}
	if end := len(ls.spare) - 1; end >= 0 {
		l, ls.spare = ls.spare[end], ls.spare[:end]
	} else {
		l = new(lane)
	}
	l.key, l.stuck, l.most, l.cutAt = key, false, 0, 0
	ls.list(l)
	return l
}

// join puts w at the end of its lane, or where its id belongs.
func (ls *lanes) join(w *Call, identity string) {
	l := ls.laneOf(w)
	w.lane, w.earlier = l, l.last
	if !w.unstamped() {
		w.findNeighbours(identity)
	}
	if w.earlier != nil {
		w.earlier.later = w
	} else {
		l.first = w
	}
	if w.later != nil {
		w.later.earlier = w
	} else {
		l.last = w
	}
	if w.isWrite() {
		l.wanted++
	}
}

// findNeighbours is for a call that came with an id. It goes by seq among the writes of its identity, as the
// owner does, and otherwise by position. It then takes the nearest position that keeps the lane sorted.
func (w *Call) findNeighbours(identity string) {
	related := false
	for p := w.lane.last; p != nil; p = p.earlier {
		if p.client(identity) != w.Write.Client {
			continue
		}
		related = true
		if !p.unstamped() && p.Write.Seq <= w.Write.Seq {
			w.earlier, w.later = p, p.later
			break
		}
		w.earlier, w.later = p.earlier, p
	}
	for !related && w.earlier != nil && w.position.before(w.earlier.position) {
		w.earlier, w.later = w.earlier.earlier, w.earlier
	}
	if p := w.earlier; p != nil && (p.sameID(w) || w.position.before(p.position)) {
		w.position = p.position
	} else if w.later != nil && w.later.position.before(w.position) {
		w.position = w.later.position
	}
}

func (ls *lanes) leave(w *Call) {
	l := w.lane
	if w.isWrite() && w.state != abandoned {
		l.wanted--
	}
	if l.held == w {
		l.held = nil
	}
	if w.earlier != nil {
		w.earlier.later = w.later
	} else {
		l.first = w.later
	}
	if w.later != nil {
		w.later.earlier = w.earlier
	} else {
		l.last = w.earlier
	}
	w.lane, w.earlier, w.later = nil, nil, nil
	if l.last == nil {
		ls.unlist(l)
		ls.spare = append(ls.spare, l)
	}
}

// client returns the identity that w has, or would get now.
func (w *Call) client(identity string) string {
	if w.unstamped() {
		return identity
	}
	return w.Write.Client
}

// predecessor returns the nearest call of w's identity with a lower seq, or nil.
func (w *Call) predecessor() *Call {
	for p := w.earlier; p != nil && p.Write.Client == w.Write.Client; p = p.earlier {
		if p.Write.Seq < w.Write.Seq {
			return p
		}
	}
	return nil
}

// After returns the seq that w must wait for, as things stand.
func (w *Call) After() uint64 {
	if p := w.predecessor(); p != nil {
		return max(p.Write.Seq, w.minAfter)
	}
	return w.minAfter
}

// lacksPredecessor reports whether w is a saved write that waits for one which this client does not have.
func (w *Call) lacksPredecessor() bool {
	p := w.predecessor()
	return w.minAfter != 0 && (p == nil || p.Write.Seq < w.minAfter)
}

// hasWantedPredecessor reports whether a caller waits for a write that a cancel of w would shut out.
func (w *Call) hasWantedPredecessor() bool {
	for p := w.predecessor(); p != nil; p = p.predecessor() {
		if p.state != abandoned {
			return true
		}
	}
	return false
}

// rouse returns the first of the resting writes just ahead of w, or nil, and puts the others behind it.
func (w *Call) rouse() (first *Call) {
	for p := w.earlier; p != nil && p.resting(); p = p.earlier {
		if first != nil {
			first.behind = true
		}
		first = p
	}
	return first
}

// rest is for a write that nothing needs. Those that wait behind it rest too.
func (w *Call) rest() {
	for next := w.later; next != nil && next.behind; next = next.later {
		next.behind = false
	}
}
