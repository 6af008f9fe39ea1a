package core

import (
	"cmp"
	"errors"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/admission"
	"github.com/parcelwise/waybill/internal/engine/liveness"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

// Hint returns the latest owner of a shard that this node has heard of. Any goroutine may call it.
func (c *Core) Hint(shard uint32) route.Hint { return c.slots[shard].router.Hint() }

// Replica returns this node's replica of a shard, or nil. The caller must not change it.
func (c *Core) Replica(shard uint32) *shard.Replica { return c.slots[shard].replica }

// route answers a client's question about a shard that this node owns.
func (c *Core) route(shard uint32) *api.Route {
	name := func(id cluster.NodeID) string {
		node, _ := c.layout.Node(id)
		return node.Name
	}
	owned := c.slots[shard].replica.Describe()
	route := &api.Route{Shard: shard, Owner: name(c.config.Self), Term: owned.Term}
	for _, id := range owned.Voters {
		route.Replicas = append(route.Replicas, name(id))
	}
	return route
}

// Report says what the node holds and owns.
func (c *Core) Report() cluster.Report {
	report := cluster.Report{Node: c.config.Self, Disk: c.config.Identity.Disk, Run: c.Run(), Readiness: cluster.ReadinessOf(c.Ready()), Formats: c.layout.Formats}
	report.Revision, report.Idle = c.layout.Revision, true
	if c.now.Sure() {
		report.Now, report.Ahead = c.now.Cluster, c.clock.Ahead()
	}
	report.Copies = c.snapshots.copies()
	report.Slow, report.Waits = c.Slow(), c.waits()
	report.Unheard, report.Stated = c.longUnheard(), c.stated()
	report.Kept, report.KeptPartly = c.statements.table.KeptAbout()
	if report.Slow {
		report.SlowBecause = cmp.Or(c.peers.SlowBecause(), "its disk was full, answered no reads, or fell too far behind to take writes")
	}
	if a := c.standing.accusation; a.err != nil {
		report.Accuser, report.LogsDiffer, report.Undecided = a.by, c.logsDiffer(a.by), a.undecided
	}
	// A stuck node is replaced, and a full one's shards might fill the other disks.
	reason := c.standing.stuck.reason
	report.DiskStuck = c.syncs.stalled || reason != nil && !errors.Is(reason, errFull)
	for _, l := range c.lanes {
		report.Traffic.Duplicates += l.shards.Owners.Stats.Duplicates
	}
	for _, s := range c.slots {
		if s.replica == nil {
			continue
		}
		report.Replicas++
		report.Idle = report.Idle && s.replica.Idle()
		if !s.replica.Blank() {
			report.Used++
		}
		if s.replica.Owns() {
			report.Owned = append(report.Owned, s.replica.Describe())
		}
	}
	return report
}

// Stats are a node's figures. None is by shard or by client.
type Stats struct {
	// These count from the node's start.
	Decided, Duplicates, HeadLoads, Finds                         uint64
	EntriesApplied, Elections, Ownerships, Suspensions, Fallbacks uint64
	Forwards, Bounces, Parks, Merges, Searches                    uint64
	SnapshotsSent, LogBytes, ReplayedBytes                        uint64

	FollowUpsQueued, FollowUpsApplied       uint64
	Attempts, AttemptsWounded, PartsApplied uint64
	StaleServed, StaleDeclined              uint64

	// These are as of now.
	FollowUps                                                                    cluster.FollowUps
	Pace                                                                         liveness.Pace
	Slow                                                                         bool
	Pressure                                                                     admission.Pressure
	Replicas, Owned, Short, Remembered, Parked, WaitingForLink, SnapshotsWaiting uint64
	StatedPositions                                                              uint64
}

// Stats returns the node's figures.
func (c *Core) Stats() Stats {
	stats := Stats{
		Pace:             c.peers.Pace(c.config.Self),
		Slow:             c.Slow(),
		SnapshotsSent:    c.snapshots.sent,
		SnapshotsWaiting: uint64(len(c.snapshots.wishes) + c.snapshots.urgent + c.snapshots.other),
		Pressure:         c.Pressure(),
		ReplayedBytes:    c.fetches.replayed,
		LogBytes:         c.log.End(),
		StatedPositions:  uint64(c.statements.table.Kept()),
	}
	for _, l := range c.lanes {
		owners, shards, routes := &l.shards.Owners.Stats, &l.shards.Stats, &l.routes.Stats
		stats.Decided += owners.Decided
		stats.Duplicates += owners.Duplicates
		stats.HeadLoads += owners.HeadLoads
		stats.Finds += owners.Finds
		stats.FollowUpsQueued += owners.FollowUpsQueued
		stats.FollowUpsApplied += owners.FollowUpsApplied
		stats.Attempts += owners.Attempts
		stats.AttemptsWounded += owners.AttemptsWounded
		stats.PartsApplied += owners.PartsApplied
		stats.EntriesApplied += shards.EntriesApplied
		stats.Elections += shards.Elections
		stats.Fallbacks += l.shards.Raft.Fallbacks
		stats.Suspensions += shards.Suspensions
		stats.Ownerships += shards.Ownerships
		stats.StaleServed += l.shards.Stale.Served
		stats.StaleDeclined += l.shards.Stale.Declined
		stats.Forwards += routes.Forwards
		stats.Bounces += routes.Bounces
		stats.Parks += routes.Parks
		stats.Merges += routes.Merges
		stats.Searches += routes.Searches
	}
	for _, s := range c.slots {
		stats.Parked += uint64(s.router.Parked())
		if s.waitsSince != 0 {
			stats.WaitingForLink++
		}
		if s.replica == nil {
			continue
		}
		stats.Replicas++
		if s.replica.Owns() {
			stats.Owned++
			if s.replica.Short() {
				stats.Short++
			}
			stats.Remembered += uint64(s.replica.Remembered())
			stats.FollowUps.Add(s.replica.FollowUps())
		}
	}
	return stats
}
