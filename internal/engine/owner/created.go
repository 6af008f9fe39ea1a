package owner

import (
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/call"
)

// Most keys that the cache lacks are new. To read the store for one would take another round and
// another goroutine, and the store would first have to index all that it has taken since its last checkpoint.
//
// But a record exists only if a finished checkpoint has it, or if it was created after that one began. The
// store's filters tell the first at once. The second is known to an owner that was there all the while.

// created has the hashes of the keys whose records a goroutine's owners have lately created.
type created struct {
	// checkpoints counts those that have begun. The last may not have finished.
	checkpoints uint64
	// newer is since the last began, and older since the one before.
	newer, older map[uint64]struct{}
	// Nothing is missing once checkpoints has reached wholeAt.
	wholeAt uint64
	// inVain rises while most keys that the store is asked about are old. passed counts those that it could be.
	inVain, passed int
}

// covered returns the count of checkpoints at which a finished one has all that is applied now.
func (c *created) covered() uint64 { return c.checkpoints + 2 }

// CheckpointBegins must be called at each checkpoint of the store. The one before must have finished.
func (env *Env) CheckpointBegins() {
	c := &env.created
	clear(c.older)
	c.checkpoints, c.newer, c.older = c.checkpoints+1, c.older, c.newer
}

// noteCreated follows each write that finds no record.
func (env *Env) noteCreated(id call.KeyID) {
	c := &env.created
	if env.Limits.Reached(limit.CreatedKeys, len(c.newer)) {
		c.wholeAt = c.covered()
		return
	}
	if c.newer == nil {
		c.newer = make(map[uint64]struct{})
	}
	c.newer[id.Hash] = struct{}{}
}

// isNew reports whether there surely is no record under a key, applied or pending.
func (o *Owner) isNew(h *head) bool {
	c := &o.env.created
	if c.checkpoints < max(c.wholeAt, o.inheritedUntil) {
		return false
	}
	if oldest := o.pending.first; oldest != nil && oldest.checkpoints+2 <= c.checkpoints {
		return false // What was noted as it was decided is gone.
	}
	_, newer := c.newer[h.id.Hash]
	_, older := c.older[h.id.Hash]
	return !newer && !older && c.isWorthAsking() && c.noteAnswer(o.env.Lacks(o.shard, codec.ViewString(h.key)))
}

// The read of an old key tries the store's filters once more. So where two keys in three are old, as on an old
// store, it is cheaper to read the new ones with them. Only a few are then asked about, to notice when that ends.
const mostInVain, askedEvery = 64, 16

func (c *created) isWorthAsking() bool {
	c.passed++
	return c.inVain < mostInVain*3/4 || c.passed%askedEvery == 0
}

func (c *created) noteAnswer(lacks bool) bool {
	if lacks {
		c.inVain = max(c.inVain-2, 0)
	} else {
		c.inVain = min(c.inVain+1, mostInVain)
	}
	return lacks
}
