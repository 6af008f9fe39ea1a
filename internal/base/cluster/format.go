package cluster

import "fmt"

// Format numbers what nodes write and send. A new one is used only once every node
// can read it and an operator has said so. Until then, each node can go back.
type Format int

const (
	// OldestFormat is the first that this program reads.
	OldestFormat Format = 2
	// BaseFormat is the oldest that this program writes or sends. It never runs beside a program that lacks it.
	BaseFormat Format = 5
	// NewestFormat is the last that this program reads and writes.
	NewestFormat = BaseFormat
	// draftFormat is the one that revisions are of.
	draftFormat = BaseFormat
)

// Revision tells apart the drafts of draftFormat, which don't read each other's data. Each change
// of what is stored or sent adds a line to revisions. The release empties the list.
const Revision = len(revisions)

var revisions = [...]string{
	"the map has its lineage, and a completion record may say LOST",
	"packets carry their lineage, and a replica of an earlier generation is removed as any other",
	"a write says which deadline it moved, and stores and snapshots have cuts",
	"nodes speak only waybill-peer/2",
	"heartbeats carry rows of clocks, and entries an odometer",
	"a row says how many nodes its map has",
	"marks have trails, runs note that they take part, and words say whose marks were weighed",
	"a distant link may be braided",
	"a report has a readiness and a member, and a greeting says if a rebuild was cut short",
	"a new disk notes that its number is provisional",
	"a read can ask for a record with the events of all its histories",
	"the map has owner zones, keep-log, copy-rate and erase-within",
	"a change logs its operations",
	"the map says what replicas was raised from",
	"replicas ask their owners for proofs, and reads may be stale",
	"a write may be strict, a look-up may trace, and a shard notes the last follow-up that outlived its write",
	"a backup has workers, sections of runs, recaps and a key",
	"a node keeps a long log, which follows each snapshot, and a refused append gives its sender's commit index",
	"the store keeps its own tables, and a snapshot has events beside their records",
	"a change has its length beside the seq, and numbers its fields; nodes ask each other for changes",
	"copies share connections, and resume",
	"gaps in a long log are filled from other replicas",
	"nodes keep a list of their certificates, and of the revoked ones",
	"a backup's objects have their size in their name",
	"a run of changes says where its replica's log begins",
	"a voter may be sidelined, and a word says how long each member has been away",
	"a shard's times have the sum of their later gaps",
	"a series of the long log says when its first entry was made",
	"a disk notes the sidelined nodes that its catalog member has yet to hear from",
	"a node gives its findings, for a diagnosis",
	"nodes ask each other for lists of records",
	"a record of the shared log may be compressed",
	"the long log compresses its blocks",
	"a copy goes in frames, and may be braided",
	"a node's findings have its quickest round trip to each zone",
	"a backup that follows has a bookmark",
}

// Draft returns what follows the format's number on disks, in backups and in handshakes. A released format has nothing there.
func (f Format) Draft() string {
	if f != draftFormat || Revision == 0 {
		return ""
	}
	return fmt.Sprint("-revision-", Revision)
}

// Name returns the format's number and Draft.
func (f Format) Name() string { return fmt.Sprint(int(f)) + f.Draft() }

// Formats is where a cluster, or one node, stands in an upgrade.
type Formats struct {
	// Required rises first. A node records it on its disk, and from then on no older program starts there.
	Required Format `json:"required"`
	// InUse follows once every node has done so. Nothing newer is written or sent.
	InUse Format `json:"in_use"`
}

// AtLeastBase returns the formats that a node acts on. Its map may be from before the upgrade to BaseFormat.
func (f Formats) AtLeastBase() Formats {
	return Formats{Required: max(f.Required, BaseFormat), InUse: max(f.InUse, BaseFormat)}
}
