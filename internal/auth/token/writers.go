package token

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"
	"time"
)

// writers has the names that have shown a good token for writing, by the key that signed it.
// A retired key names nobody, so this tells whom it has cut off. Whoever has stolen that key can add none afterwards.
type writers struct {
	mu sync.Mutex
	// signers has each key in ends once.
	signers []ed25519.PublicKey
	ends    map[writer]time.Time
	// sweepAt is the size at which those whose tokens have expired are next dropped.
	sweepAt int
}

type writer struct{ name, signer string }

func (w *writers) add(g *Grant, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ends == nil {
		w.ends = map[writer]time.Time{}
	}
	if len(w.ends) >= w.sweepAt {
		maps.DeleteFunc(w.ends, func(_ writer, end time.Time) bool { return end.Before(now) })
		w.sweepAt = 2 * len(w.ends)
	}
	if !hasKey(w.signers, g.signer) {
		w.signers = append(w.signers, g.signer)
	}
	if who := (writer{g.Name, string(g.signer)}); w.ends[who].Before(g.Expires) {
		w.ends[who] = g.Expires
	}
}

// remove reports whether the grant's name was there.
func (w *writers) remove(g *Grant) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	who := writer{g.Name, string(g.signer)}
	_, was := w.ends[who]
	delete(w.ends, who)
	return was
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
