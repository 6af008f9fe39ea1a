package wal

// StartAt makes a new, empty log begin at a position, as if all before that had been dropped.
func (l *Log) StartAt(position uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mu.end, l.mu.synced = position, position
	return l.dir.markFirst(&segment{number: l.dir.first, start: position})
}
