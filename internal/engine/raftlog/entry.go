package raftlog

import pb "go.etcd.io/raft/v3/raftpb"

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
	Data []byte
}

// ChangesMembers reports whether the entry is a change of the shard's members.
func (e Entry) ChangesMembers() bool { return e.Type != pb.EntryNormal }

// FromLibrary converts entries of the Raft library. They share their data.
func FromLibrary(entries []*pb.Entry) []Entry {
	converted := make([]Entry, len(entries))
	for i, e := range entries {
		converted[i] = Entry{EntryID: EntryID{Index: e.GetIndex(), Term: e.GetTerm()}, Type: e.GetType(), Data: e.Data}
	}
	return converted
}

// ToLibrary returns entries that the Raft library may keep. They share their data.
func ToLibrary(entries []Entry) []*pb.Entry {
	converted := make([]*pb.Entry, len(entries))
	for i, e := range entries {
		// One allocation, where the pointer fields would take four.
		both := &struct {
			library pb.Entry
			ours    Entry
		}{ours: e}
		library, ours := &both.library, &both.ours
		library.Index, library.Term, library.Type, library.Data = &ours.Index, &ours.Term, &ours.Type, e.Data
		converted[i] = library
	}
	return converted
}
