package core

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/liveness"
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

// TrustedNotice is logged when a replica in doubt first goes on without a peer, because an operator vouches for the disks.
const TrustedNotice = "a peer is away, and trust-disks is on, so replicas go on without it: if this disk has been put back, writes may be lost"

// AccusedWarning is logged when a peer's mark shows that the disk has forked.
const AccusedWarning = "this node and a peer ignore each other, and both keep their data"

// UndecidedNotice is logged instead while only the absence of other nodes keeps the two from telling whether it has.
const UndecidedNotice = "this node and a peer ignore each other until their other peers are back"

// doubt is what the node as a whole does about a start that was not proven.
type doubt struct {
	// saving is set while a change of the identity is on its way to the disk. Verdict is the next to be accepted, or Sound.
	saving   bool
	verdict  identity.Verdict
	evidence identity.Evidence
	relapses uint64
	// waived are the nodes that an operator has said to do without.
	waived []cluster.NodeID
	// forks has the runs of other nodes whose logs are of another history than a replica's here.
	forks map[cluster.NodeID]identity.Mark
	// waiting describes the waits as of checked, and is nil if there are none.
	waiting error
	checked time.Duration
	warned  bool
	// noticed is set once TrustedNotice has been logged.
	noticed bool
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
	if err := id.Begin(config.Nonce, end); err != nil {
		return err
	}
	if config.Leads == nil {
		config.Leads = make([]identity.Lead, c.layout.Shards)
	}
	c.doubt.forks = map[cluster.NodeID]identity.Mark{}
	c.forgetLeads()
	c.keep(kept, config.Nonce)
	if err := config.SaveIdentity(*id); err != nil {
		return err
	}
	c.syncs = syncs{requested: end}
	c.setSynced(end)
	return nil
}

func (c *Core) forgetLeads() {
	for i := 0; i < len(c.config.Leads) && c.config.Identity.Doubted(); i++ {
		c.config.Leads[i].Forget()
	}
}

// amend changes the identity once the change is durable, and then runs then. No other may be under way.
func (c *Core) amend(change func(*identity.Identity), then func()) {
	next := *c.config.Identity
	change(&next)
	c.doubt.saving = true
	c.host.Go(func() error { return c.config.SaveIdentity(next) }, func() {
		*c.config.Identity, c.doubt.saving = next, false
		then()
	})
}

// judge weighs our disk against a peer's mark. A verdict that must be saved first leaves the peer unheeded until then.
func (c *Core) judge(from cluster.NodeID, h *liveness.Heartbeat) identity.Verdict {
	if c.doubt.forks[from].SameBoot(h.Mark) {
		return identity.Forked
	}
	id, evidence := c.config.Identity, c.peers.Evidence(from, h)
	evidence.Empty = !c.peers.InContact(from) && c.holdsNothing()
	evidence.Seconded = c.peers.Verdict(from) != identity.Sound && id.Doubted() && c.seconded(from, h.Mark)
	verdict := id.Judge(evidence)
	if verdict == identity.Behind || verdict == identity.Unsure {
		c.doubt.verdict, c.doubt.evidence = verdict, evidence
	}
	return verdict
}

// seconded is that of identity.Evidence.
func (c *Core) seconded(node cluster.NodeID, run identity.Mark) (some bool) {
	for _, s := range c.slots {
		if s.replacing {
			return false
		}
		if s.replica != nil {
			shared, seconded := s.replica.Seconds(node, run)
			if shared && !seconded {
				return false
			}
			some = some || shared
		}
	}
	return some
}

// tendVerdict puts replicas in doubt, if a peer's packet has called for that.
func (c *Core) tendVerdict() {
	d := &c.doubt
	if d.verdict == identity.Sound || d.saving {
		return
	}
	verdict, evidence := d.verdict, d.evidence
	if d.verdict = identity.Sound; c.config.Identity.Judge(evidence) == identity.Sound {
		return // It came again while it was being saved.
	}
	// Shards that serve are not stopped to wait for a third node. The peer stays unheeded, and its next packet comes here again.
	away := func(node cluster.NodeID) bool {
		return !c.peers.InContact(node) && !c.knocks(node) && !slices.Contains(d.waived, node)
	}
	stopsShards, relapse := !c.standing.health.ownerless && slices.ContainsFunc(c.standing.watched, away), c.relapse
	if c.onlyReadmits(verdict, evidence) {
		stopsShards, relapse = c.planReadmission(evidence.From, away)
	}
	if id := c.config.Identity; id.TakesPart() && !id.Doubted() && c.Trusted() && stopsShards {
		return
	}
	c.amend(func(id *identity.Identity) {
		if c.layout.Formats.Uses(cluster.Format9) {
			id.Readmit(evidence.From)
		}
		id.Accept(verdict, evidence)
	}, func() {
		c.forgetLeads()
		relapse()
	})
}

