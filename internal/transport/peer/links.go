// Package peer carries packets and byte streams between nodes, over TCP
// connections that begin as HTTP upgrades on the peer port.
//
// Packets are best effort: those from one node arrive whole and in order, or
// not at all. A node dials when it first has something to say, and the link is
// closed after a minute without use.
//
// Two nodes share one link, so that TCP's acknowledgements ride on their packets and
// need none of their own. If both have dialed, the one with the higher id gives way.
// A distant link that loses packets takes more connections, as it needs them (braid.go).
// A node whose rounds are paced may read its busy links itself, and so is not woken by them (lend.go).
// A packet for an idle link is written by its sender, without a wait (direct.go).
package peer

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Handler is told what other nodes do. Its methods are called concurrently.
type Handler interface {
	// Received hands over a packet, for good. Calls for one sender
	// come one at a time, and may block to push back on it.
	Received(from cluster.NodeID, packet []byte)
	// Gone says that a node's process has ended: a link broke, and a redial
	// was refused or reset. Silence never causes it. The node may be back by
	// the time of the call, so it is a hint for acting early, not a proof.
	// It may come once for each direction.
	Gone(node cluster.NodeID)
	// Silent says that a node's machine acknowledged nothing for over half a
	// second, and then did not answer a dial. A process that is only paused or
	// overloaded never causes it, as its kernel answers for it. It too is a hint.
	Silent(node cluster.NodeID)
	// Stream runs on its own goroutine. conn is closed when it returns.
	Stream(from cluster.NodeID, conn net.Conn)
}

// Config describes this node and how to find the others.
type Config struct {
	Cluster string
	Self    cluster.NodeID
	// At, if set, is the Address that others should have for this node. Those that have another
	// refuse its links, so that a node which was copied or replaced can't pass for the one in the map.
	At string
	// Address returns the host and port of a node's peer port. It is asked
	// before every dial, from many goroutines.
	Address func(cluster.NodeID) (string, bool)
	// Recoveries, if set, returns the id of the last in this node's lineage, or 0 for none. A handshake that shows another is refused,
	// and Differs is given the address of any node that may have a recovery which this one lacks. It must not block.
	Recoveries func() uint64
	Differs    func(address string)
	// LocalIP, if set, is the address to dial from.
	LocalIP net.IP
	// TLS, if set, is used for dialing, and links that come without TLS are
	// refused. Checking who signed the dialer's certificate is the HTTP server's job.
	TLS *tls.Config
	// Vouch, which TLS requires, says why the other end is not the given node, or returns nil.
	Vouch   func(cluster.NodeID, tls.ConnectionState) error
	Handler Handler
	// Lent, if set, is called each time that a link is lent: see Borrow. It must not block.
	Lent   func()
	Logger *slog.Logger
}

// Links are one node's links to all the others.
type Links struct {
	config Config
	// These are constant outside tests.
	busyGap     time.Duration
	quietGap    time.Duration
	unusedAfter time.Duration
	streamIdle  time.Duration
	spareFor    time.Duration
	muteFor     time.Duration
	slowDialFor time.Duration
	names       *byname.Book

	ctx       context.Context // ends at Close
	cancel    context.CancelFunc
	running   sync.WaitGroup
	streams   chan struct{} // a slot for each incoming stream
	slowDials chan struct{} // a slot for each dial that follows a late handshake
	tickets   atomic.Uint64 // numbers the links
	warnings  *rate.Limiter
	counters  counters
	loans     loans
	haunts    haunts

	mu struct {
		sync.Mutex
		outbound map[cluster.NodeID]*outbound
		inbound  map[cluster.NodeID]*inbound
		open     map[linkName]*link
		trusts   map[cluster.NodeID]trust
	}
}

// New returns links that dial nobody until they are used.
func New(config Config) *Links {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	l := &Links{
		config:      config,
		busyGap:     busyGap,
		quietGap:    quietGap,
		unusedAfter: time.Minute,
		streamIdle:  timeout.Stuck,
		spareFor:    spareFor,
		muteFor:     timeout.Dial,
		slowDialFor: timeout.Handshake,
		names:       byname.System,
		streams:     make(chan struct{}, maxStreams),
		slowDials:   make(chan struct{}, maxSlowDials),
		warnings:    rate.NewLimiter(rate.Every(5*time.Second), 10),
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.mu.trusts = make(map[cluster.NodeID]trust)
	l.mu.outbound = make(map[cluster.NodeID]*outbound)
	l.mu.inbound = make(map[cluster.NodeID]*inbound)
	l.mu.open = make(map[linkName]*link)
	return l
}

// Register adds the paths on which other nodes open links and streams.
func (l *Links) Register(mux *http.ServeMux) {
	mux.HandleFunc("GET "+packetsPath, l.acceptPackets)
	mux.HandleFunc("GET "+strandPath, l.acceptStrand)
	mux.HandleFunc("GET "+streamPath, l.acceptStream)
}

// Send takes over packet and never blocks. The packet is dropped if it is over
// MaxPacket, if too much is queued for the node, or if that can't be reached.
func (l *Links) Send(to cluster.NodeID, packet []byte) {
	if len(packet) > MaxPacket {
		l.counters.droppedFull.Add(1)
		l.warn("dropped a packet that is too large", "peer", to, "bytes", len(packet))
		return
	}
	l.outboundTo(to).send(packet)
}

// Close breaks all links and streams, and waits for the Handler's calls to
// return. So whatever blocks those must be released first.
func (l *Links) Close() error {
	l.mu.Lock()
	l.cancel()
	l.mu.Unlock()
	l.running.Wait()
	return nil
}

// trust is what the present links with a node were opened on. Its end is theirs.
type trust struct {
	context.Context
	end context.CancelFunc
}

// HangUp ends all links and streams with a node, so that it must shake hands again.
func (l *Links) HangUp(node cluster.NodeID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t, ok := l.mu.trusts[node]; ok {
		t.end()
		delete(l.mu.trusts, node)
	}
}

func (l *Links) trust(node cluster.NodeID) context.Context {
	l.mu.Lock()
	defer l.mu.Unlock()
	t, ok := l.mu.trusts[node]
	if !ok {
		t.Context, t.end = context.WithCancel(l.ctx)
		l.mu.trusts[node] = t
	}
	return t.Context
}

func (l *Links) outboundTo(node cluster.NodeID) *outbound {
	l.mu.Lock()
	defer l.mu.Unlock()
	o := l.mu.outbound[node]
	if o == nil {
		o = &outbound{links: l, node: node, wake: make(chan struct{}, 1)}
		l.mu.outbound[node] = o
	}
	return o
}

// spawn runs f on a goroutine that Close waits for, unless Close has begun.
func (l *Links) spawn(f func()) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return false
	}
	l.running.Go(f)
	return true
}

// warn logs, unless much has been logged lately.
func (l *Links) warn(message string, args ...any) {
	if l.ctx.Err() == nil && l.warnings.Allow() {
		l.config.Logger.Warn(message, args...)
	}
}
