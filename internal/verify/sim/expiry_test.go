package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

func TestExpiringSeeds(t *testing.T) { checkSeeds(t, ExpiringSeeds, defaultSeeds/3) }

// The owner's wall clock jumps a day ahead, and the owner then restarts with it.
func TestOneClockExpiresNothingEarly(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, _ := s.cast()
		wr := s.stamped(owner)
		wr.request.Ops = append(wr.request.Ops, expireOp(20))
		sent := s.now
		s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.copy(), wr).Outcome)

		owner.setClock(24 * time.Hour)
		s.runFor(3 * time.Second)
		owner.restart(killed, 0)
		s.runFor(time.Second)
		s.rest()
		s.runFor(sent + 19*time.Second - s.now)
		s.Equal(1, s.count(follower))
		s.runFor(2 * time.Second)
		s.Zero(s.count(follower))
		s.replays(follower, wr)
		s.Zero(s.count(follower))
	})
}

// A page is read from the store after the owner has counted the events. Meanwhile the record expires and starts anew.
func TestPageOfARecordThatStartsAnew(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		s.apply(owner)
		wr := s.stamped(owner)
		wr.request.Ops = append(wr.request.Ops, expireOp(1))
		s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.copy(), wr).Outcome)

		owner.workDelay = 2 * time.Second
		history := &api.HistoryRequest{Key: s.keys[0], Field: historyField, Limit: 1}
		page := s.submit(owner, &api.Request{Request: &api.Request_History{History: history}}, nil, nil)
		s.runFor(1200 * time.Millisecond)
		owner.workDelay = 0
		s.apply(owner)
		s.Len(s.response(page).GetHistory().GetEvents(), 1)
	})
}
