package catalog

import (
	"encoding/json"
	"errors"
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
	"github.com/parcelwise/waybill/internal/storage/identity"
	"github.com/parcelwise/waybill/internal/transport/peer"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func (n *testNode) change(change func(*State)) {
	eventually(n.t, func(t *assert.CollectT) {
		_, err := n.Edit(n.t.Context(), func(s *State) error { change(s); return nil })
		require.NoError(t, err)
	})
}

// recoverWith adds a recovery that the nodes have answered, and strangers in the place of all others.
func recoverWith(s *State, nodes ...*testNode) {
	answered := map[cluster.NodeID]cluster.RunID{}
	for _, n := range s.Nodes {
		answered[n.ID] = cluster.RunID(identity.Random())
	}
	for _, n := range nodes {
		me, _ := n.self(s)
		answered[me.ID] = cluster.RunID(n.cfg.Disks.Own().Runs[0].Nonce)
	}
	s.NewGeneration([]uint32{0}, 0)
	s.Recover(answered, 0)
}

// putBack stops the node, and gives it a stopped copy's directory.
func (n *testNode) putBack(from *testNode) {
	n.stop()
	require.NoError(n.t, os.RemoveAll(n.cfg.Dir))
	require.NoError(n.t, os.CopyFS(n.cfg.Dir, os.DirFS(from.cfg.Dir)))
}

// setAsideIfGivenUp does what package node does before a start.
func (n *testNode) setAsideIfGivenUp() bool {
	inherit := GivenUp(n.cfg.Dir)
	if inherit != nil {
		require.NoError(n.t, errors.Join(os.RemoveAll(n.cfg.Dir), inherit()))
	}
	return inherit != nil
}

// gatherWithLoss moves nodes to this one's catalog, once that works.
func (n *testNode) gatherWithLoss(others ...*testNode) { n.gatherWithout(nil, others...) }

func (n *testNode) gatherWithout(stopped []string, others ...*testNode) {
	n.touch()
	eventually(n.t, func(t *assert.CollectT) {
		err := n.gather(n.t.Context(), true, stopped...)
		for _, other := range others {
			require.Equal(t, n.State().Charter.ID, other.State().Charter.ID, err)
		}
	})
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
			nodes[1].gatherWithLoss(nodes[0])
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
	for _, s := range []*State{early, late} {
		s.Revision += 100
		require.Error(t, n4.consider(t.Context(), s.seal()))
		require.Error(t, nodes[1].consider(t.Context(), s))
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
	// It knows neither of the others, so its flags must name one.
	stale.stop()
	stale.cfg.Join = rest[0].cfg.Listen
	start(stale)
	rest[0].gatherWithout([]string{"n1"}, stale) // Its map still has the node that was removed.
	awaitCharter(charter, stale, rest[0], rest[1])
	requireListed(append(rest, stale)...)
}

func TestRebuildBehindACutGivesWayOnlyIfTheLossIsAccepted(t *testing.T) {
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
	nodes[2].touch()
	require.Error(t, nodes[2].consider(t.Context(), nodes[0].State()))
	eventually(t, func(c *assert.CollectT) {
		require.ErrorContains(c, nodes[0].Rebuild(t.Context()), "give --accept-loss")
	})
	nodes[0].gatherWithLoss(nodes[2])
	awaitCharter(charter, nodes...)
	requireListed(nodes...)
}

func TestNodeWhoseEditsARebuildMissedFollowsOnlyIfTheLossIsAccepted(t *testing.T) {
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
	require.ErrorContains(t, nodes[0].considerFrom(t.Context(), nodes[2].State(), nodes[2].cfg.Listen), "lacks edits")
	nodes[2].gatherWithLoss(nodes[0])
	awaitCharter(charter, nodes...)
}

// Whatever is known of that disk, its recovery may be real or rehearsed.
func TestALoneDisksRecoveryIsNeitherTakenNorIgnored(t *testing.T) {
	for _, disk := range []string{"sound", "refuted"} {
		for _, isReal := range []bool{false, true} {
			t.Run(fmt.Sprint(disk, ", real ", isReal), func(t *testing.T) {
				if disk != "sound" || isReal {
					effort.SkipUnlessThorough(t)
				}
				t.Parallel()
				old, survivor := rebuiltWithout(t)
				charter := old[0].State().Charter.ID
				start(survivor)
				survivor.change(func(s *State) { recoverWith(s, survivor) })
				recovered := survivor.State()
				// Its catalog is down, as the other members were on the disks that took the place of the old ones.
				survivor.cfg.Trusted = make(chan struct{})
				for _, n := range old {
					if disk == "refuted" {
						refute(survivor, n)
					}
				}
				meet(old, survivor)
				for _, n := range old {
					eventually(t, func(t *assert.CollectT) { require.Equal(t, errDisputed, n.Disputed()) })
				}
				stop(append(old, survivor)...)
				start(old...)
				for _, n := range old {
					require.Error(t, n.Disputed(), "a restart decides nothing")
					require.Equal(t, charter, n.State().Charter.ID)
				}

				waited, _ := old[0].Decide(t.Context(), isReal)
				require.Equal(t, []string{"n1", "n2"}, waited)
				stop(old...)
				for _, n := range old {
					require.Equal(t, isReal, n.setAsideIfGivenUp())
				}
				start(append(old, survivor)...)
				if isReal {
					charter = recovered.Charter.ID
				}
				for _, n := range old {
					_ = n.consider(t.Context(), recovered)
					require.NoError(t, n.Disputed())
					require.Equal(t, charter, n.State().Charter.ID)
				}
				waited, _ = old[0].Decide(t.Context(), !isReal)
				require.Empty(t, waited)
			})
		}
	}
}

func TestSurvivorAtAnUnknownAddressStopsANode(t *testing.T) {
	for _, by := range []string{"a call", "a handshake"} {
		t.Run(by, func(t *testing.T) {
			t.Parallel()
			old, addr := found(t, 1)[0], freeAddr(t)
			recovered := old.State().draft()
			recovered.Charter.ID, recovered.Seats = "rebuilt", nil
			recoverWith(recovered)
			recovered.seal()

			mux := http.NewServeMux()
			mux.HandleFunc("/catalog/state", func(w http.ResponseWriter, _ *http.Request) { w.Write(recovered.encoded) })
			l, err := net.Listen("tcp", withPort(addr, peerPort))
			require.NoError(t, err)
			survivor := &http.Server{Handler: peer.Guard(mux)}
			go survivor.Serve(l)
			defer survivor.Close()

			if by == "a call" {
				old.NoteCaller(&http.Request{Header: http.Header{callerHeader: {addr}}})
			} else {
				old.NoteRecovery(withPort(addr, peerPort))
			}
			eventually(t, func(t *assert.CollectT) { require.Error(t, old.Disputed()) })

			// A node that follows this one must ask elsewhere. One that is about to act still gets the map.
			_, err = old.fetch(t.Context(), old.cfg.Listen, old.State(), holdFor)
			require.ErrorContains(t, err, "had no part in")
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
	require.NoError(t, n1.recharter(n1.State(), nil))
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
	nodes[1].gatherWithLoss(nodes[0])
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
	server := &http.Server{Handler: peer.Guard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/catalog/rebuilt" {
			told <- r.Header.Get(callerHeader)
		}
		http.NotFound(w, r)
	}))}
	go server.Serve(l)
	defer server.Close()
	require.NoError(t, n2.recharter(n2.State(), []Founder{{"n1", withPort(l.Addr().String(), -peerPort)}}))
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
	survivor.change(func(s *State) { recoverWith(s, survivor) })
	successors := []*testNode{join(survivor, "n1"), join(survivor, "n2")}
	recovered := survivor.State()
	meet(old, append(successors, survivor)...)
	for _, n := range old {
		eventually(t, func(t *assert.CollectT) { require.Error(t, n.Disputed()) })
		require.True(t, n.settle(recovered.LineageName().String()))
	}

	// They are most of the founders, and would move the catalog to themselves.
	stop(append(successors, old...)...)
	for _, n := range old {
		require.True(t, n.setAsideIfGivenUp())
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
	acquaint(copies...)
	start(copies...)
	copies[0].change(func(s *State) { recoverWith(s, copies...) })
	start(nodes...)
	for _, n := range nodes {
		require.Error(t, n.consider(t.Context(), copies[0].State()))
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

func TestOperatorMovesAWorkingCatalogsNodesToAnother(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	old, survivor := rebuiltWithout(t)
	start(survivor)
	charter := survivor.State().Charter.ID
	meet(old, join(survivor, "n4"), join(survivor, "n5"), survivor)
	require.Error(t, old[0].consider(t.Context(), survivor.State()), "though more nodes run on it")
	survivor.gatherWithLoss(old...)
	awaitCharter(charter, old[0], old[1], survivor)
}

func TestNodeLeavesNobodyBehindWhileItsCatalogStarts(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	old, survivor := rebuiltWithout(t)
	start(survivor)
	n4, n5 := join(survivor, "n4"), join(survivor, "n5")
	survivor.cfg.Trusted = make(chan struct{})
	meet(old, n4, n5, survivor)
	require.Error(t, survivor.consider(t.Context(), old[0].State()))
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
	}
}

func TestMapFromBeforeLineagesHasOneStepForAllItsRecoveries(t *testing.T) {
	lineage := func(stored string) []cluster.Recovery {
		var s State
		require.NoError(t, json.Unmarshal([]byte(stored), &s))
		// Once edited, it keeps that step, though its issuers are gone.
		saved, err := json.Marshal(s.draft())
		require.NoError(t, err)
		var again State
		require.NoError(t, json.Unmarshal(saved, &again))
		require.Equal(t, s.Recoveries, again.Recoveries)
		return s.Recoveries
	}
	require.Empty(t, lineage(`{"id":"a"}`))
	require.Empty(t, lineage(`{"generations":[2,1],"restore":{"first":1,"last":2}}`))
	recovered := lineage(`{"revision":5,"generations":[0,7],"issuers":{"7":{"charter":"a","revision":4}}}`)
	require.Len(t, recovered, 1)
	require.EqualValues(t, 7, recovered[0].Generation)
	require.Equal(t, recovered, lineage(`{"revision":9,"generations":[0,7],"issuers":{"7":{"charter":"a","revision":4}}}`))
	require.NotEqual(t, recovered, lineage(`{"generations":[0,7],"issuers":{"7":{"charter":"b","revision":4}}}`))
	require.NotEqual(t, recovered, lineage(`{"generations":[7,0]}`))
}

// A copy at the same addresses keeps the charter, so the word of etcd proves nothing.
func TestOwnCatalogsRecoveryIsTakenOnlyByADiskThatAnswered(t *testing.T) {
	for _, answered := range []bool{false, true} {
		t.Run(fmt.Sprint("answered ", answered), func(t *testing.T) {
			t.Parallel()
			n1 := found(t, 1)[0]
			n2 := join(n1, "n2")
			stop(n1, n2)
			acquaint(n1, n2)
			refute(n1, n2) // As a survivor from a copy is.
			start(n1)
			n1.change(func(s *State) { recoverWith(s, map[bool][]*testNode{false: {n1}, true: {n1, n2}}[answered]...) })
			start(n2)
			eventually(t, func(t *assert.CollectT) {
				require.Equal(t, answered, n2.Check(n2.ctx) == nil)
				require.Equal(t, answered, n2.Disputed() == nil)
			})
			require.Equal(t, answered, n2.State().isKinOf(n1.State()))
		})
	}
}

// recoveredAlone returns a catalog that has not started, with a recovery that no other has.
func recoveredAlone(t *testing.T) *Catalog {
	c, err := New(newFounders(t, 1)[0].cfg)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	s := &State{Seats: []cluster.NodeID{1}, Charter: Charter{ID: "first", Revision: 1}}
	s.Revision, s.Shards, s.Placements = 1, 2, make([]cluster.Placement, 2)
	s.Nodes = []cluster.Node{{ID: 1, Name: "away", ClientAddr: freeAddr(t)}}
	recoverWith(s)
	c.state.Store(s.seal())
	return c
}

func TestOnlyOneOfTwoRecoveredSidesGoesOn(t *testing.T) {
	t.Parallel()
	kept, other := recoveredAlone(t), recoveredAlone(t)
	require.Equal(t, errDisputed, kept.consider(t.Context(), other.State()))
	require.Equal(t, errDisputed, other.consider(t.Context(), kept.State()))
	for _, c := range []*Catalog{kept, other} {
		require.False(t, c.settle(recoveredAlone(t).State().LineageName().String()), "the word is about a third side")
		require.True(t, c.settle(kept.State().LineageName().String()))
	}
	require.Equal(t, ErrGivenUp, other.Disputed())

	later := other.State().draft()
	recoverWith(later)
	require.Error(t, kept.consider(t.Context(), later))
	require.NoError(t, kept.Disputed(), "nor does a later recovery on that side stop it")
}

func TestDisplacedNodeShowsNoMapToAnotherLineage(t *testing.T) {
	c := recoveredAlone(t)
	c.State().Nodes[0].Name = c.cfg.Name
	for lineage, status := range map[string]int{c.State().LineageName().String(): http.StatusOK, "other": http.StatusConflict} {
		answer := httptest.NewRecorder()
		c.serveState(answer, httptest.NewRequest("GET", "/catalog/state?lineage="+lineage, nil))
		require.Equal(t, status, answer.Code)
	}
}
