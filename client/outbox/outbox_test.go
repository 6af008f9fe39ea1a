package outbox_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// collect queues a write of $40. Its results tell how many went before it.
func collect(t *testing.T, box *outbox.Outbox, key string) uint64 {
	number, err := box.Put(outbox.Write{Key: key, Ops: []client.Op{client.Add("cod_cents", 4000)}, Note: []byte("stop 12")})
	require.NoError(t, err)
	return number
}

func await(t *testing.T, box *outbox.Outbox, number uint64) outbox.Result {
	result, err := box.Wait(patient(t), number)
	require.NoError(t, err)
	return result
}

func requireTotal(t *testing.T, box *outbox.Outbox, number uint64, total int64) outbox.Result {
	t.Helper()
	result := await(t, box, number)
	require.NoError(t, result.Err)
	require.Equal(t, total, result.Results[0].GetTotal())
	return result
}

// strand leaves two writes to key in a closed outbox. The first has an id, which
// it returns, and has either applied unheard or never arrived. No copy of the second has arrived.
func strand(t *testing.T, config outbox.Config, key string, arrives bool) client.ID {
	var id atomic.Pointer[client.ID]
	var lost atomic.Bool
	var tags sync.Map
	config.Client.Tap = tap{
		request: func(r *api.Request) bool {
			w := r.GetWrite()
			if w.GetKey() != key {
				return r.GetOutcome().GetLineage() == "" // A look-up of its id would be answered.
			}
			id.CompareAndSwap(nil, &client.ID{Client: w.Client, Seq: w.Seq, Key: w.Key, Lineage: w.Lineage})
			lost.CompareAndSwap(false, !arrives)
			tags.Store(r.Tag, true)
			return arrives && w.Seq == id.Load().Seq
		},
		response: func(r *api.Response) bool {
			_, toWrite := tags.Load(r.Tag)
			lost.CompareAndSwap(false, toWrite && r.GetAnswer().GetOutcome() == api.Outcome_APPLIED)
			return !toWrite
		},
	}
	box := open(t, config)
	collect(t, box, key)
	collect(t, box, key)
	require.Eventually(t, lost.Load, patience, time.Millisecond)
	require.NoError(t, box.Close())
	return *id.Load()
}

func TestWritesLeftInFlight(t *testing.T) {
	t.Parallel()
	addrs := startCluster(t, devcluster.Config{Nodes: 1}).Addresses()
	unheard, lost, cancelled := configFor(t, addrs...), configFor(t, addrs...), configFor(t, addrs...)
	unheardID, lostID := strand(t, unheard, "unheard", true), strand(t, lost, "lost", false)
	operator := dial(t, cancelled.Client)
	_, err := operator.Cancel(patient(t), strand(t, cancelled, "cancelled", false))
	require.ErrorIs(t, err, client.ErrNotApplied)
	time.Sleep(pastWindow)

	t.Run("one that applied keeps its result", func(t *testing.T) {
		box := open(t, unheard)
		require.Equal(t, unheardID, requireTotal(t, box, 1, 4000).ID)
		requireTotal(t, box, 2, 8000)
	})
	t.Run("one that never arrived is issued again, ahead of its successor", func(t *testing.T) {
		box := open(t, lost)
		require.Greater(t, requireTotal(t, box, 1, 4000).ID.Seq, lostID.Seq)
		requireTotal(t, box, 2, 8000)
	})
	t.Run("one that was cancelled is not", func(t *testing.T) {
		box := open(t, cancelled)
		require.ErrorIs(t, await(t, box, 1).Err, client.ErrNotApplied)
		requireTotal(t, box, 2, 4000)
	})
}

func TestOutcomeThatIsNoLongerKeptIsReportedAndNotIssuedAgain(t *testing.T) {
	t.Parallel()
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1, KeepOutcomes: window}).Addresses()...)
	id := strand(t, config, "parcel", true)
	time.Sleep(pastWindow)

	box := open(t, config)
	result := await(t, box, 1)
	require.ErrorIs(t, result.Err, client.ErrExpired)
	require.Equal(t, id, result.ID)
	// The second had an id too, unless the node was slow to greet the outbox.
	total := int64(8000)
	if second := await(t, box, 2); second.Err == nil {
		total += 4000
	} else {
		require.ErrorIs(t, second.Err, client.ErrExpired)
	}
	requireTotal(t, box, collect(t, box, "parcel"), total)
}

func TestRefusedTokenSettlesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Config{Nodes: 1, Secure: true})
	issue := func(name string) string {
		text, err := cluster.Token(name, token.Write, 1)
		require.NoError(t, err)
		return text
	}
	config := configFor(t, cluster.Addresses()...)
	config.Client.TLS, config.Client.Token = cluster.TLS(), issue("scanner-17")
	strand(t, config, "parcel", true)

	for _, bad := range []string{"no token at all", issue("scanner-18")} {
		refused := config
		refused.Client.Token = bad
		box := open(t, refused)
		var status outbox.Status
		require.Eventually(t, func() bool {
			status, _ = box.Status()
			return status.Trouble != nil
		}, patience, time.Millisecond)
		require.ErrorContains(t, status.Trouble, "token")
		require.Equal(t, 2, status.Unsettled)
		require.NoError(t, box.Close())
	}

	box := open(t, config)
	requireTotal(t, box, 1, 4000)
	requireTotal(t, box, 2, 8000)
}

func TestInvalidCopyDoesNotHideTheOriginal(t *testing.T) {
	t.Parallel()
	addrs := startCluster(t, devcluster.Config{Nodes: 1}).Addresses()
	for key, arrived := range map[string]bool{"applied": true, "lost": false} {
		config := configFor(t, addrs...)
		strand(t, config, key, arrived)
		config.Client.Tap = stricterNode{}
		box := open(t, config)
		if arrived {
			requireTotal(t, box, 1, 4000)
		} else {
			require.ErrorIs(t, await(t, box, 1).Err, client.ErrInvalid)
		}
	}
}

// stricterNode makes every write malformed on its way.
type stricterNode struct{ tap }

func (stricterNode) Request(link client.Link, r *api.Request) bool {
	if r.GetWrite() == nil || api.IsClaim(r.Key()) {
		return true
	}
	spoiled := r.CloneVT()
	spoiled.GetWrite().Ops = nil
	link.Send(spoiled)
	return false
}

func TestQueueIsBoundedAndResultsOutliveRestarts(t *testing.T) {
	t.Parallel()
	online := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	online.MaxWrites, online.MaxBytes = 2, 1000
	offline := online
	offline.Client.Dialer = noNetwork
	put := func(box *outbox.Outbox, ops ...client.Op) error {
		_, err := box.Put(outbox.Write{Key: "parcel", Ops: ops})
		return err
	}

	box := open(t, offline)
	_, err := outbox.Open(offline)
	require.ErrorContains(t, err, "already open")
	require.ErrorIs(t, put(box), client.ErrInvalid)
	require.ErrorIs(t, put(box, client.Append("history", strings.Repeat("x", 1000))), outbox.ErrFull)
	require.NoError(t, put(box, client.Move("state", "lost", "found")))
	collect(t, box, "parcel")
	require.NoError(t, box.Forget(1, 2), "they have no results, and so stay")
	require.ErrorIs(t, put(box, client.Add("bags", 1)), outbox.ErrFull)
	require.NoError(t, box.Close())

	box = open(t, online)
	requireTotal(t, box, 2, 4000)
	require.NoError(t, box.Close())
	_, err = box.Results(patient(t), 10)
	require.ErrorIs(t, err, outbox.ErrClosed)

	box = open(t, offline)
	results, err := box.Results(patient(t), 10)
	require.NoError(t, err)
	require.Len(t, results, 2)
	require.ErrorIs(t, results[0].Err, client.ErrNotApplied)
	require.Equal(t, "stop 12", string(results[1].Write.Note))
	require.ErrorIs(t, put(box, client.Add("bags", 1)), outbox.ErrFull, "results count")

	require.NoError(t, box.Forget(1))
	_, err = box.Wait(patient(t), 1)
	require.ErrorIs(t, err, outbox.ErrNoResult)
	require.EqualValues(t, 3, collect(t, box, "parcel"))
	status, err := box.Status()
	require.NoError(t, err)
	require.Equal(t, outbox.Status{Last: 3, Unsettled: 1, Settled: 1}, status)
}

func TestAnIDFromTheFutureHoldsUpOnlyItsShard(t *testing.T) {
	t.Parallel()
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	var steppedBack atomic.Bool
	config.MaxInFlight = 1
	config.Client.Tap = tap{
		request: func(r *api.Request) bool {
			steppedBack.CompareAndSwap(false, r.GetWrite().GetKey() == "late")
			return true
		},
		response: func(r *api.Response) bool {
			if !steppedBack.Load() {
				r.Now += uint64(time.Hour.Microseconds())
			}
			return true
		},
	}
	require.NotEqual(t, api.ShardOf("late", 8), api.ShardOf("parcel", 8))
	box := open(t, config)
	collect(t, box, "late")
	requireTotal(t, box, collect(t, box, "parcel"), 4000)
	status, err := box.Status()
	require.NoError(t, err)
	require.Equal(t, 1, status.Unsettled)
}
