package audit

import (
	"sync"

	"github.com/parcelwise/waybill/internal/verify/trace"
)

// findings is a host's tally and timeline, in a form that can be sent.
type findings struct {
	Verdicts [promiseCount]Verdict
	Counts   Counts
	Ticks    map[int64]sentWaits
}

type sentWaits struct {
	Bins                                             [binCount]uint32
	Count, Unanswered, Attempts, OverLimit, Answered int64
	MostAttempts                                     int
	Longest                                          micros
	Slowest                                          []byte
}

// gather adds the other hosts' findings to a's on the first host. On the others it sends a's there.
func (p *panel) gather(a *auditor) error {
	if p.self != 0 {
		return p.seats[0].send(letter{Findings: a.findings()})
	}
	var mu sync.Mutex
	return p.withEach(func(s *seat) error {
		l, err := s.receive()
		if err != nil {
			return err
		}
		if l.Findings == nil {
			return errOutOfTurn
		}
		mu.Lock()
		defer mu.Unlock()
		return a.adopt(l.Findings)
	})
}

func (a *auditor) findings() *findings {
	f := &findings{Verdicts: a.verdicts, Counts: a.counts, Ticks: map[int64]sentWaits{}}
	for index, w := range a.timeline.ticks {
		sent := sentWaits{
			Bins: w.bins, Count: w.count, Unanswered: w.unanswered, Attempts: w.attempts,
			OverLimit: w.overLimit, Answered: w.answered, MostAttempts: w.mostAttempts, Longest: w.longest,
		}
		if w.slowest != nil {
			sent.Slowest = trace.AppendExchange(nil, w.slowest)
		}
		f.Ticks[index] = sent
	}
	return f
}

func (a *auditor) adopt(f *findings) (err error) {
	a.merge(&tally{verdicts: f.Verdicts, counts: f.Counts})
	for index, sent := range f.Ticks {
		w := waits{
			bins: sent.Bins, count: sent.Count, unanswered: sent.Unanswered, attempts: sent.Attempts,
			overLimit: sent.OverLimit, answered: sent.Answered, mostAttempts: sent.MostAttempts, longest: sent.Longest,
		}
		if len(sent.Slowest) > 0 {
			if w.slowest, err = trace.ParseExchange(sent.Slowest); err != nil {
				return err
			}
		}
		a.timeline.at(index).merge(&w)
	}
	return nil
}
