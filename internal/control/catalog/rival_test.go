package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func (n *testNode) change(change func(*State)) {
	eventually(n.t, func(t *assert.CollectT) {
		_, err := n.Edit(n.t.Context(), func(s *State) error { change(s); return nil })
		require.NoError(t, err)
	})
}

// putBack stops the node, and gives it a stopped copy's directory.
func (n *testNode) putBack(from *testNode) {
	n.stop()
	require.NoError(n.t, os.RemoveAll(n.cfg.Dir))
	require.NoError(n.t, os.CopyFS(n.cfg.Dir, os.DirFS(from.cfg.Dir)))
}

func awaitCharter(id string, nodes ...*testNode) {
	for _, n := range nodes {
		eventually(n.t, func(t *assert.CollectT) { require.Equal(t, id, n.State().Charter.ID) })
	}
}

func TestNodeOnARehearsedCopyTakesTheRealMap(t *testing.T) {
	for _, when := range []string{"with no edit since", "after a join", "before the others"} {
		t.Run(when, func(t *testing.T) {
			if when != "after a join" {
				effort.SkipUnlessThorough(t)
			}
			t.Parallel()
			nodes := found(t, 3)
			awaitRevision(nodes[0].touch(), nodes...)
			charter := nodes[0].State().Charter.ID
			stop(nodes...)
			copies := []*testNode{copyOf(nodes[0]), copyOf(nodes[1]), copyOf(nodes[2])}
			refound(copies...)
			start(copies...)
			stop(copies...)

			nodes[0].putBack(copies[0])
			trusted := make(chan struct{})
			nodes[1].cfg.Trusted, nodes[2].cfg.Trusted = trusted, trusted
			start(nodes[1:]...)
			if when == "before the others" {
				// The copy has the only seat of its catalog, and the real one is down.
				nodes[0].launch()
				eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, nodes[0].Waiting(), "another catalog") })
			}
			close(trusted)
			if when == "after a join" {
				nodes = append(nodes, join(nodes[1], "n4"))
			}
			if when != "before the others" {
				nodes[0].launch()
			}
			awaitStarted(nodes[0])
			require.Equal(t, charter, nodes[0].State().Charter.ID)
			requireListed(nodes...)
		})
	}
}

func TestCopyThatRanAtTheSameAddressesThrowsNobodyOut(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 3)
	early := nodes[0].State().draft()
	n4 := join(nodes[0], "n4")
	awaitRevision(n4.Map().Revision, nodes...)
	late := n4.State().draft()
	late.Nodes = late.Nodes[:3]
	recovered := n4.State().draft()
	recovered.NewGeneration([]uint32{0}, 0)
	for _, s := range []*State{early, late, recovered} {
		s.Revision += 100
		require.Error(t, n4.consider(t.Context(), offer{State: s.seal()}))
		require.Error(t, nodes[1].consider(t.Context(), offer{State: s}))
	}
	requireListed(append(nodes, n4)...)

	// Nor does it pass its map on before its disk has been vouched for.
	nodes[2].stop()
	nodes[2].cfg.Trusted = make(chan struct{})
	c, err := New(nodes[2].cfg)
	require.NoError(t, err)
	answer := httptest.NewRecorder()
	c.serveState(answer, httptest.NewRequest("GET", "/catalog/state?after=1&wait=1ms", nil))
	require.Equal(t, http.StatusNoContent, answer.Code)
}

// leftBehind returns a stopped node whose map has only itself and a node that has gone since, and the nodes that are left.
func leftBehind(t *testing.T) (stale *testNode, rest []*testNode) {
	n1 := found(t, 1)[0]
	stale = join(n1, "n2")
	stale.stop()
	n3, n4 := join(n1, "n3"), join(n1, "n4")
	n1.change(func(s *State) { s.Seats = []cluster.NodeID{1, 3} })
	n3.voterID()
	n3.change(func(s *State) {
		s.Seats, s.Nodes = []cluster.NodeID{3}, slices.DeleteFunc(s.Nodes, func(n cluster.Node) bool { return n.ID == 1 })
		for shard := range uint32(s.Shards) {
			s.Place(shard, []cluster.NodeID{2, 3, 4})
		}
	})
	eventually(t, func(t *assert.CollectT) {
		conn, err := n3.connect(n3.ctx, n3.State(), 0)
		require.NoError(t, err)
		defer conn.Close()
		voters, _ := n3.voters(n3.ctx, conn.Client)
		require.Equal(t, []cluster.NodeID{3}, voters)
	})
	n1.stop()
	awaitRevision(n3.touch(), n4)
	return stale, []*testNode{n3, n4}
}

