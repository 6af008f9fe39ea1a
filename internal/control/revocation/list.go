// Package revocation keeps the lists of revoked tokens and of nodes' certificates, and spreads them among the nodes.
//
// An entry for tokens is a name and a time: that name's tokens issued up to then are
// revoked. Two lists merge by taking the later time for each name, in any order
// and any number of times. So nodes need no agreement, and a token can be
// revoked while the catalog is down.
package revocation

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
	"github.com/parcelwise/waybill/internal/engine/once"
)

const (
	// MaxNames is where a node stops taking new names from an operator. From
	// other nodes it takes more, as they may have filled up at the same moment.
	MaxNames  = 100_000
	maxMerged = 2 * MaxNames
)

// ErrFull means that the list can't take another name.
var ErrFull = errors.New("the list of revoked names is full: replace the key that signs tokens instead")

// version is never changed once shared.
type version struct {
	entries Entries
	// digest is the same for the same entries.
	digest string
	byTime []once.Revoked
}

// List is one node's copy of the list.
type List struct {
	path    string
	logger  *slog.Logger
	current atomic.Pointer[version]
	known   atomic.Bool
	cutOffs cutOffs
	// moments has those of current, and some that they replaced. Unlike a version, it depends on the order of the news.
	moments atomic.Pointer[[]once.Revoked]

	mu    sync.Mutex // held to change current, and to save it
	saved *version
}

// Open reads the list at path. What a missing or damaged file held comes back from other nodes.
func Open(path string, logger *slog.Logger) *List {
	var entries Entries
	if err := sealed.ReadJSON(path, &entries); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("can't read the list of revoked tokens; fetching it from other nodes", "error", err)
	}
	l := &List{path: path, logger: logger, saved: newVersion(entries)}
	l.current.Store(l.saved)
	l.moments.Store(&l.saved.byTime)
	return l
}

func newVersion(entries Entries) *version {
	var sum uint64
	for name, until := range entries {
		sum += xxhash.Sum64String(name + "/" + strconv.FormatInt(until, 10))
	}
	return &version{entries: entries, digest: fmt.Sprintf(`"%x"`, sum), byTime: entries.byTime()}
}

// Known reports whether the node has asked others for what it missed while it was away.
func (l *List) Known() bool { return l.known.Load() }

// Revoked reports whether a token with a good signature is revoked. If not, its former names are noted.
func (l *List) Revoked(c token.Claims) bool {
	if l.Entries().Ends(c) {
		return true
	}
	l.noteFormerNames(c)
	return false
}

// Entries returns the list, which the caller must not change.
func (l *List) Entries() Entries { return l.current.Load().entries }

// ByTime returns the names in the order in which they were cut off. The caller must not change that either.
func (l *List) ByTime() []once.Revoked { return *l.moments.Load() }

// merge adds news, drops the entries whose tokens have all expired, and saves the result. If only the saving fails, the news holds all the same.
// One of any date stays, as nobody knows how far ahead its tokens are dated. But it then gives up its place under the limit.
func (l *List) merge(news Entries, limit int, now time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	oldest := now.Add(-token.MaxLifetime - token.MaxAhead).Unix()
	entries := Entries{}
	maps.Copy(entries, l.Entries())
	names := 0
	for key, until := range entries {
		switch {
		case until < oldest && !entries.ofAnyDate(key):
			delete(entries, key)
		case until >= oldest && isName(key):
			names++
		}
	}

	var full error
	for _, r := range news.Revocations() {
		old, counted := r.Until.Unix() < oldest, entries[r.Name] >= max(oldest, 1)
		switch {
		case old && !r.AnyDate:
			continue
		case old || counted:
		case names >= limit:
			full = ErrFull
			continue
		default:
			names++
		}
		for key, until := range r.Entries() {
			entries[key] = max(entries[key], until)
		}
	}
	entries.takeCutOffs(news, oldest, limit)
	if !maps.Equal(entries, l.Entries()) {
		next := newVersion(entries)
		moments := withReplaced(next.byTime, l.ByTime())
		l.moments.Store(&moments)
		l.current.Store(next)
	}
	return errors.Join(full, l.saveLocked())
}

func (l *List) save() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.saveLocked()
}

func (l *List) saveLocked() error {
	current := l.current.Load()
	if current == l.saved {
		return nil
	}
	if err := sealed.WriteJSON(l.path, current.entries); err != nil {
		return fmt.Errorf("saving the list of revoked tokens: %w", err)
	}
	l.saved = current
	return nil
}
