package client

import (
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
)

// maxWaits is how often a retry hears WAITING, for a predecessor that this
// client does not have, before it tells its caller.
const maxWaits = 3

// receive handles a response. It does not keep r itself.
func (c *Client) receive(link *link, r *api.Response) {
	c.takeHint(r.Hint)
	link.flow.asked = min(time.Duration(r.GatherMicros)*time.Microsecond, maxGather)
	if answer := r.GetAnswer(); c.renewsAfter(answer.GetCause()) {
		// The next dial gets a new token, and what was out on this link is sent again.
		c.linkFailed(link, refused(answer).text())
		return
	}
	if notice := r.GetAnswer(); r.Tag == 0 && notice != nil {
		// It is about the stream as a whole.
		c.noteTrouble(link, notice)
		if notice.Cause == api.Cause_OVERLOADED {
			link.heldAt = c.now
		}
		return
	}
	if r.Tag&pingTag != 0 {
		c.echoed(link, time.Duration(r.Tag&^pingTag))
		return
	}
	w := c.byNumber[r.Tag>>attemptBits]
	if w == nil {
		return
	}
	latest := r.Tag == w.request.Tag
	askedAt := w.firstSentAt
	if latest {
		askedAt = w.sentAt
	}
	c.stamper.sample(r.Now, askedAt, c.now)
	c.echoed(link, askedAt)

	answer := r.GetAnswer()
	if w.kind == kindMap && answer == nil {
		answer = c.takeMap(r)
	}
	if isFinal(w, r, answer) {
		c.noteService(w, link, r.Tag)
		c.resolve(w, r, answer)
	} else if latest && w.link != nil {
		c.retryLater(w, answer)
	}
	c.admit()
}

// isFinal reports whether r ends w. What the library does not understand is not final.
func isFinal(w *call, r *api.Response, answer *api.Answer) bool {
	switch answer.GetOutcome() {
	case api.Outcome_INVALID:
		return true
	case api.Outcome_APPLIED, api.Outcome_NOT_APPLIED, api.Outcome_EXPIRED:
		return w.write.Seq != 0
	}
	if answer != nil {
		return w.kind == kindOutcome && answer.Cause == api.Cause_STILL_OPEN
	}
	return w.write.Seq == 0 && r.Response != nil
}

// noteService learns from a final answer to the attempt with the given tag.
func (c *Client) noteService(w *call, link *link, tag uint64) {
	link.node.failures = 0
	c.links.trouble = nil
	latest := tag == w.request.Tag
	c.pace.answered()
	if latest && w.timedOutOn != nil {
		c.pace.overtaken(w.timedOutOn == link, c.now-w.sentAt)
	}
	if w.kind != kindMap || c.active.size == 1 {
		c.links.dials = 0 // The client has all that it wanted of the search.
	}
	if w.kind == kindMap {
		return // A node needs no peer and no disk for that.
	}
	link.servedAt, link.silences, c.links.silences = c.now, 0, 0
	link.node.cutOffTo = 0
	c.links.roundTrip = link.roundTrip
	if c.now-w.nodeSince < 2*c.probeInterval(link) {
		link.promptAt = c.now
	}
	c.earn()
	if latest {
		c.pace.measure(c.now - w.sentAt)
	} else if uint16(tag) == 1 {
		c.pace.measure(c.now - w.firstSentAt)
	}
}

// resolve ends w with its final answer.
func (c *Client) resolve(w *call, r *api.Response, answer *api.Answer) {
	outcome := answer.GetOutcome()
	recorded := outcome == api.Outcome_APPLIED || outcome == api.Outcome_NOT_APPLIED
	switch {
	case c.isAbandoned(w):
	case r.GetNotFound() != nil:
		c.end(w, nil, ErrNotFound)
	case answer == nil:
		w.response = &api.Response{Response: r.Response}
		c.end(w, nil, nil)
	case outcome == api.Outcome_APPLIED:
		c.end(w, answer.Results, nil)
	case outcome == api.Outcome_EXPIRED && w.kind == kindWrite:
		c.lookUp(w)
		return
	case outcome == api.Outcome_UNKNOWN:
		c.end(w, nil, w.unanswered(refused(answer)))
	case w.mayHideAWrite(answer.Cause):
		// Another copy may have been let in.
		c.end(w, nil, w.unanswered(refused(answer).text()))
	default:
		c.end(w, nil, refused(answer))
	}
	c.forget(w, recorded)
	if w.kind == kindMap {
		c.sendAll() // Writes may have waited for the time.
	}
}

// lookUp turns an expired write into a look-up of its outcome. The call gets a
// new number, so that late answers to the write are not taken for the look-up's.
func (c *Client) lookUp(w *call) {
	c.forget(w, false)
	w.kind, w.due, w.setbacks, w.charged = kindOutcome, c.now, 0, false
	w.request.Request = &api.Request_Outcome{Outcome: w.id().message()}
	c.start(w)
}

// retryLater handles an answer that is not final.
func (c *Client) retryLater(w *call, answer *api.Answer) {
	link := w.link
	c.noteTrouble(link, answer)
	first := firstBackoff
	switch answer.GetCause() {
	case api.Cause_NOT_SERVING:
		c.leave(link, briefShunTime)
	case api.Cause_NO_OWNER:
		if c.now-w.sentAt < failoverTime {
			c.noteCutOff(link.node)
		}
		c.goAround(w, link)
	case api.Cause_WAITING:
		w.slow = true
		if w.kind == kindRetry && !c.isAbandoned(w) && w.minAfter != 0 && !w.hasInLane(w.write.After) {
			w.waits++
			if w.waits == maxWaits {
				c.giveUp(w, fmt.Errorf("retry or cancel seq %d first: %w", w.minAfter, refused(answer)))
				return
			}
		}
	case api.Cause_TIMED_OUT:
	default:
		first = firstOverloadBackoff
	}
	w.timedOutOn = nil
	// The time for which a node kept the attempt is backoff enough.
	c.setBack(w, max(0, backoff(first, w.setbacks)-(c.now-w.sentAt)))
	c.sendFrom(w)
}

func (c *Client) noteTrouble(link *link, answer *api.Answer) {
	c.links.trouble = fmt.Errorf("%s said %v: %s", link.node.addr, answer.GetCause(), answer.GetReason())
}
