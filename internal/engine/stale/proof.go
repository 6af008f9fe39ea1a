package stale

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// upkeep is how often every replica asks, read or not. The owner lets such a question wait for a heartbeat
	// that it sends anyway, so even an idle shard's proofs are at most 4.5 s old, for no packet of their own.
	upkeep = 4*timeout.Tick - timeout.Tick/2
	// answerTime is enough for an urgent question's two round trips between regions.
	answerTime = timeout.Tick / 2
	// leastGap bounds the questions that reads cause. A max_stale below twice this causes none.
	leastGap = 50 * time.Millisecond
	// demandMemory is how long one read keeps all of a node's replicas as fresh as it needed.
	demandMemory = 5 * time.Minute
	// maxAwaited bounds the answers that a replica keeps until it has applied them. Later ones are dropped,
	// and not earlier ones, or a replica that always lags would never have a proof.
	maxAwaited = 8
)

// Demand is the least max_stale that a node's readers have lately given. The next read may be of any shard.
type Demand struct{ maxStale, until time.Duration }

// Note takes a read's max_stale. Ticks could not keep up with a shorter one than they are apart.
func (d *Demand) Note(maxStale, now time.Duration) {
	if maxStale >= timeout.Tick {
		d.Merge(Demand{maxStale, now + demandMemory}, now)
	}
}

// Merge keeps the stricter of two demands.
func (d *Demand) Merge(other Demand, now time.Duration) {
	if now < other.until && (now >= d.until || other.maxStale < d.maxStale || other.maxStale == d.maxStale && other.until > d.until) {
		*d = other
	}
}

// Proofs are one replica's. All times are of the node's Clock.
type Proofs struct {
	// provenAt is when the latest answer that has been applied was asked for, or 0.
	provenAt time.Duration
	awaited  []answer
	// askedAt is the time of the last question, and urgedAt of the last urgent one.
	askedAt, urgedAt time.Duration
}

type answer struct {
	askedAt time.Duration
	index   uint64
}

// Told takes the owner's answer to a question that this replica asked in this run.
func (p *Proofs) Told(askedAt time.Duration, index, applied uint64) {
	if p.apply(applied); len(p.awaited) < maxAwaited {
		p.awaited = append(p.awaited, answer{askedAt, index})
	}
}

func (p *Proofs) apply(applied uint64) {
	p.awaited = slices.DeleteFunc(p.awaited, func(a answer) bool {
		if a.index > applied {
			return false
		}
		p.provenAt = max(p.provenAt, a.askedAt)
		return true
	})
}

// Hold reports whether the replica may answer a read that has arrived by now.
func (p *Proofs) Hold(maxStale, now time.Duration, applied uint64) bool {
	p.apply(applied)
	return p.provenAt != 0 && now-p.provenAt <= usable(maxStale)
}

// AskAfterRead reports whether to ask urgently, so that the next such read finds a proof.
func (p *Proofs) AskAfterRead(maxStale, now time.Duration, applied uint64) bool {
	if maxStale < 2*leastGap || p.Hold(maxStale*2/3, now, applied) || now-p.urgedAt < min(max(maxStale/4, leastGap), answerTime) {
		return false
	}
	p.askedAt, p.urgedAt = now, now
	return true
}

// AskAtTick reports whether to ask. It is urgent if the proof would not meet the demand until the next tick's answer.
func (p *Proofs) AskAtTick(d Demand, now time.Duration, applied uint64) (ask, urgent bool) {
	if urgent = now < d.until && !p.Hold(d.maxStale, now+timeout.Tick+answerTime, applied); urgent {
		p.urgedAt = now
	}
	if ask = urgent || p.askedAt == 0 || now-p.askedAt >= upkeep; ask {
		p.askedAt = now
	}
	return ask, urgent
}
