package table

import "sync"

// A cursor's reads grow from firstWindow, so that a short scan wastes little and a long one waits seldom.
const firstWindow = 16 << 10

// largestWindow follows the budget. Each cursor has two windows, and when there are many cursors, they share a sixteenth of it.
func (s *Set) largestWindow() int {
	const usualCursors = 256
	usual := min(max(s.budget.limit/2048, 64<<10), 256<<10)
	all := min(s.budget.limit/32, usualCursors*usual)
	return int(max(min(all/max(s.cursors.Load(), 1), usual), firstWindow))
}

// A window is a run of whole packs.
type window struct {
	fetched
	memory []byte
	// reading is for a window that is filled in the background.
	reading sync.WaitGroup
}

func (w *window) has(offset int64) bool { return w.offset <= offset && offset < w.end() }

func (w *window) end() int64 { return w.offset + int64(w.size) }

// moveTo leaves the window empty.
func (w *window) moveTo(p Place) {
	w.reading.Wait()
	if len(w.memory) < p.pagesSize() {
		w.memory = makePages(p.pagesSize() + p.size/8)
	}
	w.fetched = fetched{Place: p, pages: w.memory[:p.pagesSize()]}
}

// start begins to fill the window. What a scan reads is seldom read again, so that too passes the kernel's cache by.
func (w *window) start(throughCache bool) {
	t := w.table
	cache := t.inCache(w.offset, w.size)
	if cache == uncached && !throughCache {
		if direct := t.acquireDirect(); direct != nil {
			w.reading.Go(func() {
				defer t.release()
				n, _ := direct.ReadAt(w.pages, w.firstPage())
				w.arrived = w.isCoveredBy(int64(n))
			})
			return
		}
	}
	if cache != cached {
		t.announce(w.offset, w.size)
	}
}

// finish leaves the window full, or else with nothing.
func (w *window) finish() error {
	if w.reading.Wait(); w.arrived {
		return nil
	}
	err := w.table.readAt(w.stored(), w.offset)
	if err != nil {
		w.size = 0
	}
	return err
}
