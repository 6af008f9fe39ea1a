package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// Each story begins with three founders, and its name is that of a page in journal/bugs, where it has one.
func TestStoriesOfRivalMaps(t *testing.T) {
	// rebuiltOnN3 has n1 and n2 make an edit that n3 misses, and stop.
	rebuiltOnN3 := func(w *world, n1, n2, n3 *machine) {
		w.stop(n3)
		w.touch(n1)
		w.settle()
		w.stop(n1, n2)
		w.start(n3)
		w.require(w.rebuild(n3), "no rebuild")
	}
	for name, story := range map[string]func(w *world, n1, n2, n3 *machine){
		"a rebuild after most disks were lost": func(w *world, n1, n2, n3 *machine) {
			n2.member, n3.member = "", ""
			w.recharter(n1)
			n1.member = ""
			w.requireOn(n1.charter(), n1) // Its new catalog is only starting.
			n1.member = n1.charter()
			w.requireOn("first", n2, n3)
			w.tell(n1)
			w.requireOn(n1.charter(), n1, n2, n3)
		},
		"a rebuild behind a cut": func(w *world, n1, n2, n3 *machine) {
			rebuiltOnN3(w, n1, n2, n3)
			w.start(n1, n2)
			w.require(!w.gather(n1, false) && !w.gather(n3, false), "one side's edits are lost unasked")
			w.gather(n1, true)
			w.requireOn("first", n1, n2, n3)
		},
		"a node that was away for a rebuild": func(w *world, n1, n2, n3 *machine) {
			w.stop(n2, n3)
			w.require(w.rebuild(n1), "no rebuild")
			w.start(n2)
			w.requireOn("first", n2)
			w.gather(n1, false)
			w.requireOn(n1.charter(), n1, n2)
		},
		"a node that stays while the others move": func(w *world, n1, n2, n3 *machine) {
			for _, m := range w.machines {
				m.hints = []string{"n1'", "n2'", "n3"}
			}
			n1.addr, n2.addr = "n1'", "n2'"
			w.recharter(n1, n1, n2)
			w.requireOn(n1.charter(), n1, n2, n3)
		},
		"a node whose flags name one that stays": func(w *world, n1, n2, n3 *machine) {
			n4 := w.join(n3)
			w.settle()
			n1.addr, n2.addr = "n1'", "n2'"
			n2.hints, n3.hints = []string{n1.addr}, []string{n1.addr}
			w.recharter(n1, n1, n2)
			w.tell(n1)
			w.requireOn(n1.charter(), n1, n2, n3, n4)
		},
		"a copy at another address tells the originals": func(w *world, n1, n2, n3 *machine) {
			twin := w.add(n3.name, "n3'", n3.hints, nil)
			twin.disk, twin.lab = n3.disk, true
			twin.rehearsal = true
			w.stop(n1, n3)
			w.recharter(twin, twin)
			w.tell(twin)
			w.requireOn("first", n2)
		},
		"all move": func(w *world, n1, n2, n3 *machine) {
			for _, m := range w.machines {
				m.addr, m.hints = m.addr+"'", []string{"n1'", "n2'", "n3'"}
			}
			w.recharter(n1, n1, n2, n3)
			w.requireOn(n1.charter(), n1, n2, n3)
		},
		"copy-map-takes-over": func(w *world, n1, n2, n3 *machine) {
			copies := w.rehearse("'")
			w.stop(copies...)
			w.start(n1, n2, n3)
			n4, n5 := w.join(n2), w.join(n2)
			w.putIn(n1, copies[0])
			w.requireOn("first", n2, n3, n4, n5)
			w.gather(n2, true)
			w.requireOn("first", n1, n2, n3, n4, n5)
		},
		"copied-disk-serves-running-copy": func(w *world, n1, n2, n3 *machine) {
			w.putIn(n1, w.rehearse("'")[0])
			w.settle()
			w.start(n2, n3)
			w.gather(n2, true)
			w.requireOn("first", n1, n2, n3)
		},
		"rehearsed-recovery-stops-real-nodes": func(w *world, n1, n2, n3 *machine) {
			copies := w.rehearse("'")
			w.recover(copies[0], "", copies[1:]...)
			w.start(n2, n3)
			w.putIn(n1, copies[0])
			w.requireOn("first", n2, n3)
		},
		"a recovery rehearsed at the same addresses": func(w *world, n1, n2, n3 *machine) {
			copies := w.rehearse("")
			added := w.recover(copies[0], "", copies[1:]...)
			w.stop(copies[0], added[0], added[1])
			w.start(n1, n2, n3)
			w.putIn(n2, added[0])
			w.decide(n1, n3)
			w.requireOn("first", n1, n3)
		},
		"a retirement whose catalog is down": func(w *world, n1, n2, n3 *machine) {
			rebuiltOnN3(w, n1, n2, n3)
			w.retire(n3)
			w.edit(n3, "seat", func(s *State) { s.Seats = []cluster.NodeID{1, 2, 3} })
			w.start(n1, n2)
			w.requireOn(n3.charter(), n1, n2, n3)
		},
		"a copy that left a node behind": func(w *world, n1, n2, n3 *machine) {
			copies := w.rehearse("'")
			w.edit(copies[0], "leave n3", func(s *State) { s.Nodes[2].ClientAddr = n3.addr })
			w.stop(copies[2])
			w.start(n3)
			w.edit(copies[0], "seat", func(s *State) { s.Seats = s.Seats[1:2] })
			copies[1].state = copies[0].state
			w.putIn(n1, copies[0])
			n1.copied = false // As if n3 shared no shard with it, and so had no mark.
			w.requireOn("first", n3)
		},
		"successors without a recovery": func(w *world, n1, n2, n3 *machine) {
			rebuiltOnN3(w, n1, n2, n3)
			w.edit(n3, "enrol", func(s *State) { s.Nodes[0].ClientAddr, s.Nodes[1].ClientAddr = "n1'", "n2'" })
			w.add("n1", "n1'", []string{"n3"}, n3.state)
			w.add("n2", "n2'", []string{"n3"}, n3.state)
			w.start(n1, n2)
			w.requireOn("first", n1, n2) // They have the only majority of each shard.
		},
		"a rebuild that missed a join": func(w *world, n1, n2, n3 *machine) {
			w.stop(n3)
			n4 := w.join(n1)
			w.settle()
			w.stop(n1, n2, n4)
			w.start(n3)
			w.require(w.rebuild(n3), "no rebuild")
			w.start(n1)
			w.requireOn("first", n1)
			w.start(n2, n4)
			w.gather(n1, true)
			w.requireOn("first", n1, n2, n3, n4)
		},
		"stale-node-rebuilds-catalog": func(w *world, n1, n2, n3 *machine) {
			w.stop(n3)
			n4, n5 := w.join(n1), w.join(n1)
			w.edit(n4, "remove", func(s *State) { s.Nodes, s.Seats = s.Nodes[2:], append(s.Seats[:0], 4, 5) })
			n4.member, n5.member, n5.state = "first", "first", n4.state
			w.stop(n1, n2, n4, n5)
			w.start(n3)
			w.require(w.rebuild(n3), "no rebuild")
			w.start(n4)
			w.requireOn("first", n4)
			w.start(n5)
			n3.hints = []string{n4.addr} // It knows neither of the two.
			w.gather(n4, true)
			w.requireOn("first", n3, n4, n5)
		},
		"rebuilt-catalog-never-followed": func(w *world, n1, n2, n3 *machine) {
			rebuiltOnN3(w, n1, n2, n3)
			n1.member = ""
			w.start(n1, n2)
			w.gather(n3, true)
			w.requireOn(n3.charter(), n1, n2, n3)
		},
		"two-catalogs-for-good": func(w *world, n1, n2, n3 *machine) {
			rebuiltOnN3(w, n1, n2, n3)
			n4 := w.join(n3)
			w.start(n1, n2)
			w.gather(n3, true)
			w.requireOn(n3.charter(), n1, n2, n3, n4)
		},
		"rebuild-and-retirement-undone": func(w *world, n1, n2, n3 *machine) {
			rebuiltOnN3(w, n1, n2, n3)
			w.retire(n3)
			w.start(n1, n2)
			w.requireOn(n3.charter(), n1, n2, n3)
		},
		"old-disks-serve-after-recovery": func(w *world, n1, n2, n3 *machine) {
			w.stop(w.recover(n3, "", n1, n2)...)
			w.start(n1, n2)
			w.decide(n1, n2)
			w.requireOn(n3.charter(), n1, n2, n3)
		},
		"old-machines-never-hear-of-recovery": func(w *world, n1, n2, n3 *machine) {
			w.stop(w.recover(n3, "'", n1, n2)...)
			w.start(n1, n2)
			w.decide(n1, n2)
			w.requireOn(n3.charter(), n3)
			w.require(n1.replaced && n2.replaced, "old machines serve")
		},
		"old-machines-serve-beside-a-survivor": func(w *world, n1, n2, n3 *machine) {
			successors := w.recover(n3, "", n1, n2)
			w.edit(n3, "move", func(s *State) { s.Nodes[2].ClientAddr, n3.addr = "n3'", "n3'" })
			w.stop(successors...)
			w.start(n1, n2)
			w.decide(n1, n2)
			w.requireOn(n3.charter(), n1, n2, n3)
		},
		"two-recoveries-both-serve": func(w *world, n1, n2, n3 *machine) {
			w.stop(append(w.recover(n3, "", n1, n2), n3)...)
			w.start(n1)
			w.recharter(n1)
			w.extend(n1)
			w.start(n3)
			w.settle()
			w.require(n1.disputes() && n3.disputes(), "both sides serve")
		},
		"two-recoveries-in-one-minute": func(w *world, n1, n2, n3 *machine) {
			// Both are on one catalog, which a copy at the same addresses keeps.
			founded := w.latest["first"]
			w.stop(n2)
			w.extend(n1)
			w.stop(n1, n3)
			w.latest["first"], n3.state = founded, founded
			w.start(n2, n3)
			w.extend(n2)
			w.start(n1)
			w.settle()
			w.require(n1.disputes() && n2.disputes() && n3.disputes(), "a side serves")
		},
		"a node that answered, and then missed the map": func(w *world, n1, n2, n3 *machine) {
			w.stop(w.recover(n3, "", n1)...)
			w.stop(n2)
			w.start(n2)
			w.requireOn("first", n2, n3)
			w.require(n2.state.isKinOf(n3.state), "it does not follow")
		},
		"repeated-recovery-overrules-a-later-one": func(w *world, n1, n2, n3 *machine) {
			first := append(w.recover(n3, "", n1, n2), n3)
			w.extend(n3)
			w.stop(first...)
			w.start(n1)
			w.recharter(n1)
			w.extend(n1)
			w.start(first[1:]...)
			w.settle()
			w.require(n1.disputes() && n3.disputes(), "a side serves")
		},
		"old machines that have finalized an upgrade": func(w *world, n1, n2, n3 *machine) {
			w.stop(append(w.recover(n3, "", n1, n2), n3)...)
			w.start(n1, n2)
			w.edit(n1, "finalize", func(s *State) { s.Formats.Required++ })
			w.start(n3)
			w.requireOn(n3.charter(), n3)
			w.require(n1.disputes() && n2.disputes(), "old machines serve")
		},
		"old machines whose flags name a survivor that has moved": func(w *world, n1, n2, n3 *machine) {
			w.recover(n3, "'", n1, n2)
			w.edit(n3, "move", func(s *State) { s.Nodes[2].ClientAddr, n3.addr = "n3'", "n3'" })
			n1.hints, n2.hints, n3.hints = []string{n3.addr}, []string{n3.addr}, nil
			w.start(n1, n2)
			w.decide(n1, n2)
			w.require(n1.replaced && n2.replaced, "old machines serve")
		},
		"a working catalog proves no recovery": func(w *world, n1, n2, n3 *machine) {
			successors := w.recover(n3, "'", n1, n2)
			w.stop(successors...)
			w.start(n1, n2)
			w.settle()
			w.require(n1.disputes() && n2.disputes(), "old machines serve")
			w.start(successors...)
			w.decide(n1, n2)
			w.require(n1.replaced && n2.replaced, "old machines wait on")
		},
		"old-disks-condemn-restored-survivor": func(w *world, n1, n2, n3 *machine) {
			n3.restored = true
			w.stop(w.recover(n3, "", n1, n2)...)
			w.start(n1, n2)
			w.decide(n1, n2)
			w.requireOn(n3.charter(), n1, n2, n3)
		},
		"old-machines-refute-restored-survivor": func(w *world, n1, n2, n3 *machine) {
			n3.restored = true
			w.recover(n3, "'", n1, n2)
			w.start(n1, n2)
			w.decide(n1, n2)
			w.require(n1.replaced && n2.replaced, "old machines serve")
		},
		"empty-disk-joins-running-copy": func(w *world, n1, n2, n3 *machine) {
			copies := w.rehearse("'")
			w.edit(copies[0], "leave n3", func(s *State) { s.Nodes[2].ClientAddr = n3.addr })
			w.retire(copies[0])
			w.stop(copies[2])
			w.empty(n3, copies[0])
			w.start(n1, n2)
			w.requireOn("first", n1, n2, n3)
		},
		"rehearsed-disk-overrules-sound-nodes": func(w *world, n1, n2, n3 *machine) {
			copies := w.rehearse("")
			copies[2].copied = false // The real n3 has not run since, so no mark tells them apart.
			w.stop(append(w.recover(copies[2], "", copies[:2]...), copies[2])...)
			w.start(n1, n2)
			w.putIn(n3, copies[2])
			w.decide(n1, n2)
			w.requireOn("first", n1, n2)
		},
		"two-rehearsed-disks-overrule-most-nodes": func(w *world, n1, n2, n3 *machine) {
			n4, n5 := w.join(n1), w.join(n1)
			w.settle()
			copies := w.rehearse("")
			copies[2].copied = false
			added := w.recover(copies[2], "", copies[:2]...)
			w.stop(append(added, copies...)...)
			w.start(n1, n4, n5)
			w.putIn(n3, copies[2])
			w.putIn(n2, added[1])
			w.decide(n1, n4, n5)
			w.requireOn("first", n1, n4, n5)
		},
		"a rehearsal's disk that is a whole catalog": func(w *world, n1, n2, n3 *machine) {
			copies := w.rehearse("")
			copies[0].copied = false
			w.extend(copies[0])
			w.edit(copies[0], "unseat", func(s *State) { s.Seats = s.Seats[:1] })
			w.stop(copies...)
			w.start(n2, n3)
			w.putIn(n1, copies[0])
			w.decide(n2, n3)
			w.requireOn("first", n2, n3)
		},
		"rebuild-on-a-successor-blocks-recovery": func(w *world, n1, n2, n3 *machine) {
			w.stop(n1, n2)
			successor := w.add("n1", "n1'", []string{"n3"}, n3.state)
			w.require(!w.rebuild(successor), "a rebuild that n3 will not follow")
			w.require(w.rebuild(n3), "no rebuild")
			w.settle()
			w.require(successor.charter() == n3.charter(), "two catalogs")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			story(w, w.machines[0], w.machines[1], w.machines[2])
		})
	}
}

