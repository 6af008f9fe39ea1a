package callorder

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// earlyTimer is more than any library's timer fires too soon.
const earlyTimer = 5 * time.Millisecond

func (s *story) judge() error {
	var broken []error
	for _, key := range s.keys {
		broken = append(broken, s.judgeHistory(key))
	}
	for _, w := range s.writes {
		for _, c := range w.calls {
			broken = append(broken, s.judgeWaiting(c))
		}
		broken = append(broken, s.judgeUnsent(w))
	}
	return errors.Join(broken...)
}

func (s *story) judgeHistory(key string) error {
	var want []string
	for _, w := range s.writes {
		if w.outcome() == Applied && slices.Contains(w.keys, key) {
			want = append(want, w.event())
		}
	}
	if got := s.device.History(key); !slices.Equal(got, want) {
		return fmt.Errorf("%s has %v, and not %v", key, got, want)
	}
	return nil
}

// judgeWaiting requires a reason if a call that waited has not applied its write.
func (s *story) judgeWaiting(c *call) error {
	closed := c.life < len(s.closedAt) && !c.endedBy.Before(s.closedAt[c.life])
	switch outcome := c.answer.Outcome; {
	case outcome == Applied:
	case outcome == Unknown && (closed || c.Timeout != Patience):
	case outcome == NotSent && (closed || c.Timeout != Patience || len(s.unsentAhead(c)) > 0):
	case outcome == NotApplied && (c.followed || s.isCancelled(c.write)):
	default:
		return fmt.Errorf("%s %s ended as %s while its caller waited", c.Verb, c.Event, outcome)
	}
	return nil
}

// isCancelled reports whether the program has cancelled w or a later write, which may shut w out.
func (s *story) isCancelled(w *write) bool {
	return slices.ContainsFunc(s.writes[w.place:], func(later *write) bool {
		return slices.ContainsFunc(later.calls, func(c *call) bool { return c.Verb == Cancel })
	})
}

// unsentAhead returns the earlier calls to c's records that ended unsent, and may have done so after c began.
func (s *story) unsentAhead(c *call) (ahead []*call) {
	for _, w := range s.writes[:c.write.place] {
		if p := w.calls[0]; p.answer.Outcome == NotSent && !p.endedBy.Before(c.began) && sharesRecord(w, c.write) {
			ahead = append(ahead, p)
		}
	}
	return ahead
}

// earliestEnd returns a time before which c, which ended unsent, was still waiting.
func (s *story) earliestEnd(c *call) time.Time {
	ends := []time.Time{c.began.Add(c.Timeout - earlyTimer)}
	if c.life < len(s.closedAt) {
		ends = append(ends, s.closedAt[c.life])
	}
	for _, p := range s.unsentAhead(c) {
		ends = append(ends, s.earliestEnd(p))
	}
	return slices.MinFunc(ends, time.Time.Compare)
}

func (s *story) judgeUnsent(w *write) error {
	c := w.calls[0]
	if c.Verb != Write || c.answer.Outcome == NotSent {
		return nil
	}
	for _, p := range s.unsentAhead(c) {
		if p.Verb == Write && c.placed.Before(s.earliestEnd(p)) {
			return fmt.Errorf("write %s was sent, though it waited behind write %s, which ended unsent", c.Event, p.Event)
		}
	}
	return nil
}

func sharesRecord(a, b *write) bool {
	return slices.ContainsFunc(a.keys, func(key string) bool { return slices.Contains(b.keys, key) })
}
