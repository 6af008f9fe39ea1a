package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/cores"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/call/fair"
	"github.com/parcelwise/waybill/internal/transport/handshake"
	"github.com/parcelwise/waybill/internal/transport/turn"
)

// Backend is the node behind the port. Its methods are called from many goroutines, and none may block.
type Backend interface {
	// Submit takes checked requests that have keys, and does not keep the slice. Each call gets
	// exactly one reply, within about timeout.Call unless the node is stuck or stopping.
	// The backend sets the response's Now, Tag and Hint.
	Submit(...*call.Call)
	// Now returns cluster time, or 0 while that is unknown.
	Now() uint64
	// Ready says why /readyz should fail, or returns nil.
	Ready() error
	// Map returns nil while the map is unknown. The server does not change the result.
	Map(owners bool) *api.ShardMap
	// Cluster returns the cluster's id, or "" while the map is unknown or has it retired.
	Cluster() string
}

// Config is what a Server needs. Only Backend is required.
type Config struct {
	Backend Backend
	// Gather says how long a request and its reply may wait in all to share packets: see gather.go.
	Gather func() time.Duration
	// Turn, if set, says when the backend has last begun on the calls that had gathered, and how often it does. With a lap of 0 they don't wait.
	Turn func() (last time.Time, lap time.Duration)
	// Prompt, if set, reports whether processors are so plentiful that nothing should wait for a poller's next pass.
	Prompt func() bool
	// Overloaded, if set, reports whether calls are queueing. Copies then get less: see turn.go.
	Overloaded func() bool
	// Halted, if set, reports whether the node serves nobody because of another's map. Clients are then sent away: see retired.go.
	Halted func() bool
	// Lineage, if set, returns the name of the cluster's, or "" while that is unknown.
	Lineage func() string
	// Lacks, if set, reports whether a lineage is this cluster's, with a recovery that the node does not have.
	Lacks func(lineage string) bool
	// IsUnrelatedTo, if set, reports whether a lineage is that of another cluster, which this one has not replaced by a restore.
	IsUnrelatedTo func(lineage string) bool
	// Source, if set, says whose place this cluster has taken by a restore, and when. The next two are set with it, and take another cluster's.
	Source           func() string
	IsRestoredAfter  func(source string) bool
	IsRestoredBefore func(source string) bool
	// News, if set, returns the changes of owner for the streams that ask for them: see news.go.
	News func() *route.News
	// Room, if set, says how much work may be open, where that is less than CallMemory allows: see quota.go.
	Room   func() int
	Logger *slog.Logger
	// Registry is shown at /metrics. The server adds its own figures and those of the process.
	Registry *prometheus.Registry
	// Changes serves the consumers of changes.
	Changes Changes
	// List makes pages of records.
	List List
	// Extra serves /v1/admin/ and /debug/.
	Extra http.Handler
	// TLS, if set, secures every connection. A listener that does TLS itself
	// works too, but its streams cost more: see poller_linux.go.
	TLS *tls.Config
	// Tokens, if set, decides who may do what: see access.go.
	Tokens *token.Checker
	// HostNames are the node's own. Without Tokens, HTTP/JSON is refused under another public name: see package origin.
	HostNames []string
	// CallMemory bounds the bytes of open calls. Half as many may be held for large requests
	// and unsent answers, and half as many for the writes that are remembered for their copies.
	CallMemory int64
}

// Server serves clients on any number of listeners.
type Server struct {
	backend    Backend
	gather     gather
	turn       func() (last time.Time, lap time.Duration)
	metrics    *metrics
	calls      openWork
	prompt     func() bool
	overloaded func() bool
	halted     func() bool
	lineage    func() string
	lacks      func(lineage string) bool
	unrelated  func(lineage string) bool
	source     func() string
	isLater    func(source string) bool
	isEarlier  func(source string) bool
	news       func() *route.News
	changes    Changes
	list       List
	door       *door
	rpc        *rpcService
	http       *http.Server
	tls        *tls.Config
	pollers    pollers
	pauses     pauses

	tokens    *token.Checker
	hostNames []string
	passes    sync.Map // by net.Conn
	accounts  accounts

	// window, as a time.Duration, and shards are the cluster's, or 0 until they are known.
	window  atomic.Int64
	shards  atomic.Uint32
	started chan struct{}

	connections    atomic.Int64
	maxConnections int64
	buffered       nodeBuffers
	oversize       *fair.Turns
	// vacancies is how many more writes the streams may remember: see copies.go.
	vacancies atomic.Int64
	// turnWait is about how long a stream now waits for its turn, as a time.Duration.
	turnWait atomic.Int64
	// pumps is their common quota. While it is full, they queue for firstPump.
	pumps     *quota
	firstPump chan struct{}

	mu       sync.Mutex
	streams  map[*stream]struct{} // nil once the server has stopped
	stopped  chan struct{}
	routines sync.WaitGroup
}

