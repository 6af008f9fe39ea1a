package catalog

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/identity"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// settled returns a cluster whose members have all stored some edits, and marked them.
func settled(t *testing.T) []*testNode {
	nodes := found(t, 3)
	for _, n := range nodes {
		n.voterID()
		n.touch()
	}
	nodes[0].awaitMark()
	return nodes
}

// awaitMark waits until the member's mark covers an edit made now.
func (n *testNode) awaitMark() {
	for range 2 {
		before, _ := os.ReadFile(n.seat.markPath())
		n.touch()
		eventually(n.t, func(t *assert.CollectT) {
			now, _ := os.ReadFile(n.seat.markPath())
			require.NotEqual(t, before, now)
		})
	}
}

func (n *testNode) rewrite(pattern string, change func([]byte) []byte) {
	paths, _ := filepath.Glob(filepath.Join(n.seat.etcdDir(), pattern))
	require.NotEmpty(n.t, paths)
	data, err := os.ReadFile(paths[0])
	require.NoError(n.t, err)
	require.NoError(n.t, os.WriteFile(paths[0], change(data), 0o600))
}

func TestDamagedMemberRejoinsUnderANewID(t *testing.T) {
	const log, database = "member/wal/*.wal", "member/snap/db"
	harms := map[string]func(n *testNode){
		"empty disk":           func(n *testNode) { n.wipe() },
		"empty etcd directory": func(n *testNode) { require.NoError(n.t, os.RemoveAll(n.seat.etcdDir())) },
		"log and database gone": func(n *testNode) {
			require.NoError(n.t, os.RemoveAll(filepath.Join(n.seat.etcdDir(), "member")))
		},
		"log cut short":      func(n *testNode) { n.rewrite(log, func(b []byte) []byte { return b[:3000] }) },
		"bit flipped in log": func(n *testNode) { n.rewrite(log, func(b []byte) []byte { b[3000] ^= 4; return b }) },
		"database cut short": func(n *testNode) { n.rewrite(database, func(b []byte) []byte { return b[:9000] }) },
		"bit flipped in the stored map": func(n *testNode) {
			start(n)
			n.voterID()
			value := n.State().encoded
			eventually(n.t, func(t *assert.CollectT) {
				stored, _ := os.ReadFile(filepath.Join(n.seat.etcdDir(), database))
				require.True(t, bytes.Contains(stored, value))
			})
			time.Sleep(100 * time.Millisecond) // for that commit's last page
			n.stop()
			flipped := bytes.Clone(value)
			flipped[len(flipped)/2] ^= 4
			n.rewrite(database, func(b []byte) []byte { return bytes.ReplaceAll(b, value, flipped) })
		},
		"rolled back": func(n *testNode) {
			old := filepath.Join(n.t.TempDir(), "old")
			require.NoError(n.t, os.CopyFS(old, os.DirFS(n.seat.etcdDir())))
			start(n)
			n.voterID()
			n.awaitMark()
			n.stop()
			require.NoError(n.t, os.RemoveAll(n.seat.etcdDir()))
			require.NoError(n.t, os.Rename(old, n.seat.etcdDir()))
		},
	}
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := settled(t)
			victim := nodes[0]
			oldID := victim.voterID()
			victim.stop()
			harm(victim)
			start(victim)
			require.NotEqual(t, oldID, victim.voterID())
			eventually(t, func(t *assert.CollectT) { require.Nil(t, victim.seat.brokenSince.Load()) })

			// The catalog now needs the new member's vote.
			nodes[1].voterID()
			nodes[2].stop()
			victim.touch()
		})
	}
}

func TestSoundMemberKeepsItsIDEvenAtANewAddress(t *testing.T) {
	t.Parallel()
	nodes := settled(t)
	id := nodes[0].voterID()
	nodes[0].stop()
	nodes[0].cfg.Listen = freeAddr(t)
	start(nodes[0])
	require.Equal(t, id, nodes[0].voterID())
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, nodes[0].cfg.Listen, nodes[1].Map().Nodes[0].ClientAddr)
	})
	nodes[2].stop()
	nodes[1].touch()
}

