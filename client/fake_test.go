package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelwise/waybill/api"
)

// The tests run on the virtual time of testing/synctest, so what they say about
// waits is about the library's timers, and not about the machine's speed.

const (
	fakeShards = 6
	fakeWindow = 15 * time.Minute
	fakeCommit = 5 * time.Millisecond    // from a decision to its answer
	fakeHold   = time.Second             // for a predecessor
	fakePark   = 4 * time.Second         // for an owner
	fakeDetour = 1200 * time.Millisecond // until a node finds that others can reach what it cannot

	// Virtual time starts in 2000, so every client's wall clock is decades off.
	fakeEpoch = 1_800_000_000_000_000
)

type health int

const (
	healthy   health = iota
	killed           // refuses connections
	paused           // accepts connections and says nothing
	isolated         // answers pings, but reaches no peer
	ownerless        // parks every request, as when a majority is away
)

// fakeCluster decides writes by the owner's table, on one copy of the state.
type fakeCluster struct {
	t     testing.TB
	began time.Time
	wg    sync.WaitGroup
	done  chan struct{}

	mu       sync.Mutex
	slept    time.Duration // passed for the cluster and the device's clock, but not for timers
	stepBack time.Duration // of cluster time alone
	token    string
	gather   time.Duration // that the nodes ask for
	// lap, if set, is the time between the turns at which requests are served.
	lap      time.Duration
	service  time.Duration // for each answer, one after another
	servedAt time.Time
	nodes    []*fakeNode
	owners   [fakeShards]int
	terms    [fakeShards]uint64
	records  map[ID]*api.Answer
	latest   map[fakeLane]uint64
	events   map[string][]string
	waiting  []*fakeCall
	// lateBy, if set, is for how long an owner keeps a request before it decides.
	lateBy func(*api.Request) time.Duration
	// answer, if it returns a response, replaces the node's own.
	answer func(*fakeNode, *api.Request) *api.Response
}

type fakeNode struct {
	// lineage is told in the upgrade. listsNothing is for a node whose map has none of the fake's addresses.
	lineage      string
	listsNothing bool
	// nameless is for a node whose gateway drops the cluster's name from answers.
	nameless bool

	id     int
	addr   string
	health health
	// cutFrom is the one peer that it cannot reach, if any.
	cutFrom *fakeNode
	conns   map[net.Conn]bool
	// handshake is how long it takes to open a stream.
	handshake time.Duration
	// cluster is what it says that it is of.
	cluster string
	// token is what it wants instead of the cluster's.
	token string

	dials, pings, maps, writes, forwards int
}

type fakeLane struct {
	client string
	shard  uint32
}

type fakeCall struct {
	node    *fakeNode
	conn    net.Conn
	request *api.Request
	out     chan<- fakeReply
	arrived time.Time
}

type fakeReply struct {
	at       time.Time
	response *api.Response
}

func newFakeCluster(t testing.TB) *fakeCluster {
	f := &fakeCluster{
		t: t, began: time.Now(), done: make(chan struct{}),
		records: map[ID]*api.Answer{}, latest: map[fakeLane]uint64{}, events: map[string][]string{},
	}
	for range 3 {
		f.addNode()
	}
	for shard := range fakeShards {
		f.owners[shard], f.terms[shard] = shard%3, 1
	}
	t.Cleanup(func() {
		close(f.done)
		synctest.Wait() // net/http may still be dialling for a request that has ended, which adds to wg.
		f.wg.Wait()
	})
	return f
}

func (f *fakeCluster) addNode() {
	id := len(f.nodes)
	f.nodes = append(f.nodes, &fakeNode{id: id, addr: fmt.Sprintf("n%d:7400", id), cluster: "ours", conns: map[net.Conn]bool{}})
}

// with runs change under the lock, and then looks at what waits.
func (f *fakeCluster) with(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	for before := -1; before != len(f.waiting); {
		before = len(f.waiting)
		f.waiting = slices.DeleteFunc(f.waiting, f.serve)
	}
}

func (f *fakeCluster) later(wait time.Duration, change func()) {
	f.wg.Go(func() {
		select {
		case <-time.After(wait):
			f.with(change)
		case <-f.done:
		}
	})
}

// fail harms a node, and gives its shards to the next one after a while.
func (f *fakeCluster) fail(id int, how health, failover time.Duration) {
	f.with(func() {
		f.nodes[id].health = how
		for conn := range f.nodes[id].conns {
			if how == killed {
				conn.Close()
			}
		}
	})
	f.later(failover, func() { f.handOver(id, (id+1)%len(f.nodes)) })
}

func (f *fakeCluster) handOver(from, to int) {
	for shard, owner := range f.owners {
		if owner == from {
			f.owners[shard] = to
			f.terms[shard]++
		}
	}
}

func (f *fakeCluster) elapsed() time.Duration { return time.Since(f.began) + f.slept }

func (f *fakeCluster) now() uint64 {
	return fakeEpoch + uint64(f.elapsed().Microseconds()) - uint64(f.stepBack.Microseconds())
}