// The story of rebuild-on-an-unasked-node, on each node in turn.
func TestRebuildIsFollowedWhereverASampleFalls(t *testing.T) {
	for at := range witnesses + 2 {
		w := newWorld(t, witnesses+2)
		w.latest["first"].Placements[0].Nodes = []cluster.NodeID{1, 2, 3}
		w.machines[1].member, w.machines[2].member = "", ""
		w.require(w.rebuild(w.machines[at]), "no rebuild")
		w.require(w.machines[(at+1)%3].charter() == w.machines[at].charter(), "the first to hear of it does not follow")
	}
}

func eachHistory(t *testing.T, history func(w *world, r *rand.Rand)) {
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, 3+r.IntN(3))
		w.note("seed %d", seed)
		history(w, r)
	}
}

// wander has some machines stop, start, edit and meet at random, and do whatever else is given.
func (w *world) wander(r *rand.Rand, more ...func(*machine)) {
	pick := func() *machine { return w.machines[r.IntN(len(w.machines))] }
	meet := func(m *machine) { w.meet(m, pick()) }
	steps := append(more, meet, meet, meet, w.touch, w.seat, func(m *machine) { w.stop(m) }, func(m *machine) { w.start(m) })
	for range 60 {
		if m := pick(); !m.lab {
			steps[r.IntN(len(steps))](m)
		}
	}
}

