package wal

import (
	"errors"
	"io/fs"
)

// Salvage passes replay the records of a log that Open may refuse, from position from up to the
// first damage after it. It reports whether that is all that was written, and changes no file.
func Salvage(c Config, from uint64, replay func(position uint64, record []byte) error) (whole bool, err error) {
	begun, empty, err := openRemains(c)
	defer func() { err = errors.Join(err, closeAll(begun), closeAll(empty)) }()
	if err != nil || len(begun) == 0 {
		return false, err
	}
	r := &recovery{from: from, replay: replay}
	for i, s := range begun {
		if i+1 < len(begun) && begun[i+1].start <= from {
			continue
		}
		for position, found := s.start, true; found; {
			// Only what lies before from may be passed over.
			if r.reached && position != r.end || !r.reached && position > from {
				return false, nil
			}
			var next batchHeader
			if err = r.scan(s, position); err == nil {
				next, _, found, err = s.nextBatch(s.offset(r.end) + 1)
			}
			if errors.Is(err, ErrDamaged) {
				return false, nil
			} else if err != nil {
				return false, err
			}
			position = next.position
		}
	}
	if len(empty) == 0 || empty[0].number != begun[len(begun)-1].number+1 {
		return false, nil
	}
	err = r.explainEnd(begun, empty)
	return r.reached && r.doubt == nil, err
}

// openRemains opens the segments whose headers are sound. Those that have a batch get their start.
func openRemains(c Config) (begun, empty []*segment, err error) {
	names, err := c.FS.List(c.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	dir := &directory{fs: c.FS, path: c.Dir}
	for _, number := range segmentsIn(names) {
		opened, err := dir.openSegments([]uint64{number})
		if errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			return begun, empty, err
		}
		s := opened[0]
		header, offset, found, err := s.nextBatch(segmentHeaderSize)
		if found {
			s.start = header.position - uint64(offset-segmentHeaderSize)
			begun = append(begun, s)
		} else {
			empty = append(empty, s)
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return begun, empty, err
		}
	}
	return begun, empty, nil
}