func TestStaleNodeLearnsFromThoseThatCallIt(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	stale, rest := leftBehind(t)
	start(stale)
	_, err := rest[0].fetch(t.Context(), stale.cfg.Listen, nil, 0)
	require.NoError(t, err)
	require.Error(t, stale.Rebuild(t.Context()))
	requireListed(append(rest, stale)...)
}

func TestRebuildOnAStaleNodeThrowsNobodyOut(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	stale, rest := leftBehind(t)
	charter := rest[0].State().Charter.ID
	stop(rest...)
	start(stale)
	require.NoError(t, stale.Rebuild(t.Context()))
	stale.touch()

	trusted := make(chan struct{})
	rest[0].cfg.Trusted = trusted
	start(rest...)
	for _, n := range rest {
		require.Error(t, n.pull(stale.cfg.Listen), "though their own catalog is down")
	}
	close(trusted)
	awaitCharter(charter, stale, rest[0], rest[1])
	requireListed(append(rest, stale)...)
}

func TestRebuildBehindACutGivesWayToMostNodes(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := settled(t)
	charter := nodes[0].State().Charter.ID
	awaitRevision(nodes[0].touch(), nodes...)
	stop(nodes[:2]...)
	require.NoError(t, nodes[2].Rebuild(t.Context()))
	nodes[2].touch()
	nodes[2].stop()
	start(nodes[:2]...)
	nodes[0].touch()
	start(nodes[2])
	awaitCharter(charter, nodes...)
	requireListed(nodes...)
}

func TestNodeWhoseEditsARebuildMissedFollowsMostNodes(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 3)
	nodes[2].touch()
	nodes[2].stop()
	awaitRevision(nodes[0].touch(), nodes[1])
	stop(nodes[:2]...)
	nodes[1].wipe()
	start(nodes[2], nodes[1])
	require.NoError(t, nodes[2].Rebuild(t.Context()))
	charter := nodes[2].State().Charter.ID
	awaitCharter(charter, nodes[1])
	start(nodes[0])
	awaitCharter(charter, nodes...)
}

// Whatever is known of that disk, its recovery may be real or rehearsed.
func TestALoneDisksRecoveryIsNeitherTakenNorIgnored(t *testing.T) {
	for _, disk := range []string{"a fellow", "refuted", "unknown"} {
		for _, isReal := range []bool{false, true} {
			t.Run(fmt.Sprint(disk, ", real ", isReal), func(t *testing.T) {
				if disk != "a fellow" || isReal {
					effort.SkipUnlessThorough(t)
				}
				t.Parallel()
				old, survivor := rebuiltWithout(t)
				charter := old[0].State().Charter.ID
				start(survivor)
				survivor.change(func(s *State) { s.NewGeneration([]uint32{0}, 0) })
				recovered := survivor.State()
				// Its catalog is down, as the other members were on the disks that took the place of the old ones.
				survivor.cfg.Trusted = make(chan struct{})
				for _, n := range old {
					if disk == "refuted" {
						refute(survivor, n)
					} else if disk == "unknown" {
						n.cfg.Disks.(*testDisks).refuted.Delete(survivor.cfg.Disk)
					}
				}
				meet(old, survivor)
				for _, n := range old {
					eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, n.Disputed(), "n3 has a map") })
				}
				stop(append(old, survivor)...)
				start(old...)
				for _, n := range old {
					require.Error(t, n.Disputed(), "a restart decides nothing")
					require.Equal(t, charter, n.State().Charter.ID)
				}

				require.Equal(t, []string{"n1", "n2"}, old[0].Decide(t.Context(), isReal))
				stop(old...)
				start(append(old, survivor)...)
				if isReal {
					charter = recovered.Charter.ID
				}
				for _, n := range old {
					_ = n.consider(t.Context(), offer{recovered, survivor.cfg.Listen})
					require.NoError(t, n.Disputed())
					require.Equal(t, charter, n.State().Charter.ID)
				}
				require.Empty(t, old[0].Decide(t.Context(), !isReal))
			})
		}
	}
}

