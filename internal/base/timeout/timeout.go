// Package timeout holds the time-outs of calls, failover and load, with the reason for each.
// The client library has its own in client/session, whose failoverTime must follow Contact.
//
// None of them decides an answer: the Raft term is the fence, and completion
// records make a resend harmless. One that is too short makes needless work, and
// one that is too long makes writes wait. They are chosen so that, with room, a write
// is answered within 0.25 s of a crash, 1.5 s of a silent fault and 10 s of a majority's return.
package timeout

import "time"

// A client's call, on a node.
const (
	// Call is how long a node keeps a call before it answers UNKNOWN. Two attempts fit into the 10 s that are promised.
	Call = 4 * time.Second
	// ToFinish is how much of that a call must have left, to be worth admitting after a wait.
	ToFinish = Call / 4
	// Wait is the most of it that a read spends waiting for an event, before its client or the port asks again.
	// The rest leaves time for a failover. It is also how long a dead owner can go unnoticed by a reader.
	Wait = Call / 2
	// InProgress is the longest that admitted work should take. It leaves time for two of the slowest syncs that
	// count as room, twice over. A shard that finishes nothing for so long is stalled.
	InProgress = 2 * time.Second
	// Overloaded is how long calls must have been queueing for a node to count as overloaded. A burst is gone sooner.
	Overloaded = 100 * time.Millisecond
)

// A client's connection, on a node.
const (
	// Reply is how long the port waits for a node whose rounds are stuck, before it answers UNKNOWN itself.
	Reply = Call + 500*time.Millisecond
	// Batch is how long the answers of a batch wait for its slowest write. Most failovers are over by then.
	Batch = time.Second
	// SlowClient is how long a client may leave a request unfinished, or its answers unread. Both hold memory.
	SlowClient = 10 * time.Second
	// Request is how long a request over HTTP/1.1 may take to arrive, or a large one may pause.
	Request = 30 * time.Second
	// PerByte is what each byte of such a request or its answer adds to its time: a link of 16 kbit/s needs no more.
	PerByte = time.Second / 2000
	// A stream that is left unread is told so after FirstNotice, well before its client takes the silence for
	// the node's death. Each notice says how far away the next is, as there may be thousands to send: see AfterNotice.
	FirstNotice, NextNotice = 250 * time.Millisecond, time.Second
	// RollCall is how long a client's machine may be silent, while it is asked each second, once its token has no connection to spare.
	RollCall = 4 * time.Second
	// LastWords is how long a stream that must end stays open, so that its client can read why.
	LastWords = 500 * time.Millisecond
	// Farewell is the most time over which a stopping node ends its streams. Another node can shake hands with thousands in it.
	Farewell = 2 * time.Second
)

// AfterNotice returns the time to a stream's next notice, when earlier ones since its last turn have had it wait for so long, and a lap
// of the streams takes so long. A notice costs about what a reply does. If they came much more often than turns, they would take the lap's
// time, so that still more fell due, and a slow node with thousands of streams would send nothing else.
// The Go library's throttle outlasts the longest gap. One notice always comes just after the 7 s at which it leaves a node that only talks.
func AfterNotice(waited, lap time.Duration) time.Duration {
	const longest, leaves = 3 * NextNotice, 7 * time.Second
	next := min(max(waited, lap.Truncate(NextNotice), NextNotice), longest)
	if waited < leaves {
		return min(next, leaves-waited)
	}
	return next
}

// Between nodes.
const (
	// Heartbeat is how often a node sends something to each peer that watches it.
	// Ten fit into Contact, so a few may be lost.
	Heartbeat = 100 * time.Millisecond
	// Contact is the least that a peer counts as in contact, from when we sent the heartbeat that it
	// acknowledged. It is the longest that leaves time for an election within 1.5 s.
	Contact = time.Second
	// Multiple is how many times as long as it should a thing may take, before it counts as failed.
	Multiple = 4
	// Longest is the most that a node waits for others that are slow or missing. Two such waits in a row fit into 10 s.
	Longest = 4 * time.Second
	// Abandon is how long a node may be out of contact before a snapshot that has hardly begun is first given up. See Absence.
	Abandon = 2 * Contact
	// Memory is how long news of a node counts if nothing renews it: that its
	// process has ended, that its disk is slow, or that an answer from it is overdue.
	Memory = 10 * time.Second
)

// Absence returns how long each end of a snapshot waits for the other, once it has carried so many bytes.
// Meanwhile it holds a place and disk space, so it waits the longer, the more it has to lose.
func Absence(bytes uint64) time.Duration {
	const bytesPerSecond, longest = 128 << 10, 5 * time.Minute
	return min(Abandon+time.Duration(bytes/bytesPerSecond)*time.Second, longest)
}

// Scaled returns the time-out for something that has lately taken so long: Multiple
// times that, but no less than on a sound cluster, and no more than Longest.
func Scaled(least, takes time.Duration) time.Duration {
	return min(max(Multiple*takes, least), Longest)
}

