package cluster

import (
	"errors"
	"fmt"
	"strings"
)

// TrustDisks names the setting with which an operator states that no disk is ever put back to an earlier state, and that
// no machine which a recovery gave up ever boots again. It gains that a rebooted machine serves without its absent peers.
// It is off because a false statement loses acknowledged writes. Turn it on for three or four machines whose disks are
// never restored from snapshots. It is not among the Settings, so no restore brings it back. See journal/trusted-disks.md.
const TrustDisks = "trust-disks"

// DiskTrust is the state of that setting.
type DiskTrust struct {
	On bool `json:"on,omitempty"`
	// Announced is the revision at which an operator first asked for it, or 0. It is never cleared,
	// as a lost disk may have a map in which the setting is on.
	Announced uint64 `json:"announced,omitempty"`
}

// ErrTrustPending means that the setting can be turned on once all nodes have the announcement.
var ErrTrustPending = errors.New("not all nodes have heard yet that " + TrustDisks + " is to be turned on")

// NextTrust takes one step towards turning the setting on, for the map's next revision.
//
// All nodes must be ready, or one may have been put back earlier and not have made up for that yet. And all must
// know of the setting before any acts on it, as a recovery learns of it from whichever node survives.
func (m *Map) NextTrust(reports map[NodeID]Report) (DiskTrust, error) {
	var unready []string
	heard := true
	for _, n := range m.Nodes {
		if reports[n.ID].Readiness != Ready {
			unready = append(unready, n.Name)
		}
		heard = heard && reports[n.ID].Revision >= m.Trust.Announced
	}
	switch {
	case !m.Formats.Uses(Format9):
		return m.Trust, fmt.Errorf("%s needs format 9: finalize the upgrade first", TrustDisks)
	case m.Trust.On:
		return m.Trust, nil
	case len(unready) > 0:
		return m.Trust, fmt.Errorf("%s can be turned on only while all nodes are ready. Wait for these, or remove them: %s", TrustDisks, strings.Join(unready, ", "))
	case m.Trust.Announced == 0:
		return DiskTrust{Announced: m.Revision + 1}, nil
	case !heard:
		return m.Trust, ErrTrustPending
	}
	return DiskTrust{On: true, Announced: m.Trust.Announced}, nil
}
