package consensus

import (
	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/engine/membership"
)

// TellCommit is Heartbeat, with the news of the commits that the member is known to hold.
func (r *Raft) TellCommit(to membership.ReplicaID) {
	r.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		if id == to {
			r.sendHeartbeat(to, min(progress.Match, r.log.Hard.Commit))
		}
	})
}
