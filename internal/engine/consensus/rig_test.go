package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// rig is one shard's replicas, with a network and disks that move only when told to.
// Whatever a replica does on the fast path is checked against a model (model_test.go).
type rig struct {
	t      testing.TB
	limits limit.Table
	// members has the voters, and then a spare that may join as a learner.
	members []*member
	now     time.Duration
	// flying has the messages on their way, and sent all that there ever were.
	flying, sent []wire.RaftMessage
	// chosen has the entries that any replica has applied.
	chosen    []raftlog.Entry
	proposals int
}

// member is a replica, and its Host.
type member struct {
	*rig
	id    membership.ReplicaID
	raft  Raft
	env   Env
	group membership.Group
	model *model

	// These are what the others' hosts say of it.
	away, full, slow bool
	portion          int
	portionsAsked    int

	disk disk
	// unsynced has the log as each flush left it, and durable as the last synced one did.
	unsynced   []image
	durable    image
	applied    int
	commit     uint64
	wantsFetch bool
	// syncing is set while the responses of an earlier library may be delivered.
	syncing bool
	// owed has the acknowledgements that the models have made.
	owed []owed
}

// base is the entry that every log follows.
var base = raftlog.EntryID{Index: 1, Term: 1}

type owed struct {
	end     uint64
	message wire.RaftMessage
}

type image struct {
	end     uint64
	entries []raftlog.Entry
}

func (i image) holds(e raftlog.Entry) bool {
	at := int(e.Index - base.Index - 1)
	return at < len(i.entries) && i.entries[at].EntryID == e.EntryID
}

type disk []byte

func (d *disk) End() uint64 { return uint64(len(*d)) }

func (d *disk) Append(record []byte) uint64 {
	*d = append(*d, record...)
	return d.End() - uint64(len(record))
}

func (d *disk) ReadAt(p []byte, position uint64) error {
	copy(p, (*d)[position:])
	return nil
}

func newRig(t testing.TB, voters int) *rig {
	r := &rig{t: t}
	group := membership.Group{LastSerial: uint64(voters + 1)}
	for n := 1; n <= voters+1; n++ {
		m := &member{rig: r, id: membership.ReplicaID(n<<16 | n)}
		r.members = append(r.members, m)
		if n <= voters {
			group.Members = append(group.Members, membership.Member{ID: m.id, Role: membership.Voter})
		}
	}
	for _, m := range r.members {
		m.group, m.env.Limits = group, &r.limits
		m.raft.Start(&m.env, m, raftlog.New(0, uint64(m.id), base), &m.group)
	}
	return r
}

func (r *rig) maxAhead() uint64 { return uint64(r.limits.Of(limit.AheadEntries)) }

func (r *rig) voters() []*member { return r.members[:len(r.members)-1] }

func (r *rig) member(id membership.ReplicaID) *member { return r.members[id.Node()-1] }

func (m *member) must(ok bool, format string, args ...any) {
	if !ok {
		m.t.Helper()
		m.t.Fatalf("replica %v: %s", m.id, fmt.Sprintf(format, args...))
	}
}

func (m *member) Live(id membership.ReplicaID) bool { return !m.member(id).away }

func (m *member) Portion(id membership.ReplicaID) int {
	m.portionsAsked++
	return cmp.Or(m.member(id).portion, 1<<30)
}

func (m *member) HasRoom(id membership.ReplicaID) bool { return !m.member(id).full }
func (m *member) RoleChanged(raft.StateType)           {}
func (m *member) MayVote(*pb.Message) bool             { return true }
func (m *member) NeedsOldEntries()                     { m.wantsFetch = true }

// Any member that can't be sent entries may be waiting for a snapshot.
func (m *member) AwaitsSnapshot(id membership.ReplicaID) bool { return !m.Live(id) || !m.HasRoom(id) }

// excuseTime is how long a slow member is waited for.
const excuseTime = 10 * tick

func (m *member) Excuses(id membership.ReplicaID, since time.Duration) bool {
	return m.member(id).slow && m.now < since+excuseTime
}

func (m *member) Send(message *wire.RaftMessage) {
	if message.To == message.From {
		return
	}
	kept := *message
	kept.Entries = cloned(message.Entries)
	m.flying, m.sent = append(m.flying, kept), append(m.sent, kept)
	m.must(len(m.flying) < 10_000, "it floods the network")
	if m.checked() && !m.syncing {
		m.model.sent(&kept)
	}
}

