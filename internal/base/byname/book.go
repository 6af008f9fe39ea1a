// Package byname dials by name, for nodes, tools and the Go library alike. Its one rule is that
// a name is a hint, of which the latest answer counts:
//
//   - Slow: a look-up outlives the dial that began it, so the next dial has its answer.
//   - Missing: only an answer replaces an answer. Until then, dials go where the name last led.
//   - Wrong: every dial asks again, and a pooled connection is given up once its name leads elsewhere (http.go).
//     But an address at which the right party is answering now comes first (hold.go).
//
// So whoever dials must still check who answers. Nothing is stored: a process that starts while a name is missing waits for it.
package byname

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// grace is how long a look-up may take before the last one's result is used. It is half of what a machine gets to show that it is not silent.
	grace = 50 * time.Millisecond
	// lookUpTime is more than the system's resolver needs to get past two dead servers for each of a few search domains.
	lookUpTime = time.Minute
	// maxNames is four times the nodes of the largest cluster.
	maxNames = 4096
)

// Book remembers where names last led. The zero Book is not usable.
type Book struct {
	resolve func(ctx context.Context, host string) ([]netip.Addr, error)

	mu      sync.Mutex
	entries map[string]*entry
	holds   map[string][]netip.Addr
}

// System is the process's book. It keeps the resolver that the process started with, whatever replaces that later.
var System = func() *Book {
	resolver := net.DefaultResolver
	return New(func(ctx context.Context, host string) ([]netip.Addr, error) {
		return resolver.LookupNetIP(ctx, "ip", host)
	})
}()

// New returns an empty book.
func New(resolve func(ctx context.Context, host string) ([]netip.Addr, error)) *Book {
	return &Book{resolve: resolve, entries: make(map[string]*entry), holds: make(map[string][]netip.Addr)}
}

// entry is guarded by Book.mu.
type entry struct {
	// addrs is the latest answer. failure is set if a look-up has ended without one since.
	addrs   []netip.Addr
	failure error
	// former has the addresses of the last answers, and held is the one of them that was held when the entry was last asked for.
	former []netip.Addr
	held   netip.Addr
	// askedAt is when the latest look-up began, and done is closed when it ends.
	askedAt time.Time
	done    chan struct{}
}

// ask begins a look-up, unless one is running or began less than fresh ago. It returns the entry as it is now.
func (b *Book) ask(host string, fresh time.Duration) entry {
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.entries[host]
	if e == nil {
		for other := range b.entries {
			if len(b.entries) < maxNames {
				break
			}
			delete(b.entries, other)
		}
		e = new(entry)
		b.entries[host] = e
	} else if e.held = b.heldLocked(host); !e.ended() || time.Since(e.askedAt) < fresh {
		return *e
	}
	e.askedAt, e.done = time.Now(), make(chan struct{})
	go b.lookUp(host, e)
	return *e
}

func (e *entry) ended() bool {
	select {
	case <-e.done:
		return true
	default:
		return false
	}
}

func (b *Book) lookUp(host string, e *entry) {
	ctx, cancel := context.WithTimeout(context.Background(), lookUpTime)
	defer cancel()
	found, err := b.resolve(ctx, host)
	b.mu.Lock()
	defer b.mu.Unlock()
	if e.failure = err; err == nil {
		e.addrs = make([]netip.Addr, len(found))
		for i, addr := range found {
			e.addrs[i] = addr.Unmap()
		}
		e.remember()
	}
	close(e.done)
}

// latest returns what is known of a name, and asks only if nothing is.
func (b *Book) latest(host string) entry { return b.ask(host, 1<<63-1) }

// Strayed reports whether host is a name whose latest answer lacks an address. It waits for no look-up.
func (b *Book) Strayed(host string, from netip.Addr) bool {
	if !IsName(host) {
		return false
	}
	addrs := b.ask(host, recheck).addrs
	return len(addrs) > 0 && !slices.Contains(addrs, from)
}

// Find returns where a name leads, or last led.
func (b *Book) Find(ctx context.Context, host string) []netip.Addr {
	known, _ := b.await(ctx, host, func(e entry) bool { return len(e.addrs) > 0 }) // Without an answer it has no addresses.
	return known.addrs
}

// await asks for a name, and waits for the look-up. If usable holds of what is known already, it waits only for the grace.
func (b *Book) await(ctx context.Context, host string, usable func(entry) bool) (entry, error) {
	e := b.ask(host, 0)
	var late <-chan time.Time
	if usable(e) {
		late = time.After(grace - time.Since(e.askedAt))
	}
	select {
	case <-e.done:
	case <-late:
	case <-ctx.Done():
		return e, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no answer yet", Name: host, IsTimeout: true}
	}
	return b.latest(host), nil
}
