package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

const queuePace = 200 * time.Millisecond

// runQueue proposes an entry at a steady pace for a while. Each commits 3 s later.
func (r *rig) runQueue(span time.Duration, ops ...*api.Op) {
	for range span / queuePace {
		r.send(r.change("other", ops...))
		r.propose()
		for r.wait(queuePace); len(r.log) >= int(3*time.Second/queuePace); {
			r.commitNext()
		}
	}
}

func TestALifeCountsFromACommitThatWaitedInAQueue(t *testing.T) {
	r, add := newRig(t), client.Add("bags", 1)
	r.runQueue(5*time.Second, add)
	write := r.send(r.change("hub", add, client.ExpireAfter(10*time.Second)))
	for write.response == nil {
		r.runQueue(queuePace, add)
	}
	r.settle()
	r.wait(8900 * time.Millisecond)
	require.EqualValues(t, 1, r.bags())
	r.wait(time.Second)
	require.Zero(t, r.bags())
}

func TestRecordsExpireWhileDeadlinesAlwaysWaitInAQueue(t *testing.T) {
	r, add := newRig(t), client.Add("bags", 1)
	r.do(add, client.ExpireAfter(10*time.Second))
	r.runQueue(35*time.Second, add, client.ExpireAfter(time.Hour))
	require.Zero(t, r.bags())
}
