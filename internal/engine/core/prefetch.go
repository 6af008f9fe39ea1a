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

// prefetchBatch is how many messages, calls or slots are prefetched together. More would push each other out of the cache.
const prefetchBatch = 32

// prefetchSection keeps ahead of a reader, which skips from one message's start to the next
// and would wait at each. It takes and returns what has not been asked for.
func prefetchSection(ahead []byte, unread int) []byte {
	const distance, step = 2 << 10, 512
	for len(ahead) > 0 && unread-len(ahead) < distance {
		prefetch.Slice(ahead)
		ahead = ahead[min(len(ahead), step):]
	}
	return ahead
}

// prefetchMessages takes messages whose slots have been asked for.
func prefetchMessages(messages []received) {
	for i := range messages {
		switch m := &messages[i]; {
		case m.is(pb.MsgApp):
			m.slot.replica.PrefetchAppend()
			m.slot.lane.shards.LongLog.Prefetch(m.slot.shard)
		case m.is(pb.MsgAppResp):
			m.slot.replica.PrefetchAnswer()
			m.slot.lane.shards.LongLog.Prefetch(m.slot.shard)
		default:
			m.slot.prefetchWhole()
			m.slot.replica.PrefetchGroup()
		}
	}
	for i := range messages {
		switch m := &messages[i]; {
		case m.slot.replica == nil || m.is(pb.MsgAppResp):
		case m.is(pb.MsgApp):
			m.slot.replica.Log().PrefetchEnd()
		default:
			m.slot.replica.PrefetchOwner()
		}
	}
	for pass := range owner.AppliedPasses {
		for i := range messages {
			switch m := &messages[i]; {
			case m.slot.replica == nil:
			case m.is(pb.MsgHeartbeatResp):
				m.slot.replica.PrefetchConfirmed(pass)
			case m.is(pb.MsgApp) && pass == 0:
				m.slot.replica.PrefetchCommitted(m.Raft.Commit)
			}
		}
	}
}

func (m *received) is(kind pb.MessageType) bool { return m.Kind == wire.Raft && m.Raft.Type == kind }

func (s *slot) prefetchWhole() {
	prefetch.Object(s)
	s.router.Prefetch()
	s.replica.PrefetchLeader()
}

func prefetchRestates(slots []*slot) {
	for pass := range shard.RestatePasses {
		for _, s := range slots {
			s.replica.PrefetchRestate(pass)
		}
	}
}

// prefetchTicks is for every beatsPerTick-th slot. A tick visits all the parts of a replica.
func prefetchTicks(slots []*slot) {
	for i := 0; i < len(slots); i += beatsPerTick {
		prefetch.Object(slots[i])
	}
	for i := 0; i < len(slots); i += beatsPerTick {
		prefetch.Object(slots[i].replica)
	}
	for i := 0; i < len(slots); i += beatsPerTick {
		if replica := slots[i].replica; replica != nil {
			replica.PrefetchOwner()
		}
	}
}

func prefetchKeys(calls []*call.Call) {
	for _, c := range calls {
		c.PrefetchShard()
	}
}

func (l *lane) prefetchCalls(calls []arrival) {
	l.shards.Owners.Prefetch(len(calls))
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
