package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/control/placement"
	"github.com/parcelwise/waybill/internal/engine/core"
)

// timings are how long the two steps of a node's pipeline take.
type timings struct {
	rounds, syncs prometheus.Histogram
}

func newTimings() timings {
	histogram := func(name, help string) prometheus.Histogram {
		buckets := prometheus.ExponentialBuckets(0.00025, 2, 14)
		return prometheus.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	return timings{
		rounds: histogram("waybill_round_seconds", "How long each round over the node's shards took."),
		syncs:  histogram("waybill_log_sync_seconds", "How long each sync of the shared log took."),
	}
}

// Describe makes a Node an unchecked prometheus.Collector.
func (n *Node) Describe(chan<- *prometheus.Desc) {}

// Collect reports the node's figures.
func (n *Node) Collect(out chan<- prometheus.Metric) {
	n.timings.rounds.Collect(out)
	n.timings.syncs.Collect(out)
	m := metricSink(out)
	n.collectQueues(m)
	n.collectClock(m)
	n.collectChanges(m)
	n.collectFullness(m)

	ctx, cancel := context.WithTimeout(context.Background(), askTime)
	defer cancel()
	stats, err := ask(ctx, n, (*core.Core).Stats)
	m.gauge("ready", "1 if /readyz succeeds and the rounds are running.", oneIf(err == nil && n.Ready() == nil))
	if err != nil {
		return
	}
	collectOwners(m, &stats)
	collectReplicas(m, &stats)
	collectRouting(m, &stats)
	collectLoad(m, &stats)
	n.collectCluster(m)
	n.collectStore(m)
	n.collectWritten(m)
	n.collectLongLog(m, &stats)
	n.collectFilters(m)
	n.collectLinks(m)
}

type metricSink chan<- prometheus.Metric

func (m metricSink) emit(kind prometheus.ValueType, name, help string, value uint64) {
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("waybill_"+name, help, nil, nil), kind, float64(value))
}

func (m metricSink) counter(name, help string, value uint64) {
	m.emit(prometheus.CounterValue, name+"_total", help, value)
}

func (m metricSink) gauge(name, help string, value uint64) {
	m.emit(prometheus.GaugeValue, name, help, value)
}

func oneIf(holds bool) uint64 {
	if holds {
		return 1
	}
	return 0
}

// collectQueues needs no round, so its figures are there when the rounds are stuck.
func (n *Node) collectQueues(m metricSink) {
	calls, packetBytes := n.inbox.depth()
	m.gauge("queued_requests", "Requests that wait for a round.", uint64(calls))
	m.gauge("queued_peer_bytes", "Bytes from other nodes that wait for a round.", uint64(packetBytes))
	m.gauge("overloaded", "1 if requests have been queueing for admission for a tenth of a second.", oneIf(n.Overloaded()))
	const help = "Times that one of the engine's limits was reached."
	hits := prometheus.NewDesc("waybill_limit_hits_total", help, []string{"limit"}, nil)
	for name := range limit.Count {
		m <- prometheus.MustNewConstMetric(hits, prometheus.CounterValue, float64(n.limits.Hits(name)), name.String())
	}
}

func (n *Node) collectClock(m metricSink) {
	var off time.Duration
	now := n.Now()
	if now != 0 {
		off = time.Since(time.UnixMicro(int64(now))).Abs()
	}
	m.gauge("tells_time", "1 if the node is in touch with half of the nodes, and so knows cluster time. It serves only then.", oneIf(now != 0))
	m.gauge("clock_error_milliseconds", "How far this machine's wall clock is from cluster time, either way. It is 0 while that is unknown.", uint64(off.Milliseconds()))
}

