package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Settings begin as the founders' flags. After that the map rules, and all but Shards and Window may change.
type Settings struct {
	Shards       int           `json:"shards"`
	Replicas     int           `json:"replicas"`
	Window       time.Duration `json:"window"`
	KeepOutcomes time.Duration `json:"keep_outcomes"`
	// OwnerZones own all shards while they can serve.
	OwnerZones Zones `json:"owner_zones,omitempty"`
	// KeepLog is how long committed entries are kept, for nodes and readers that fall behind.
	KeepLog time.Duration `json:"keep_log"`
	// CopyRate bounds the bytes a second at which each node copies shards. Zero is no bound.
	CopyRate uint64 `json:"copy_rate"`
	// ChosenErasure is zero unless an operator has chosen EraseWithin.
	ChosenErasure time.Duration `json:"erase_within,omitempty"`
}

// DefaultSettings are those of a new cluster. A map from before format 5 gets the ones that it lacks.
func DefaultSettings() Settings {
	return Settings{
		Shards: 2000, Replicas: 3, Window: 15 * time.Minute,
		// This outlasts a weekend offline, or a token that is replaced days after it was revoked.
		KeepOutcomes: 7 * 24 * time.Hour,
		KeepLog:      48 * time.Hour,
		CopyRate:     800e6,
	}
}

// defaultErasure is the month that privacy laws commonly allow.
const defaultErasure = 30 * 24 * time.Hour

// EraseWithin is how soon an erased record's text is gone from all files.
func (s Settings) EraseWithin() time.Duration {
	return max(cmp.Or(s.ChosenErasure, defaultErasure), s.soonestErasure())
}

// forEver stands for all longer times, as one and a half times those may overflow.
const forEver = 100 * 365 * 24 * time.Hour

func (s Settings) longestKept() time.Duration {
	return min(max(s.Window, s.KeepOutcomes, s.KeepLog), forEver)
}

// soonestErasure leaves time to give outcomes and the log up, even on an idle node, and then to rewrite their files.
func (s Settings) soonestErasure() time.Duration {
	return s.longestKept() + s.longestKept()/2 + 2*time.Minute
}

// PurgeTimes returns how much of EraseWithin is left to a store, once a checkpoint has saved an erasure, or has given outcomes up.
func (s Settings) PurgeTimes() (records, outcomes time.Duration) {
	records = s.EraseWithin() - time.Minute
	// Outcomes outlast their time by two fifteenths of the window, and in an idle shard by an eighth of that time too.
	kept := min(max(s.Window, s.KeepOutcomes), forEver)
	return records, records - kept - kept/3
}

// Check refuses settings that contradict each other.
func (s Settings) Check() error {
	if s.ChosenErasure != 0 && s.ChosenErasure < s.soonestErasure() {
		return fmt.Errorf("erase-within (%v) can't be less than %v: one and a half times the longest of keep-outcomes (%v), keep-log (%v) and the window (%v), plus 2m",
			Spell(s.ChosenErasure), Spell(s.soonestErasure()), Spell(s.KeepOutcomes), Spell(s.KeepLog), Spell(s.Window))
	}
	return nil
}

// Zones has the names of some zones, sorted, with commas between. If it is empty, it stands for all.
type Zones string

// Names returns nil for all zones.
func (z Zones) Names() []string {
	if z == "" {
		return nil
	}
	return strings.Split(string(z), ",")
}

// Has reports whether zone is among z.
func (z Zones) Has(zone string) bool {
	for name := range strings.SplitSeq(string(z), ",") {
		if name == zone {
			return true
		}
	}
	return z == ""
}

// CheckOn refuses zones that none of some nodes is in. Such a name is nearly always misspelled.
func (z Zones) CheckOn(nodes []Node) error {
	var known []string
	for _, n := range nodes {
		if n.Zone != "" {
			known = append(known, n.Zone)
		}
	}
	slices.Sort(known)
	for _, name := range z.Names() {
		if !slices.Contains(known, name) {
			return fmt.Errorf("owner-zones: no node stays in the zone %q. The nodes' zones are %q", name, slices.Compact(known))
		}
	}
	return nil
}

// InOwnerZone reports whether a node is in one of the zones that should own shards.
func (m *Map) InOwnerZone(id NodeID) bool {
	if m.OwnerZones == "" {
		return true
	}
	n, _ := m.Node(id)
	return m.OwnerZones.Has(n.Zone)
}
