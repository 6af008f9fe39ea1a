package core

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// A start is proven if the disk lives up to the mark that its machine has kept: see package identity.
// After any other, each replica is in doubt until it has heard from its peers: see shard/doubt.go.

// These are logged when the end of the log is damaged, and when a replica in doubt goes on without a lost one's word.
const (
	DoubtWarning   = "the last writes to this disk may be lost, so each replica waits for the word of all its peers"
	ExcusedWarning = "a peer has lost its disk, so this one is taken on trust: if it has gone back in time as well, writes may be lost"
)

// AccusedWarning is logged when a node can't tell whether its own disk is the bad one, or a peer's.
const AccusedWarning = "this node and a peer ignore each other, and both keep their data"

// doubt is what the node as a whole does about a start that was not proven.
type doubt struct {
	// open is set until the disk has it that every replica has made up for all that it may have lost.
	open bool
	// waived are the nodes that an operator has said to do without.
	waived []cluster.NodeID
	// waiting describes the waits as of checked, and is nil if there are none.
	waiting error
	checked time.Duration
	warned  bool
}

// doubtDisk is for a log whose end is damaged. The node may have acknowledged what it
// has lost, so it goes on as an old copy does. That is saved first, as the evidence is about to go.
func (config *Config) doubtDisk(reason error) error {
	if config.Map.Replicas == 1 {
		return reason // No peer can make up for the loss, so only an operator may accept it.
	}
	config.Logger.Warn(DoubtWarning, "reason", reason)
	config.Identity.InDoubt = true
	config.Identity.Cut = true
	return config.SaveIdentity(*config.Identity)
}

// beginRun weighs the disk, whose log ends at end, and saves the verdict before the mark that it rests on is replaced.
func (c *Core) beginRun(end uint64) error {
	config, id := &c.config, c.config.Identity
	kept := config.Kept.Against(id)
	if config.Reopened {
		wasCut := id.Cut
		if id.Weigh(kept, end); id.Cut && !wasCut {
			config.Logger.Warn(DoubtWarning, "reason", "the disk falls short of the mark that this machine has kept")
		}
	}
	if len(id.Runs) == 0 {
		id.Since = lastRecovery(c.layout)
	}
	if err := id.Begin(config.Nonce, end); err != nil {
		return err
	}
	if config.Leads == nil {
		config.Leads = make([]identity.Lead, c.layout.Shards)
	} else if id.Doubted() {
		for i := range config.Leads {
			config.Leads[i].Forget()
		}
	}
	c.keep(kept, config.Nonce)
	if err := config.SaveIdentity(*id); err != nil {
		return err
	}
	c.doubt.open = id.Doubted()
	c.syncs = syncs{requested: end}
	c.setSynced(end)
	return nil
}

func (c *Core) tendDoubt() {
	d := &c.doubt
	if !d.open {
		return
	}
	if !d.warned && slices.ContainsFunc(c.lanes, func(l *lane) bool { return l.shards.Excused }) {
		d.warned = true
		c.config.Logger.Warn(ExcusedWarning)
	}
	if c.now.Mono-d.checked >= timeout.Tick {
		d.checked = c.now.Mono
		// The node logs each new error.
		if waits := c.waits(); len(waits) == 0 {
			d.waiting = nil
		} else if text := c.layout.DescribeWaits(waits); d.waiting == nil || d.waiting.Error() != text {
			d.waiting = errors.New(text)
		}
	}
	c.liftDoubt()
}

// liftDoubt clears the disk's name once every replica has made up for whatever it may have lost.
func (c *Core) liftDoubt() {
	id := c.config.Identity
	inDoubt := func(s *slot) bool { return s.replica != nil && s.replica.InDoubt() }
	if !id.Doubted() || !c.Trusted() || c.storeJobs.running || slices.ContainsFunc(c.slots, inDoubt) {
		return
	}
	id.Clear()
	for _, l := range c.lanes {
		l.shards.Doubted, l.shards.Suspect, l.shards.Cut = false, false, false
	}
	cleared := *id
	c.afterSync(func() {
		c.host.Go(func() error { return c.config.SaveIdentity(cleared) }, func() { c.doubt = doubt{} })
	})
}

