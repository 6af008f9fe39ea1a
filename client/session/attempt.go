package session

import (
	"errors"

	"github.com/parcelwise/waybill/api"
)

var errTooLate = errors.New("it could not be sent in time")

// startAttempt gives w no lane and no place in the queue. It is sent again if it is lost, but only for half
// the grace: its host has judged that it may go now, and a copy that left much later could pass an expired write.
func (s *Session) startAttempt(w *Call) {
	s.calls.move(w, active)
	if w.lastSend = never; w.Request.GetMap() == nil {
		w.lastSend = s.now + min(max(s.stamper.grace()/2, firstBackoff), longestWait)
	}
	if s.cluster.shards != 0 {
		w.shard = api.ShardOf(w.Request.Key(), s.cluster.shards)
	}
	s.sendFrom(w)
}

// attemptRefused ends w with an UNKNOWN. The next should find another node, if this one has sent it elsewhere.
func (s *Session) attemptRefused(w *Call, r *api.Response, answer *api.Answer) {
	if cause := answer.GetCause(); cause == api.Cause_NO_OWNER || cause == api.Cause_NOT_SERVING {
		s.links.leave(s.cluster.nodes, w.link, cause == api.Cause_NO_OWNER && s.now-w.sentAt < failoverTime, r.Now == 0, s.now)
		s.refreshWithin(refreshAfterTrouble)
	}
	s.end(w, r, nil)
	s.forget(w, false)
}