// Finding a shard's owner.
const (
	// Search is the time between questions while calls wait for an owner. An election fits into two.
	Search = 75 * time.Millisecond
	// Overdue is how long a forwarded call waits before a search for a newer owner begins. It is also how long a node
	// that cannot reach an owner, which others can, waits before it sends clients to those: a link may be about to open.
	Overdue = 2 * Search
)

// Who owns a shard.
const (
	// Tick drives each shard's slow timers, and Raft's. Leases do the quick work, so ticks can be rare.
	Tick = 500 * time.Millisecond
	// Leader is how long a follower may hear nothing from its leader before it campaigns, whatever the
	// leases say. A quiet shard's heartbeats are four ticks apart, and the follower asks twice for a lost one.
	Leader = 7 * Tick
	// Stagger separates candidates, so that the first usually wins alone.
	Stagger = 150 * time.Millisecond
	// Election is the least that an election or a transfer is given. Each takes up to two syncs in a row.
	Election = 300 * time.Millisecond
	// Calm is how long a majority must have been live before anyone campaigns. Nodes
	// come back one by one, and the leader, or the preferred owner, may be the next.
	Calm = 250 * time.Millisecond
	// Probation is how long a node must be live before it gets its shards back. It outlasts Lag, so a slow node is found out first.
	// One that is as quick as their owner waits half of it.
	Probation = 2 * time.Second
	// Lag is how long a node must be much slower than its peers before it gives its shards
	// away. A compaction or a collection is over sooner, and the shards are gone within 5 s.
	Lag = 1500 * time.Millisecond
	// Rest is how long a node that was short of processors then goes without, if its peers have no such trouble.
	// It doubles with each prompt relapse, up to LongestRest. The node takes its shards back if its peers get as slow.
	Rest, LongestRest = 2 * time.Minute, 32 * time.Minute
)

// Return is the time over which a node gets its shards back, in a cluster with so many. Each transfer holds its shard's writes for
// a few round trips, and between regions that is under 1% of the longest. It is a multiple of half of Probation.
func Return(shards int) time.Duration { return time.Duration(min(1+shards/100, 10)) * Probation / 2 }

// A link between two nodes. These go by what the other machine's kernel
// does, which answers for a process that is paused or overloaded.
const (
	// Silence, plus a few round trips, is how long that machine may owe TCP an
	// acknowledgement. It leaves time for one retransmission. A packet waits as long for a connection.
	Silence = 500 * time.Millisecond
	// LastCall, plus two round trips, is how long it then has to answer a dial.
	// That tells a silent machine from one connection's run of bad luck.
	LastCall = 100 * time.Millisecond
	// Dial bounds each step of making a link: connecting, and shaking hands. It is
	// also as rarely as TCP may ask a full receiver for room before the link is made anew.
	Dial = 2 * time.Second
	// Handshake takes Dial's place once that has proved too short. When many nodes start on few processors, all their
	// handshakes are late together, and each that is given up has cost its work, and is begun again.
	Handshake = 10 * time.Second
	// Redials begin MinRedial apart, as a refused dial is the news of a crash. They
	// end MaxRedial apart, which is how long a healed cut may go unnoticed.
	MinRedial, MaxRedial = 20 * time.Millisecond, 250 * time.Millisecond
	// Stuck is how long a peer may take no byte of a link or a stream, and keep it.
	// It outlasts any pause that a node is meant to wake from.
	Stuck = 30 * time.Second
)

// A backup.
const (
	// Barrier is how long a node waits for its shards to log the time. One that is later holds up only the cut, and not the others' log.
	Barrier = time.Second
	// SecondOpinion is how long a node may be silent before others are asked too. Its answer may first wait for a Barrier, or as long for its peers' reports.
	SecondOpinion = Barrier + Barrier/2
	// Extract is how long a node may be silent about its log, at first. With a failover it fits into the 10 s that a backup may be behind.
	Extract = 3 * Barrier
	// Reload is how long a shard that is being restored may lack an owner, before it is sent again. A node restarts sooner.
	Reload = 15 * time.Second
	// Destination is how long a node waits in the midst of a copy, while the verb stores or fetches a part. It may first wait for others'.
	Destination = 8 * time.Minute
	// Outage is how long a verb that copies data goes on trying a cluster that fails it.
	Outage = 2 * time.Minute
)

// Reports to operators.
const (
	// Ownerless is how long a shard may lack an owner before its nodes stop calling
	// themselves ready. An ordinary failover is over well within it.
	Ownerless = 2 * Contact
	// Behind is how long a replica may lack a committed entry, and still count as caught up. It outlasts a slow sync.
	Behind = 4 * Tick
	// SecondLook is how long `status` waits to look again at a shard that lacks an
	// owner or a replica, and may only have been in the middle of a leadership transfer.
	SecondLook = 2 * Heartbeat
)
