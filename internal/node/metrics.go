package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelwise/waybill/internal/base/limit"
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
	emit := func(kind prometheus.ValueType, name, help string, value uint64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("waybill_"+name, help, nil, nil), kind, float64(value))
	}
	counter := func(name, help string, value uint64) { emit(prometheus.CounterValue, name+"_total", help, value) }
	gauge := func(name, help string, value uint64) { emit(prometheus.GaugeValue, name, help, value) }

	// These need no round, so they are there when the rounds are stuck.
	calls, packetBytes := n.inbox.depth()
	gauge("queued_requests", "Requests that wait for a round.", uint64(calls))
	gauge("queued_peer_bytes", "Bytes from other nodes that wait for a round.", uint64(packetBytes))
	var overloaded uint64
	if n.Overloaded() {
		overloaded = 1
	}
	gauge("overloaded", "1 if requests have been queueing for admission for a tenth of a second.", overloaded)
	hits := prometheus.NewDesc("waybill_limit_hits_total", "Times that one of the engine's limits was reached.", []string{"limit"}, nil)
	for name := range limit.Count {
		out <- prometheus.MustNewConstMetric(hits, prometheus.CounterValue, float64(n.limits.Hits(name)), name.String())
	}

	ctx, cancel := context.WithTimeout(context.Background(), askTime)
	defer cancel()
	stats, err := ask(ctx, n, (*core.Core).Stats)
	var ready uint64
	if err == nil && n.Ready() == nil {
		ready = 1
	}
	gauge("ready", "1 if /readyz succeeds and the rounds are running.", ready)
	if err != nil {
		return
	}

	counter("writes_decided", "Writes and cancels that owners here evaluated and logged.", stats.Decided)
	counter("duplicates", "Retries answered from their completion records.", stats.Duplicates)
	counter("follow_ups_written", "Follow-ups that owners here logged with their writes.", stats.FollowUpsQueued)
	counter("follow_ups_applied", "Follow-ups whose effects owners here logged.", stats.FollowUpsApplied)
	gauge("follow_ups_queued", "Follow-ups that wait here for their targets.", uint64(stats.FollowUps.Queued))
	gauge("follow_ups_lag_milliseconds", "How long the oldest follow-up that is queued here has waited.", uint64(stats.FollowUps.Lag*1000))
	gauge("follow_ups_refused", "Follow-ups that could not apply to shards owned here, and that nobody has cleared.", uint64(stats.FollowUps.Refused))
	counter("head_loads", "Heads that owners read from the store.", stats.HeadLoads)
	counter("record_look_ups", "Searches of the store for completion records.", stats.Finds)
	counter("entries_applied", "Log entries applied by all replicas here.", stats.EntriesApplied)
	counter("owner_changes", "Terms won by replicas here.", stats.Elections)
	counter("raft_fallbacks", "Times that a replica met anything but the next append, and left the fast path.", stats.Fallbacks)
	counter("ownerships", "Times that a replica here began to own its shard.", stats.Ownerships)
	var slow uint64
	if stats.Slow {
		slow = 1
	}
	gauge("slow", "1 while this node owns no shards because it is much slower than its peers.", slow)
	gauge("pace_round_microseconds", "How long work has lately waited for a round or a link, as told to the peers.", uint64(stats.Pace.Round.Microseconds()))
	gauge("pace_taken_percent", "How much of its processors has lately gone to other programs, or to a virtual machine's host.", stats.Pace.Taken)
	gauge("pace_sync_microseconds", "How much longer it has lately waited for the disk.", uint64(stats.Pace.Sync.Microseconds()))
	counter("suspensions", "Times that an owner here lost its lease.", stats.Suspensions)
	counter("forwards", "Requests forwarded to an owner.", stats.Forwards)
	counter("bounces", "Forwarded requests sent back because the owner is elsewhere.", stats.Bounces)
	counter("parks", "Requests that waited for their shard to have an owner.", stats.Parks)
	counter("merges", "Copies of a parked write that were merged with it.", stats.Merges)
	counter("searches", "Rounds of asking who owns a shard.", stats.Searches)
	counter("snapshots_sent", "Snapshots that other nodes have installed.", stats.SnapshotsSent)
	counter("log_bytes", "Bytes ever appended to the shared log.", stats.LogBytes)
	counter("admission_queued", "Requests that had to wait for admission.", stats.Pressure.Queued)
	counter("admission_refused", "Requests that found the queue full, or waited in it too long.", stats.Pressure.Refused)
	gauge("admission_waiting", "Work that waits for admission: a request is 1, and each KiB of it 1 more.", uint64(stats.Pressure.Waiting))
	gauge("admission_in_progress", "Work that is admitted and not yet answered.", uint64(stats.Pressure.InProgress))
	gauge("admission_limit", "How much work may be in progress.", uint64(stats.Pressure.Limit))
	gauge("admission_per_round", "How much work one round may admit.", uint64(stats.Pressure.PerRound))
	gauge("admission_delay_milliseconds", "About how long a new request would wait for admission.", uint64(stats.Pressure.Delay.Milliseconds()))
	gauge("parked_requests", "Requests that now wait for their shard to have an owner.", stats.Parked)
	gauge("shards_waiting_for_link", "Shards with entries or requests that a link to another node has no room for.", stats.WaitingForLink)
	gauge("cluster_shards", "Shards in the whole cluster.", uint64(n.catalog.Map().Shards))
	cut, now := n.catalog.State().LastCut, n.Now()
	gauge("backup_age_seconds", "Time since the last cut that a backup has told of, or since 1970 if there is none.", (now-min(cut, now))/1e6)
	gauge("replicas", "Replicas on this node.", stats.Replicas)
	gauge("shards_owned", "Shards that this node owns.", stats.Owned)
	gauge("shards_short_of_a_replica", "Shards owned here with a replica that is down, lost or still being made.", stats.Short)
	var memberWorks uint64
	if n.catalog.MemberWorks() {
		memberWorks = 1
	}
	gauge("catalog_member_up", "1 if this node runs a member of the catalog that has reached a majority in the last 15 s.", memberWorks)
	gauge("catalog_seats", "Members that the catalog should have.", uint64(len(n.catalog.State().Seats)))
	gauge("dedup_clients_in_memory", "Clients whose latest record an owner holds in memory.", stats.Remembered)
	gauge("snapshots_waiting", "Snapshots queued or on their way.", stats.SnapshotsWaiting)

	if credentials := n.config.Credentials; credentials != nil {
		gauge("certificate_expiry_timestamp_seconds", "When this node's certificate ends.", uint64(credentials.Expires().Unix()))
		gauge("revoked_names", "Names on the list of revoked tokens.", uint64(len(n.revocations.List.Entries())))
	}

	stored := n.store.Stats()
	gauge("store_head_bytes", "Disk space of heads.", stored.HeadBytes)
	gauge("store_event_bytes", "Disk space of histories.", stored.EventBytes)
	gauge("store_completion_record_bytes", "Disk space of completion records.", stored.RecordBytes)
	gauge("store_buffered_bytes", "Applied entries that await a checkpoint.", stored.BufferedBytes)
	gauge("store_compaction_debt_bytes", "What compactions have yet to rewrite.", stored.CompactionDebt)
	gauge("store_unchecked_bytes", "What the search for damage, at each start and daily, has yet to read.", stored.UncheckedBytes)

	links := n.links.Stats()
	counter("peer_packets_sent", "Packets sent to other nodes.", links.PacketsSent)
	counter("peer_bytes_sent", "Bytes sent to other nodes, less snapshots.", links.BytesSent)
	counter("peer_packets_dropped", "Packets dropped for a full queue or a broken link.", links.DroppedFull+links.DroppedUnreachable)
}