func TestSurvivorAtAnUnknownAddressStopsANodeBeforeItLooksForProof(t *testing.T) {
	for _, by := range []string{"a call", "a handshake"} {
		t.Run(by, func(t *testing.T) {
			t.Parallel()
			old, addr := found(t, 1)[0], freeAddr(t)
			recovered := old.State().draft()
			recovered.Charter.ID, recovered.Seats = "rebuilt", nil
			recovered.NewGeneration([]uint32{0}, 0)
			recovered.seal()

			// Each greeting notes whether the old node had stopped by then.
			stopped := make(chan bool, 100)
			mux := http.NewServeMux()
			mux.HandleFunc("/catalog/state", func(w http.ResponseWriter, _ *http.Request) { w.Write(recovered.encoded) })
			mux.HandleFunc("/catalog/hello", func(w http.ResponseWriter, _ *http.Request) {
				stopped <- old.Disputed() != nil
				json.NewEncoder(w).Encode(hello{Name: "n2", Cluster: recovered.ID, Charter: recovered.Charter.ID})
			})
			l, err := net.Listen("tcp", withPort(addr, peerPort))
			require.NoError(t, err)
			survivor := &http.Server{Handler: mux}
			go survivor.Serve(l)
			defer survivor.Close()

			if by == "a call" {
				old.NoteCaller(&http.Request{Header: http.Header{callerHeader: {addr}}})
			} else {
				old.NoteRecovery(withPort(addr, peerPort))
			}
			eventually(t, func(t *assert.CollectT) { require.Len(t, stopped, 2) })
			require.Equal(t, []bool{false, true}, []bool{<-stopped, <-stopped})

			// A node that follows this one must ask elsewhere. One that is about to act still gets the map.
			_, err = old.fetch(t.Context(), old.cfg.Listen, old.State(), holdFor)
			require.ErrorContains(t, err, "n2 has a map")
			_, err = old.fetch(t.Context(), old.cfg.Listen, nil, 0)
			require.NoError(t, err)
		})
	}
}

func TestEmptyDiskTakesARebuiltMapOnlyWhereItsFlagsLead(t *testing.T) {
	t.Parallel()
	n1 := found(t, 1)[0]
	n2 := join(n1, "n2")
	awaitRevision(n2.Map().Revision, n1)
	n2.wipe()
	// If n1 were still weighing n2's last map, it would rightly go back to that catalog, which works.
	n1.stop()
	start(n1)
	require.NoError(t, n1.recharter(nil))
	n2.cfg.Join = freeAddr(t)
	n2.launch()
	eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, n2.Waiting(), "--join "+n1.cfg.Listen) })
	n2.stop()
	n2.cfg.Join = n1.cfg.Listen
	start(n2)
}

func TestSuccessorLeavesARebuildToANodeThatStayed(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	n1 := found(t, 1)[0]
	n2 := join(n1, "n2")
	n1.wipe()
	n1.cfg.Listen, n1.cfg.Founders, n1.cfg.Join = freeAddr(t), nil, n2.cfg.Listen
	n1.launch()
	eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, n1.Waiting(), "waybill catalog rebuild") })
	require.ErrorContains(t, n1.Rebuild(t.Context()), "run that on n2")
	require.NoError(t, n2.Rebuild(t.Context()))
	awaitStarted(n1)
}

func TestMapIsNotTakenFromARefutedDisk(t *testing.T) {
	t.Parallel()
	nodes := newFounders(t, 2)
	acquaint(nodes...)
	nodes[0].launch()
	nodes[1].launch()
	nodes[0].found()
	awaitStarted(nodes...)
	// On a busy machine a call can time out, which is no answer.
	fetch := func() (err error) {
		eventually(t, func(c *assert.CollectT) {
			_, err = nodes[0].fetch(t.Context(), nodes[1].cfg.Listen, nil, 0)
			require.False(c, isTimeout(err))
		})
		return err
	}
	require.NoError(t, fetch())
	refute(nodes[1], nodes[0])
	require.ErrorIs(t, fetch(), errRefuted)
}

