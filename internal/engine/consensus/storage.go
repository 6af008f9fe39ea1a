package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// storage shows a replica's log to the library.
type storage struct {
	*raftlog.Log
	raft *Raft
	// hard is the state that the library starts from.
	hard raftlog.HardState
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := &pb.HardState{Term: &s.hard.Term, Vote: &s.hard.Vote, Commit: &s.hard.Commit}
	return hard, s.raft.group.ConfState(), nil
}

// Entries fails only for applied entries, which Raft wants only for a lagging
// follower. It then asks for a snapshot and is refused, while they are fetched.
func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if entries := s.raft.entries(lo, hi, maxSize); len(entries) > 0 {
		return raftlog.ToLibrary(entries), nil
	}
	return nil, raft.ErrCompacted
}

// Snapshot always refuses. The long log may have the entries, and snapshots are streamed outside Raft.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	// A fetch that was of no use must not lead straight to another.
	if !s.OffersFetch() {
		s.raft.host.NeedsOldEntries()
	}
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// panicsOnly is Raft's logger. With thousands of groups its narration is noise.
type panicsOnly struct{}

func (panicsOnly) Debug(...any)                   {}
func (panicsOnly) Debugf(string, ...any)          {}
func (panicsOnly) Info(...any)                    {}
func (panicsOnly) Infof(string, ...any)           {}
func (panicsOnly) Warning(...any)                 {}
func (panicsOnly) Warningf(string, ...any)        {}
func (panicsOnly) Error(...any)                   {}
func (panicsOnly) Errorf(string, ...any)          {}
func (panicsOnly) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (panicsOnly) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (panicsOnly) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (panicsOnly) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
