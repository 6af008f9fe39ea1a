package raftlog

import (
	"cmp"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Extract is applied entries that a backup reads from the shared log. Unlike a Fetch, it leaves no trace in its Log.
type Extract struct {
	places []place
	// Size is the number of bytes to read.
	Size int
	// Data has, once it is read, each entry's writes. It is nil for a change of members.
	Data [][]byte
	// Failed means that some entry was dropped meanwhile, or is damaged.
	Failed bool
}

// Extract plans to read about maxSize bytes of entries, from one that the log has up to at most one that is applied and synced.
func (l *Log) Extract(from, to uint64, maxSize int) *Extract {
	e := &Extract{}
	for index := from; index <= to && e.Size < maxSize; index++ {
		at := *l.place(index)
		e.places, e.Size = append(e.places, at), e.Size+int(at.size)
	}
	return e
}

// Checksum returns that of an applied entry, or 0 if it is not kept.
func (l *Log) Checksum(index uint64) uint32 {
	if _, kept := l.Position(index); !kept {
		return 0
	}
	return l.place(index).checksum
}

// Checksum returns that of one of the entries, which count from 0.
func (e *Extract) Checksum(number int) uint32 { return e.places[number].checksum }

// Len returns the number of entries.
func (e *Extract) Len() int { return len(e.places) }

// A part is one entry of an extract.
type part struct {
	place
	extract *Extract
	number  int
}

func (p *part) end() uint64 { return p.position + uint64(p.size) }

// ReadExtracts waits for the disk, and may run on any goroutine. The shards' entries
// lie mixed, so it goes through the shared log once, in large reads.
func ReadExtracts(shared Reader, extracts []*Extract) {
	const maxRead = 256 << 10
	var parts []part
	for _, e := range extracts {
		e.Data = make([][]byte, len(e.places))
		for i, at := range e.places {
			parts = append(parts, part{at, e, i})
		}
	}
	slices.SortFunc(parts, func(a, b part) int { return cmp.Compare(a.position, b.position) })
	for len(parts) > 0 {
		n := 1
		for n < len(parts) && parts[n].end()-parts[0].position <= maxRead {
			n++
		}
		readParts(shared, parts[:n])
		parts = parts[n:]
	}
}

func readParts(shared Reader, parts []part) {
	start := parts[0].position
	span := make([]byte, parts[len(parts)-1].end()-start)
	err := shared.ReadAt(span, start)
	if err != nil && len(parts) > 1 {
		// No read may cross from one of the log's files to the next.
		readParts(shared, parts[:len(parts)/2])
		readParts(shared, parts[len(parts)/2:])
		return
	}
	// The span has other nodes' shards too, and must not be kept for a few entries.
	size := 0
	for _, p := range parts {
		size += int(p.size)
	}
	kept := make([]byte, 0, size)
	for _, p := range parts {
		switch stored := span[p.position-start:][:p.size]; {
		case err != nil || crc32.Checksum(stored, castagnoli) != p.checksum:
			p.extract.Failed = true
		case pb.EntryType(stored[0]) == pb.EntryNormal:
			kept = append(kept, stored[1:]...)
			p.extract.Data[p.number] = kept[len(kept)-len(stored[1:]):]
		}
	}
}
