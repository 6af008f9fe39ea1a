package cluster

// DiskError is what a node that can't open its directory says in place of a report.
type DiskError string

func (e DiskError) Error() string { return string(e) }

// Report is what one node says of itself, to operators and to the balancer.
type Report struct {
	// Cluster tells it from a stranger that has the same number, and has been given its address.
	Cluster string `json:"cluster"`
	Node    NodeID `json:"node"`
	Disk    DiskID `json:"disk"`
	Run     RunID  `json:"run,omitempty"`
	// Version is its program's, and Reads the newest format of that. Formats are those that it acts on.
	Version string  `json:"version"`
	Reads   Format  `json:"reads"`
	Formats Formats `json:"formats"`
	// Reason says why Readiness is less than Ready.
	Readiness Readiness `json:"readiness"`
	Reason    string    `json:"reason,omitempty"`
	// Waits are those of its replicas that are in doubt, and its own for an accuser.
	Waits []Wait `json:"waits,omitempty"`
	// Unheard are the nodes that it shares shards with, and has for some seconds been unable to make a majority with.
	Unheard []NodeID `json:"unheard,omitempty"`
	// Stated has, by absent peer, the shards for which it could use its own statement after a reboot, if enough keepers hold that.
	Stated map[NodeID][]uint32 `json:"stated,omitempty"`
	// Kept has, by author, the peers about which it holds statements as a keeper. Those in KeptPartly hold only for replaced disks.
	Kept       map[NodeID][]NodeID `json:"kept,omitempty"`
	KeptPartly map[NodeID][]NodeID `json:"kept_partly,omitempty"`
	// Accuser last showed a mark from which its disk has forked.
	Accuser NodeID `json:"accuser,omitempty"`
	// LogsDiffer means that it showed no mark, but a log of another history.
	LogsDiffer bool `json:"logs_differ,omitempty"`
	// Undecided means that the disk may yet turn out only to have gone back, once other nodes are in contact.
	Undecided bool `json:"undecided,omitempty"`
	// Searching is true until it has searched its whole store for damage, once since it started.
	Searching bool   `json:"searching,omitempty"`
	Member    Member `json:"member,omitempty"`
	// Damaged has in order the shards whose copies in its store wait to be replaced.
	Damaged []uint32 `json:"damaged,omitempty"`
	// Harmed has in order those whose copies lack events, and serve on until their other members are upgraded.
	Harmed []uint32 `json:"harmed,omitempty"`
	// SetAside says whether its directory holds data that was set aside. Programs up to 1.4.0 don't say.
	SetAside *bool `json:"set_aside,omitempty"`
	// DiskStuck is true while its own disk ends no sync, answers no read, or is too far behind for any write.
	DiskStuck bool `json:"disk_stuck,omitempty"`
	// NoRoomFor has the shards whose snapshots have lately not fitted on its disk, each with the revision of its placement then.
	NoRoomFor map[uint32]uint64 `json:"no_room_for,omitempty"`
	Space     Space             `json:"space,omitzero"`
	// WantsMemory is 0 unless its store's filters and indexes do not fit. It is then a budget that would do.
	WantsMemory uint64  `json:"wants_memory,omitempty"`
	LongLog     LongLog `json:"long_log,omitzero"`
	// Copies are those that it sends, by their receivers.
	Copies map[NodeID]Copies `json:"copies,omitempty"`
	// Slow is true while it leaves its shards to its peers, and SlowBecause says why.
	SlowBecause string `json:"slow_because,omitempty"`
	Slow        bool   `json:"slow,omitempty"`
	// Now is its cluster time, and Revision that of the map that it acts on.
	Now uint64 `json:"now"`
	// Ahead is how far that is ahead of most wall clocks, in µs.
	Ahead    uint64 `json:"ahead,omitempty"`
	Revision uint64 `json:"revision"`
	// Idle is true if no owner here has anything in progress.
	Idle bool `json:"idle"`
	// Replicas counts the replicas on the node's disk, and Used those that a restore must not overwrite.
	Used     int          `json:"used"`
	Replicas int          `json:"replicas"`
	Owned    []OwnedShard `json:"owned"`
	Traffic  Traffic      `json:"traffic"`
}