func (m *member) Apply(entries []raftlog.Entry) {
	m.must(len(entries) > 0, "it applies nothing")
	for _, e := range entries {
		m.must(e.Index == base.Index+uint64(m.applied)+1, "it applies %v out of order", e.EntryID)
		m.must(m.durable.holds(e) || m.raft.Leads() && m.checked() && m.model.heldByFollowers(e.Index),
			"it applies %v before its disk holds it, or its followers are a majority that does", e.EntryID)
		if m.applied == len(m.chosen) {
			holds := func(voter membership.Member) bool { return m.member(voter.ID).durable.holds(e) }
			m.must(m.group.HasMajority(holds), "it applies %v, which no majority has synced", e.EntryID)
			m.chosen = append(m.chosen, e.Clone())
		}
		m.must(sameEntry(e, m.chosen[m.applied]), "it applies %v, and another replica something else", e.EntryID)
		m.applied++
		if e.ChangesMembers() {
			group, err := m.raft.ApplyChange(&e)
			m.must(err == nil, "%v", err)
			m.group = group
		}
	}
}

func cloned(entries []raftlog.Entry) (clones []raftlog.Entry) {
	for _, e := range entries {
		clones = append(clones, e.Clone())
	}
	return clones
}

func sameEntry(a, b raftlog.Entry) bool {
	return a.EntryID == b.EntryID && a.Type == b.Type && string(a.Data) == string(b.Data)
}

func (m *member) entries() []raftlog.Entry {
	return slices.Concat(m.chosen[:m.applied], cloned(m.raft.log.Unapplied()))
}

// advance ends a round in which the replica had work.
func (m *member) advance() {
	for m.raft.Advance() {
	}
	m.flush()
	if m.checked() {
		m.model.advanced()
	}
}

// flush ends any round.
func (m *member) flush() {
	m.must(m.raft.log.Hard.Commit >= m.commit, "its commit index goes back")
	m.commit = m.raft.log.Hard.Commit
	m.env.Flush(&m.disk)
	m.unsynced = append(m.unsynced, image{end: m.disk.End(), entries: m.entries()})
	if m.checked() {
		m.model.compare()
	}
}

// checked reports whether the replica is on the fast path, and so has a model.
func (m *member) checked() bool {
	if !m.raft.OnFastPath() {
		m.model = nil
	}
	return m.model != nil
}

// sync makes the disk catch up with so many flushes.
func (m *member) sync(flushes int) {
	if flushes == 0 {
		return
	}
	m.durable, m.unsynced = m.unsynced[flushes-1], m.unsynced[flushes:]
	work := m.env.Due(m.durable.end) > 0
	advance := false
	m.syncing = true
	if work {
		m.env.Synced(m.durable.end, func(_ uint32, ack *wire.RaftMessage) { m.acknowledge(ack) }, func(uint32) { advance = true })
	} else {
		m.env.Synced(m.durable.end, nil, nil)
	}
	m.syncing = false
	m.must(len(m.owed) == 0 || m.owed[0].end > m.durable.end, "it owes an acknowledgement of what is synced")
	if advance {
		m.advance()
	} else if m.checked() {
		m.model.advanced()
	}
}

// acknowledge takes what a follower on the fast path sends once its disk has synced.
func (m *member) acknowledge(ack *wire.RaftMessage) {
	m.must(len(m.owed) > 0 && sameMessage(ack, &m.owed[0].message), "it sends %+v, and the library would not", *ack)
	m.must(m.owed[0].end <= m.durable.end, "it acknowledges entry %d before the sync", ack.Index)
	m.owed = m.owed[1:]
	m.flying, m.sent = append(m.flying, *ack), append(m.sent, *ack)
}

func (r *rig) deliver(message wire.RaftMessage) {
	m := r.member(membership.ReplicaID(message.To))
	if m.checked() {
		m.model.step(&message)
	}
	// The packet's memory is used again after the round.
	inPacket := message
	inPacket.Entries = cloned(message.Entries)
	advance := m.raft.Step(&inPacket)
	for _, e := range inPacket.Entries {
		clear(e.Data)
	}
	m.flush()
	if m.checked() {
		m.model.taken(&message, advance)
	}
	if advance {
		m.advance()
	}
}

