package session

import (
	"container/heap"
	"time"

	"github.com/kamstrup/intmap"
)

// newTable returns a map that is one array. A look-up in one of Go's own follows up to
// four pointers, and a client that calls now and then finds none of them in the cache.
func newTable[K intmap.IntKey, V any]() intmap.Map[K, V] { return *intmap.New[K, V](4) }

// A call can be in several lists at once, through one hook each.
const (
	byState = iota
	byLink
	bySpare
	hooks
)

type hook struct{ prev, next *Call }

// callList is a doubly linked list that needs no allocation.
type callList struct {
	hook        int
	first, last *Call
	size        int
}

func (l *callList) next(w *Call) *Call { return w.hooks[l.hook].next }

func (l *callList) push(w *Call) {
	w.hooks[l.hook] = hook{prev: l.last}
	if l.last == nil {
		l.first = w
	} else {
		l.last.hooks[l.hook].next = w
	}
	l.last = w
	l.size++
}

func (l *callList) remove(w *Call) {
	h := w.hooks[l.hook]
	if h.prev == nil {
		l.first = h.next
	} else {
		h.prev.hooks[l.hook].next = h.next
	}
	if h.next == nil {
		l.last = h.prev
	} else {
		h.next.hooks[l.hook].prev = h.prev
	}
	w.hooks[l.hook] = hook{}
	l.size--
}

// callHeap gives up the call that is due first, and of those that are due together the oldest.
type callHeap []*Call

func (h *callHeap) add(w *Call, due time.Duration) {
	w.due = due
	heap.Push(h, w)
}

func (h *callHeap) remove(w *Call) { heap.Remove(h, w.heapIndex) }

func (h callHeap) first() *Call {
	if len(h) == 0 {
		return nil
	}
	return h[0]
}

func (h *callHeap) take() *Call { return heap.Pop(h).(*Call) }

func (h callHeap) Len() int { return len(h) }

func (h callHeap) Less(i, j int) bool {
	return h[i].due < h[j].due || h[i].due == h[j].due && h[i].number < h[j].number
}

func (h callHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *callHeap) Push(x any) {
	w := x.(*Call)
	w.heap, w.heapIndex = h, len(*h)
	*h = append(*h, w)
}

func (h *callHeap) Pop() any {
	end := len(*h) - 1
	w := (*h)[end]
	(*h)[end], *h = nil, (*h)[:end]
	w.heap = nil
	return w
}