func collectOwners(m metricSink, stats *core.Stats) {
	m.counter("writes_decided", "Writes and cancels that owners here evaluated and logged.", stats.Decided)
	m.counter("duplicates", "Retries answered from their completion records.", stats.Duplicates)
	m.counter("head_loads", "Heads that owners read from the store.", stats.HeadLoads)
	m.counter("record_look_ups", "Searches of the store for completion records.", stats.Finds)
	m.gauge("dedup_clients_in_memory", "Clients whose latest record an owner holds in memory.", stats.Remembered)
	m.counter("follow_ups_written", "Follow-ups that owners here logged with their writes.", stats.FollowUpsQueued)
	m.counter("follow_ups_applied", "Follow-ups whose effects owners here logged.", stats.FollowUpsApplied)
	m.counter("parts_attempts", "Attempts that owners here began at writes with parts.", stats.Attempts)
	m.counter("parts_attempts_given_way", "Locks that those attempts gave up to other writes, and asked for again.", stats.AttemptsWounded)
	m.counter("parts_applied", "Parts of writes whose effects owners here logged.", stats.PartsApplied)
	m.gauge("follow_ups_queued", "Follow-ups that wait here for their targets.", uint64(stats.FollowUps.Queued))
	m.gauge("follow_ups_lag_milliseconds", "How long the oldest follow-up that is queued here has waited.", uint64(stats.FollowUps.Lag*1000))
	m.gauge("follow_ups_refused", "Follow-ups that could not apply to shards owned here, and that nobody has cleared.", uint64(stats.FollowUps.Refused))
}

func collectReplicas(m metricSink, stats *core.Stats) {
	m.gauge("replicas", "Replicas on this node.", stats.Replicas)
	m.gauge("shards_owned", "Shards that this node owns.", stats.Owned)
	m.gauge("shards_short_of_a_replica", "Shards owned here with a replica that is down, lost, behind, unable to vote or still being made.", stats.Short)
	m.gauge("statement_positions", "Positions of replicas that this node keeps for others, which have lost a peer. It is 0 until the upgrade is finalized.",
		stats.StatedPositions)
	m.counter("entries_applied", "Log entries applied by all replicas here.", stats.EntriesApplied)
	m.counter("log_bytes", "Bytes ever appended to the shared log.", stats.LogBytes)
	m.counter("owner_changes", "Terms won by replicas here.", stats.Elections)
	m.counter("ownerships", "Times that a replica here began to own its shard.", stats.Ownerships)
	m.counter("raft_fallbacks", "Times that a replica met anything but the next append, and left the fast path.", stats.Fallbacks)
	m.counter("suspensions", "Times that an owner here lost its lease.", stats.Suspensions)
	m.counter("snapshots_sent", "Snapshots that other nodes have installed.", stats.SnapshotsSent)
	m.gauge("snapshots_waiting", "Snapshots queued or on their way.", stats.SnapshotsWaiting)
}

func collectRouting(m metricSink, stats *core.Stats) {
	m.counter("forwards", "Requests forwarded to an owner.", stats.Forwards)
	m.counter("stale_reads", "Reads with max_stale that replicas here answered by themselves.", stats.StaleServed)
	m.counter("stale_reads_declined", "Reads with max_stale that replicas here left to be read strongly.", stats.StaleDeclined)
	m.counter("bounces", "Forwarded requests sent back because the owner is elsewhere.", stats.Bounces)
	m.counter("parks", "Requests that waited for their shard to have an owner.", stats.Parks)
	m.gauge("parked_requests", "Requests that now wait for their shard to have an owner.", stats.Parked)
	m.counter("merges", "Copies of a parked write that were merged with it.", stats.Merges)
	m.counter("searches", "Rounds of asking who owns a shard.", stats.Searches)
	m.gauge("shards_waiting_for_link", "Shards with entries or requests that a link to another node has no room for.", stats.WaitingForLink)
}

