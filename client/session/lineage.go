package session

import (
	"slices"
	"time"
)

// Machines that a forced recovery gave up may still serve. So each dial names the lineage that the client was last
// served under, and a node that lacks it refuses the dial. Every open link has either passed that check or told of
// that very lineage. See journal/bugs/old-disks-serve-after-recovery.md.

// Served returns the lineage that the client was last served under, or "".
func (s *Session) Served() string { return s.links.lineage }

// ServedAside takes the lineage that a node told outside any stream, in answer to a request that named one.
func (s *Session) ServedAside(now time.Duration, named, told string) {
	s.begin(now)
	if !s.closed && named == s.links.lineage {
		s.moveOnTo(told)
		s.run()
	}
}

// moveOnTo takes a lineage from a node that has the time and passed the check. Other links must pass it again.
func (s *Session) moveOnTo(lineage string) {
	if lineage == "" || lineage == s.links.lineage {
		return
	}
	s.links.lineage = lineage
	for _, link := range slices.Clone(s.links.open) {
		if link.lineage != lineage {
			s.closeLink(link)
		}
	}
}

// isCurrent is false if the client has moved on to another lineage since d began, and d's node did not tell of that one.
func (ls *links) isCurrent(d *Dial) bool { return d.Named == ls.lineage || d.Lineage == ls.lineage }