func TestMemberWaitsUntilItsDiskIsTrusted(t *testing.T) {
	t.Parallel()
	n := found(t, 1)[0]
	n.touch()
	n.stop()
	trusted := make(chan struct{})
	n.cfg.Trusted = trusted
	start(n)
	for range 2 {
		require.ErrorIs(t, n.Check(t.Context()), ErrDown)
	}
	close(trusted)
	n.touch()
}

func TestMembersThatAreBehindDoNotElectEachOther(t *testing.T) {
	_, away, holder, late := forgetAnEdit(t, 0, time.Hour)
	edited := holder.State().Revision
	for range 2 {
		require.ErrorIs(t, away.Check(t.Context()), ErrDown)
	}
	close(late)
	eventually(t, func(t *assert.CollectT) { require.NoError(t, away.Check(context.Background())) })
	require.GreaterOrEqual(t, away.State().Revision, edited)
}

func TestTurnsDoNotPassWhileTheMemberWithTheEditHasYetToStart(t *testing.T) {
	forgetful, away, holder, _ := forgetAnEdit(t, time.Millisecond, time.Millisecond)
	devtest.Throughout(3*time.Second, func() { require.False(t, forgetful.seat.runs.Load() || away.seat.runs.Load()) })
	require.NoError(t, holder.DisownMember())
	eventually(t, func(t *assert.CollectT) { require.True(t, forgetful.seat.runs.Load() && away.seat.runs.Load()) })
}

// forgetAnEdit leaves an edit on one member alone, which starts only once late is closed.
func forgetAnEdit(t *testing.T, firstTurn, secondTurn time.Duration) (forgetful, away, holder *testNode, late chan struct{}) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 3)
	for _, n := range nodes {
		n.voterID()
	}
	forgetful, away, holder = nodes[0], nodes[1], nodes[2]
	away.stop()
	forgetful.stop()
	old := t.TempDir()
	require.NoError(t, os.CopyFS(old, os.DirFS(forgetful.cfg.Dir)))
	start(forgetful)
	holder.touch()
	forgetful.stop()
	holder.stop()
	require.NoError(t, os.RemoveAll(forgetful.cfg.Dir))
	require.NoError(t, os.CopyFS(forgetful.cfg.Dir, os.DirFS(old)))

	acquaint(nodes...)
	early, late := make(chan struct{}), make(chan struct{})
	for _, n := range nodes {
		n.cfg.Disks.(*testDisks).runs, n.cfg.Trusted = make([]identity.Run, 1), early
	}
	holder.cfg.Trusted, forgetful.cfg.turnTime, away.cfg.turnTime = late, firstTurn, secondTurn
	start(nodes...)
	close(early)
	return forgetful, away, holder, late
}

func TestSuspendAndResume(t *testing.T) {
	t.Parallel()
	nodes := found(t, 4)
	nodes[3].touch()
	require.NoError(t, nodes[3].Suspend(t.Context(), time.Hour))
	eventually(t, func(t *assert.CollectT) { require.ErrorIs(t, nodes[3].Check(context.Background()), ErrDown) })

	// An empty node still finds its cluster.
	nodes[3].wipe()
	start(nodes[3])
	require.NoError(t, nodes[3].Suspend(t.Context(), 0))
	nodes[3].touch()
}

func TestRebuildAfterMostMembersAreLost(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	revision := nodes[2].touch()
	require.ErrorContains(t, nodes[0].Rebuild(t.Context()), "needs no rebuilding")
	nodes[0].wipe()
	nodes[1].wipe()
	start(nodes[0], nodes[1])

	require.NoError(t, nodes[0].Rebuild(t.Context()))
	require.Greater(t, nodes[0].touch(), revision)
	_, err := nodes[0].Edit(t.Context(), func(s *State) error {
		s.Seats = []cluster.NodeID{1, 2, 3}
		return nil
	})
	require.NoError(t, err)
	nodes[1].voterID()
	nodes[2].voterID()
}

