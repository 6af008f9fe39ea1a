package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// Package client tests the session as a whole, against a fake cluster on virtual time.

const epoch = 1_800_000_000_000_000

func TestSeqRisesAndErrsBehind(t *testing.T) {
	s := stamper{window: 15 * time.Minute}
	s.sample(epoch, time.Second, 2*time.Second)
	require.EqualValues(t, epoch, s.next(2*time.Second))
	require.EqualValues(t, epoch+1, s.next(2*time.Second))
	require.EqualValues(t, epoch+9_800_000, s.next(12*time.Second))

	s.sample(0, 12*time.Second, 12*time.Second)
	require.True(t, s.fresh(12*time.Second), "a node that does not know the time is ignored")
	s.sample(epoch, 12*time.Second, 12*time.Second)
	require.EqualValues(t, epoch+9_800_001, s.next(12*time.Second), "a node that is behind does not take it back")
}

func TestSlowResponseDoesNotSetTheTimeBack(t *testing.T) {
	s := stamper{window: 15 * time.Minute}
	s.sample(epoch, time.Second, time.Second)
	s.sample(epoch+1_000_000, 2*time.Second, 3*time.Second)
	require.EqualValues(t, epoch+1_960_000, s.next(3*time.Second))
}

func TestSeqIsAboveTheTimeOfEveryAnswer(t *testing.T) {
	s := stamper{window: 15 * time.Minute}
	s.sample(epoch, time.Second, time.Second)
	// The answer to an earlier request is no sample, and comes from a node that is a little ahead.
	s.follow(epoch+5000, time.Second)
	require.EqualValues(t, epoch+5001, s.next(time.Second))
	s.follow(epoch+3600e6, time.Second)
	require.EqualValues(t, epoch+5002, s.next(time.Second), "a node that is far off is not followed")
	s.follow(epoch+30e6, time.Second)
	require.EqualValues(t, epoch+30e6+1, s.next(time.Second), "a leap may be in a log")
}

func TestANewIdentityKeepsAboveALeap(t *testing.T) {
	s := newStamper("scanner", rand.New(rand.NewPCG(1, 2)))
	s.window = 15 * time.Minute
	first := s.identity
	s.sample(epoch+30e6, 0, 0)
	s.follow(epoch+30e6, 0)
	s.sample(epoch, 0, 0)
	require.Equal(t, first, s.identity, "a leap is waited out")

	s.sample(epoch+30e6, 0, 0)
	s.next(15 * time.Second)
	s.sample(epoch+15e6, 15*time.Second, 15*time.Second)
	require.NotEqual(t, first, s.identity, "what the device has added to it is not")
	require.EqualValues(t, epoch+30e6+1, s.next(15*time.Second))
}

func TestASampleAgesFromItsRequest(t *testing.T) {
	s := stamper{window: 15 * time.Minute}
	require.False(t, s.fresh(0))
	s.sample(epoch, time.Second, time.Hour)
	require.False(t, s.fresh(time.Hour))
	s.sample(epoch, time.Hour, time.Hour)
	require.True(t, s.fresh(time.Hour+time.Minute))
	require.False(t, s.fresh(time.Hour+70*time.Second))
	s.window = time.Minute
	require.False(t, s.fresh(time.Hour+time.Minute), "a short window has a short grace")
}

func twoNodes() (clusterMap, *api.ShardMap) {
	m, got := newClusterMap(nil, true), &api.ShardMap{Owners: []uint32{0}, Terms: []uint64{5}}
	m.shards = 1
	m.takeNodes([]*api.NodeAddress{{Id: 0, Address: "n0"}, {Id: 1, Address: "n1"}})
	m.takeOwners(got)
	return m, got
}

func TestOnlyALaterTermMovesAShard(t *testing.T) {
	m, older := twoNodes()
	ownerAfter := func(hint *api.Hint) string {
		m.takeHint(hint)
		return m.owner(0).addr
	}
	for _, term := range []uint64{0, 4, 5} {
		require.Equal(t, "n0", ownerAfter(&api.Hint{Node: 1, Term: term}))
	}
	require.Equal(t, "n0", ownerAfter(&api.Hint{Shard: 1, Node: 1, Term: 6}))
	require.Equal(t, "n1", ownerAfter(&api.Hint{Node: 1, Term: 6}))
	m.takeOwners(older)
	require.Equal(t, "n1", ownerAfter(nil), "an older map does not undo a hint")
}

func TestManyHintsCallForTheWholeMap(t *testing.T) {
	m, _ := twoNodes()
	for count := 1; count <= manyHints; count++ {
		limit, stale := m.takeHint(&api.Hint{Term: m.terms[0] + 1})
		require.Equal(t, count == manyHints, stale && limit == refreshAfterHints)
	}
}

func TestANodeThatTheMapDropsIsForgottenUnlessItIsASeed(t *testing.T) {
	m := newClusterMap([]string{"seed"}, false)
	m.takeNodes([]*api.NodeAddress{{Address: "old"}})
	link := &Link{}
	m.nodeAt("old").link = link
	require.Equal(t, []*Link{link}, m.takeNodes([]*api.NodeAddress{{Address: "new"}}))
	require.Len(t, m.nodes, 2)
}

func TestPingsFollowSlowAnswersButNotOneFailover(t *testing.T) {
	p, now := pace{lossy: 1000}, time.Minute
	for range 256 {
		p.measure(0, now)
	}
	require.Less(t, p.late(), 3*lossyProbe)
	for range 50 {
		now += 600 * time.Millisecond
		p.measure(now-600*time.Millisecond, now)
	}
	require.InDelta(t, 650*time.Millisecond, p.late(), float64(50*time.Millisecond))
}

func TestBackoffIsJittered(t *testing.T) {
	seen, random := map[time.Duration]bool{}, rand.New(rand.NewPCG(1, 2))
	for range 100 {
		wait := newJitter(random).of(backoff(200, maxBackoff))
		require.InDelta(t, maxBackoff, wait, float64(maxBackoff/4))
		seen[wait] = true
	}
	require.Greater(t, len(seen), 50)
}
