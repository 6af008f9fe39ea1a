package longlog

import (
	"hash/crc32"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Entry is a committed entry. Within a generation, an index has the same one on every replica.
type Entry struct {
	Index, Term uint64
	// Stored is a byte for its type, and then its data.
	Stored []byte
}

// Writes returns what package entry reads. It is empty for Raft's own entries.
func (e Entry) Writes() []byte {
	if pb.EntryType(e.Stored[0]) != pb.EntryNormal {
		return nil
	}
	return e.Stored[1:]
}

// Checksum is for the Follows of the next cursor.
func (e Entry) Checksum() uint32 { return crc32.Checksum(e.Stored, castagnoli) }

func (e Entry) mark() Mark { return Mark{e.Index, e.Term, e.Checksum()} }

// Mark names an entry. Its Checksum is 0 if that is not known.
type Mark struct {
	Index, Term uint64
	Checksum    uint32
}

// Cursor is a reader's place in one shard.
type Cursor struct {
	Shard      uint32
	Generation uint64
	// Next is the index of the first entry that is wanted.
	Next uint64
	// Follows, unless 0, is the checksum of the entry before. It shows if all disks were put back, and an index was used again.
	Follows uint32
	// Lasting takes the entries that will soon be deleted for Gone. A reader that began with those would race the trimming.
	Lasting bool
}

// Status says whether a node could read from a cursor.
type Status uint8

const (
	// Found means that the run starts at the cursor. It may be empty.
	Found Status = iota
	// Elsewhere means that the node has no replica that may be read just now.
	Elsewhere
	// Gone means that this replica lacks the cursor's entry: it was too old, or is damaged. Another may have it.
	Gone
	// Rewound means that the cursor is of an earlier generation, or follows another entry than the shard has.
	Rewound
)

// Run is what a node has from a cursor on.
type Run struct {
	Status Status
	// Generation is the replica's, and Last the last index that it can give. Neither is set with Elsewhere.
	Generation, Last uint64
	// First, with Gone, is the next index that the replica has.
	First uint64
	// Aging, with Gone, is set if that entry will itself soon be too old. So no replica owes an earlier one.
	Aging bool
	// Lasts, for a cursor that is Lasting, is the age from which entries are taken for Gone.
	Lasts time.Duration
	// Before is the entry before the cursor. It is zero if the cursor is beyond Last+1, or if it would take the disk and the read had no room left.
	Before Mark
	// Entries have no gaps, and belong to the reader.
	Entries []Entry
}

// SizeOf returns the bytes of the runs' entries.
func SizeOf(runs []Run) (size int) {
	for i := range runs {
		for _, e := range runs[i].Entries {
			size += len(e.Stored)
		}
	}
	return size
}
