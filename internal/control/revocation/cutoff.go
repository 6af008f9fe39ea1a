package revocation

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/engine/once"
)

// Shards keep a roll of a name's ids from around the moment at which it was cut off (once.Roll). A revocation
// that is dated back does not show that moment, nor does a retired key. So it has an entry of its own, which ends no token.

// cutOffs has such entries until they join the list. A key may cut off a whole fleet at once.
type cutOffs struct {
	mu      sync.Mutex
	entries Entries
}

// CutOff implements token.Revocations.
func (l *List) CutOff(name string, at time.Time) { l.cutOffs.add(name+cutOff, at) }

// isForRolls reports whether an entry is of the kinds that end no token.
func isForRolls(key string) bool {
	return strings.HasSuffix(key, cutOff) || strings.HasSuffix(key, was)
}

// DropCutOffs leaves only the entries that end tokens.
func (e Entries) DropCutOffs() {
	maps.DeleteFunc(e, func(key string, _ int64) bool { return isForRolls(key) })
}

func (c *cutOffs) add(key string, at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries == nil {
		c.entries = Entries{}
	}
	c.entries[key] = max(c.entries[key], at.Unix())
}

func (c *cutOffs) take() (taken Entries) {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken, c.entries = c.entries, nil
	return taken
}

// takeCutOffs adds those in news from a second on, for up to limit names.
func (e Entries) takeCutOffs(news Entries, oldest int64, limit int) {
	for key := range e {
		if isForRolls(key) {
			limit--
		}
	}
	for key, at := range news {
		if isForRolls(key) && at >= oldest && (e[key] != 0 || limit > 0) {
			if e[key] == 0 {
				limit--
			}
			e[key] = max(e[key], at)
		}
	}
}

// byTime returns, in order, when each name was last revoked and last cut off. The later must not hide the other, whose roll may not be made yet.
func (e Entries) byTime() (all []once.Revoked) {
	cutWith := func(name, holder string) {
		for _, at := range []int64{e.madeAt(holder).Unix(), e[holder+cutOff]} {
			if at > 0 {
				all = append(all, once.Revoked{At: uint64(at) * 1e6, Name: name})
			}
		}
	}
	for key := range e {
		if name, is := strings.CutSuffix(key, cutOff); is || isName(key) {
			cutWith(name, name)
		} else if name, former, is := parseFormer(key); is {
			cutWith(former, name)
		}
	}
	slices.SortFunc(all, once.Revoked.Compare)
	return slices.Compact(all)
}

// madeAt returns when a name was last revoked, unless that was dated back. One without a date of its own covers tokens from clocks that are ahead.
func (e Entries) madeAt(name string) time.Time {
	if e[name+made] == e[name] {
		return time.Unix(e[name], 0)
	}
	return time.Unix(e[name], 0).Add(-token.MaxAhead)
}

// maxReplaced is for one name. It is well under the rolls that a name keeps, so that one burst can't push out all older ones.
const maxReplaced = 4

// withReplaced adds to the list's moments the latest of those that they have replaced, whose rolls may not be made yet. Both are in order.
func withReplaced(listed, before []once.Revoked) []once.Revoked {
	room := map[string]int{}
	for _, moment := range listed {
		room[moment.Name] = maxReplaced
	}
	all := slices.Clone(listed)
	for _, moment := range slices.Backward(before) {
		if _, still := slices.BinarySearchFunc(listed, moment, once.Revoked.Compare); !still && room[moment.Name] > 0 {
			room[moment.Name]--
			all = append(all, moment)
		}
	}
	slices.SortFunc(all, once.Revoked.Compare)
	return all
}
