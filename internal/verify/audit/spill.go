package audit

import (
	"cmp"
	"encoding/binary"
	"os"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

const spillChunkSize = 32 << 10

// spill groups records by a hash, on disk. Only the partitions being checked
// are in memory, so memory follows the largest group and not the trace.
type spill struct {
	file *os.File

	mu     sync.Mutex
	size   int64
	chunks [][]extent // by partition
	err    error
}

type extent struct {
	offset int64
	size   int
}

func newSpill(dir string, partitions int) (*spill, error) {
	file, err := os.CreateTemp(dir, "audit-*")
	if err != nil {
		return nil, err
	}
	// Without a name, the file goes away however the process ends.
	return &spill{file: file, chunks: make([][]extent, partitions)}, os.Remove(file.Name())
}

// spillWriter is one goroutine's way into a spill.
type spillWriter struct {
	spill   *spill
	buffers [][]byte
	packed  []byte
}

func (s *spill) writer() *spillWriter {
	return &spillWriter{spill: s, buffers: make([][]byte, len(s.chunks))}
}

func (w *spillWriter) add(group uint64, record []byte) {
	// A host's keys have hashes with the same remainder, so the bits are mixed first.
	partition := int((group * 0x9e3779b97f4a7c15 >> 32) % uint64(len(w.buffers)))
	w.buffers[partition] = appendGrouped(w.buffers[partition], group, record)
	if len(w.buffers[partition]) >= spillChunkSize {
		w.write(partition)
	}
}

const groupedHeadSize = 8 + 4

func appendGrouped(buf []byte, group uint64, record []byte) []byte {
	buf = binary.LittleEndian.AppendUint64(buf, group)
	buf = binary.LittleEndian.AppendUint32(buf, uint32(len(record)))
	return append(buf, record...)
}

func cutGrouped(buf []byte) (group uint64, record, rest []byte) {
	end := groupedHeadSize + binary.LittleEndian.Uint32(buf[8:])
	return binary.LittleEndian.Uint64(buf), buf[groupedHeadSize:end], buf[end:]
}

func (w *spillWriter) flush() {
	for partition, buf := range w.buffers {
		if len(buf) > 0 {
			w.write(partition)
		}
		w.buffers[partition] = nil
	}
}

// write keeps a failure for the spill's reader to report.
func (w *spillWriter) write(partition int) {
	w.packed = s2.Encode(w.packed[:cap(w.packed)], w.buffers[partition])
	w.buffers[partition] = w.buffers[partition][:0]
	s := w.spill
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.file.WriteAt(w.packed, s.size)
	s.err = cmp.Or(s.err, err)
	s.chunks[partition] = append(s.chunks[partition], extent{s.size, len(w.packed)})
	s.size += int64(len(w.packed))
}

// groups calls visit with the records of each group in a partition.
func (s *spill) groups(partition int, visit func(records [][]byte) error) error {
	if s.err != nil {
		return s.err
	}
	type entry struct {
		group  uint64
		record []byte
	}
	var entries []entry
	for _, chunk := range s.chunks[partition] {
		packed := make([]byte, chunk.size)
		if _, err := s.file.ReadAt(packed, chunk.offset); err != nil {
			return err
		}
		buf, err := s2.Decode(nil, packed)
		if err != nil {
			return err
		}
		for len(buf) > 0 {
			var e entry
			e.group, e.record, buf = cutGrouped(buf)
			entries = append(entries, e)
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.group, b.group) })
	var records [][]byte
	for i, e := range entries {
		records = append(records, e.record)
		if i+1 < len(entries) && entries[i+1].group == e.group {
			continue
		}
		if err := visit(records); err != nil {
			return err
		}
		records = records[:0]
	}
	return nil
}
