package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

const (
	zombiePause  = 20 * time.Second
	zombieShards = 16
	// zombieGrace is how long the woken node gets to answer.
	zombieGrace = 6 * time.Second
)

// bait is a request sent to an old owner, after its successor has
// made the answer from the old state a wrong one.
type bait struct {
	request *api.Request
	// wrong reports whether a response can have come only from the old state.
	wrong    func(*api.Response) bool
	sent     time.Time
	response *api.Response
}

func (s *strike) zombie() error { return s.haunt(false) }

func (s *strike) zombieCut() error { return s.haunt(true) }

func (s *strike) haunt(wakeCutOff bool) error {
	n := s.victim()
	keys, err := s.keysOwnedBy(n)
	if err != nil {
		return err
	}
	conn, err := s.dialStream(s.ctx, n, zombiePause+zombieGrace)
	if err != nil {
		return err
	}
	defer conn.Close()
	s.begin(n)
	wake := s.fault.Start.Add(zombiePause)
	if err := n.Pause(); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(s.ctx, wake.Add(zombieGrace))
	defer cancel()

	// The second round is there so that some ids are young on waking, however short the window.
	var baits []*bait
	var overHTTP sync.WaitGroup
	for _, when := range []time.Time{s.fault.Start, wake.Add(-3 * time.Second)} {
		_ = sleep.For(ctx, time.Until(when))
		for _, b := range s.layBaits(wake, n, keys) {
			twin := *b
			b.request = b.request.CloneVT()
			b.request.Tag, b.sent = uint64(len(baits)), time.Now()
			err = errors.Join(err, conn.send(b.request))
			baits = append(baits, b, &twin)
			overHTTP.Go(func() { twin.response = s.prober.ask(ctx, trace.Probe, n, twin.request) })
		}
	}
	_ = sleep.For(ctx, time.Until(wake))
	if wakeCutOff {
		err = errors.Join(err, s.firewall.Drop(s.around(n)...))
	} else {
		s.end()
	}
	err = errors.Join(err, n.Resume())
	s.collect(conn, n, baits)
	overHTTP.Wait()
	s.countBites(baits)
	return err
}

// keysOwnedBy returns a new key in each of some shards that n owns.
func (s *strike) keysOwnedBy(n *node) (keys []string, err error) {
	owners, err := s.owners(s.ctx, n)
	if err != nil {
		return nil, err
	}
	shards := owners.shardsOf(n)
	for _, shard := range shards[:min(len(shards), zombieShards)] {
		key := s.prober.keyIn(shard, fmt.Sprint("probe/zombie/", len(s.strikes)))
		p := &probe{prober: s.prober, ctx: s.ctx, random: s.random, client: "zombie-" + key}
		p.settle(writing(p.payment(key))) // This gives the old owner something stale to say.
		keys = append(keys, key)
	}
	return keys, nil
}

// layBaits writes to each key through the other nodes, and returns requests that conflict with that.
func (s *strike) layBaits(deadline time.Time, zombie *node, keys []string) (baits []*bait) {
	ctx, cancel := context.WithDeadline(s.ctx, deadline)
	defer cancel()
	settle := func(request *api.Request) *api.Answer {
		return s.prober.insist(ctx, trace.Probe, s.others(zombie), request).GetAnswer()
	}
	for _, key := range keys {
		p := &probe{prober: s.prober, random: s.random, client: "zombie-" + key}
		cancelled, applied, fresh := p.payment(key), p.payment(key), p.payment(key)
		if settle(cancelling(cancelled)).GetOutcome() == api.Outcome_NOT_APPLIED {
			baits = append(baits, &bait{request: writing(cancelled), wrong: func(r *api.Response) bool {
				return r.GetAnswer().GetOutcome() == api.Outcome_APPLIED
			}})
		}
		results := settle(writing(applied)).GetResults()
		if len(results) == 0 {
			continue
		}
		total := results[0].GetTotal()
		staleWrite := func(want func(int64) bool) func(*api.Response) bool {
			return func(r *api.Response) bool {
				got := r.GetAnswer().GetResults()
				return len(got) > 0 && !want(got[0].GetTotal())
			}
		}
		baits = append(baits,
			&bait{request: reading(key), wrong: func(r *api.Response) bool {
				return r.GetNotFound() != nil || r.GetRecord() != nil && r.GetRecord().Counters[probeCounter] < total
			}},
			&bait{request: writing(applied), wrong: staleWrite(func(got int64) bool { return got == total })},
			&bait{request: writing(fresh), wrong: staleWrite(func(got int64) bool { return got >= total+fresh.Ops[0].GetAdd().Amount })})
	}
	return baits
}

// collect reads and records the answers to the baits on the stream, which are every other one.
func (s *strike) collect(conn *stream, n *node, baits []*bait) {
	record := func(b *bait) {
		s.trace.Record(trace.Exchange{
			Kind: trace.Probe, Sent: b.sent, Received: time.Now(), Node: n.Name, Attempts: 1, Request: b.request, Response: b.response,
		})
	}
	for range len(baits) / 2 {
		response, err := conn.receive()
		if err != nil {
			break
		}
		if tag := response.Tag; tag < uint64(len(baits)) && tag%2 == 0 {
			baits[tag].response = response
			record(baits[tag])
		}
	}
	for i := 0; i < len(baits); i += 2 {
		if baits[i].response == nil {
			record(baits[i])
		}
	}
}

func (s *strike) countBites(baits []*bait) {
	type count struct{ queued, answered, wrong int }
	var reads, writes count
	for _, b := range baits {
		c := &writes
		if b.request.GetRecord() != nil {
			c = &reads
		}
		c.queued++
		if b.response != nil {
			c.answered++
		}
		if b.wrong(b.response) {
			c.wrong++
		}
	}
	for i, c := range []count{writes, reads} {
		what := []string{"writes applied", "reads answered"}[i]
		got := fmt.Sprintf("%d of %d queued (%d got some answer)", c.wrong, c.queued, c.answered)
		s.note("%s from old state: %s", what, got)
		s.figures = append(s.figures, figure{s.fault.Kind + ": " + what + " from old state", got, "0", c.wrong == 0 && c.queued > 0, false})
	}
}