func (m *member) propose(size int) error {
	m.proposals++
	data := fmt.Appendf(nil, "%*d", size, m.proposals)
	if m.checked() {
		m.model.propose(slices.Clone(data))
	}
	err := m.raft.Propose(data)
	clear(data)
	m.advance()
	return err
}

const tick = time.Second

func (m *member) tick() {
	m.now += tick
	if m.raft.Leads() {
		m.raft.Tick(m.now)
		if m.checked() {
			m.model.ticked()
		}
		m.offerSnapshots()
	}
	m.advance()
	m.tryFastPath()
}

func (m *member) tryFastPath() {
	library := m.raft.library
	m.raft.TryFastPath(m.now)
	if library != nil && m.raft.OnFastPath() {
		m.model = newModel(m, library)
	}
	m.advance()
}

// fallBack checks that a new library is where the old one would have been.
func (m *member) fallBack() {
	model := m.model
	checked := m.checked()
	m.raft.FallBack()
	if checked {
		model.compareStatus(m.raft.library.BasicStatus())
	}
	m.advance()
}

// campaign frees the others to vote, as a lapsed lease would.
func (m *member) campaign(voters ...*member) {
	for _, voter := range append(voters, m) {
		if !voter.raft.Leads() {
			voter.raft.ForgetLeader()
			voter.advance()
		}
	}
	m.raft.Campaign()
	m.advance()
}

// fetch reads all old entries back, for whoever lacks any.
func (m *member) fetch() {
	if !m.wantsFetch || !m.raft.Leads() || m.raft.Readable() == base.Index {
		return
	}
	m.wantsFetch = false
	var everything limit.Table
	everything.Set(limit.MessageBytes, 1<<30)
	fetch := m.raft.log.Fetch(base.Index+1, m.raft.Readable(), &everything)
	durable := m.disk[:m.durable.end]
	fetch.Read(&durable)
	err := fetch.Finish(0, func() {
		for _, other := range m.group.Members {
			if other.ID != m.id {
				m.raft.SendMore(other.ID)
			}
		}
	})
	m.must(err == nil, "%v", err)
	m.advance()
}

// offerSnapshots is for a follower that seems to lack even the base. It says that it has that much.
func (m *member) offerSnapshots() {
	var lacking []membership.ReplicaID
	m.raft.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		if progress.Next <= base.Index {
			lacking = append(lacking, id)
		}
	})
	for _, id := range lacking {
		m.raft.SnapshotInstalled(id, base.Index)
	}
}

// toggleLearner adds the spare, or removes it.
func (m *member) toggleLearner() {
	if !m.raft.Leads() || !m.raft.MayChangeMembers() {
		m.advance()
		return
	}
	next, spare := m.group, m.members[len(m.members)-1].id
	next.Members = slices.Clone(m.group.Members[:len(m.voters())])
	if _, listed := m.group.Member(spare); !listed {
		next.Members = append(next.Members, membership.Member{ID: spare, Role: membership.Learner})
	}
	_ = m.raft.ProposeMembers(&next) // It fails during a transfer.
	m.advance()
}

// settle runs the disks of some members, and the network between them, until nothing moves. Other messages are lost.
func (r *rig) settle(among ...*member) {
	reaches := func(id uint64) bool { return slices.Contains(among, r.member(membership.ReplicaID(id))) }
	for round, busy := 0, true; busy; round++ {
		r.members[0].must(round < 1000, "the replicas never fall quiet")
		flying := r.flying
		r.flying = nil
		for _, message := range flying {
			if reaches(message.From) && reaches(message.To) {
				r.deliver(message)
			}
		}
		busy = false
		for _, m := range among {
			m.fetch()
			m.sync(len(m.unsynced))
			busy = busy || m.durable.end < m.disk.End() || len(m.env.unsynced) > 0
		}
		busy = busy || len(r.flying) > 0
	}
	for _, m := range among {
		m.must(len(m.env.waiting) == 0, "it waits for a disk that has nothing to do")
	}
}

// pass lets some ticks go by, among some members.
func (r *rig) pass(ticks int, among ...*member) {
	for range ticks {
		for _, m := range among {
			m.tick()
		}
		r.settle(among...)
	}
}