// Space is the bytes that a node's store and long log take, and those that are free on its disk. Both are 0 until they have been measured.
type Space struct {
	Stored uint64 `json:"stored"`
	Free   uint64 `json:"free"`
	// Log is the size of the shared log.
	Log uint64 `json:"log,omitempty"`
}

// LongLog is the size of a node's long log, and how many seconds it reaches back.
type LongLog struct {
	Bytes uint64 `json:"bytes"`
	Reach uint64 `json:"reach_seconds"`
}

// Copies describes the shards that are being copied to a node, or wait to be.
type Copies struct {
	Shards int `json:"shards"`
	// Sent includes those that were done since the copying began. Left is an estimate.
	Sent uint64  `json:"bytes_sent"`
	Left uint64  `json:"bytes_left"`
	Rate float64 `json:"bytes_per_second"`
	// SecondsLeft is set by Plus, unless nothing moves.
	SecondsLeft float64 `json:"seconds_left,omitempty"`
}

// Plus adds those of another sender.
func (c Copies) Plus(more Copies) Copies {
	sum := Copies{Shards: c.Shards + more.Shards, Sent: c.Sent + more.Sent, Left: c.Left + more.Left, Rate: c.Rate + more.Rate}
	if sum.Rate > 0 {
		sum.SecondsLeft = float64(sum.Left) / sum.Rate
	}
	return sum
}

// OwnedShard is a shard as its owner sees it.
type OwnedShard struct {
	Shard  uint32   `json:"shard"`
	Term   uint64   `json:"term"`
	Voters []NodeID `json:"voters"`
	// Disks has the disk of each of Voters. A node that runs on another has lost that replica.
	Disks []DiskID `json:"disks"`
	// Behind has those of Disks that don't count: they are out of reach, have not caught up, or can't vote now.
	Behind   []DiskID `json:"behind,omitempty"`
	Learners []NodeID `json:"learners,omitempty"`
	// Settled is true when the voters are exactly the nodes of the placement with this Revision, none
	// is known to run on another disk, and no change is under way. That is no all-clear: see package survey.
	Settled  bool   `json:"settled"`
	Revision uint64 `json:"revision"`
	// Generation is the owner's own, and Fence the cluster time before which it serves nobody.
	Generation uint64 `json:"generation,omitempty"`
	Fence      uint64 `json:"fence,omitempty"`
	// Closed is true while it serves nobody, for that reason or for want of voters after a recovery.
	Closed bool `json:"closed,omitempty"`
	// Load is recent requests a second.
	Load      float64   `json:"load"`
	FollowUps FollowUps `json:"follow_ups,omitzero"`
}

// FollowUps describes those of some shards.
type FollowUps struct {
	// Queued wait for their targets, the oldest for Lag seconds so far.
	Queued int     `json:"queued"`
	Lag    float64 `json:"lag_seconds"`
	// Refused could not apply, and are kept for an operator.
	Refused int `json:"refused"`
	// Locks has those whose ends can't come, as their homes do not answer.
	Locks []StuckLocks `json:"locks,omitempty"`
}

// StuckLocks counts the records of a shard that stay locked until the home of their writes is back.
type StuckLocks struct {
	Shard uint32 `json:"shard"`
	Home  uint32 `json:"home"`
	Count int    `json:"count"`
}

// Add counts those of more shards.
func (f *FollowUps) Add(more FollowUps) {
	f.Queued, f.Lag, f.Refused = f.Queued+more.Queued, max(f.Lag, more.Lag), f.Refused+more.Refused
	f.Locks = append(f.Locks, more.Locks...)
}
