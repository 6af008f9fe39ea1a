package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func (r *rig) firstCursor() string {
	cursor := r.follow(api.NewCursor, time.Minute).response.GetHistory().GetCursor()
	require.NotEmpty(r.t, cursor, "a reader waits only with a cursor")
	return cursor
}

// Each way on leaves the owner with less in memory.
var waysOn = map[string]func(*rig){
	"at once":    func(*rig) {},
	"later":      func(r *rig) { r.wait(time.Minute) },
	"next owner": func(r *rig) { r.failOver(0) },
}

func TestAFirstCursorNoticesAHistoryThatCameAndWent(t *testing.T) {
	event := client.Append("events", "missed")
	for how, comeAndGo := range map[string]func(*rig){
		"deleted": func(r *rig) {
			r.settled(r.apply(start, event, client.Add("bags", 1)))
			r.settled(r.apply(start+1, client.Delete("events")))
		},
		"emptied": func(r *rig) {
			r.settled(r.apply(start, event))
			r.settled(r.apply(start+1, client.Delete("events")))
		},
		"in one write": func(r *rig) { r.settled(r.apply(start, event, client.Delete("events"))) },
		"expired": func(r *rig) {
			r.settled(r.apply(start, event, client.ExpireAfter(time.Second)))
			r.wait(2 * time.Second)
		},
	} {
		for way, goOn := range waysOn {
			t.Run(how+"/"+way, func(t *testing.T) {
				r := newRig(t)
				cursor := r.firstCursor()
				comeAndGo(r)
				require.Equal(t, api.Cause_REPLACED, r.follow(cursor, 0).answer().GetCause())
				fresh := r.firstCursor()
				r.settled(r.apply(start+2, client.Append("events", "next")))
				goOn(r)
				require.Equal(t, api.Cause_REPLACED, r.follow(cursor, 0).answer().GetCause())
				require.Len(t, r.follow(fresh, 0).response.GetHistory().GetEvents(), 1)
			})
		}
	}
}

func TestAFirstCursorOutlastsOtherHistories(t *testing.T) {
	for way, goOn := range waysOn {
		t.Run(way, func(t *testing.T) {
			r := newRig(t)
			cursor := r.firstCursor()
			require.Nil(t, r.settled(r.read()).response.GetRecord(), "a reader makes no record")
			for n := range uint64(100) {
				r.settled(r.apply(start+2*n, client.Delete("others"), client.Append("others", "x")))
				ops := []client.Op{client.Append("events", "x"), client.Delete("events")}
				r.settled(r.send(&api.WriteRequest{Client: "scanner", Seq: start + 2*n + 1, Key: "depot", Ops: ops}))
			}
			goOn(r)
			r.settled(r.apply(start+200, client.Append("events", "first")))
			require.Len(t, r.follow(cursor, 0).response.GetHistory().GetEvents(), 1)
		})
	}
}

func TestAFirstCursorLastsAsLongAsOutcomes(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start, 0))
	r.pass(keep) // The shard is idle, and its time falls behind.
	cursor := r.firstCursor()
	busyFor := func(d time.Duration) {
		r.wait(d)
		r.settled(r.write(r.now.Cluster, 0))
		r.failOver(0)
	}
	busyFor(keep)
	renewed := r.follow(cursor, 0).response.GetHistory().GetCursor()
	require.NotEmpty(t, renewed)
	busyFor(keep)
	require.Equal(t, api.Cause_REPLACED, r.follow(cursor, 0).answer().GetCause())
	require.NotNil(t, r.follow(renewed, 0).response.GetHistory())
}

func TestAFirstCursorNoticesARestore(t *testing.T) {
	r := newRig(t)
	cursor := r.firstCursor()
	r.applied.Lineage++
	r.failOver(0)
	require.Equal(t, api.Cause_REWOUND, r.follow(cursor, 0).answer().GetCause())
}

func TestAFirstCursorOfTheFirstReleaseGetsAMoment(t *testing.T) {
	require.Regexp(t, "^8[0-9a-f]{15}-0-1$", newRig(t).follow("0-0-1", 0).response.GetHistory().GetCursor())
}
