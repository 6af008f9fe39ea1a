package wal

// A dropped segment's bytes stay in its file until they are overwritten, which on an idle node is never.
// So all files are now and then retired for good. The writer leaves each after one batch, as
// segments must have no gaps, and DropBefore deletes it.

// Renew has all the files that exist now deleted, once DropBefore passes them.
func (l *Log) Renew() {
	s := &l.dir.spares
	s.mu.Lock()
	defer s.mu.Unlock()
	// The one after the last that is ready may be on its way from an old file.
	s.renewBelow.Store(s.ready[len(s.ready)-1].number + 2)
}

// Renewing reports whether any of the files that Renew met is left.
func (l *Log) Renewing() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.mu.segments) > 0 && l.dir.spares.isOld(l.mu.segments[0])
}

func (s *spares) isOld(file *segment) bool { return file.number < s.renewBelow.Load() }