func TestDiskFromARunningCopyDoesNotJoinIt(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 3)
	awaitRevision(nodes[0].touch(), nodes...)
	charter := nodes[0].State().Charter.ID
	stop(nodes...)
	copies := []*testNode{copyOf(nodes[0]), copyOf(nodes[1]), copyOf(nodes[2])}
	refound(copies...)
	start(copies...)
	copies[0].change(func(s *State) { s.Seats = []cluster.NodeID{1, 2, 3} })
	copies[1].voterID()
	copies[2].voterID()
	copies[0].stop()

	nodes[0].putBack(copies[0])
	nodes[0].launch()
	eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, nodes[0].Waiting(), "its flags name no other node") })
	start(nodes[1:]...)
	awaitStarted(nodes[0])
	require.Equal(t, charter, nodes[0].State().Charter.ID)
	requireListed(nodes...)
}

func TestRebuildIsAnnounced(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	n1 := found(t, 1)[0]
	n2 := join(n1, "n2")
	n1.stop()
	told := make(chan string, 1)
	l, err := net.Listen("tcp", withPort(freeAddr(t), peerPort))
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/catalog/rebuilt" {
			told <- r.Header.Get(callerHeader)
		}
		http.NotFound(w, r)
	})}
	go server.Serve(l)
	defer server.Close()
	require.NoError(t, n2.recharter([]Founder{{"n1", withPort(l.Addr().String(), -peerPort)}}))
	eventually(t, func(t *assert.CollectT) { require.Len(t, told, 1) })
	require.Equal(t, n2.cfg.Listen, <-told)
}

// rebuiltWithout returns a stopped cluster whose last node has rebuilt the catalog, while the first two have gone on with theirs.
func rebuiltWithout(t *testing.T) (old []*testNode, survivor *testNode) {
	nodes := found(t, 3)
	old, survivor = nodes[:2], nodes[2]
	awaitRevision(survivor.touch(), nodes...)
	survivor.stop()
	awaitRevision(old[0].touch(), old...)
	stop(old...)
	start(survivor)
	require.NoError(t, survivor.Rebuild(t.Context()))
	survivor.touch()
	survivor.stop()
	acquaint(nodes...)
	return old, survivor
}

// meet starts the old nodes, and the others again once the old catalog works. Those have all their own catalog's edits.
func meet(old []*testNode, others ...*testNode) {
	awaitRevision(others[0].touch(), others...)
	stop(others...)
	start(old...)
	old[0].touch()
	for _, n := range others {
		start(n)
	}
}

func TestOldMachinesGiveWayToTheirSuccessorsAfterARecovery(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	old, survivor := rebuiltWithout(t)
	start(survivor)
	successors := []*testNode{join(survivor, "n1"), join(survivor, "n2")}
	survivor.change(func(s *State) { s.NewGeneration([]uint32{0}, 0) })
	recovered := survivor.State()
	meet(old, append(successors, survivor)...)
	awaitCharter(recovered.Charter.ID, old...)
	require.True(t, old[0].Displaced())

	// They are most of the founders, and would move the catalog to themselves.
	stop(append(successors, old...)...)
	for _, n := range old {
		n.launch()
	}
	for _, n := range old {
		require.ErrorIs(t, <-n.started, ErrReplaced)
	}
}

func TestRecoveryOnACopyThatHasMovedOffDisplacesNobody(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 3)
	awaitRevision(nodes[0].touch(), nodes...)
	stop(nodes...)
	copies := []*testNode{copyOf(nodes[0]), copyOf(nodes[1]), copyOf(nodes[2])}
	refound(copies...)
	start(copies...)
	copies[0].change(func(s *State) { s.NewGeneration([]uint32{0}, 0) })
	start(nodes...)
	for _, n := range nodes {
		require.Error(t, n.consider(t.Context(), offer{copies[0].State(), copies[0].cfg.Listen}))
	}
}

