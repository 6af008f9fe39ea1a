package cluster

// Format numbers what nodes write and send. A new one is used only once every node
// can read it and an operator has said so. Until then, each node can go back.
type Format int

const (
	// OldestFormat is the first that this program reads.
	OldestFormat Format = 2
	// FollowUpFormat adds follow-ups.
	FollowUpFormat Format = 3
	// FeedFormat adds trim, set and delete, and reads that wait, want the last events or have a cursor.
	FeedFormat = FollowUpFormat
	// RivalsFormat adds to heartbeats how much of their sender's processors goes to others.
	RivalsFormat = FollowUpFormat
	// AuditedFormat is the first that 1.0.0 cannot read. It adds:
	//   - to heartbeats, how far their clock readings can be trusted and a large cluster's roll call, and to the shared log, notes of the time;
	//   - to a shard's list of refused follow-ups, places beyond its ring;
	//   - to a record's deadline, when it was set;
	//   - to heartbeats, how late their sender's links are;
	//   - to a vote, the log that it takes, which lets a candidate ask before its own vote is synced;
	//   - to a forwarded call, who sent it;
	//   - to a shard's summary, the lineage that it was restored or recovered from;
	//   - to a restore's record in the map, the old cluster's skip;
	//   - to the map and to every packet, whether the cluster is retired;
	//   - to a cursor from before the first event, the moment at which its history was empty;
	//   - to every packet its format, whether something tells against its sender's disk, where that may have run, and which recovery it is later than;
	//   - to the word that a replica is removed, whether it comes from a later generation;
	//   - to the answer to a replica in doubt, which replica gives it, who its group's members are, and whether its log was cut.
	AuditedFormat Format = 4
	// BaseFormat is the oldest that this program writes or sends. It never runs beside a program that lacks it.
	BaseFormat Format = 5
	// NewestFormat is the last that this program reads and writes.
	NewestFormat = BaseFormat
)

// Revision tells apart the drafts of NewestFormat, which don't read each other's data. Each change
// of what is stored or sent adds a line to revisions. The release empties the list.
const Revision = len(revisions)

var revisions = [...]string{
	"the map has its lineage, and a completion record may say LOST",
	"packets carry their lineage, and a replica of an earlier generation is removed as any other",
	"a write says which deadline it moved, and stores and snapshots have cuts",
	"nodes speak only waybill-peer/2",
}

// Formats is where a cluster, or one node, stands in an upgrade.
type Formats struct {
	// Required rises first. A node records it on its disk, and from then on no older program starts there.
	Required Format `json:"required"`
	// InUse follows once every node has done so. Nothing newer is written or sent.
	InUse Format `json:"in_use"`
}
