package peer

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A packet that comes between two paced rounds wakes a thread or two, only to wait for the next round. That costs more than all else that
// is done with it, and grows with the number of peers. And while all processors have work, Go looks at the network only every 10 ms. So
// the rounds may borrow the busy links, and read them as each begins. A lent link's goroutine sleeps until the link ends, falls quiet or
// brings much. See journal/many-nodes.md and journal/busy-rounds.md.
const (
	// A link is lent at a packet that comes within busyGap of the last, and goes back after quietGap without one.
	busyGap, quietGap = 20 * time.Millisecond, 60 * time.Millisecond
	// worthWaking is more than a busy link brings during a long round. It also bounds what a round reads from a link.
	worthWaking = 1 << 20
)

// loans has the links that are lent. Whoever reads one holds mu.
type loans struct {
	// open changes only under mu.
	open atomic.Bool
	mu   sync.Mutex
	// all has the busy links. The quiet ones are lent only for as long as it has any: see quiet.go.
	all   []*loan
	quiet quietLoans
}

type loan struct {
	link    *link
	socket  *tcpSocket
	frames  *frameReader
	heardAt time.Time
	// err is what the borrower has met.
	err error
}

// Borrow says whether links may be lent from now on, and reports whether any is. While one is, the
// caller must call Collect every few milliseconds. Config.Lent tells of each later loan.
func (l *Links) Borrow(borrow bool) (lent bool) {
	ls := &l.loans
	if !borrow && !ls.open.Load() {
		return false
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.open.Store(borrow); !borrow {
		for _, n := range ls.all {
			n.socket.interrupt()
		}
		ls.all = nil
	}
	if len(ls.all) == 0 {
		ls.quiet.endAll()
	}
	return len(ls.all) > 0
}

// Collect passes on the packets that have come on borrowed links, in the Handler's stead. It never waits for the network.
// The links share the room, in bytes. One that brings its share or more goes back to its goroutine, which the Handler can hold up.
func (l *Links) Collect(room int, received func(from cluster.NodeID, packet []byte)) {
	ls := &l.loans
	if !ls.open.Load() {
		return
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	now, share := time.Now(), min(room/max(len(ls.all)+ls.quiet.poll(), 1), worthWaking)
	ls.all = slices.DeleteFunc(ls.all, func(n *loan) bool {
		keep := l.collect(n, now, share, received) && now.Sub(n.heardAt) < l.quietGap
		if !keep {
			n.socket.interrupt()
		}
		return !keep
	})
	l.collectQuiet(now, share, received)
}

// collect reports whether it has read all that the link has brought, and met no error.
func (l *Links) collect(n *loan, now time.Time, share int, received func(cluster.NodeID, []byte)) (emptied bool) {
	n.socket.drained = false
	for size := 0; size < share; {
		packet, err := n.frames.next()
		if errors.Is(err, errWouldBlock) {
			return true
		} else if n.err = err; err != nil {
			break
		}
		n.heardAt, size = now, size+frameHeaderSize+len(packet)
		l.noteReceived(n.link, packet)
		received(n.link.node, packet)
	}
	return false
}

// lend returns once the link is its goroutine's again, with any error that the borrower met.
func (l *Links) lend(k *link, frames *frameReader) error {
	ls := &l.loans
	if !ls.open.Load() {
		return nil
	}
	under, ok := socket(k.conn.Conn).(*tcpSocket)
	if !ok {
		return nil
	}
	under.mute(worthWaking)
	defer under.unmute()
	n := &loan{link: k, socket: under, frames: frames, heardAt: time.Now()}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.open.Load() {
		ls.all = append(ls.all, n)
		ls.mu.Unlock()
		if l.config.Lent != nil {
			l.config.Lent()
		}
		under.await()
		ls.mu.Lock()
		ls.all = slices.DeleteFunc(ls.all, func(other *loan) bool { return other == n })
	}
	return n.err
}
