package core

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/engine/owner"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/model/call"
)

// A shard is visited too seldom to stay in the processor's caches, so a lane would spend
// a third of its time waiting for one pointer after another. Before each stage it therefore
// goes over all that stage's shards a few times, and each pass asks for what the last pass's
// memory points at. The waits then overlap. None of this changes what the lane does.

// readAhead is how many messages, calls or slots are prefetched together. More would push each other out of the cache.
const readAhead = 32

func (l *lane) prefetchMessages(messages []received) {
	slots := l.core.slots
	for i := range messages {
		prefetch.From(slots[messages[i].Shard], 1)
	}
	for i := range messages {
		m := &messages[i]
		if s := slots[m.Shard]; !m.is(pb.MsgApp) && !m.is(pb.MsgAppResp) {
			s.prefetchWhole()
		} else {
			s.replica.PrefetchRaft(m.is(pb.MsgAppResp))
		}
	}
	for i := range messages {
		m := &messages[i]
		switch replica := slots[m.Shard].replica; {
		case replica == nil || m.is(pb.MsgAppResp):
		case m.is(pb.MsgApp):
			replica.Log().PrefetchEnd()
		default:
			replica.PrefetchOwner()
		}
	}
	for i := range messages {
		m := &messages[i]
		if replica := slots[m.Shard].replica; replica != nil && m.is(pb.MsgApp) {
			replica.PrefetchCommitted(m.Raft.Commit)
		}
	}
}

func (m *received) is(kind pb.MessageType) bool { return m.Kind == wire.Raft && m.Raft.Type == kind }

func (s *slot) prefetchWhole() {
	prefetch.Object(s)
	prefetch.Object(s.router)
	s.replica.PrefetchWhole()
}

func prefetchKeys(calls []*call.Call) {
	for _, c := range calls {
		c.PrefetchShard()
	}
}

func prefetchCalls(calls []arrival) {
	for _, a := range calls {
		prefetch.Object(a.slot)
		prefetch.Object(a.call)
	}
	for _, a := range calls {
		a.slot.prefetchWhole()
	}
	for pass := range owner.SubmitPasses {
		for _, a := range calls {
			if a.slot.replica != nil {
				a.slot.replica.PrefetchSubmit(pass, a.call)
			}
		}
	}
}

func prefetchFlushes(slots []*slot) {
	for _, s := range slots {
		s.prefetchWhole()
	}
	for pass := range shard.FlushPasses {
		for _, s := range slots {
			if s.replica != nil {
				s.replica.PrefetchFlush(pass)
			}
		}
	}
}
