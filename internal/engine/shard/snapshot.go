package shard

import (
	"slices"

	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// A member that the log cannot bring up to date gets the shard's applied state
// as a stream. Applied state is committed, so the receiver may take it from
// anyone. It restarts its replica from it, as it would after a crash, and Raft
// on the sender hears of this as an ordinary acknowledgement.

// SnapshotWish asks the node to stream a shard to a member when it has room to.
type SnapshotWish struct {
	repair *repair
	To     membership.ReplicaID
	// mends is set if the member is lost, and the shard has no owner. Raft hears nothing of such a snapshot.
	mends bool
}

func (r *repair) wishForSnapshots(ticksLed int) {
	r.raft.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		// A learner that a new leader has not heard from by now does not exist yet.
		absent := progress.IsLearner && progress.Match == 0 && ticksLed >= int(timeout.Probation/timeout.Tick)
		if absent || !r.raft.Log().MayHave(progress.Next, r.env.LogStart) {
			m, _ := r.state.Group.Member(id)
			r.wishForSnapshot(m)
		}
	})
}

func (r *repair) wishForSnapshot(m membership.Member) {
	if m.ID != r.state.Replica && r.isLive(m) && !slices.Contains(r.sending, m.ID) && !slices.Contains(r.mending, m.ID) {
		r.sending = append(r.sending, m.ID)
		r.env.Wishes = append(r.env.Wishes, SnapshotWish{repair: r, To: m.ID})
	}
}

// Spare returns how many more replicas the shard could lose before the member is back. It is negative if the shard waits for it.
func (w SnapshotWish) Spare() int { return w.repair.spare(w.To) }

// Awaited returns where in the shared log the first entry lies that the member lacks, given a snapshot up to index.
// It returns false if the member lacks no applied entry, or none that this replica could send it.
func (w SnapshotWish) Awaited(index uint64) (position uint64, lags bool) {
	r := w.repair
	if _, member := r.state.Group.Member(w.To); !member || !r.raft.Leads() {
		return 0, false
	}
	r.raft.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		if id == w.To {
			index = max(index, progress.Match)
		}
	})
	return r.raft.Log().Position(index + 1)
}

// Summary returns the summary that goes with a snapshot taken now, or false if
// none is needed any longer. Either way the caller must call Done.
func (w SnapshotWish) Summary() (Summary, bool) {
	r := w.repair
	m, member := r.state.Group.Member(w.To)
	summary := *r.state
	summary.Replica = w.To
	if w.mends {
		return summary, member && slices.Contains(r.mending, w.To)
	}
	needed := r.raft.Leads() && slices.Contains(r.sending, w.To) && member && r.mayCatchUp(m)
	if needed {
		r.begun = append(r.begun, w.To)
	}
	return summary, needed
}

// Done reports how far the member's disk is now known to reach, or 0 after a
// failure. The replica must be flushed afterwards.
func (w SnapshotWish) Done(index uint64) {
	r := w.repair
	isReceiver := func(id membership.ReplicaID) bool { return id == w.To }
	if w.mends {
		r.mending = slices.DeleteFunc(r.mending, isReceiver)
		return
	}
	if !r.raft.Leads() {
		return
	}
	r.sending, r.begun = slices.DeleteFunc(r.sending, isReceiver), slices.DeleteFunc(r.begun, isReceiver)
	if index != 0 {
		r.raft.SnapshotInstalled(w.To, index)
		r.move.hurry()
	}
}
