package catalog

// Rival maps. One charter's etcd puts its maps in order, but a revision says nothing across charters:
// any node can make a new one, also on an old map or on a copy of the cluster. Nor is it enough that a
// charter was made from our very map, as a copy's may be. So a node changes charters only for a catalog
// that is seen to be in use, and leaves one that works only to follow more nodes.
// But nodes that an operator gave up may well be a majority, as their loss is what a rebuild is for.
// So numbers don't count against a retirement or a recovery that was made without them.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// consider takes a map that another node has passed on, or says why not.
func (c *Catalog) consider(ctx context.Context, s *State) error {
	ours := c.State()
	switch {
	case s.ID != ours.ID:
		return errors.New("it is of another cluster")
	case s.Charter.ID != ours.Charter.ID:
		return c.considerRival(ctx, s)
	case s.Revision <= ours.Revision:
		return nil
	case s.LastNode < ours.LastNode:
		return errors.New("it has never known all of our nodes")
	}
	// A copy that has run at the same addresses keeps the charter. So where it matters most, the catalog is asked.
	if (c.seated(ours) || !c.keepsPlace(ours, s)) && c.Check(ctx) == nil {
		if c.State().Revision < s.Revision {
			return errors.New("the catalog has not made it")
		}
		return nil
	}
	c.adopt(s)
	return nil
}

func (c *Catalog) considerRival(ctx context.Context, s *State) error {
	c.weighing.Lock()
	defer c.weighing.Unlock()
	ours := c.State()
	if s.Charter.ID == ours.Charter.ID {
		return nil
	}
	var oursWorks bool
	var checking sync.WaitGroup
	checking.Go(func() { oursWorks = c.Check(ctx) == nil })
	conn, down := c.connect(ctx, s, 0)
	if down == nil {
		s = conn.state
		conn.Close()
	}
	checking.Wait()

	ours = c.State()
	if err := c.weigh(ctx, ours, s, oursWorks, down == nil); err != nil {
		// A node may only be behind, or its new catalog be starting.
		if !ours.includes(s) && (down == nil || !s.includes(ours)) && c.refused != s.Charter.ID && ctx.Err() == nil {
			c.refused = s.Charter.ID
			c.log.Warn("another node has a map from another catalog, and this node keeps its own: see \"Rival maps\" in the operators' guide", "because", err)
		}
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.State() != ours {
		return errors.New("our own map changed meanwhile")
	}
	c.log.Warn("taking the map of another catalog", "revision", s.Revision, "had", ours.Revision, "keeps_all_edits", s.includes(ours))
	c.saveLocked(s)
	return nil
}

// weigh returns nil if the node is to give up its map for one of another charter.
func (c *Catalog) weigh(ctx context.Context, ours, theirs *State, oursWorks, theirsWorks bool) error {
	_, listed := c.self(theirs)
	whole, stays, recovered := theirs.includes(ours), c.keepsPlace(ours, theirs), ours.hasEarlierGeneration(theirs)
	retired := theirs.Retired && !ours.Retired && !ours.includes(theirs)
	poll := sync.OnceValue(func() tally { return c.poll(ctx, ours, theirs) })
	switch {
	case !whole && theirs.undoes(ours):
		return errors.New("it is from before a rebuild, a recovery, a restore, a retirement or an upgrade")
	case theirsWorks && (retired && stays || (retired || recovered) && c.hasSuccessor(ctx, theirs)) && poll().crossed:
		return ctx.Err()
	case recovered && stays && c.cfg.Waits != nil && c.cfg.Waits():
		// A node that serves has no reason to doubt its disk, and takes such a map for a rehearsal's.
		return ctx.Err()
	case !whole && !theirsWorks:
		return errors.New("it lacks edits that ours has, and its catalog is down")
	case !stays && !c.Displaced() && (listed || !theirsWorks):
		return errors.New("it does not have this node at its address")
	case !listed && !whole && !(recovered && oursWorks && poll().crossed):
		return errors.New("it does not have this node")
	}
	// A catalog that stays down may be gone for good. So edits that a rebuild has missed are given up, if no node or replica goes with them.
	harmless := whole || !oursWorks && !recovered && theirs.hasNodesOf(ours) && c.Check(ctx) != nil && poll().crossed
	switch {
	case !(theirsWorks && (oursWorks || harmless)) && !poll().most:
		return errors.New("most of its nodes do not run on it")
	case (oursWorks || !harmless) && !poll().wins:
		return errors.New("it does not have more nodes than ours")
	}
	return ctx.Err()
}

// hasSuccessor reports whether another node runs on s under the name of this one, which has not moved.
func (c *Catalog) hasSuccessor(ctx context.Context, s *State) bool {
	node, listed := c.self(s)
	return listed && !c.Displaced() && node.ClientAddr != c.cfg.Advertise && c.charterOf(ctx, node) == s.Charter.ID
}

// keepsPlace reports whether the next map has this node under the same number, and at the address where it runs.
func (c *Catalog) keepsPlace(ours, next *State) bool {
	was, _ := c.self(ours)
	is, listed := c.self(next)
	return listed && is.ID == was.ID && is.ClientAddr == c.cfg.Advertise
}

// hasNodesOf reports whether s has every node of another map, at the same address.
func (s *State) hasNodesOf(other *State) bool {
	return !slices.ContainsFunc(other.Nodes, func(n cluster.Node) bool {
		same, _ := s.Node(n.ID)
		return same.ClientAddr != n.ClientAddr
	})
}

// includes reports whether s has every edit of another map.
func (s *State) includes(other *State) bool {
	if s.Charter.ID == other.Charter.ID {
		return s.Revision >= other.Revision
	}
	at, forked := s.forkFrom(other)
	return forked && at >= other.Revision
}

// forkFrom returns the revision at which the history of s left the charter of another map, if it did.
func (s *State) forkFrom(other *State) (revision uint64, forked bool) {
	if len(s.Charter.Earlier) == 0 && s.Charter.Revision > other.Charter.Revision {
		// 1.0.0 keeps no such list.
		return s.Charter.Revision - revisionLeap, true
	}
	revision, forked = s.Charter.Earlier[other.Charter.ID]
	return revision, forked
}

// undoes reports whether s is from before something that can't be taken back.
func (s *State) undoes(ours *State) bool {
	at, forked := ours.forkFrom(s)
	return s.hasEarlierGeneration(ours) || forked && s.Revision < at ||
		ours.Retired && !s.Retired || s.Formats.Required < ours.Formats.Required
}

// hasEarlierGeneration reports whether s is from before a recovery or a restore that another map has.
func (s *State) hasEarlierGeneration(other *State) bool {
	for shard := range uint32(other.Shards) {
		if s.Generation(shard) < other.Generation(shard) {
			return true
		}
	}
	return false
}

// offer is a map, and where it came from.
type offer struct {
	*State
	addr string
}

// checkBasis makes sure that a new charter made from s would lose no edit that a node has shown.
func checkBasis(s *State, offers []offer) error {
	for _, o := range offers {
		if !s.includes(o.State) {
			return fmt.Errorf("the node at %s has a map with edits that this one lacks. If that map is the right one, ask that node. If not, stop it first", o.addr)
		}
	}
	return nil
}
