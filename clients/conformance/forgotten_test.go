package conformance

import (
	"encoding/json"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// outboxLostClaim opens a file whose claims a recovery may have lost, once a search could find nothing. It may be a backup, and must say so.
// From format 9 on, the stream table shows that nothing was sent, and so the writes must apply.
func outboxLostClaim(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	queueOffline(r, settings, 2)
	r.recoverFromFirstNode()
	r.network.setOnline(true)
	d := r.start(nil)
	later := d.write(parcel, collect("later")...)
	requireApplied(t, later, collected(1)...)
	require.Eventually(t, func() bool { return d.do("outcome", object{"id": later.ID}).Outcome == "EXPIRED" }, patience, 200*time.Millisecond)

	// The writes keep their age, though the file is new.
	r.network.setOnline(false)
	r.start(settings).kill()
	r.network.setOnline(true)
	d = r.start(copyOf(t, settings["outbox"].(string)))
	var status struct{ Format int }
	require.NoError(t, json.Unmarshal(r.operate(r.cluster.Nodes()[0], "status", "--json"), &status))
	if status.Format >= 9 {
		requireApplied(t, d.wait(2), collected(3)...)
		r.requireStored(parcel, "later", "1", "2")
		return
	}
	require.Equal(t, "EXPIRED", d.wait(1).Outcome)
	require.Equal(t, "EXPIRED", d.wait(2).Outcome)
	requireApplied(t, d.wait(d.put(parcel, "new")), collected(2)...)
	r.requireStored(parcel, "later", "new")
}

// TestAFileRemembersTheTime queues a write in an opening that hears from no node. The search for that write must not
// trust what an earlier opening has heard, which may have been fast. But if the answer leaves room for a folded stream,
// a second search must start above that time, or only the device's clock would show that the write is old.
func TestAFileRemembersTheTime(t *testing.T) {
	for language := range strings.SplitSeq(*languages, ",") {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			_, driver := install(t, language)
			r := newRig(t, driver, time.Hour, 1)
			settings, _ := withOutbox(t)
			// The first opening is told times of ten minutes ago.
			ago := uint64((10 * time.Minute).Microseconds())
			r.network.ahead.Store(-ago)
			d := r.start(settings)
			heard, err := strconv.ParseUint(d.wait(d.put(parcel, "0")).ID.Seq, 10, 64)
			require.NoError(t, err)
			d.kill()
			r.network.ahead.Store(0)
			between := heard + ago/2
			queueOffline(r, settings, 1)

			var first, search atomic.Pointer[api.WriteRequest]
			r.network.decideFates(func(i item) fate {
				if i.kind != "look" {
					return fate{}
				}
				if first.CompareAndSwap(nil, i.CloneVT()) || i.Seq == first.Load().Seq {
					return fate{refusal: &api.Answer{Outcome: api.Outcome_EXPIRED, KeptFrom: between, ClaimsLost: between}}
				}
				search.CompareAndSwap(nil, i.CloneVT())
				return fate{}
			})
			r.network.setOnline(true)
			requireApplied(t, r.start(settings).wait(2), collected(2)...)
			require.EqualValues(t, api.MinSeq, first.Load().GetSeq())
			require.Greater(t, search.Load().GetSeq(), heard)
			require.True(t, api.IsStream([]byte(search.Load().Client)), search.Load().Client)
		})
	}
}

// TestAFileRemembersItsFloorsLineage opens a file after a recovery. Its floor must be looked up under the floor's own lineage,
// and the search must begin again where that answer says.
func TestAFileRemembersItsFloorsLineage(t *testing.T) {
	for language := range strings.SplitSeq(*languages, ",") {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			_, driver := install(t, language)
			r := newRig(t, driver, window, 3)
			settings, _ := withOutbox(t)
			d := r.start(settings)
			floor := d.wait(d.put(parcel, "1")).ID
			seq, err := strconv.ParseUint(floor.Seq, 10, 64)
			require.NoError(t, err)
			r.network.setOnline(false)
			d.put(parcel, "2")
			d.kill()
			r.recoverFromFirstNode()

			lower := seq - 1000
			r.network.decideFates(func(i item) fate {
				switch {
				case i.kind == "look" && i.Seq == seq && i.Lineage == floor.Lineage:
					return fate{refusal: &api.Answer{Outcome: api.Outcome_NOT_APPLIED, Cause: api.Cause_NEVER_ARRIVED, KeptFrom: lower}}
				case i.kind == "look" && i.Seq == lower:
					return fate{refusal: &api.Answer{Outcome: api.Outcome_EXPIRED, Position: lower + 1}}
				}
				return fate{}
			})
			r.network.setOnline(true)
			result := r.start(settings).wait(2)
			require.Equal(t, "EXPIRED", result.Outcome)
			require.Contains(t, result.Reason, "another copy")
		})
	}
}

// TestOlderFilesThatHaveLainForLong has two writes that an older library queued, longer ago than outcomes are kept. They must be sent.
func TestOlderFilesThatHaveLainForLong(t *testing.T) {
	for language := range strings.SplitSeq(*languages, ",") {
		if language == "go" {
			continue // Its outbox has such a test of its own.
		}
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			_, driver := install(t, language)
			r := newRig(t, driver, time.Hour, 1)
			settings, path := withOutbox(t)
			shell(t, ".", "cp testdata/1.0.0/"+language+".db "+path)
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-24*time.Hour)))
			d := r.start(settings)
			requireApplied(t, d.wait(3), collected(1)...)
			requireApplied(t, d.wait(4), collected(2)...)
			r.requireStored(parcel, "3", "4")
		})
	}
}
