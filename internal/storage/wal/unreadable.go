package wal

// A page that the disk cannot return reads as garbage. It then means what any garbled
// page does: nothing among stale bytes, a doubt at the log's end, and damage elsewhere.

const (
	// pageSize is the least that the kernel reads from a disk.
	pageSize = 4 << 10
	// garbage is not zero, which would pass for a sector that was never written.
	garbage = 0xa5
)

// readAround repeats a read that has met a bad sector, page by page.
func (s *segment) readAround(p []byte, offset int64) error {
	if offset%pageSize+int64(len(p)) <= pageSize {
		s.badPages.Store(offset-offset%pageSize, true)
		s.garble(p, offset)
		return nil
	}
	for len(p) > 0 {
		size := min(pageSize-offset%pageSize, int64(len(p)))
		if err := s.readFile(p[:size], offset); err != nil {
			return err
		}
		p, offset = p[size:], offset+size
	}
	return nil
}

// garble keeps a page bad though a later read of it succeeds. Recovery reads the log's end
// twice, and would otherwise take a batch that it could not replay for one that was torn.
func (s *segment) garble(p []byte, offset int64) {
	for page := range s.badPages.Range {
		start := page.(int64) - offset
		for at := max(start, 0); at < min(start+pageSize, int64(len(p))); at++ {
			p[at] = garbage
		}
	}
}