func TestMostNodesGiveWayToARetirement(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	old, survivor := rebuiltWithout(t)
	start(survivor)
	survivor.change(func(s *State) { s.Retired = true })
	charter := survivor.State().Charter.ID
	meet(old, survivor)
	awaitCharter(charter, old[0], old[1], survivor)
}

func TestNodesThatJoinedARebuiltCatalogAreCounted(t *testing.T) {
	for name, joiners := range map[string][]string{"as many": {"n4"}, "more": {"n4", "n5"}} {
		t.Run(name, func(t *testing.T) {
			effort.SkipUnlessThorough(t)
			t.Parallel()
			old, survivor := rebuiltWithout(t)
			start(survivor)
			charter, others := survivor.State().Charter.ID, []*testNode{}
			for _, name := range joiners {
				others = append(others, join(survivor, name))
			}
			// The survivor starts last, as it would give way alone.
			meet(old, append(others, survivor)...)
			awaitCharter(charter, old[0], old[1], survivor)
		})
	}
}

func TestNodeLeavesNobodyBehindWhileItsCatalogStarts(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	old, survivor := rebuiltWithout(t)
	start(survivor)
	n4, n5 := join(survivor, "n4"), join(survivor, "n5")
	survivor.cfg.Trusted = make(chan struct{})
	meet(old, n4, n5, survivor)
	require.Error(t, survivor.consider(t.Context(), offer{old[0].State(), old[0].cfg.Listen}))
}

func TestNodeOfADeadCatalogFollowsARebuildThatMissedAnEdit(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	old, survivor := rebuiltWithout(t)
	start(survivor, old[0])
	awaitCharter(survivor.State().Charter.ID, old[0])
}

func TestWhatARivalMapKeepsAndUndoes(t *testing.T) {
	state := func(charter string, began, revision uint64, earlier map[string]uint64) *State {
		s := &State{Charter: Charter{ID: charter, Revision: began, Earlier: earlier}}
		s.Revision, s.Shards = revision, 1
		return s
	}
	at := func(revision uint64) *State { return state("a", 1, revision, nil) }
	twice := state("c", 5+2*revisionLeap, 5+2*revisionLeap, map[string]uint64{"a": 5, "b": 5 + revisionLeap})
	byOldProgram := state("b", 5+revisionLeap, 9+revisionLeap, nil)
	for _, rebuilt := range []*State{twice, byOldProgram} {
		require.True(t, rebuilt.includes(at(5)))
		require.False(t, rebuilt.includes(at(6)))
		require.False(t, at(6).includes(rebuilt))
		require.True(t, at(4).undoes(rebuilt))
		require.False(t, at(5).undoes(rebuilt))
		retired := rebuilt.draft()
		retired.Retired = true
		require.True(t, at(6).undoes(retired))
		rebuilt.NewGeneration([]uint32{0}, 0)
		require.True(t, at(6).undoes(rebuilt))
	}
}

func TestOneRecoveryIsNotTakenForTwo(t *testing.T) {
	first := &State{Charter: Charter{ID: "a"}}
	first.Shards = 2
	first.NewGeneration([]uint32{0}, 0)
	rebuilt, byOldProgram := first.draft(), first.draft()
	rebuilt.Charter.ID, byOldProgram.Issuers = "b", nil
	for _, same := range []*State{rebuilt, byOldProgram} {
		require.False(t, same.overrules(first) || first.overrules(same))
	}
	for range 2 {
		rebuilt.NewGeneration([]uint32{1}, 0)
	}
	require.False(t, first.overrules(rebuilt))
	require.Equal(t, map[uint64]Issuer{1: {Charter: "a", Revision: 1}, 3: {Charter: "b", Revision: 1}}, rebuilt.Issuers)
	require.Len(t, first.Issuers, 1)
}

