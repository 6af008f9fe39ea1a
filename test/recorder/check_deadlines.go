//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
)

// A skip is a moment at which a shard put off all its deadlines, as its sentinel shows.
type skip struct {
	after, before, by int64
	// The time was lost from since on. It shows only with the shard's next entry.
	since int64
}

// findSkips reads the sentinels, and holds each skip against the causes that docs/clients/retention.md names.
func (c *checker) findSkips(reads map[string][]*X) {
	for _, w := range c.writes {
		if w.key[0] != 't' || !w.applied() {
			continue
		}
		xs := slices.DeleteFunc(slices.Clone(reads[w.key]), func(x *X) bool { return x.Resp.GetRecord() == nil || x.weak })
		slices.SortFunc(xs, func(a, b *X) int {
			return cmp.Or(cmp.Compare(a.Resp.GetRecord().ExpiresAt, b.Resp.GetRecord().ExpiresAt), cmp.Compare(a.T1, b.T1))
		})
		shard, was, until := c.shard(w.key), int64(w.answer().Results[1].GetExpiresAt()), w.sent
		for _, x := range xs {
			if is := int64(x.Resp.GetRecord().ExpiresAt); is < was || is > was && x.T1 < until {
				c.breach("TM forward", "a deadline came forward", x)
			} else if is > was {
				s := skip{until, x.T1, is - was, until - (is - was)}
				c.skips[shard], was = append(c.skips[shard], s), is
				c.counts["skips"]++
				if most, near := c.mayPutOff(s); s.by > most {
					c.breach("TM put off", fmt.Sprintf("shard %d put its deadlines off by %.2f s between %.1f and %.1f s; the manual gives reason for %.2f s. Faults: %q",
						shard, float64(s.by)/1e6, c.clock(s.after), c.clock(s.before), float64(most)/1e6, near))
					c.counts["longest unexplained skip, ms"] = max(c.counts["longest unexplained skip, ms"], int(s.by/1000))
				}
			}
			until = max(until, x.T0)
		}
		// Nothing is known from then on.
		c.skips[shard] = append(c.skips[shard], skip{until, never, 3600 * second, until})
	}
}

func (c *checker) clock(t int64) float64 { return float64(t-c.xs[0].T0) / 1e6 }

// mayPutOff allows an outage or an overload its length and 3 s for the nodes to start, and 5 s more if they restarted.
// It allows a slow link, disk or processor its length, and a second for earlier such losses, which show only once they add up to that.
// A minority that is killed, paused or cut off is allowed nothing, as the manual names no such cause.
func (c *checker) mayPutOff(s skip) (most int64, near []string) {
	var earlier int64
	for _, f := range c.faults {
		if f.T0 > s.before {
			continue
		}
		slows := slices.Contains([]string{"slow", "far", "farall", "lossy", "lossyall", "mtu", "sync", "syncall", "stall", "lastwrites", "starve", "slowreads"}, f.Who)
		if f.Status == 1 || slows {
			earlier = second + second/10
		}
		// A node gets its shards back within 10 s of catching up.
		if f.T1+15*second < s.after {
			continue
		}
		if near = append(near, fmt.Sprintf("%s %.1f-%.1f", f.Who, c.clock(f.T0), c.clock(f.T1))); f.Status == 1 {
			most += f.T1 - f.T0 + 3*second + min(int64(f.Restarts), 1)*5*second
		} else if slows {
			most += f.T1 - f.T0
		}
	}
	return most + earlier, near
}

// standing gives the bounds of a state's deadline, as it stood at some time from t0 to t1. A skip counts only if the record lived to see it,
// or if t0 is 0: a copy of the records has those that have expired and are not yet erased.
func (c *checker) standing(key string, s *state, t0, t1 int64) (low, high int64) {
	if low, high = int64(s.expiresAt), int64(s.expiresAt); s.expiresAt == 0 {
		return 0, 0
	}
	for _, k := range c.skips[c.shard(key)] {
		if k.before > s.setter.sent && k.after < t1 && (k.since < high+slack+second/2 || t0 == 0) {
			high += k.by
		}
		if k.after > s.setter.acked && k.before < t0 && k.before < low {
			low += k.by
		}
	}
	return low, high
}

// checkGone: once a read has shown that a record has expired, none shows it again.
func (c *checker) checkGone(lives []*life, reads []*X) {
	byLast := map[int64]*life{}
	for _, l := range lives {
		if l.gone, l.erased = never, never; l.end().expiresAt != 0 {
			byLast[l.end().fields["sum"].number] = l
		}
	}
	for _, x := range reads {
		if x.Resp.GetNotFound() != nil {
			for _, l := range byLast {
				if x.T0 > l.first {
					if l.gone = min(l.gone, x.T1); !x.weak {
						l.erased = min(l.erased, x.T1)
					}
				}
			}
		}
	}
	for _, x := range reads {
		if l := byLast[x.Resp.GetRecord().GetCounters()["sum"]]; l != nil && x.T0+x.staleness > l.gone {
			c.breach(x.promise("E4 back"), fmt.Sprintf("a record came back %.3f s after a read had shown it expired", float64(x.T0+x.staleness-l.gone)/1e6), x)
		}
	}
}