// relapse has all replicas ask their voters anew.
func (c *Core) relapse() {
	c.resetStatements()
	c.askAnew(func(uint32) bool { return true })
}

func (c *Core) askAnew(which func(shard uint32) bool) {
	d := &c.doubt
	d.relapses++
	c.dropHeld()
	c.waive(slices.DeleteFunc(d.waived, func(node cluster.NodeID) bool {
		return c.peers.Agreed(node) != 0 || c.knocks(node)
	}))
	for _, l := range c.lanes {
		l.shards.Nonce++
	}
	for _, s := range c.slots {
		if replica := s.flushedReplica(); replica != nil && which(s.shard) {
			replica.Relapse()
			s.touch()
		}
	}
}

// knocks reports whether a node is unheeded only until a verdict is accepted.
func (c *Core) knocks(node cluster.NodeID) bool {
	verdict := c.peers.Verdict(node)
	return verdict == identity.Behind || verdict == identity.Unsure
}

func (c *Core) tendDoubt() {
	d := &c.doubt
	unnoted, misses, skipping := false, false, []cluster.DiskID(nil)
	for _, l := range c.lanes {
		if l.shards.WentOn { // Its voters may have come up since the run first took part.
			l.shards.WentOn = false
			c.peers.Rely()
		}
		misses, l.shards.MissesVoter = misses || l.shards.MissesVoter, false
		unnoted, skipping = unnoted || l.shards.Unnoted, append(skipping, l.shards.Skipping...)
		for _, fork := range l.shards.Forks {
			d.forks[fork.Node] = fork.Run
		}
		l.shards.Unnoted, l.shards.Skipping, l.shards.Forks = false, nil, nil
	}
	if unnoted && !d.saving {
		c.amend(func(id *identity.Identity) {
			if id.TakePart(skipping...); misses {
				id.MissVoter()
			}
		}, c.peers.Rely)
	}
	if !c.config.Identity.Doubted() {
		if slices.ContainsFunc(d.waived, c.peers.Live) {
			c.waive(slices.DeleteFunc(d.waived, c.peers.Live)) // The leave was not for its next absence.
		}
		return
	}
	if !d.warned && slices.ContainsFunc(c.lanes, func(l *lane) bool { return l.shards.Excused }) {
		d.warned = true
		c.config.Logger.Warn(ExcusedWarning)
	}
	if !d.noticed && c.WentOnTrust() {
		d.noticed = true
		c.config.Logger.Info(TrustedNotice)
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

// WentOnTrust reports whether a replica has relied on cluster.TrustDisks in this run.
func (c *Core) WentOnTrust() bool {
	return slices.ContainsFunc(c.lanes, func(l *lane) bool { return l.shards.WentOnTrust })
}

// liftDoubt clears the disk's name once every replica has made up for whatever it may have lost.
func (c *Core) liftDoubt() {
	inDoubt := func(s *slot) bool { return s.replica != nil && s.replica.InDoubt() }
	if c.doubt.saving || !c.Trusted() || c.storeJobs.running || slices.ContainsFunc(c.slots, inDoubt) {
		return
	}
	c.doubt.saving = true
	c.afterSync(func() { c.amend((*identity.Identity).Clear, func() { c.doubt.waiting = nil }) })
}

// accusation is a peer's mark from which this disk has forked.
type accusation struct {
	by    cluster.NodeID
	since time.Duration
	// undecided is set while the disk may yet turn out only to have gone back.
	undecided bool
	// err is set once it has lasted. Most end within a round trip.
	err error
}

func (c *Core) tendAccusation() {
	a, by := &c.standing.accusation, c.peers.Accuser()
	switch undecided := c.peers.Undecided(by) && !c.logsDiffer(by); {
	case by != a.by || undecided != a.undecided:
		*a = accusation{by: by, since: c.now.Mono, undecided: undecided}
	case by == 0 || a.err != nil || c.now.Mono-a.since < timeout.Longest:
	case undecided:
		a.err = errors.New(cluster.DescribeUndecidedFork(c.layout.NameOf(by), c.layout.NameOf(c.config.Self)))
		c.config.Logger.Info(UndecidedNotice, "because", a.err)
	default:
		describe := cluster.DescribeFork
		if c.logsDiffer(by) {
			describe = cluster.DescribeForkedLogs
		}
		a.err = errors.New(describe(c.layout.NameOf(by), c.layout.NameOf(c.config.Self)))
		c.config.Logger.Warn(AccusedWarning, "because", a.err)
	}
}

func (c *Core) logsDiffer(node cluster.NodeID) bool {
	run, forked := c.doubt.forks[node]
	return forked && run.SameBoot(c.peers.Mark(node))
}

// outvoted reports whether the disk has forked, and most of the node's peers may be of the other branch.
func (c *Core) outvoted() bool {
	away := func(node cluster.NodeID) bool { return !c.peers.InContact(node) }
	return c.peers.Accuser() != 0 && 2*len(slices.DeleteFunc(slices.Clone(c.standing.watched), away)) < len(c.standing.watched)
}

// Refutes reports whether another node's disk fails to live up to our marks of it.
func (c *Core) Refutes(other *identity.Identity) bool { return c.peers.Refutes(other) }

// Vouches reports whether a disk is known to run in this cluster.
func (c *Core) Vouches(other *identity.Identity) bool { return c.peers.Vouches(other) }

// PeerRuns returns the latest run that this node has met of each disk of its peers.
func (c *Core) PeerRuns() map[cluster.DiskID]identity.Boot { return c.peers.LatestRuns() }

// waits lists the nodes that are waited for, once they have had the time to answer.
func (c *Core) waits() (waits []cluster.Wait) {
	if !c.hasWaited() {
		return nil
	}
	unsettled := c.config.Identity.Doubted() || len(c.standing.awaited) > 0 || c.standing.health.ownerless
	shards := map[cluster.NodeID][]uint32{}
	if unsettled && c.standing.caution == shard.InDoubt {
		for _, node := range c.unheard() {
			shards[node] = nil
		}
	}
	for _, s := range c.slots {
		if s.replica != nil && (unsettled || s.replica.LacksWitnesses()) {
			for _, node := range s.replica.WaitsFor() {
				shards[node] = append(shards[node], s.shard)
			}
		}
	}
	isWitness := func(node cluster.NodeID) bool {
		return slices.Contains(c.config.Identity.Witnesses, c.peers.Mark(node).Disk)
	}
	var witness cluster.NodeID
	if i := slices.IndexFunc(c.standing.watched, isWitness); i >= 0 {
		witness = c.standing.watched[i]
	}
	for _, node := range slices.Sorted(maps.Keys(shards)) {
		silent := node != c.config.Self && !c.peers.Live(node)
		accuses := c.peers.Verdict(node) == identity.Forked || isWitness(node)
		waits = append(waits, cluster.Wait{For: node, Shards: shards[node], Silent: silent, Accuses: silent && accuses, Witness: witness,
			OtherVolume: c.config.Identity.OtherVolume})
	}
	return waits
}

// unheard returns the peers that have yet to show the mark that they remember of this disk.
func (c *Core) unheard() []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(c.standing.watched), func(node cluster.NodeID) bool {
		return c.peers.Answered(node) || slices.Contains(c.doubt.waived, node) || slices.Contains(c.statements.spared, node)
	})
}