func TestHigherGenerationOverrulesNoLaterRecoveryThatItLacks(t *testing.T) {
	const at = 100
	lower := &State{Charter: Charter{ID: "a"}}
	lower.Shards, lower.Revision = 1, 5
	lower.NewRecovery([]uint32{0}, 0, at)
	lower.Revision = 9
	for name, test := range map[string]struct {
		forked, time uint64
		clash        bool
	}{
		"an earlier recovery":                {5, at - 1, true},
		"a later recovery":                   {5, at + 1, false},
		"a restore":                          {5, 0, false},
		"the next, on clocks that went back": {6, at - 1, false},
	} {
		higher := &State{Charter: Charter{ID: "b", Earlier: map[string]uint64{"a": test.forked}}}
		higher.Shards = 1
		higher.NewRecovery([]uint32{0}, 7, test.time)
		require.True(t, higher.overrules(lower), name)
		require.Equal(t, test.clash, lower.clashesWith(higher), name)
		require.Equal(t, test.clash, higher.clashesWith(lower), name)
	}
}

func TestRecoveryIsDisputedUntilOurOwnCatalogConfirmsIt(t *testing.T) {
	for _, refuted := range []bool{false, true} {
		t.Run(fmt.Sprint("refuted ", refuted), func(t *testing.T) {
			effort.SkipUnlessThorough(t)
			t.Parallel()
			n1 := found(t, 1)[0]
			n2 := join(n1, "n2")
			n2.stop()
			n1.change(func(s *State) { s.NewGeneration([]uint32{0}, 0) })
			acquaint(n1, n2)
			if refuted {
				refute(n1, n2)
			}
			require.NoError(t, n1.Suspend(t.Context(), MaxSuspension))
			eventually(t, func(t *assert.CollectT) { require.Error(t, n1.Check(n1.ctx)) })
			start(n2)
			eventually(t, func(t *assert.CollectT) { require.Error(t, n2.Disputed()) })
			require.Zero(t, n2.State().Generation(0))
			require.NoError(t, n1.Suspend(t.Context(), 0))
			eventually(t, func(t *assert.CollectT) { require.NoError(t, n2.Disputed()) })
			require.NotZero(t, n2.State().Generation(0))
		})
	}
}

// unstarted returns a catalog that has a map of two shards, whose one seat is at an address where nothing answers.
func unstarted(t *testing.T, charter string, recovered ...uint32) *Catalog {
	c, err := New(newFounders(t, 1)[0].cfg)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	s := &State{Seats: []cluster.NodeID{1}, Charter: Charter{ID: charter, Revision: 1}}
	s.Revision, s.Shards, s.Placements = 1, 2, make([]cluster.Placement, 2)
	s.Nodes = []cluster.Node{{ID: 1, Name: "away", ClientAddr: freeAddr(t)}}
	s.NewGeneration(recovered, 0)
	c.state.Store(s.seal())
	return c
}

func TestOnlyOneOfTwoRecoveredSidesGoesOn(t *testing.T) {
	t.Parallel()
	kept, other := unstarted(t, "kept", 0), unstarted(t, "other", 1)
	kept.openDispute(other.State(), "n3")
	other.openDispute(kept.State(), "n1")
	for _, c := range []*Catalog{kept, other} {
		require.False(t, c.settle(true, "kept"), "a recovery is undone")
		require.Equal(t, c == kept, c.settle(false, "kept"))
	}
	require.NoError(t, kept.Disputed())
	require.ErrorContains(t, other.Disputed(), "Only one side can be kept")
}

func TestNodeHaltsWhileItWaitsForARecoveryToBeConfirmed(t *testing.T) {
	t.Parallel()
	c := unstarted(t, "first")
	recovered := c.State().draft()
	recovered.NewGeneration([]uint32{0}, 0)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The lock keeps the wait from ending in a dispute.
	c.weighing.Lock()
	ended := make(chan error, 1)
	go func() { ended <- c.confirm(ctx, recovered.seal()) }()
	eventually(t, func(t *assert.CollectT) { require.Len(t, c.Changed(), 1) })
	require.True(t, c.Halted())

	<-c.Changed()
	cancel()
	c.weighing.Unlock()
	require.ErrorIs(t, <-ended, ErrDown)
	require.False(t, c.Halted())
	require.Len(t, c.Changed(), 1)
}
