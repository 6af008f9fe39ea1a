package session

import (
	"errors"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

// A connection whose answer is late is pinged. The pong lists what the node still has,
// and the rest is resent. With no pong the pings are repeated, and then the connection is given up.
const (
	// cleanProbe is the least lateness that is worth a ping, and lossyProbe the same on a link that has lately lost something.
	// A new link counts as clean. Otherwise each scanner would add four pings to its first write in an overload.
	cleanProbe, lossyProbe = 200 * time.Millisecond, 40 * time.Millisecond
	// slowestProbe bounds the time between pings, however slow the answers.
	slowestProbe = time.Second
	// lossMemory is how many answers in a row must come without a loss before a link counts as clean again.
	lossMemory = 100
	// Pings go at least 1/patienceShare of the wait apart, so that a long wait costs few.
	patienceShare = 4
	// maxPings follow each other after lossyProbe, doubling, which gives a node 0.6 s to show life.
	// They are counted, and not time, so that a pause of this process is not blamed on the node.
	maxPings = 4
	// stuckTime is how long a node may talk and answer nothing. It answers what it has read sooner,
	// and this leaves another node time to do so within the promised 10 s.
	stuckTime = 7 * time.Second
	// leastGrowth is how many bytes of an unfinished frame must come in each stuckTime. The worst radio link brings more, and pongs far fewer.
	leastGrowth = 4 << 10

	// A ping's tag is this bit and the time of its sending, so no ping need be remembered.
	pingTag = 1 << 63
)

var (
	errSilent  = errors.New("it went silent")
	errStuck   = errors.New("it talks, and answers nothing")
	errTrickle = errors.New("a frame from it does not end")
)

// pace is what the client has learnt of its way to the cluster.
type pace struct {
	mean, deviation time.Duration // of the time to an answer, smoothed as in TCP
	measuredAt      time.Duration
	roundTrip       time.Duration // of the latest ping that did not queue, or of any quicker answer since
	lossy           int           // answers until the last loss is forgotten
	// silences counts the connections given up since the last answer. Each doubles the
	// patience of later ones, since it may be the link that is slow.
	silences uint8
}

// late returns how long an answer may take before it is worth a ping.
func (p *pace) late() time.Duration {
	least := cleanProbe
	if p.lossy > 0 {
		least = lossyProbe
	}
	return min(max(least, p.mean+4*p.deviation), slowestProbe)
}

// measure takes one sample a round trip, and trims it. The answers that end a failover must not slow the next pings.
func (p *pace) measure(sentAt, now time.Duration) {
	p.lossy = max(p.lossy-1, 0)
	p.roundTrip = min(p.roundTrip, now-sentAt)
	if sentAt < p.measuredAt {
		return
	}
	took := min(now-sentAt, 2*p.late())
	p.deviation += ((took - p.mean).Abs() - p.deviation) / 4
	p.mean += (took - p.mean) / 8
	p.measuredAt = now
}

// probe watches one connection.
type probe struct {
	// askedAt is the first sending since anything was heard, or never. It outlasts
	// the call, so that callers who give up early do not hide a dead node.
	askedAt    time.Duration
	answeredAt time.Duration
	took       time.Duration // by the latest final answer
	pingedAt   time.Duration
	pings      uint8         // since anything was heard, and one more once the connection is condemned
	quietUntil time.Duration // set by the node
	// frameGrewAt is when an unfinished frame began or last grew by leastGrowth, or never. It then had frameBytes.
	frameGrewAt time.Duration
	frameBytes  int
	// silences is the client's, from when the connection opened. When a zone is cut off, dozens of
	// a hub server's connections go silent together, and the last must be given up as quickly as the first.
	silences uint8
}

func (p *probe) asked(now time.Duration) { p.askedAt = min(p.askedAt, now) }

func (p *probe) heard() { p.askedAt, p.pings = never, 0 }

func (p *probe) condemned() bool { return p.pings > maxPings }

// pingIsWorthSending leaves a clean link only the first and the last of a run. The first is far likelier to lie in a queue than
// to be lost, and the others would join it before the node's notice came. They were most of what a slow node read.
func (p *probe) pingIsWorthSending(pace *pace) bool {
	return pace.lossy > 0 || p.pings == 1 || p.pings == maxPings
}

func (l *Link) owedSince() time.Duration {
	if oldest := l.out.first; oldest != nil {
		return min(oldest.sentAt, l.probe.askedAt)
	}
	return l.probe.askedAt
}

// probeAt returns the time of the next ping, or of the verdict.
func (l *Link) probeAt(pace *pace) time.Duration {
	p, since := &l.probe, l.owedSince()
	switch {
	case since == never || p.condemned() || l.closed:
		return never
	case p.pings > 0:
		gap := min(max(lossyProbe<<(p.pings-1), pace.roundTrip), slowestProbe)
		return p.pingedAt + gap<<min(p.silences, pace.silences)
	}
	since, gap := max(since, p.pingedAt), pace.late()
	if oldest := l.out.first; oldest != nil {
		gap = min(max(gap, (since-oldest.firstSentAt)/patienceShare), slowestProbe)
	}
	return max(since+gap, p.quietUntil, l.keepsItsPaceUntil())
}

// keepsItsPaceUntil spares pings to a node that is short of CPU, while it goes on answering and no call is much later
// than the last. All its answers are late once it falls behind, and a ping costs it as much as a request.
func (l *Link) keepsItsPaceUntil() time.Duration {
	if l.flow.asked == 0 || l.out.first == nil {
		return 0
	}
	return min(l.out.first.sentAt+2*l.probe.took, l.probe.answeredAt+slowestProbe)
}

func (s *Session) probeLinks() {
	for _, link := range s.links.open {
		if p := &link.probe; s.now >= link.probeAt(&s.pace) {
			p.pings++
			if p.condemned() {
				link.conn.CloseIfSilent()
			} else if p.pingedAt = s.now; p.pingIsWorthSending(&s.pace) {
				s.ping(link)
			}
		}
		s.wakeAt(link.probeAt(&s.pace))
	}
}

func (s *Session) ping(link *Link) {
	link.conn.Send(&api.Request{Tag: pingTag | uint64(s.now), Request: &api.Request_Ping{Ping: &api.Empty{}}}, 0)
}

// takeStatus takes a pong, or a notice about the whole stream.
func (s *Session) takeStatus(link *Link, r *api.Response) {
	p := &link.probe
	if r.RetryAfterMicros != 0 {
		// The node's next notice may be a little late, and a ping would only lie in front of it.
		p.quietUntil = s.now + min(micros(r.RetryAfterMicros), longBackoff) + cleanProbe
	}
	if r.Tag == 0 && r.Response == nil && r.Lineage == "" {
		p.answeredAt = s.now // A large request is still arriving, so no answer is due.
	}
	if notice := r.GetAnswer(); notice != nil {
		s.noteTrouble(link, notice)
		s.pace.mean = max(s.pace.mean, micros(r.RetryAfterMicros))
		s.cut(link)
	}
	// A tap may send pings under tags of its own.
	if pingedAt := time.Duration(r.Tag &^ pingTag); r.GetPong() != nil && pingedAt >= link.openedAt && pingedAt <= p.pingedAt {
		// A ping's time in an overloaded node's queue would only make us slow to leave a dead one. A live one sends notices.
		if r.RetryAfterMicros == 0 {
			s.pace.roundTrip = s.now - pingedAt
		}
		s.resendLost(link, pingedAt, r.GetPong().Open)
	}
	if since := max(link.owedSince(), p.answeredAt); since != never && s.now-since > s.patience(link) {
		s.pace.silences = min(s.pace.silences+1, maxDoublings)
		s.linkFailed(link, errStuck)
	}
}

// patience returns how long link's node may talk and answer nothing. It gets longer if the others that the client has lately used are
// far behind too. To leave would cost a handshake and the calls' places in the queue, and if thousands do, no node ever catches up.
func (s *Session) patience(link *Link) time.Duration {
	usual, noBetter := stuckTime<<min(link.probe.silences, s.pace.silences), false
	for _, other := range s.links.open {
		switch {
		case other.node == link.node:
		case other.farBehind(s.now):
			noBetter = true
		case s.now < other.provenTo+promptly:
			return usual
		}
	}
	if noBetter {
		return max(usual, 2*stuckTime)
	}
	return usual
}

// resendLost relies on the stream's order: the node had read all that was sent
// before the ping, and what it had answered has come in before the pong.
func (s *Session) resendLost(link *Link, pingedAt time.Duration, open []uint64) {
	slices.Sort(open)
	for w := link.out.first; w != nil && w.sentAt < pingedAt; {
		next := link.out.next(w)
		if _, held := slices.BinarySearch(open, w.Request.Tag); !held {
			s.pace.lossy = lossMemory
			s.resend(w, s.now)
		}
		w = next
	}
}