func TestDeposedBalancerCannotEdit(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	ctx, cancel := context.WithCancel(t.Context())
	offices := make(chan *Office)
	var leaders sync.WaitGroup
	defer leaders.Wait()
	defer cancel()
	for _, n := range nodes {
		leaders.Go(func() {
			n.Lead(ctx, func(term context.Context, o *Office) {
				select {
				case offices <- o:
				case <-term.Done():
				}
				<-ctx.Done() // like a paused process, it never notices the end of its term
			})
		})
	}
	drainFirst := func(s *State) error { s.Nodes[0].Draining = true; return nil }
	first := <-offices
	_, err := first.own.Delete(ctx, string(first.fence[0].KeyBytes())) // as the lapse of its lease does
	require.NoError(t, err)
	second := <-offices

	_, err = first.Edit(ctx, drainFirst)
	require.ErrorIs(t, err, ErrDeposed)
	s, err := second.Edit(ctx, func(*State) error { return nil })
	require.NoError(t, err)
	require.False(t, s.Nodes[0].Draining)
}

func TestMemberThatCannotStartComesBackWhenItCan(t *testing.T) {
	t.Parallel()
	nodes := settled(t)
	nodes[0].stop()
	squatter, err := net.Listen("tcp", withPort(nodes[0].cfg.Listen, etcdClientPort))
	require.NoError(t, err)
	defer squatter.Close()
	start(nodes[0])
	eventually(t, func(t *assert.CollectT) { require.Equal(t, errMending, nodes[0].Ready()) })
	awaitRevision(nodes[1].touch(), nodes[0])

	squatter.Close()
	nodes[0].voterID()
}

func TestRepairHoldsUpReadinessForAsLongAsTheCatalogIsUp(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 3)
	for _, n := range nodes {
		n.voterID()
	}
	victim := nodes[0]
	victim.wipe()
	squatter, err := net.Listen("tcp", withPort(victim.cfg.Listen, etcdClientPort))
	require.NoError(t, err)
	defer squatter.Close()
	start(victim)
	eventually(t, func(t *assert.CollectT) { require.NotEmpty(t, victim.seat.readClaim().Charter) })
	victim.stop()
	victim.cfg.Trusted = make(chan struct{})
	start(victim)
	require.NotNil(t, victim.seat.brokenSince.Load(), "it has a member's files, but only a learner's")
	victim.stop()
	victim.cfg.Trusted = nil
	start(victim)
	longAgo := time.Now().Add(-2 * mendingLimit)
	victim.seat.brokenSince.Store(&longAgo)
	eventually(t, func(t *assert.CollectT) { require.Equal(t, errMending, victim.Ready()) })

	squatter.Close()
	victim.voterID()
	eventually(t, func(t *assert.CollectT) { require.NoError(t, victim.Ready()) })
}

func TestAnEmptySeatIsWaitedForThroughTheOthersTurns(t *testing.T) {
	t.Parallel()
	n := found(t, 1)[0]
	n.stop()
	n.cfg.Trusted = make(chan struct{})
	start(n)
	n.seat.brokenSince.Store(new(time.Now().Add(-5 * turnTime)))
	require.Equal(t, errMending, n.Ready())

	// The node may then be ready, but the seat is no less empty.
	n.seat.brokenSince.Store(new(time.Now().Add(-2 * mendingLimit)))
	require.NotEqual(t, errMending, n.Ready())
	require.False(t, n.Member().FillsSeat())
}

func TestNewSeatIsWaitedForUntilItsMemberVotes(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 4)
	i := slices.IndexFunc(nodes, func(n *testNode) bool { return !n.seated(n.State()) })
	newcomer := nodes[i]
	require.NoError(t, newcomer.Ready())
	require.Equal(t, cluster.NoMember, newcomer.Member())
	squatter, err := net.Listen("tcp", withPort(newcomer.cfg.Listen, etcdClientPort))
	require.NoError(t, err)
	defer squatter.Close()
	me, _ := newcomer.self(newcomer.State())
	eventually(t, func(c *assert.CollectT) {
		_, err := newcomer.Edit(t.Context(), func(s *State) error {
			if !s.Seated(me.ID) {
				s.Seats = append(s.Seats, me.ID)
			}
			return nil
		})
		require.NoError(c, err)
	})
	eventually(t, func(t *assert.CollectT) { require.NotEmpty(t, newcomer.seat.readClaim().Charter) })
	newcomer.seat.brokenSince.Store(nil) // It need not have failed yet.
	require.Equal(t, cluster.NoMember, newcomer.Member())

	squatter.Close()
	newcomer.voterID()
	eventually(t, func(t *assert.CollectT) { require.Equal(t, cluster.MemberVotes, newcomer.Member()) })
}
