package raftlog

import (
	"bytes"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/prefetch"
)

// EntryID names one entry.
type EntryID struct {
	Index, Term uint64
}

// Before reports whether a log that ends at id is less recent than one that ends at other.
func (id EntryID) Before(other EntryID) bool {
	return id.Term < other.Term || id.Term == other.Term && id.Index < other.Index
}

// Entry is a log entry. The Raft library's own type would cost an allocation for each.
type Entry struct {
	EntryID
	Type pb.EntryType
	// era, unless 0, is that of the dictionary with which the entry is coded in the spare capacity of Data.
	era uint32
	// Data, in an entry that a log gave out, is good until the log releases or replaces that entry.
	Data []byte
	// chunk is where Data lies, if a batch has the memory.
	chunk *chunk
}

// Prefetch fetches all that is read when the entry is applied.
func (e *Entry) Prefetch() {
	if e.era != 0 {
		prefetch.Slice(e.Data[:cap(e.Data)])
	} else {
		prefetch.Slice(e.Data)
	}
}

// ChangesMembers reports whether the entry is a change of the shard's members.
func (e Entry) ChangesMembers() bool { return e.Type != pb.EntryNormal }

// Clone returns an entry that may be kept.
func (e Entry) Clone() Entry {
	return Entry{EntryID: e.EntryID, Type: e.Type, Data: bytes.Clone(e.Data)}
}

// FromLibrary converts entries of the Raft library. They share their data.
func FromLibrary(entries []*pb.Entry) []Entry {
	converted := make([]Entry, len(entries))
	for i, e := range entries {
		converted[i] = Entry{EntryID: EntryID{Index: e.GetIndex(), Term: e.GetTerm()}, Type: e.GetType(), Data: e.Data}
	}
	return converted
}

// ToLibrary returns copies that the Raft library may keep.
func ToLibrary(entries []Entry) []*pb.Entry {
	converted := make([]*pb.Entry, len(entries))
	for i, e := range entries {
		// One allocation, where the pointer fields would take four.
		both := &struct {
			library pb.Entry
			ours    Entry
		}{ours: e.Clone()}
		library, ours := &both.library, &both.ours
		library.Index, library.Term, library.Type, library.Data = &ours.Index, &ours.Term, &ours.Type, ours.Data
		converted[i] = library
	}
	return converted
}
