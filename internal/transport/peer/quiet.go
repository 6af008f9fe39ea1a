package peer

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// In a large cluster most links carry only a few forwarded calls a second, and each of those would wake the link's goroutine.
// To read every such link in every round costs more than that. So while a busy link keeps the rounds coming, the quiet ones
// are lent as a set, and one system call tells which of them have input. See journal/many-nodes.md.

// busyStreak is how many packets in a row must come within busyGap of the last, for a quiet link to go back and be lent as a busy one.
const busyStreak = 4

// quietLoans is guarded by the mutex of loans.
type quietLoans struct {
	// set is open while byKey has any.
	set     *readySet
	byKey   map[int32]*quietLoan
	lastKey int32
	// due has the keys of those to read. A new loan is due whatever the kernel says, as TLS may have read ahead.
	due []int32
}

type quietLoan struct {
	loan
	key    int32
	streak int
	// back is closed when the loan ends.
	back chan struct{}
}

// lendQuiet is lend for a link that is not busy. It reports whether the link has become so.
func (l *Links) lendQuiet(k *link, frames *frameReader) (busy bool, err error) {
	ls := &l.loans
	under, ok := socket(k.conn.Conn).(*tcpSocket)
	if !ok || !ls.open.Load() {
		return false, nil
	}
	n := &quietLoan{loan: loan{link: k, socket: under, frames: frames, heardAt: time.Now()}, back: make(chan struct{})}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if len(ls.all) > 0 && ls.quiet.begin(n) {
		ls.mu.Unlock()
		select {
		case <-n.back:
		case <-k.ctx.Done():
		}
		ls.mu.Lock()
		ls.quiet.end(n)
	}
	return n.streak >= busyStreak, n.err
}

// begin fails where the kernel has no such sets, or no room for more.
func (q *quietLoans) begin(n *quietLoan) (ok bool) {
	if q.set == nil {
		if q.set, q.byKey = newReadySet(), map[int32]*quietLoan{}; q.set == nil {
			return false
		}
	}
	q.lastKey++
	n.key, n.socket.muted = q.lastKey, true
	q.byKey[n.key], q.due = n, append(q.due, n.key)
	if ok = q.set.add(n.socket, n.key); !ok {
		q.end(n)
	}
	return ok
}

// end gives a link back to its goroutine, unless that was done before.
func (q *quietLoans) end(n *quietLoan) {
	if q.byKey[n.key] != n {
		return
	}
	delete(q.byKey, n.key)
	q.set.remove(n.socket)
	n.socket.muted = false
	close(n.back)
	if len(q.byKey) == 0 {
		q.set.close()
		q.set, q.due = nil, nil
	}
}

func (q *quietLoans) endAll() {
	for _, n := range q.byKey {
		q.end(n)
	}
}

// poll finds out which links have input, and returns about how many.
func (q *quietLoans) poll() int {
	if q.set != nil {
		q.due = q.set.appendReady(q.due)
	}
	return len(q.due)
}

// collectQuiet reads the links that poll has found.
func (l *Links) collectQuiet(now time.Time, share int, received func(cluster.NodeID, []byte)) {
	q := &l.loans.quiet
	for _, key := range q.due {
		n := q.byKey[key]
		if n == nil {
			continue
		}
		before := n.heardAt
		emptied := l.collect(&n.loan, now, share, received)
		if gap := n.heardAt.Sub(before); gap >= l.busyGap {
			n.streak = 0
		} else if gap > 0 {
			n.streak++
		}
		if !emptied || n.streak >= busyStreak {
			q.end(n)
		}
	}
	q.due = q.due[:0]
}