// New returns a Server, which runs until Shutdown.
func New(config Config) *Server {
	s := &Server{
		backend:        config.Backend,
		gather:         config.Gather,
		turn:           config.Turn,
		prompt:         config.Prompt,
		overloaded:     config.Overloaded,
		halted:         config.Halted,
		lineage:        config.Lineage,
		lacks:          config.Lacks,
		unrelated:      config.IsUnrelatedTo,
		source:         config.Source,
		isLater:        config.IsRestoredAfter,
		isEarlier:      config.IsRestoredBefore,
		news:           config.News,
		changes:        config.Changes,
		list:           config.List,
		tls:            WithProtocols(config.TLS),
		tokens:         config.Tokens,
		hostNames:      config.HostNames,
		accounts:       accounts{byName: map[string]*account{}},
		maxConnections: connectionLimit(),
		oversize:       fair.NewTurns(1),
		firstPump:      make(chan struct{}, 1),
		streams:        map[*stream]struct{}{},
		started:        make(chan struct{}),
		stopped:        make(chan struct{}),
	}
	if s.overloaded == nil {
		s.overloaded = func() bool { return false }
	}
	if s.turn == nil {
		s.turn = func() (time.Time, time.Duration) { return time.Time{}, 0 }
	}
	if s.lineage == nil {
		s.lineage = func() string { return "" }
	}
	memory := cmp.Or(config.CallMemory, int64(new(limit.Table).Of(limit.CallMemory)))
	s.calls.capacity = int64(call.Capacity(memory))
	s.buffered.setLimit(memory / 2)
	s.calls.room, s.accounts.buffered = config.Room, &s.buffered
	s.vacancies.Store(memory / 2 / originalMemory)
	s.pumps, s.door = s.calls.newQuota(), &door{Server: s, quota: s.calls.newQuota()}
	s.door.stuck.asked = map[uint32]*stuckShard{}
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	registry := cmp.Or(config.Registry, prometheus.NewRegistry())
	s.metrics = newMetrics(registry, s)
	s.rpc = newRPCService(s)
	s.http = &http.Server{
		Handler:           echoRequest(s.awaitStart(s.guard(s.splitByProtocol(s.routes(registry, config.Extra))))),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       timeout.Request,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		ConnContext:       s.welcome,
		ConnState:         s.countConnection,
		ErrorLog:          handshake.ErrorLog(logger),
	}
	allowHTTP2(s.http)
	if err := s.pollers.start(s); err != nil {
		logger.Warn("streams will cost more than they should", "err", err)
	}
	s.routines.Go(s.keepHouse)
	return s
}

// Serve accepts clients until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	listener = pollable(listener)
	if s.tls != nil {
		config := handshake.Config{
			TLS:                 s.tls,
			Size:                int(min(maxStrangers, s.maxConnections/4)),
			HandshakesPerSecond: handshakesPerCore * cores.Count(),
			OnDrop:              func() { s.metrics.dropped(droppedStranger) },
		}
		if s.tokens != nil {
			config.MaxBytes = maxStrangerBytes
		}
		listener = handshake.New(listener, config)
	}
	if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// SeeOff is for a node that is about to stop, and still serves. It ends the streams that are owed nothing, one by one.
// All at once, their clients would queue for handshakes at the other nodes, and most of all in a rolling restart.
func (s *Server) SeeOff() {
	var streams []*stream
	s.eachStream(func(st *stream) { streams = append(streams, st) })
	next := time.Now()
	for _, st := range streams {
		s.mu.Lock()
		if _, open := s.streams[st]; open && !st.owesAnswers() {
			st.carrier.hangUp()
		}
		s.mu.Unlock()
		next = next.Add(min(time.Millisecond, timeout.Farewell/time.Duration(len(streams))))
		time.Sleep(time.Until(next))
	}
}

// Shutdown refuses new requests, gives those in flight until ctx ends to be
// answered, and closes every connection. It never takes much over timeout.Call.
func (s *Server) Shutdown(ctx context.Context) error {
	s.calls.closed.Store(true)
	patient, cancel := context.WithTimeout(ctx, timeout.Reply)
	defer cancel()
	// Neither failure matters: a broken connection means UNKNOWN, which is true.
	_ = s.http.Shutdown(patient)
	_ = s.http.Close()
	for patient.Err() == nil && s.owesAnswers() {
		time.Sleep(5 * time.Millisecond)
	}

	s.mu.Lock()
	if s.streams != nil {
		close(s.stopped)
	}
	for st := range s.streams {
		st.carrier.hangUp()
	}
	s.streams = nil
	s.mu.Unlock()
	s.routines.Wait()
	return ctx.Err()
}

func (s *Server) hasStopped() bool {
	select {
	case <-s.stopped:
		return true
	default:
		return false
	}
}

// keepHouse does the periodic work, so that no request or connection needs a timer for it.
func (s *Server) keepHouse() {
	watch := time.NewTicker(turn.WatchInterval)
	defer watch.Stop()
	var forecast turn.Forecast
	for {
		if s.window.Load() == 0 {
			m := s.backend.Map(false)
			s.shards.Store(m.GetShards())
			s.window.Store(int64(time.Duration(m.GetWindowMicros()) * time.Microsecond))
		}
		s.noteStart()
		s.pauses.noteRunning()
		select {
		case now := <-watch.C:
			s.watchStreams(now, &forecast)
			if why := s.shut(); why != nil {
				s.eachStream(func(st *stream) { st.sendAway(why) })
			}
			s.dropHoarders()
			s.accounts.sweep()
		case <-s.stopped:
			return
		}
	}
}

// refusal returns an answer that the server gives without asking the backend.
func (s *Server) refusal(cause api.Cause, reason string) *api.Response {
	return s.stamp(api.Refusal(cause, reason).Response())
}

func (s *Server) stamp(response *api.Response) *api.Response {
	response.Now = s.backend.Now()
	return response
}