// Whatever was rebuilt behind whose back, all nodes come to one catalog, after two more commands at most.
func TestGeneratedRebuildsEndInOneCatalog(t *testing.T) {
	eachHistory(t, func(w *world, r *rand.Rand) {
		w.wander(r, func(m *machine) { w.rebuild(m) })
		w.start(w.machines...)
		w.settle()
		if !slices.ContainsFunc(w.machines, func(m *machine) bool { return w.works(m.state) }) && !slices.ContainsFunc(w.machines, w.rebuild) {
			// Each side has edits that the other lacks. The refusal says to stop the one that is wrong.
			w.stop(w.machines[1:]...)
			w.require(w.rebuild(w.machines[0]), "no rebuild")
			w.start(w.machines...)
		}
		w.require(slices.ContainsFunc(w.machines, func(m *machine) bool { return w.gather(m, true) }), "no catalog takes the others in")
		w.requireOn(w.machines[0].charter(), w.machines...)
		w.require(w.works(w.machines[0].state), "their catalog is down")
	})
}

func TestGeneratedJoinsAndRetirementsThrowNobodyOut(t *testing.T) {
	eachHistory(t, func(w *world, r *rand.Rand) {
		founders := slices.Clone(w.machines)
		rarely := func(step func(*machine)) func(*machine) {
			return func(m *machine) {
				if r.IntN(4) == 0 {
					step(m)
				}
			}
		}
		w.wander(r, func(m *machine) { w.rebuild(m) }, rarely(func(m *machine) { w.join(m) }), rarely(w.retire))
		w.start(w.machines...)
		w.settle()
		retired := func(m *machine) bool { return m.state.Retired }
		for _, m := range founders {
			w.require(retired(m) || !slices.ContainsFunc(founders, retired), fmt.Sprint(m, " serves beside a retired node"))
		}
	})
}

