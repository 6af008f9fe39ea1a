package drill

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// idsEachMove is how many writes are made just before a move, to be retried after it.
const idsEachMove = 50

// migration moves a hot shard to three other nodes and back. In between it
// waits out the window, so that the second move carries expired ids too.
func (s *strike) migration() error {
	expiry := s.Window*12/10 + 3*time.Second
	return s.withHotShard(expiry+stormLength, func(key string) error {
		home := s.prober.route(s.ctx, s.anyOf(s.members()), key).GetReplicas()
		var away []string
		for _, n := range s.members() {
			if len(away) < replicas && !slices.Contains(home, n.Name) {
				away = append(away, n.Name)
			}
		}
		if len(home) != replicas || len(away) != replicas {
			return fmt.Errorf("a shard on %v has no %d other nodes to go to: give --nodes %d", home, replicas, 2*replicas)
		}
		shard := api.ShardOf(key, s.Shards)
		s.begin()
		first := s.pay(shard, "before-away")
		errAway := s.moveShard(shard, away)
		s.retryPayments("moved away: retries with the original result", first, sameResults)

		errSleep := sleep.For(s.ctx, time.Until(s.fault.Start.Add(expiry)))
		second := s.pay(shard, "before-back")
		errBack := s.moveShard(shard, home)
		s.retryPayments("moved back: retries with the original result", second, sameResults)
		s.retryPayments("moved back: old ids that are still expired", first, isExpired)
		return errors.Join(errAway, errSleep, errBack)
	})
}

func (s *strike) moveShard(shard uint32, to []string) error {
	began, names := time.Now(), strings.Join(to, ",")
	err := s.admin(s.members(), "shard", "move", strconv.Itoa(int(shard)), "--to", names)
	s.note("%d to %s in %.1fs", shard, names, time.Since(began).Seconds())
	return err
}

// paid is a write and its first answer.
type paid struct {
	request *api.Request
	answer  *api.Answer
}

func (s *strike) pay(shard uint32, client string) []paid {
	p := &probe{prober: s.prober, ctx: s.ctx, random: s.random, client: client}
	key := s.prober.keyIn(shard, client)
	payments := make([]paid, idsEachMove)
	for i := range payments {
		request := writing(p.payment(key))
		payments[i] = paid{request, p.settle(request).GetAnswer()}
	}
	return payments
}

func (s *strike) retryPayments(what string, payments []paid, right func(original, again *api.Answer) bool) {
	count := 0
	for _, p := range payments {
		if right(p.answer, s.prober.insist(s.ctx, trace.Probe, s.members(), p.request).GetAnswer()) {
			count++
		}
	}
	s.figures = append(s.figures, figure{what, fmt.Sprint(count), fmt.Sprint(len(payments)), count == len(payments), false})
}

func sameResults(original, again *api.Answer) bool {
	return again.GetOutcome() == api.Outcome_APPLIED && slices.EqualFunc(original.GetResults(), again.Results, (*api.Result).EqualVT)
}

func isExpired(_, again *api.Answer) bool { return again.GetOutcome() == api.Outcome_EXPIRED }
