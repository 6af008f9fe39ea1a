package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// A mockReplica answers for each shard that it is asked about. It may block until the request ends.
type mockReplica func(w http.ResponseWriter, r *http.Request) feed.Progress

func gives(progress feed.Progress) mockReplica {
	return func(http.ResponseWriter, *http.Request) feed.Progress { return progress }
}

func isSilent(_ http.ResponseWriter, r *http.Request) feed.Progress {
	<-r.Context().Done()
	return feed.Progress{}
}

func fallsSilent(w http.ResponseWriter, r *http.Request) feed.Progress {
	_ = feed.NewWriter(w).Pulse()
	w.(http.Flusher).Flush()
	return isSilent(w, r)
}

// followerOf starts a node for each replica, with ids from 1, and returns a backup that follows the shards on them.
func followerOf(t *testing.T, shards []admin.ShardWhereabouts, replicas ...mockReplica) *taker {
	view := admin.Whereabouts{
		Protocol: peer.Protocol, Cluster: "c", Now: 1e15, Settings: cluster.Settings{Shards: len(shards), Replicas: 3},
		Addrs: map[cluster.NodeID]string{}, Shards: shards,
	}
	for i, replica := range replicas {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var cursors []feed.Cursor
			body, _ := io.ReadAll(r.Body)
			if path.Base(r.URL.Path) != path.Base(feed.LogPath) || json.Unmarshal(body, &cursors) != nil {
				http.Error(w, "", http.StatusServiceUnavailable)
				return
			}
			var head feed.LogHead
			var runs []byte
			progress := replica(w, r)
			for _, c := range cursors {
				run := feed.Run{Cursor: c}
				for range progress.Count {
					run.Entries = append(run.Entries, feed.Entry{Time: 1e15, Data: []byte("entry")})
				}
				if head.Progress = append(head.Progress, progress); progress.Count > 0 {
					runs = run.Append(runs)
				}
			}
			out := feed.NewWriter(w)
			_, _, _ = out.JSON(head), out.Message(runs), out.End()
		}))
		t.Cleanup(server.Close)
		view.Addrs[cluster.NodeID(i+1)] = server.Listener.Addr().String()
	}
	to, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	worker, err := newTaker(Config{To: to, Follow: true, Say: func(string) {}}, nodeThatAnswers(t, func(string) any { return view }))
	require.NoError(t, err)
	for i := range worker.shards {
		worker.shards[i] = shardState{following: true, cursor: feed.Cursor{Shard: uint32(i)}}
	}
	return worker
}

// savedEntries counts a shard's entries in all the log that awaits a cut.
func savedEntries(t *testing.T, worker *taker, shard uint32) (count int) {
	for _, name := range worker.next.Log {
		data, err := worker.series.Get(t.Context(), name)
		require.NoError(t, err)
		require.NoError(t, feed.EachRun(data, func(run *feed.Run) error {
			if run.Shard == shard {
				count += len(run.Entries)
			}
			return nil
		}))
	}
	return count
}

// With this patience, a pass that waits for a silent node never ends.
const forEver = 24 * time.Hour

func TestAPassTakesEachShardFromWhoeverOwnsItNow(t *testing.T) {
	owns, follows, lacks := gives(feed.Progress{Count: 3, Current: true}), gives(feed.Progress{Count: 2}), gives(feed.Progress{Gone: true})
	var asked atomic.Int32
	soonOwns := func(w http.ResponseWriter, r *http.Request) feed.Progress {
		if asked.Add(1) == 1 {
			return follows(w, r)
		}
		return owns(w, r)
	}
	isSlow := func(w http.ResponseWriter, r *http.Request) feed.Progress {
		time.Sleep(2500 * time.Millisecond)
		return owns(w, r)
	}
	for name, c := range map[string]struct {
		inView   cluster.NodeID
		replicas []mockReplica
		entries  int
		late     bool
	}{
		"the owner has given it away":        {1, []mockReplica{follows, follows, owns}, 3, false},
		"the view has no owner":              {0, []mockReplica{follows, owns, follows}, 3, false},
		"the owner is silent":                {1, []mockReplica{isSilent, follows, owns}, 3, false},
		"the owner falls silent":             {1, []mockReplica{fallsSilent, owns, follows}, 3, false},
		"the failover is yet to come":        {1, []mockReplica{isSilent, soonOwns, follows}, 3, false},
		"the owner is only slow":             {1, []mockReplica{isSlow, follows, follows}, 3, false},
		"nobody owns it":                     {1, []mockReplica{gives(feed.Progress{Count: 1}), follows, lacks}, 2, true},
		"the owner came by a snapshot":       {1, []mockReplica{lacks, lacks, follows}, 2, true},
		"only a follower came by a snapshot": {1, []mockReplica{gives(feed.Progress{}), lacks, lacks}, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := []cluster.NodeID{1, 2, 3}
			worker := followerOf(t, []admin.ShardWhereabouts{{Owner: c.inView, Placement: nodes}}, c.replicas...)
			_, err := worker.followLogs(t.Context(), forEver)
			require.Equal(t, c.late, err != nil, err)
			require.True(t, worker.shards[0].following)
			require.EqualValues(t, c.entries, worker.shards[0].cursor.Next)
			require.Equal(t, c.entries, savedEntries(t, worker, 0))
		})
	}
}

func TestAPassGivesUpALogThatNoReplicaHas(t *testing.T) {
	lacks := gives(feed.Progress{Gone: true})
	worker := followerOf(t, []admin.ShardWhereabouts{{Owner: 1, Placement: []cluster.NodeID{1, 2, 3}}}, lacks, gives(feed.Progress{}), lacks)
	_, err := worker.followLogs(t.Context(), forEver)
	require.NoError(t, err)
	require.False(t, worker.shards[0].following)
}

