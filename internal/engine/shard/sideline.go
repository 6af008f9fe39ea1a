package shard

import (
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/consensus"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// A replica in doubt waits for an absent voter because the two may have committed something
// that nobody else has. So once a voter has long been away, the log sidelines it. The other voters are the players.
//
//  1. From the entry that sidelines a voter until it has applied the one that reinstates it, a replica sends
//     that voter no entry and no snapshot, and does not ask for its vote.
//  2. So a majority of players has logged all that committed meanwhile, and that second entry too.
//     If none of them has it, their words are enough for a replica in doubt (inquiry.go).
//  3. A player that has lost its replica will never give such a word. For each, one sidelined voter stands in, as
//     if it had been reinstated. One and no more, so that a majority still has as many of the other players as before.

// sideline keeps rules 1 and 3, and finds out who should be sidelined.
type sideline struct {
	roster
	raft *consensus.Raft
	// words has the players' recent answers. They are asked only while a voter is, or may have to be, sidelined.
	words map[cluster.NodeID]recentWord
	askAt time.Duration
}

type recentWord struct {
	Word
	at time.Duration
}

func isSidelined(m membership.Member) bool { return m.Sidelined }

// voters sorts them by the whole log, and by entries that are on their way into it.
func (s *sideline) voters(coming []raftlog.Entry) (players, sidelined []membership.Member) {
	groups := []membership.Group{s.state.Group}
	for _, entries := range [...][]raftlog.Entry{s.raft.Log().Unapplied(), coming} {
		for i := range entries {
			if entries[i].ChangesMembers() && entries[i].Index > s.state.Applied.Index {
				groups = append(groups, consensus.MembersAfter(&entries[i]))
			}
		}
	}
	for _, m := range s.state.Group.Members {
		if slices.ContainsFunc(groups, func(g membership.Group) bool { then, _ := g.Member(m.ID); return then.Sidelined }) {
			sidelined = append(sidelined, m)
		} else if m.Votes() {
			players = append(players, m)
		}
	}
	return players, sidelined
}

// MaySideline is a cheap test, which is false unless the log sidelines a voter or has a change of members under way.
func (r *Replica) MaySideline() bool { return r.sideline.mayHaveAny() }

// Sidelines reports whether the log, applied or not, sidelines that node's voter.
func (r *Replica) Sidelines(node cluster.NodeID) bool {
	_, sidelined := r.sideline.voters(nil)
	return slices.ContainsFunc(sidelined, func(m membership.Member) bool { return m.ID.Node() == node })
}

func (s *sideline) mayHaveAny() bool {
	return slices.ContainsFunc(s.state.Group.Members, isSidelined) || s.changing(nil)
}

func (s *sideline) changing(coming []raftlog.Entry) bool {
	changes := raftlog.Entry.ChangesMembers
	return !s.raft.OnFastPath() && (slices.ContainsFunc(s.raft.Log().Unapplied(), changes) || slices.ContainsFunc(coming, changes))
}

// shutOut returns the sidelined voters that stand in for nobody.
func (s *sideline) shutOut(coming []raftlog.Entry) []membership.Member {
	players, sidelined := s.voters(coming)
	for _, m := range players {
		if i := slices.IndexFunc(sidelined, s.canPlay); i >= 0 && !s.canPlay(m) {
			sidelined = slices.Delete(sidelined, i, i+1)
		}
	}
	return sidelined
}

// canPlay is false for a voter that has lost its replica or its state, or that an operator has given up. Silence shows nothing.
func (s *sideline) canPlay(m membership.Member) bool {
	node := m.ID.Node()
	w, heard := s.words[node]
	q := inquiry{roster: s.roster, group: s.state.Group}
	return m.ID == s.state.Replica || !q.removed(node) && !q.waived(node) && (!heard || w.Replica == m.ID && !w.Lost)
}

func (s *sideline) shutsOut(id membership.ReplicaID, coming []raftlog.Entry) bool {
	if m, _ := s.state.Group.Member(id); !m.Sidelined && !s.changing(coming) {
		return false
	}
	return slices.ContainsFunc(s.shutOut(coming), func(m membership.Member) bool { return m.ID == id })
}

// forbids lets answers pass. A sidelined voter can win no election until it has been sent the log, and a replica that lags may not know that it has.
func (s *sideline) forbids(m *wire.RaftMessage) bool {
	switch m.Type {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgPreVote, pb.MsgVote, pb.MsgTimeoutNow:
		return s.shutsOut(membership.ReplicaID(m.To), m.Entries)
	}
	return false
}

// awaited returns the voters that are not live, if the live ones would be a majority but for rule 1.
func (s *sideline) awaited() (nodes []cluster.NodeID) {
	if !s.mayHaveAny() || !s.holdsLease() {
		return nil
	}
	out := s.shutOut(nil)
	if s.state.Group.HasMajority(func(m membership.Member) bool { return s.isLive(m) && s.canPlay(m) && !slices.Contains(out, m) }) {
		return nil
	}
	for _, m := range s.state.Group.Members {
		if m.Votes() && !s.env.Peers.Live(m.ID.Node()) && s.canPlay(m) && slices.ContainsFunc(out, s.isLive) {
			nodes = append(nodes, m.ID.Node())
		}
	}
	return nodes
}

func (s *sideline) isLongAway(m membership.Member) bool {
	return m.Votes() && s.env.Peers.Away(m.ID.Node()) >= s.env.SidelineAfter
}

// presence goes by all players. If only the owner's link were cut, the others would need the member once the owner is gone.
func (s *sideline) presence(m membership.Member) membership.Presence {
	if s.isLive(m) {
		return membership.Present
	}
	long := s.isLongAway(m)
	for _, player := range s.state.Group.Members {
		if !player.Votes() || player.Sidelined || player.ID == s.state.Replica || !s.isLive(player) {
			continue
		}
		w := s.words[player.ID.Node()]
		i := slices.IndexFunc(w.Group.Members[:len(w.Away)], func(theirs membership.Member) bool { return theirs.ID == m.ID })
		if i >= 0 && w.Away[i] == 0 {
			return membership.Present
		}
		long = long && i >= 0 && time.Duration(w.Away[i]) >= s.env.SidelineAfter
	}
	if long {
		return membership.LongAway
	}
	return membership.Away
}

func (s *sideline) told(from cluster.NodeID, w Word) {
	if s.words != nil {
		s.words[from] = recentWord{w, s.now()}
	}
}

func (s *sideline) tick() {
	leads := s.raft.Leads()
	overdue := leads && slices.ContainsFunc(s.state.Group.Members, s.isLongAway)
	if !overdue && !s.mayHaveAny() {
		s.words = nil
		return
	}
	players, sidelined := s.voters(nil)
	if !overdue && !slices.ContainsFunc(sidelined, func(m membership.Member) bool { return leads || s.isLive(m) }) {
		s.words = nil
		return
	}
	if s.words == nil {
		s.words = map[cluster.NodeID]recentWord{}
	}
	maps.DeleteFunc(s.words, func(_ cluster.NodeID, w recentWord) bool { return s.now()-w.at > timeout.Longest })
	if s.now() >= s.askAt {
		s.askAt = s.now() + timeout.Contact
		for _, m := range slices.Concat(players, sidelined) {
			if node := m.ID.Node(); node != s.state.Replica.Node() && s.env.Peers.InContact(node) {
				s.tell(node, wire.Message{Kind: wire.HowFar, ID: s.env.Nonce})
			}
		}
	}
	if leads && len(s.awaited()) > 0 {
		s.raft.StepDown() // It has a lease, and can commit nothing.
	}
}