// dial returns a client that starts at node 0, unless config says otherwise.
func (f *fakeCluster) dial(config Config) *Client {
	c, err := Dial(f.t.Context(), f.complete(config))
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { c.Close() })
	return c
}

func (f *fakeCluster) complete(config Config) Config {
	config.Name, config.Dialer = "scanner", f.connect
	if config.Addrs == nil {
		config.Addrs = []string{"n0:7400"}
	}
	config.clock = func() time.Duration {
		f.mu.Lock()
		defer f.mu.Unlock()
		return time.Hour + f.elapsed()
	}
	return config
}

func (f *fakeCluster) connect(_ context.Context, addr string) (net.Conn, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range f.nodes {
		if n.addr == addr {
			if n.dials++; n.health == killed {
				break
			}
			near, far := net.Pipe()
			f.accept(n, far)
			return near, nil
		}
	}
	return nil, errors.New("connection refused")
}

func (f *fakeCluster) accept(n *fakeNode, conn net.Conn) {
	n.conns[conn] = true
	f.wg.Go(func() {
		defer f.with(func() { delete(n.conns, conn) })
		defer conn.Close()
		reader := bufio.NewReader(conn)
		if f.upgrade(n, conn, reader) {
			f.stream(n, conn, reader)
		}
	})
}

func (f *fakeCluster) upgrade(n *fakeNode, conn net.Conn, reader *bufio.Reader) bool {
	r, err := http.ReadRequest(reader)
	if err != nil || r.URL.Path != "/v1/time" && (r.URL.Path != api.StreamPath || r.Header.Get("Upgrade") != api.StreamProtocol) {
		return false
	}
	f.mu.Lock()
	health, token, handshake, cluster := n.health, cmp.Or(n.token, f.token), n.handshake, n.cluster
	lineage, listsNothing, nameless := n.lineage, n.listsNothing, n.nameless
	f.mu.Unlock()
	time.Sleep(handshake)
	for health == paused {
		conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		if _, err := reader.Peek(1); !errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
		conn.SetReadDeadline(time.Time{})
		f.with(func() { health = n.health })
	}
	if token != "" && r.Header.Get("Authorization") != "Bearer "+token {
		io.WriteString(conn, "HTTP/1.1 401 Unauthorized\r\n\r\n"+`{"outcome":"INVALID","reason":"bad token"}`)
		return false
	}
	if !strings.HasPrefix(lineage, r.Header.Get(api.LineageHeader)) {
		io.WriteString(conn, "HTTP/1.1 503 Unavailable\r\n\r\n"+`{"outcome":"UNKNOWN","reason":"it lacks a recovery"}`)
		return false
	}
	if r.URL.Path == "/v1/time" {
		status := "200 OK"
		if r.Header.Get(api.ClusterHeader) != cluster {
			status = "503 Unavailable"
		}
		io.WriteString(conn, "HTTP/1.1 "+status+"\r\n\r\n")
		return false
	}
	if nameless {
		cluster = ""
	}
	listed := api.ListedHeader + ": true\r\n"
	for addr := range strings.SplitSeq(r.Header.Get(api.AddressesHeader), ",") {
		if listsNothing || !slices.ContainsFunc(f.nodes, func(n *fakeNode) bool { return n.addr == addr }) {
			listed = ""
		}
	}
	io.WriteString(conn, "HTTP/1.1 101 OK\r\nConnection: Upgrade\r\nUpgrade: "+api.StreamProtocol+"\r\nWaybill-Cluster: "+cluster+
		"\r\nWaybill-Lineage: "+lineage+"\r\n"+listed+"\r\n")
	return true
}

func (f *fakeCluster) stream(n *fakeNode, conn net.Conn, reader io.Reader) {
	out, closed := make(chan fakeReply, 1024), make(chan struct{})
	defer close(closed)
	f.wg.Go(func() {
		for {
			select {
			case reply := <-out:
				time.Sleep(time.Until(reply.at))
				conn.Write(api.AppendFrame(nil, reply.response))
			case <-closed:
				return
			}
		}
	})
	for request := readRequest(reader); request != nil; request = readRequest(reader) {
		f.mu.Lock()
		f.take(&fakeCall{node: n, conn: conn, request: request, out: out, arrived: time.Now()})
		f.mu.Unlock()
	}
}

func readRequest(reader io.Reader) *api.Request {
	frame := make([]byte, api.FrameHeaderSize)
	if _, err := io.ReadFull(reader, frame); err != nil {
		return nil
	}
	frame = append(frame, make([]byte, binary.LittleEndian.Uint32(frame))...)
	if _, err := io.ReadFull(reader, frame[api.FrameHeaderSize:]); err != nil {
		return nil
	}
	message, _, err := api.CutFrame(frame)
	request := new(api.Request)
	if err != nil || request.UnmarshalVT(message) != nil {
		panic("the library sent a bad frame")
	}
	return request
}
