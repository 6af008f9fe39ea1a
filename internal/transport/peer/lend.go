package peer

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A packet that comes between two paced rounds wakes a thread or two, only to wait for the next round. That costs more than
// all else that is done with it, and grows with the number of peers. So the rounds may borrow the busy links, and read them
// as each begins. A lent link's goroutine sleeps until the link ends, falls quiet or brings much. See journal/many-nodes.md.
const (
	// A link is lent at a packet that comes within busyGap of the last, and goes back after quietGap without one.
	busyGap, quietGap = 20 * time.Millisecond, 60 * time.Millisecond
	// worthWaking is so much that a wake-up costs little beside it. It also bounds what a round reads from a link.
	worthWaking = 48 << 10
)

// loans has the links that are lent. Whoever reads one holds mu.
type loans struct {
	// open changes only under mu.
	open atomic.Bool
	mu   sync.Mutex
	all  []*loan
}

type loan struct {
	link    *link
	socket  *tcpSocket
	frames  *frameReader
	heardAt time.Time
	// err is what the borrower has met.
	err error
}

// Borrow says whether the caller will call Collect every few milliseconds from now on.
func (l *Links) Borrow(borrow bool) {
	ls := &l.loans
	if ls.open.Load() == borrow {
		return
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.open.Store(borrow)
	for _, n := range ls.all {
		n.socket.interrupt()
	}
	ls.all = nil
}

// Collect passes on the packets that have come on borrowed links, in the Handler's stead. It never waits for the network.
func (l *Links) Collect(received func(from cluster.NodeID, packet []byte)) {
	ls := &l.loans
	if !ls.open.Load() {
		return
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	now := time.Now()
	ls.all = slices.DeleteFunc(ls.all, func(n *loan) bool {
		keep := l.collect(n, now, received)
		if !keep {
			n.socket.interrupt()
		}
		return !keep
	})
}

func (l *Links) collect(n *loan, now time.Time, received func(cluster.NodeID, []byte)) (keep bool) {
	n.socket.drained = false
	for size := 0; size < worthWaking; {
		packet, err := n.frames.next()
		if errors.Is(err, errWouldBlock) {
			return now.Sub(n.heardAt) < l.quietGap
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
func (ls *loans) lend(k *link, frames *frameReader) error {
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
		under.await()
		ls.mu.Lock()
		ls.all = slices.DeleteFunc(ls.all, func(other *loan) bool { return other == n })
	}
	return n.err
}
