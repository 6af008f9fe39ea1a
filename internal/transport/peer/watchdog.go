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
	// room is how many more bytes would leave at once, which may be less than none. receiverFull says who is to blame for that.
	room         int
	receiverFull bool
}

// watchdog gives up a connection whose other machine has fallen silent. Left
// alone, TCP would retransmit ever more rarely, and the link would stay dead
// long after the network had healed. A receiver that is slow or paused is not
// silent, since its kernel answers. The watchdog sleeps while nothing is sent.
type watchdog struct {
	conn   *idleConn
	socket net.Conn
	giveUp func(error)
	// distantAndLossy is noted here, as the watchdog asks the kernel anyway.
	distantAndLossy atomic.Bool

	mu        sync.Mutex
	timer     *time.Timer
	armed     bool
	armedAt   time.Time
	writing   bool
	owedSince time.Time // zero if no answer is owed
}

func watch(conn *idleConn, giveUp func(error)) *watchdog {
	w := &watchdog{conn: conn, socket: socket(conn.Conn), giveUp: giveUp, armed: true, armedAt: time.Now()}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(timeout.Heartbeat, w.check)
	return w
}

func (w *watchdog) Write(p []byte) (int, error) {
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
	w.mu.Lock()
	defer w.mu.Unlock()
	state, known := readTCPState(w.socket)
	w.distantAndLossy.Store(state.distance >= distant && state.resent > 0)
	if !w.armed || !known || !state.pending && !w.writing {
		w.armed = false
		return
	}
	switch {
	case min(time.Since(w.armedAt), state.sinceAck) >= timeout.Dial+4*state.roundTrip:
		w.giveUp(silence{state.roundTrip})
		return
	case !state.owed:
		w.owedSince = time.Time{}
	case w.owedSince.IsZero():
		w.owedSince = time.Now()
	case min(time.Since(w.owedSince), state.sinceAck) >= timeout.Silence+4*state.roundTrip:
		w.giveUp(silence{state.roundTrip})
		return
	}
	w.timer.Reset(timeout.Heartbeat)
}

func (w *watchdog) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.armed = false
	w.timer.Stop()
}
