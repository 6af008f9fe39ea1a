package sim

import (
	"errors"
	"iter"
	"time"
)

// A task is long work of the real store. It is a coroutine, so it can stand
// still half-way while the world goes on, and yet never runs beside anything.
type task struct {
	next  func() (struct{}, bool)
	yield func(struct{}) bool

	running, ended bool
	// idle is set by work that has found nothing to do.
	idle bool
	err  error
}

var errEnded = errors.New("the process has ended")

func (s *realStore) newTask(work func(*task) error) *task {
	t := &task{}
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		t.err, t.ended = work(t), true
	})
	t.next = next
	s.atClose = append(s.atClose, func() {
		t.running = true
		stop()
	})
	return t
}

// resume runs the task until it pauses or ends.
func (t *task) resume() {
	t.running, t.idle = true, false
	t.next()
	t.running = false
}

// pause is called by the task's own work, which must end on an error.
func (t *task) pause() error {
	if !t.yield(struct{}{}) {
		return errEnded
	}
	return nil
}

// drive resumes a task at random, at most gap apart, and tells done how it ended.
func (s *realStore) drive(t *task, gap time.Duration, done func(error)) {
	const idleGap = 300 * time.Millisecond
	p, w := s.process, s.process.world
	delay := w.dice.upTo(gap)
	if t.idle {
		delay += w.dice.between(0, idleGap)
	}
	p.after(delay, func() {
		switch t.resume(); {
		case s.cut != nil:
			p.machine.fail(s.fallBackToCut(func() {}))
		case t.ended:
			done(t.err)
		default:
			s.drive(t, gap, done)
		}
	})
}
