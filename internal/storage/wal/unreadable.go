package wal

// A page that the disk cannot return reads as garbage. That means nothing among stale bytes, and
// damage elsewhere. At the log's end it is no mere doubt: the page may hide any number of synced
// batches, with the headers that would prove it, and it may yet be read. So Open never cuts it off.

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

func (s *segment) hasBadPage() bool {
	for range s.badPages.Range {
		return true
	}
	return false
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