func TestAPassGetsPastASilentZone(t *testing.T) {
	for name, silence := range map[string]mockReplica{"before its answers": isSilent, "within them": fallsSilent} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replicas := []mockReplica{gives(feed.Progress{Count: 1, Current: true})}
			var shards []admin.ShardWhereabouts
			for i := range cluster.NodeID(40) {
				replicas = append(replicas, silence)
				shards = append(shards, admin.ShardWhereabouts{Owner: i + 2, Placement: []cluster.NodeID{i + 2, 1}})
			}
			worker := followerOf(t, shards, replicas...)
			_, err := worker.followLogs(t.Context(), forEver)
			require.NoError(t, err)
			for shard := range uint32(len(shards)) {
				require.Equal(t, 1, savedEntries(t, worker, shard))
			}
		})
	}
}

// Only that may lengthen the next pass's patience.
func TestAPassTellsThatANodeWasSilent(t *testing.T) {
	worker := followerOf(t, []admin.ShardWhereabouts{{Owner: 1}}, isSilent)
	_, err := worker.followLogs(t.Context(), 10*time.Millisecond)
	require.ErrorIs(t, err, errSilent)
}

func TestAQuestionGetsPastSilentNodes(t *testing.T) {
	var addrs []string
	for i := range 4 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if i < 3 {
				isSilent(w, r)
			}
			admin.Respond(w, fmt.Sprint("node ", i), nil)
		}))
		t.Cleanup(server.Close)
		addrs = append(addrs, server.Listener.Addr().String())
	}
	r := &remote{client: admin.Client{Addr: strings.Join(addrs, ",")}, addrs: addrs}
	var answer string
	_, err := r.callAny(t.Context(), "GET", "status", forEver, nil, &answer)
	require.NoError(t, err)
	require.Equal(t, "node 3", answer)
}

// Only the next pass asks the owner again.
func TestAPassEndsAlthoughAFollowerIsAlwaysOverdue(t *testing.T) {
	isSlow := func(http.ResponseWriter, *http.Request) feed.Progress {
		time.Sleep(2500 * time.Millisecond)
		return feed.Progress{}
	}
	for name, follower := range map[string]mockReplica{"silent": isSilent, "slow": isSlow} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			behind := gives(feed.Progress{})
			worker := followerOf(t, []admin.ShardWhereabouts{{Owner: 1, Placement: []cluster.NodeID{1, 2, 3}}}, behind, behind, follower)
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			_, err := worker.followLogs(ctx, 3*time.Second)
			require.Error(t, err)
			require.NoError(t, ctx.Err())
		})
	}
}

// pulse keeps a request from timing out until stop is closed, or the request ends.
func pulse(w http.ResponseWriter, r *http.Request, every time.Duration, stop <-chan struct{}) {
	for {
		_ = feed.NewWriter(w).Pulse()
		w.(http.Flusher).Flush()
		select {
		case <-time.After(every):
		case <-stop:
			return
		case <-r.Context().Done():
			return
		}
	}
}

// In these, node 2 owns one shard, and follows another whose owner does not commit.
var ownsAndFollows = []admin.ShardWhereabouts{{Owner: 1, Placement: []cluster.NodeID{1, 2}}, {Owner: 2}}

func TestAPassDoesNotAskAgainANodeThatItGaveUp(t *testing.T) {
	t.Parallel()
	var givenUp, askedAgain atomic.Bool
	later := make(chan struct{})
	answersLater := func(w http.ResponseWriter, r *http.Request) feed.Progress {
		pulse(w, r, 100*time.Millisecond, later)
		return feed.Progress{}
	}
	silent := func(w http.ResponseWriter, r *http.Request) feed.Progress {
		if givenUp.Load() {
			askedAgain.Store(true)
		}
		if isSilent(w, r); !givenUp.Swap(true) {
			time.AfterFunc(time.Second, func() { close(later) })
		}
		return feed.Progress{}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := followerOf(t, ownsAndFollows, answersLater, silent).followLogs(ctx, 5*time.Second)
	require.ErrorIs(t, err, errSilent)
	require.False(t, askedAgain.Load())
}

func TestAPassDoesNotAwaitANodeThatItGaveUp(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	// Its second request is overdue, but never times out.
	silent := func(w http.ResponseWriter, r *http.Request) feed.Progress {
		if asked.Add(1) > 1 {
			pulse(w, r, 2*time.Second, nil)
		}
		return isSilent(w, r)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := followerOf(t, ownsAndFollows, gives(feed.Progress{}), silent).followLogs(ctx, 5*time.Second)
	require.ErrorIs(t, err, errSilent)
	require.NoError(t, ctx.Err())
}

// While a node is silent, each look takes a second or more.
func TestTheGlanceOfACutSparesALatePassItsLook(t *testing.T) {
	worker := followerOf(t, []admin.ShardWhereabouts{{Owner: 1}}, gives(feed.Progress{}))
	worker.cluster.looking.Lock()
	another := time.AfterFunc(time.Minute, worker.cluster.looking.Unlock)
	_, err := worker.followLogs(t.Context(), forEver)
	require.Error(t, err)
	passed := time.Now()
	_, err = worker.cluster.glance(t.Context())
	require.NoError(t, err)
	require.NoError(t, worker.cluster.lookSince(t.Context(), passed))
	require.True(t, another.Stop(), "it waited for another's look")
}