func TestGeneratedRecoveriesStopAllThatReachTheSurvivor(t *testing.T) {
	eachHistory(t, func(w *world, r *rand.Rand) {
		old := slices.Clone(w.machines)
		survivor := old[0]
		w.recover(survivor, []string{"", "'"}[r.IntN(2)], old[1:2+r.IntN(len(old)-1)]...)
		survivor.restored = r.IntN(2) == 0
		w.wander(r, func(m *machine) { w.rebuild(m) })
		w.stop(w.machines...)
		w.start(old...)
		w.settle()
		for _, m := range old {
			w.require(!m.runs() || m.disputes() || !m.state.lacksRecoveryOf(survivor.state), fmt.Sprint(m, " serves the old generation"))
		}
	})
}

func TestGeneratedRehearsalsChangeNothing(t *testing.T) {
	effort.SkipUnlessThorough(t)
	eachHistory(t, func(w *world, r *rand.Rand) {
		originals, suffix := slices.Clone(w.machines), []string{"", "'"}[r.IntN(2)]
		copies := w.rehearse(suffix)
		switch r.IntN(3) {
		case 0:
			w.retire(copies[0])
		case 1:
			copies = append(copies[:1], w.recover(copies[0], "", copies[1:]...)...)
		}
		w.settle()
		if suffix == "" || r.IntN(2) == 0 {
			w.stop(copies...)
		}
		w.start(originals...)
		w.wander(r)
		bad := r.IntN(len(originals))
		w.putIn(originals[bad], copies[bad])
		w.wander(r)
		w.start(originals...)
		w.decideAny()
		w.requireOn("first", slices.Delete(originals, bad, bad+1)...)
	})
}
