package fair

import (
	"context"
	"sync"
)

// Turns shares out a few places among goroutines, in the order of [Lines]. A sender can stay in its
// places for long, as by waiting for a dead shard. So there is one more, for a sender that has none.
type Turns struct {
	mu    sync.Mutex
	free  int
	lines Lines[chan struct{}]
}

// NewTurns returns so many places.
func NewTurns(places int) *Turns { return &Turns{free: places} }

// Enter waits for a place for the sender of ctx. Unless it fails, the caller must Leave.
func (t *Turns) Enter(ctx context.Context) error {
	if ctx.Err() == nil && t.enter(ctx, ctx.Done()) {
		return nil
	}
	return ctx.Err()
}

// TryEnter is Enter without waiting.
func (t *Turns) TryEnter(ctx context.Context) bool {
	atOnce := make(chan struct{})
	close(atOnce)
	return t.enter(ctx, atOnce)
}

func (t *Turns) enter(ctx context.Context, giveUp <-chan struct{}) (entered bool) {
	sender, turn := SenderOf(ctx), make(chan struct{})
	t.mu.Lock()
	t.lines.Push(sender, turn)
	t.grant()
	t.mu.Unlock()
	select {
	case <-turn:
		return true
	case <-giveUp:
		t.mu.Lock()
		defer t.mu.Unlock()
		return !t.lines.Remove(sender, turn)
	}
}

// Leave gives back one of the places of the sender of ctx.
func (t *Turns) Leave(ctx context.Context) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lines.Done(SenderOf(ctx))
	t.free++
	t.grant()
}

func (t *Turns) grant() {
	for ls := &t.lines; ls.Len() > 0 && (t.free > 0 || t.free == 0 && ls.order[ls.next()].held == 0); t.free-- {
		close(ls.Pop())
	}
}
