package peer

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// silence is why the watchdog gave a connection up.
type silence struct{ roundTrip time.Duration }

func (silence) Error() string { return "the other machine has fallen silent" }

// tcpState is what the kernel knows about a connection's sending side.
type tcpState struct {
	pending  bool // bytes are unsent or unacknowledged
	owed     bool // the other machine should answer: it isn't just full
	sinceAck time.Duration
	// roundTrip is what one has lately taken, and distance the least.
	roundTrip, distance time.Duration
	// sent counts segments, and resent those of them that were repeats.
	sent, resent uint64
	// unacknowledged counts bytes, sent or not.
	unacknowledged int
	// room is how many more bytes would leave at once, which may be less than none. receiverFull says who is to blame for that.
	room         int
	receiverFull bool
}

// watchers are whom a watchdog tells and asks.
type watchers struct {
	giveUp func(error)
	// relieve is called at each look, from half way to silence on. It may take long.
	relieve func()
	// vouches reports whether other connections show that the machine has not been silent for so long.
	vouches func(time.Duration) bool
}

// watchdog gives up a connection whose other machine has fallen silent. Left
// alone, TCP would retransmit ever more rarely, and the link would stay dead
// long after the network had healed. A receiver that is slow or paused is not
// silent, since its kernel answers. The watchdog sleeps while nothing is sent.
type watchdog struct {
	conn   *idleConn
	socket net.Conn
	watchers
	// muteFor is how long the connection may go unanswered, whatever the reason.
	muteFor time.Duration
	// turn keeps each write whole.
	turn sync.Mutex
	// distantAndLossy is noted here, as the watchdog asks the kernel anyway.
	distantAndLossy atomic.Bool

	mu        sync.Mutex
	timer     *time.Timer
	armed     bool
	armedAt   time.Time
	writing   bool
	owedSince time.Time // zero if no answer is owed
}

func watch(conn *idleConn, muteFor time.Duration, to watchers) *watchdog {
	w := &watchdog{conn: conn, socket: socket(conn.Conn), watchers: to, muteFor: muteFor, armed: true, armedAt: time.Now()}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(timeout.Heartbeat, w.check)
	return w
}

func (w *watchdog) Write(p []byte) (int, error) {
	w.turn.Lock()
	defer w.turn.Unlock()
	w.setWriting(true)
	defer w.setWriting(false)
	return w.conn.Write(p)
}

func (w *watchdog) setWriting(writing bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writing = writing
	if !w.armed {
		w.armed, w.armedAt, w.owedSince = true, time.Now(), time.Now()
		w.timer.Reset(timeout.Heartbeat)
	}
}

func (w *watchdog) check() {
	if w.look() {
		w.relieve()
	}
}

// look reports whether the connection is kept although its answer is overdue.
func (w *watchdog) look() (overdue bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	state, known := readTCPState(w.socket)
	w.distantAndLossy.Store(state.distance >= distant && state.resent > 0)
	if !w.armed || !known || !state.pending && !w.writing {
		w.armed = false
		return false
	}
	limit, owedFor := timeout.Silence+4*state.roundTrip, time.Duration(0)
	switch {
	case !state.owed:
		w.owedSince = time.Time{}
	case w.owedSince.IsZero():
		w.owedSince = time.Now()
	default:
		owedFor = min(time.Since(w.owedSince), state.sinceAck)
	}
	if min(time.Since(w.armedAt), state.sinceAck) >= w.muteFor+4*state.roundTrip || owedFor >= limit && !w.vouches(limit) {
		w.giveUp(silence{state.roundTrip})
		return false
	}
	w.timer.Reset(timeout.Heartbeat)
	return owedFor >= limit/2
}

func (w *watchdog) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.armed = false
	w.timer.Stop()
}
