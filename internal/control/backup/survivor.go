package backup

import "github.com/parcelwise/waybill/internal/engine/shard"

// reviveFrom chooses the replica that the shard is revived from, and how much of its log is kept.
// Best is the replica with the most advanced log.
func (l *Loss) reviveFrom(all []shard.Remains, best int, witnessed shard.TermStarts, inDoubt InDoubt) {
	from := all[best]
	surest, committed := shard.Surest(all, best)
	l.committed, l.founded, l.kept = committed, from.Replica.Generation(), witnessed.Keeps(from, committed)
	for _, write := range from.Unsure {
		if write.Index > l.kept {
			l.Overwritten++
		} else if write.Index > committed {
			l.Unsure = append(l.Unsure, write)
		}
	}
	if inDoubt == Drop {
		from, l.kept = all[surest], committed
	}
	l.MissingFrom = from.TimeAt(committed)
	if l.node, l.Time = from.Replica.Node(), from.Time; l.kept != shard.WholeLog {
		l.Time = from.TimeAt(l.kept)
	}
}