// accusation is a peer's mark that this disk fails, and that is neither believed nor refuted.
type accusation struct {
	by    cluster.NodeID
	since time.Duration
	// err is set once it has lasted. Most end within a round trip.
	err error
}

func (c *Core) tendAccusation() {
	switch a, by := &c.standing.accusation, c.peers.Accuser(); {
	case by != a.by:
		*a = accusation{by: by, since: c.now.Mono}
	case by != 0 && a.err == nil && c.now.Mono-a.since >= timeout.Longest:
		a.err = fmt.Errorf("%s remembers more of this disk than the disk does. Either this one has gone back in time, or that one is from a copy "+
			"of the cluster that was tried out: start the bad one on an empty disk, and keep its directory", c.layout.NameOf(by))
		c.config.Logger.Warn(AccusedWarning, "because", a.err)
	}
}

// accused reports whether a disk that passed for proven must not begin to take part. No replica's doubt covers what it may have lost.
func (c *Core) accused() bool {
	return !c.Trusted() && !c.config.Identity.Doubted() && c.peers.Accuser() != 0
}

// Vet weighs another node's disk. It is refuted if it does not live up to our marks of it,
// and otherwise a fellow if it votes in a shard that this node holds.
func (c *Core) Vet(other *identity.Identity) (fellow, refuted bool) {
	if c.peers.Refutes(other) {
		return false, true
	}
	votes := func(m membership.Member) bool { return m.Disk == other.Disk && m.Votes() }
	return slices.ContainsFunc(c.slots, func(s *slot) bool {
		return s.replica != nil && slices.ContainsFunc(s.replica.Summary().Group.Members, votes)
	}), false
}

// waits lists the nodes that are waited for, once they have had the time to answer.
func (c *Core) waits() (waits []cluster.Wait) {
	if c.accused() && c.hasWaited() {
		return []cluster.Wait{{For: c.peers.Accuser(), Silent: true, Accuses: true}}
	}
	if !c.doubt.open || !c.hasWaited() {
		return nil
	}
	shards := map[cluster.NodeID][]uint32{}
	if c.standing.caution == shard.InDoubt {
		for _, node := range c.unheard() {
			shards[node] = nil
		}
	}
	for _, s := range c.slots {
		if s.replica != nil {
			for _, node := range s.replica.WaitsFor() {
				shards[node] = append(shards[node], s.shard)
			}
		}
	}
	for _, node := range slices.Sorted(maps.Keys(shards)) {
		silent := node != c.config.Self && !c.peers.Live(node)
		waits = append(waits, cluster.Wait{For: node, Shards: shards[node], Silent: silent, Accuses: silent && c.peers.Accuses(node)})
	}
	return waits
}

// unheard returns the peers that have yet to show the mark that they remember of this disk.
func (c *Core) unheard() []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(c.standing.watched), func(node cluster.NodeID) bool {
		return c.peers.Answered(node) || slices.Contains(c.doubt.waived, node)
	})
}

// Witnesses returns the peers that may yet show that a disk in doubt has gone back, or that ignore it as a copy's.
func (c *Core) Witnesses() []cluster.NodeID {
	if !c.doubt.open {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.standing.watched), func(node cluster.NodeID) bool {
		return c.peers.Answered(node) && c.peers.Accepted(node) || slices.Contains(c.doubt.waived, node)
	})
}

// WentBack reports whether one has, and the disk is kept all the same.
func (c *Core) WentBack() bool { return c.peers.WentBack() }

// DoWithout is an operator's leave to go on without a node's word, for as long as this process
// runs. It reports whether the node was waited for, and otherwise changes nothing.
func (c *Core) DoWithout(node cluster.NodeID) bool {
	if !slices.ContainsFunc(c.waits(), func(w cluster.Wait) bool { return w.For == node }) {
		return false
	}
	if c.accused() {
		c.peers.Dismiss(node)
		return true
	}
	c.doubt.waived, c.doubt.checked = append(c.doubt.waived, node), 0
	for _, l := range c.lanes {
		l.shards.Waived = c.doubt.waived
	}
	return true
}
