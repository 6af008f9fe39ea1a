package survey

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/placement"
)

// Every all-clear comes from here: `status`, `settled`, the console, and the deletion of data that was set aside.

// present reports whether a voter's node answered, and from the disk that has the replica.
func (s *Survey) present(node cluster.NodeID, disk cluster.DiskID) bool {
	report, ok := s.Reports[node]
	return ok && report.Disk == disk
}

// Missing lists a shard's voters that don't count. One counts only if it is on its member's disk, has caught up, and can vote now.
func (s *Survey) Missing(shard int) (nodes []cluster.NodeID) {
	seen := s.Shards[shard]
	for i, disk := range seen.Disks {
		if !s.present(seen.Voters[i], disk) || slices.Contains(seen.Behind, disk) {
			nodes = append(nodes, seen.Voters[i])
		}
	}
	return nodes
}

// HasOtherDisk reports whether a shard has a voter on that node, but not on that disk.
func (s *Survey) HasOtherDisk(shard int, node cluster.NodeID, disk cluster.DiskID) bool {
	seen := s.Shards[shard]
	for i, counted := range seen.Disks {
		if seen.Voters[i] == node && counted != disk {
			return true
		}
	}
	return false
}

// Holders counts the voters that are not missing.
func (s *Survey) Holders(shard int) int { return len(s.Shards[shard].Disks) - len(s.Missing(shard)) }

// Survives reports whether a shard has an owner and a majority of its disks, and so needs no recovery. It may not serve yet.
func (s *Survey) Survives(shard int) bool {
	seen, count := s.Shards[shard], 0
	for i, disk := range seen.Disks {
		if s.present(seen.Voters[i], disk) {
			count++
		}
	}
	return 2*count > len(seen.Voters)
}

// Serves reports whether a shard has an owner that answers clients, and a majority of holders. An owner may not know yet that it has lost that.
func (s *Survey) Serves(shard int) bool {
	return !s.Shards[shard].Closed && 2*s.Holders(shard) > len(s.Shards[shard].Voters)
}

// Whole reports whether a shard is where it should be, and all of its voters hold it.
func (s *Survey) Whole(shard int) bool { return s.Placed(shard) && len(s.Missing(shard)) == 0 }

// Searching lists a shard's voters that may yet find their copies damaged.
func (s *Survey) Searching(shard int) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(s.Shards[shard].Voters), func(id cluster.NodeID) bool { return !s.Reports[id].Searching })
}

// Harmed lists a shard's voters that serve, though their copies lack events.
func (s *Survey) Harmed(shard int) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(s.Shards[shard].Voters), func(id cluster.NodeID) bool {
		_, harmed := slices.BinarySearch(s.Reports[id].Harmed, uint32(shard))
		return !harmed
	})
}

// Cuts returns the pairs of nodes that share shards and are ready, but do not hear each other. Each has its lower node first.
// Their shards have all their replicas, and yet would not outlast the loss of the owner.
func (s *Survey) Cuts() (pairs [][2]cluster.NodeID) {
	ready := func(id cluster.NodeID) bool { return s.Reports[id].Readiness == cluster.Ready }
	for id, report := range s.Reports {
		for _, peer := range report.Unheard {
			if ready(id) && ready(peer) {
				pairs = append(pairs, [2]cluster.NodeID{min(id, peer), max(id, peer)})
			}
		}
	}
	slices.SortFunc(pairs, func(a, b [2]cluster.NodeID) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(pairs)
}

// CountSeats adds the catalog's seats, which the map does not have, to a finished survey.
func (s *Survey) CountSeats(seats []cluster.NodeID) *Survey {
	s.Seating = slices.DeleteFunc(slices.Clone(seats), func(id cluster.NodeID) bool {
		report, answered := s.Reports[id]
		return answered && report.Member.FillsSeat()
	})
	s.SeatsLacking = max(0, placement.SeatsNeeded(s.Map)-len(seats))
	return s
}

// Settled reports whether a shard can stand the loss of as many disks as is promised, and the catalog with it.
func (s *Survey) Settled(shard int) bool { return s.StandsRestarts(shard) && len(s.Harmed(shard)) == 0 }

// StandsRestarts is Settled for nodes that stop and keep their disks. Harmed copies are mended only by such restarts.
func (s *Survey) StandsRestarts(shard int) bool {
	return s.Whole(shard) && len(s.Searching(shard)) == 0 && len(s.Seating)+s.SeatsLacking == 0
}

// All reports whether every shard passes a test.
func (s *Survey) All(test func(shard int) bool) bool {
	for i := range s.Shards {
		if !test(i) {
			return false
		}
	}
	return true
}
