package server

import (
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/transport/turn"
)

// connectionsPerClient is few enough that one client's requests and answers
// can't fill the node's buffers, and that each still has a frame of the client's turn.
const connectionsPerClient = 16

// A chore is work that never comes to admission: a ping, a refusal, an HTTP
// request. A client that asks for more than this many a second is made to wait.
const (
	choresPerClient = 5000
	mapChores       = 20
	metricsChores   = 500
	// invalidChores stand for what may have been sent behind an HTTP request that is refused unread.
	invalidChores = 100
	// What is read and makes no call costs by its size too.
	bytesPerChore = 1 << 10
	// turnChores end a stream's turn, so that it owes little before it is made to wait.
	turnChores = 1000
	// maxRest bounds a client's debt. One that owes so much is turned away, and owes no more for it.
	maxRest = 5 * time.Second
)

// account is what all the connections of one token name share, so that a client
// gains nothing by opening more. Without tokens it is nil, and each connection
// counts as a client.
type account struct {
	sender call.Sender
	// open is the work of its open calls, and visiting that of its requests over HTTP and gRPC themselves.
	open, visiting atomic.Int64
	// waiting counts its reads that wait for events.
	waiting     atomic.Int64
	chores      *rate.Limiter
	connections atomic.Int64
	buffered    *buffers
	// conns has those connections, and is guarded by the lock of accounts.
	conns map[net.Conn]struct{}
	// calling is set during a roll call of them.
	calling atomic.Bool
	// searchedAt is when they were last searched for idle ones, and is guarded by the lock of accounts.
	searchedAt time.Time
}

type accounts struct {
	mu     sync.Mutex
	byName map[string]*account
	// buffered is the node's count.
	buffered *nodeBuffers
}

// join counts one more connection, or returns nil if the name has all that it may.
func (as *accounts) join(grant *token.Grant, conn net.Conn) *account {
	as.mu.Lock()
	defer as.mu.Unlock()
	a, chores := as.byName[grant.Name], grant.Clients*choresPerClient
	if a == nil {
		a = as.open(grant.Name, chores)
	}
	if int(a.connections.Load()) >= grant.Clients*connectionsPerClient {
		return nil
	}
	a.connections.Add(1)
	a.conns[conn] = struct{}{}
	if chores != a.chores.Burst() { // The name has a new token, for another number of clients.
		a.chores.SetLimit(rate.Limit(chores))
		a.chores.SetBurst(chores)
	}
	return a
}

// open makes a name's account. The caller holds the lock.
func (as *accounts) open(name string, chores int) *account {
	a := &account{sender: call.SenderOf(name), chores: rate.NewLimiter(rate.Limit(chores), chores), conns: map[net.Conn]struct{}{}}
	a.buffered, as.byName[name] = as.buffered.part(a.sender), a
	return a
}

func (as *accounts) leave(a *account, conn net.Conn) {
	if a != nil {
		as.mu.Lock()
		defer as.mu.Unlock()
		a.connections.Add(-1)
		delete(a.conns, conn)
	}
}

// callRoll is for a name that has been refused a connection. Its others may have been lost in
// silence, as when a device changes its network, and TCP would take minutes to notice.
func (s *Server) callRoll(name string) {
	s.accounts.mu.Lock()
	defer s.accounts.mu.Unlock()
	a := s.accounts.byName[name]
	if a == nil || a.calling.Swap(true) {
		return
	}
	conns := slices.Collect(maps.Keys(a.conns))
	go func() {
		defer a.calling.Store(false)
		for range hangUpOnTheDead(conns, timeout.RollCall, s.stopped) {
			s.metrics.dropped(droppedSilent)
		}
	}()
}

// sweep drops the accounts that owe nothing. Hanging up must not clear a debt.
func (as *accounts) sweep() {
	as.mu.Lock()
	defer as.mu.Unlock()
	for name, a := range as.byName {
		if a.connections.Load() == 0 && a.open.Load()+a.visiting.Load() == 0 && a.chores.Tokens() >= float64(a.chores.Burst()) {
			a.buffered.Close()
			delete(as.byName, name)
		}
	}
}

// pay returns how long the client must wait for having asked for so many chores, up to maxRest.
func (a *account) pay(chores int) time.Duration {
	if a == nil || chores == 0 {
		return 0
	}
	// The burst is a second's worth. The limiter answers "never" to a request for more.
	burst := a.chores.Burst()
	if a.chores.Tokens() < -maxRest.Seconds()*float64(burst) {
		return maxRest
	}
	return min(a.chores.ReserveN(time.Now(), min(chores, burst)).Delay(), maxRest)
}

func (st *stream) payForChores() (rest time.Duration) {
	rest, st.chores = st.pass.account.pay(st.chores), 0
	return rest
}

// turnSize shares one turn's frames among the connections of a client.
func (st *stream) turnSize() int {
	if a := st.pass.account; a != nil {
		// A stream that has closed may still come to its turn, and be the last of its name.
		return min(max(turn.Frames*st.pass.grant.Clients/max(int(a.connections.Load()), 1), 1), turn.Frames)
	}
	return turn.Frames
}

// mine returns the open work that counts against the stream.
func (st *stream) mine() int64 {
	return max(st.open.Load(), st.pass.openWork())
}

// openWork returns one client's part of the work that is open under the pass's name.
func (p *pass) openWork() int64 {
	if p.account == nil {
		return 0
	}
	return p.account.open.Load() / int64(p.grant.Clients)
}

// sender returns the name under which the pass's calls take their turns at owners.
func (p *pass) sender() call.Sender {
	if p.account == nil {
		return 0
	}
	return p.account.sender
}

// sign tells a call's owner who asks.
func (p *pass) sign(c *call.Call) {
	c.Sender, c.Scoped = p.sender(), p.grant != nil && len(p.grant.Prefixes) > 0
}

func (a *account) countOpen(work int64) {
	if a != nil {
		a.open.Add(work)
	}
}
