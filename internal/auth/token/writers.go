package token

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// writers has the names that have shown a good token for writing, by the key that signed it.
// A retired key names nobody, so this tells whom it has cut off. Whoever has stolen that key can add none afterwards.
type writers struct {
	mu sync.Mutex
	// signers has each key in known once.
	signers []ed25519.PublicKey
	known   map[writer]*use
	// sweepAt is the size at which those whose tokens have expired are next dropped.
	sweepAt int
}

type writer struct{ name, signer string }

// use is how a writer has used its tokens.
type use struct {
	// end is when they have all expired.
	end  time.Time
	last *Grant
	// heldAt is the second since 1970 in which one was last found good.
	heldAt atomic.Int64
}

// add is for a grant that is not shared yet.
func (w *writers) add(g *Grant, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.known == nil {
		w.known = map[writer]*use{}
	}
	if len(w.known) >= w.sweepAt {
		maps.DeleteFunc(w.known, func(_ writer, u *use) bool { return u.end.Before(now) })
		w.sweepAt = 2 * len(w.known)
	}
	if !hasKey(w.signers, g.signer) {
		w.signers = append(w.signers, g.signer)
	}
	who := writer{g.Name, string(g.signer)}
	u := w.known[who]
	if u == nil {
		u = new(use)
		w.known[who] = u
	}
	if u.end.Before(g.Expires) {
		u.end = g.Expires
	}
	u.last, g.heldAt = g, &u.heldAt
}

// remove reports whether the grant's name was there.
func (w *writers) remove(g *Grant) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	who := writer{g.Name, string(g.signer)}
	_, was := w.known[who]
	delete(w.known, who)
	return was
}

// takeLastHeld returns, once, when each writer was last let in whose signer is not among keys.
func (w *writers) takeLastHeld(keys []ed25519.PublicKey) map[*Grant]time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	held := map[*Grant]time.Time{}
	for _, u := range w.known {
		if !hasKey(keys, u.last.signer) && u.heldAt.Load() != 0 {
			held[u.last] = time.Unix(u.heldAt.Swap(0), 0)
		}
	}
	return held
}

// retired returns the signers that are not among keys.
func (w *writers) retired(keys []ed25519.PublicKey) []ed25519.PublicKey {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.signers), func(signer ed25519.PublicKey) bool { return hasKey(keys, signer) })
}

func hasKey(keys []ed25519.PublicKey, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(other ed25519.PublicKey) bool { return string(other) == string(key) })
}
