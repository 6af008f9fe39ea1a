package longlog

import (
	"errors"
	"slices"
)

// Replacement is a shard's new replica, or none. Without a Copy its log starts empty.
type Replacement struct {
	Replica
	Copy *Staged
}

// Replace swaps the logs of some shards, as inStore swaps their states. After a crash
// each has the log that goes with its state. No Append to these shards runs meanwhile.
func (l *Log) Replace(replacements []Replacement, inStore func() error) error {
	l.job.Lock()
	defer l.job.Unlock()
	var coming []listed
	var gaps []Stretch
	for _, r := range replacements {
		s := l.startingAt(r.Replica)
		if r.Copy != nil {
			s.parts, gaps = []part{r.Copy.part()}, append(gaps, r.Copy.gaps...)
			if r.Copy.last.Index == s.base {
				s.thawed, s.filed, s.cut = r.Copy.last, r.Copy.last, r.Copy.last
			}
		}
		coming = append(coming, listed{r.Shard, s})
	}
	if err := l.save(slices.DeleteFunc(slices.Clone(coming), func(s listed) bool { return !s.held() })); err != nil {
		return err
	}
	err := inStore()
	if err != nil {
		return err
	}
	for _, s := range coming {
		k, slot := l.trackOf(s.shard)
		k.mu.Lock()
		old := k.shards[slot].parts
		k.shards[slot], k.active.chains[slot], k.frozen.chains[slot] = s.shardLog, chain{}, chain{}
		k.mu.Unlock()
		for _, p := range old {
			err = errors.Join(err, l.dropAll(p.series))
		}
	}
	l.suspect(gaps...)
	l.measure()
	return errors.Join(err, l.trim())
}
