package ledger

import "time"

// With Config.KeepParcels, the scan that delivers a parcel gives it that time to live, and is its last write.
// So parcels leave as fast as they arrive, and a run of any length fits on a small disk.

func (l *Ledger) hasDeadlines() bool { return l.aged() || l.config.KeepParcels > 0 }

// life returns the time to live that a write to a parcel sets, or 0.
func (l *Ledger) life(w Write) time.Duration {
	switch {
	case l.aged():
		return Life
	case w.before.after(w.kind).delivered():
		return l.config.KeepParcels
	}
	return 0
}

// isDue reports whether t has had its last write, and is to expire during the run.
func (l *Ledger) isDue(t Target) bool {
	return l.leaves(t) || l.config.KeepParcels > 0 && l.parcels.get(t.index).issued().delivered()
}

func (p progress) delivered() bool { return int(p.scans) == ScansPerParcel }
