package recycle

// Few keeps as many large things as its capacity. A sync.Pool would keep one for each
// processor, and a heap that is often collected would have them built over and over.
type Few[T any] chan *T

// Get returns one that was put, or else a new one.
func (f Few[T]) Get() *T {
	select {
	case spare := <-f:
		return spare
	default:
		return new(T)
	}
}

// Put takes one over.
func (f Few[T]) Put(spare *T) {
	select {
	case f <- spare:
	default:
	}
}
