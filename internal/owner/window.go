package owner

const (
	// Half of minWindow must be more than an entry's times, or an entry would close in the middle of its first write.
	minWindow = 1 << 10
	// A window that has grown to maxWindow limits nothing any more.
	maxWindow = 4 << 20
	// narrowEntrySize keeps one entry from filling a link that is known to be slow.
	narrowEntrySize = 16 << 10
)

// window bounds the bytes that are proposed and not yet applied. One entry may always go.
//
// Heartbeats share a link with entries. An owner that sends more than the link
// carries loses its lease, and if no other replica can take over, it gets the
// lease back only to send the whole backlog again. The backlog must wait here instead.
type window struct {
	// size is 0 while there is no bound.
	size     int
	inFlight int
	// full is set while an entry waits for room.
	full bool
}

// HoldBack tells the owner that its link is backed up, so that it sends no faster than entries commit.
func (o *Owner) HoldBack() {
	w := &o.pending.window
	if size := max(w.inFlight/2, minWindow); w.size == 0 || size < w.size {
		w.size = size
	}
}

// admit reports whether an entry may be proposed now, and counts it if so.
func (w *window) admit(size int) bool {
	w.full = w.size != 0 && w.inFlight > 0 && w.inFlight+size > w.size
	if !w.full {
		w.inFlight += size
	}
	return !w.full
}

// release counts an applied entry. The window grows by half in each round trip.
func (w *window) release(size int) {
	w.inFlight -= size
	if w.size != 0 {
		w.size += size / 2
	}
	if w.size >= maxWindow {
		w.size = 0
	}
}

// entrySize returns the size at which an entry takes no more writes.
func (w *window) entrySize() int {
	if w.size == 0 {
		return fullEntrySize
	}
	return min(w.size/2, narrowEntrySize)
}
