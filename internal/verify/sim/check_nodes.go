package sim

import (
	"errors"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// sighting is how a replica stood after a round.
type sighting struct {
	replica       membership.ReplicaID
	term, applied uint64
	leads, owns   bool
}

// inspect looks at a node after each of its rounds.
func (w *world) inspect(p *process) {
	w.checkTime(p)
	// After a fork, a copy's disk may remember more of a sound one.
	if disk := p.machine.disk; p.core.WentBack() && !disk.harmed && !disk.garbled && w.ledgers[0].beforeFork == 0 {
		w.violate(HealthyDisks, "%v takes its sound disk for one that has gone back", p.machine)
	}
	for _, l := range w.ledgers {
		replica := p.core.Replica(l.shard)
		if replica == nil || l.disowns(replica.Summary().Replica) || p.machine.disk.foreign[l.shard] {
			continue
		}
		w.checkPending(p.machine, replica)
		summary := replica.Summary()
		_, term := replica.Leader()
		was := p.seen[l.shard]
		is := sighting{replica: summary.Replica, term: term, applied: summary.Applied.Index, leads: replica.Leads(), owns: replica.Owns()}
		if is == was {
			continue
		}
		p.seen[l.shard] = is
		if w.log != nil && (is.term != was.term || is.leads != was.leads || is.owns != was.owns) {
			w.logf("%v shard %d: %+v", p.machine, l.shard, is)
		}
		if is.owns && !was.owns {
			l.ownerChanged, l.spell = w.now, steadySpell{}
		}
		if is.leads || is.owns {
			w.checkLeader(p.machine, l, is)
		}
		w.checkApplied(p.machine, l, summary)
	}
}

func (w *world) checkLeader(m *machine, l *ledger, is sighting) {
	switch was, now := l.leaders[is.term], (leader{replica: is.replica, process: m.process}); was {
	case now:
	case leader{}:
		l.leaders[is.term] = now
		if len(l.leaders) > 1 {
			w.reach(OwnerChanged)
		}
		w.ambush(m)
	default:
		w.violate(OneOwner, "%v leads term %d of shard %d, which %v has led before", is.replica, is.term, l.shard, was.replica)
	}
}

// checkApplied covers the entries that never reach the store: those of new terms and of changes of members.
func (w *world) checkApplied(m *machine, l *ledger, replica *shard.Summary) {
	id := replica.Applied
	if e := l.entries[id.Index]; e != nil && (e.term != id.Term || e.times != replica.Times) {
		w.violate(SameEntries, "%v has another entry %d of shard %d than was applied before", m, id.Index, l.shard)
	}
	w.noteGroup(m, replica)
}

func (w *world) noteGroup(m *machine, replica *shard.Summary) {
	l := w.ledgers[replica.Shard]
	w.checkDisks(m, l, &replica.Group)
	if replica.Applied.Index < l.groups[len(l.groups)-1].from || sameMembers(&replica.Group, l.group()) {
		return
	}
	if replica.Applied.Index < l.last.index || replica.Applied.Index == l.groups[len(l.groups)-1].from {
		w.violate(SameEntries, "%v has other members for shard %d: %s", m, l.shard, describe(&replica.Group))
	}
	l.regroup(replica.Applied.Index, replica.Group)
	w.logf("shard %d has the members %s by entry %d", l.shard, describe(l.group()), replica.Applied.Index)
	if l.group().Joint() {
		w.reach(JointGroup)
	}
	w.ambush(m)
}

// checkDisks demands that all replicas bind a member to the same disk. The one
// exception is a founder that has left, whose disk a late founder takes for lost.
func (w *world) checkDisks(m *machine, l *ledger, group *membership.Group) {
	for _, member := range group.Members {
		if disk := l.disks[member.ID]; disk == 0 || disk == member.Disk {
			continue
		}
		_, founder := l.groups[0].group.Member(member.ID)
		if !founder || w.disks[member.Disk] != nil || w.machine(member.ID.Node()).member {
			w.violate(SameEntries, "%v has another disk for %v of shard %d", m, member.ID, l.shard)
		}
	}
}

// inspectPacket checks that only the node that a client chose forwards its call.
func (w *world) inspectPacket(from, to *machine, data []byte) {
	packet, err := wire.Unpack(data)
	must(err)
	var m wire.Message
	for _, section := range &packet.Sections {
		for r := codec.NewReader(section); r.More(); {
			if err := wire.ReadMessage(&r, &m); err != nil {
				w.violate(NoPanic, "%v sends a message that %v cannot read: %v", from, to, m.Raft)
			}
			if w.log != nil {
				w.logMessage(from, to, &m)
			}
			if m.Kind != wire.Forward && m.Kind != wire.Relay {
				continue
			}
			request := forwarded(&m)
			if request.Key() == "" {
				continue // It is a delivery or an operator's, and not a client's.
			}
			a := w.attempts[request.Tag]
			if w.noteReached(a, to); a.process != from.process {
				w.violate(OneForward, "%v forwards the %v, which %v got from its client", from, a, a.process.machine)
			}
		}
	}
}

func forwarded(m *wire.Message) *api.Request {
	request := new(api.Request)
	must(request.UnmarshalVT(m.Body))
	return request
}

func (w *world) logMessage(from, to *machine, m *wire.Message) {
	switch r := m.Raft; m.Kind {
	case wire.Raft:
		w.logf("  %v>%v shard %d %v to %v term %d index %d commit %d entries %d reject %v", from, to, m.Shard,
			r.Type, membership.ReplicaID(r.To), r.Term, r.Index, r.Commit, len(r.Entries), r.Reject)
	case wire.Forward:
		w.logf("  %v>%v forwards #%d", from, to, forwarded(m).Tag)
	case wire.IsMember:
		w.logf("  %v>%v shard %d asks if %v is a member", from, to, m.Shard, membership.ReplicaID(m.ID))
	case wire.Removed:
		w.logf("  %v>%v shard %d says that %v is removed", from, to, m.Shard, membership.ReplicaID(m.ID))
	}
}

// checkFailure allows a node to stop only for what the simulator has done to its disk.
func (w *world) checkFailure(m *machine, err error, stale bool) {
	switch {
	case errors.Is(err, state.ErrBadBlock) && m.disk.harmed:
	case stale && !m.disk.harmed:
		w.violate(HealthyDisks, "%v gives up its disk: %v", m, err)
	case !stale && !errors.Is(err, errDisk):
		w.violate(NoPanic, "%v stops: %v", m, err)
	}
}
