package cluster

import (
	"fmt"
	"os"
)

// Format numbers what nodes write and send. A new one is used only once every node
// can read it and an operator has said so. Until then, each node can go back.
type Format int

const (
	// OldestFormat is the first that this program reads.
	OldestFormat Format = 2
	// BaseFormat is the oldest that this program writes or sends. It never runs beside a program that lacks it.
	BaseFormat Format = 8
	// NewestFormat is the last that is frozen. New clusters use it, and an upgrade is finalized to it.
	NewestFormat = BaseFormat + 2

	// Format9 is what a feature asks Formats.Uses for, if nodes of format 8 would not understand the feature.
	Format9 Format = 9
	// Format10 is the same for nodes of format 9.
	Format10 Format = 10
)

// FoundingSwitch names the environment variable that makes a node found its cluster in an earlier format, from BaseFormat on, if the value is that
// format's number. The switch gains the state of an upgrade that is not yet finalized, without an earlier release's program.
// It is off because the cluster then lacks the newest features. Turn it on only for tests and benchmarks. See journal/format-9.md.
const FoundingSwitch = "WAYBILL_FOUNDING_FORMAT"

// FoundingFormat returns the format of a cluster that this process founds.
func FoundingFormat() Format {
	for format := BaseFormat; format < NewestFormat; format++ {
		if os.Getenv(FoundingSwitch) == format.Name() {
			return format
		}
	}
	return NewestFormat
}

// Suffix returns what follows the format's number on disks and in backups. Only format 5 has one:
// the last of its drafts became the release, and the earlier ones, which had other suffixes, can't be read.
func (f Format) Suffix() string {
	if f == 5 {
		return "-revision-36"
	}
	return ""
}

// Name returns the format's number and Suffix.
func (f Format) Name() string { return fmt.Sprint(int(f)) + f.Suffix() }

// Formats is where a cluster, or one node, stands in an upgrade.
type Formats struct {
	// Required rises first. A node records it on its disk, and from then on no older program starts there.
	Required Format `json:"required"`
	// InUse follows once every node has done so. Nothing newer is written or sent.
	InUse Format `json:"in_use"`
}

// Uses reports whether what a format has added may be written and sent. Nodes learn that at different times,
// so a node must understand the format's messages and entries even while its own map says no.
func (f Formats) Uses(format Format) bool { return f.InUse >= format }

// AtLeastBase returns the formats that a node acts on. Its map may be from before the upgrade to BaseFormat.
func (f Formats) AtLeastBase() Formats {
	return Formats{Required: max(f.Required, BaseFormat), InUse: max(f.InUse, BaseFormat)}
}
