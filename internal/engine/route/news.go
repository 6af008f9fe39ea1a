package route

import (
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A hint in a reply teaches one caller about one shard. In a large cluster a caller uses each shard only every few
// seconds, so for that long it would keep calling a node that has given its shards away.
//
// From format 9 on, changes of owner therefore spread by gossip. A replica that sees its leader change adds that to
// its node's News, and so does each node that is told. The News is sent only in packets that go anyway, to
// other nodes and to hub servers. See journal/news-of-owners.md.

// Latest is how many changes a listener gets at once, unless it relies on this node for all of them.
// Most listeners hear the same changes from many nodes.
const Latest = 64

// Change names a shard's new owner.
type Change struct {
	Shard uint32
	Hint
}

// News has the latest changes of owner that a node has heard of. Any goroutine may use it.
type News struct {
	count atomic.Uint64
	mu    sync.Mutex
	ring  []Change
}

// NewNews returns News that keeps so many changes.
func NewNews(size int) *News { return &News{ring: make([]Change, size)} }

// Count returns how many changes there have ever been.
func (n *News) Count() uint64 { return n.count.Load() }

// Add takes changes, oldest first.
func (n *News) Add(changes ...Change) {
	if len(changes) == 0 {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, change := range changes {
		n.ring[(n.count.Add(1)-1)%uint64(len(n.ring))] = change
	}
}

// AppendSince appends the changes after the first told, oldest first, and returns the count to give next time.
// If there are more than most, it leaves out the oldest.
func (n *News) AppendSince(changes []Change, told uint64, most int) ([]Change, uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	count := n.count.Load()
	for i := count - min(count-told, uint64(min(most, len(n.ring)))); i < count; i++ {
		changes = append(changes, n.ring[i%uint64(len(n.ring))])
	}
	return changes, count
}

// HeardNews takes a change from another node's News.
func (r *Router) HeardNews(hint Hint) {
	if r.learn(hint) {
		r.recallFlights()
		r.release()
	}
	if hint == r.hint {
		r.spread()
	}
}

// spread leaves the hint for the node's News, once for each term.
func (r *Router) spread() {
	if r.hint.Term > r.spreadTerm && r.env.Map.Formats.Uses(cluster.Format9) {
		r.spreadTerm, r.env.Changes = r.hint.Term, append(r.env.Changes, Change{Shard: r.shard, Hint: r.hint})
	}
}