// Witnesses returns the peers that may yet show that a disk in doubt has gone back, or that ignore it as a copy's.
func (c *Core) Witnesses() []cluster.NodeID {
	id := c.config.Identity
	if !id.Doubted() && len(id.Spared) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.standing.watched), func(node cluster.NodeID) bool {
		if !id.Doubted() && !slices.Contains(id.Spared, node) {
			return true
		}
		return c.peers.Answered(node) && c.peers.Accepted(node) || slices.Contains(c.doubt.waived, node)
	})
}

// WentBack reports whether one has, and the replicas have yet to make up for it.
func (c *Core) WentBack() bool { return len(c.config.Identity.Witnesses) > 0 }

// DoWithout is an operator's leave to go on without a node's word, until that is back or this process
// ends. It reports whether the node was waited for, and otherwise changes nothing.
func (c *Core) DoWithout(node cluster.NodeID) bool {
	spared := slices.Contains(c.config.Identity.Spared, node) // The catalog's member may wait for it.
	if !spared && !slices.ContainsFunc(c.waits(), func(w cluster.Wait) bool { return w.For == node }) {
		return false
	}
	for _, s := range c.slots {
		if s.replica != nil {
			s.replica.DoWithout(node)
		}
	}
	c.waive(append(c.doubt.waived, node))
	return true
}

func (c *Core) waive(nodes []cluster.NodeID) {
	c.doubt.waived, c.doubt.checked = nodes, 0
	for _, l := range c.lanes {
		l.shards.Waived = nodes
	}
}
