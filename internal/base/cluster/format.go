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
	// draftFormat is the one that revisions are of. Format 5 is released, so name the next before you add one.
	draftFormat = BaseFormat
)

// Revision tells apart the drafts of draftFormat, which don't read each other's data. Each change
// of what is stored or sent adds a line to revisions. The release empties the list.
const Revision = len(revisions)

var revisions = [...]string{}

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