func collectLoad(m metricSink, stats *core.Stats) {
	m.counter("admission_queued", "Requests that had to wait for admission.", stats.Pressure.Queued)
	m.counter("admission_refused", "Requests that found the queue full, or waited in it too long.", stats.Pressure.Refused)
	m.gauge("admission_waiting", "Work that waits for admission: a request is 1, and each KiB of it 1 more.", uint64(stats.Pressure.Waiting))
	m.gauge("admission_in_progress", "Work that is admitted and not yet answered.", uint64(stats.Pressure.InProgress))
	m.gauge("admission_limit", "How much work may be in progress.", uint64(stats.Pressure.Limit))
	m.gauge("admission_per_round", "How much work one round may admit.", uint64(stats.Pressure.PerRound))
	m.gauge("admission_delay_milliseconds", "About how long a new request would wait for admission.", uint64(stats.Pressure.Delay.Milliseconds()))
	m.gauge("pace_round_microseconds", "How long work has lately waited for a round, as told to the peers.", uint64(stats.Pace.Round.Microseconds()))
	m.gauge("pace_link_microseconds", "How much later than usual most of its links have lately been.", uint64(stats.Pace.Link.Microseconds()))
	m.gauge("pace_taken_percent", "How much of its processors has lately gone to other programs, or to a virtual machine's host.", stats.Pace.Taken)
	m.gauge("pace_sync_microseconds", "How much longer it has lately waited for the disk.", uint64(stats.Pace.Sync.Microseconds()))
	m.gauge("slow", "1 while this node owns no shards because it is much slower than its peers.", oneIf(stats.Slow))
}

func (n *Node) collectCluster(m metricSink) {
	m.gauge("cluster_shards", "Shards in the whole cluster.", uint64(n.catalog.Map().Shards))
	m.gauge("catalog_member_up", "1 if this node runs a member of the catalog that has reached a majority in the last 15 s.", oneIf(n.catalog.MemberWorks()))
	m.gauge("catalog_seats", "Members that the catalog should have.", uint64(max(len(n.catalog.State().Seats), placement.SeatsNeeded(n.catalog.Map()))))
	m.gauge("shards_went_back", "1 while a continuous backup keeps a history that shards of this cluster have lost.", oneIf(n.catalog.Undone() != ""))
	// A node without the time gives no age, as an age of 0 would silence the alert for all.
	if cut, now := n.catalog.State().LastCut, n.Now(); now != 0 {
		m.gauge("backup_age_seconds", "Time since the last cut that a backup has told of, or since 1970 if there is none.", (now-min(cut, now))/1e6)
	}
	if credentials := n.config.Credentials; credentials != nil {
		m.gauge("certificate_expiry_timestamp_seconds", "When this node's certificate ends.", uint64(credentials.Expires().Unix()))
		m.gauge("revoked_names", "Names on the list of revoked tokens.", uint64(n.revocations.List.Entries().Names()))
	}
}

func (n *Node) collectStore(m metricSink) {
	stored := n.store.Stats()
	m.gauge("store_head_bytes", "Disk space of heads.", stored.HeadBytes)
	m.gauge("store_event_bytes", "Disk space of histories.", stored.EventBytes)
	m.gauge("store_completion_record_bytes", "Disk space of completion records.", stored.RecordBytes)
	m.gauge("store_buffered_bytes", "Applied entries that await a checkpoint.", stored.BufferedBytes)
	m.gauge("store_compaction_debt_bytes", "What the merges that are due have to rewrite.", stored.CompactionDebt)
	m.gauge("store_late_to_erase_bytes", "Files that may hold records erased over erase-within ago.", n.store.LateToPurge())
	m.gauge("store_unchecked_bytes", "What the search for damage, at each start and daily, has yet to read.", stored.UncheckedBytes)
}

func (n *Node) collectLinks(m metricSink) {
	links := n.links.Stats()
	m.counter("peer_packets_sent", "Packets sent to other nodes.", links.PacketsSent)
	m.counter("peer_bytes_sent", "Bytes sent to other nodes, less snapshots.", links.BytesSent)
	m.counter("peer_packets_dropped", "Packets dropped for a full queue or a broken link.", links.DroppedFull+links.DroppedUnreachable)
	m.counter("peer_connections_added", "Connections added to distant links that lose packets.", links.Strands)
}
