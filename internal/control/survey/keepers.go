package survey

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A change of keepers erases all statements. A node that is down can't repeat its own, and nor can one that has rebooted.
// So the keepers stay as they are while a shard may need a statement, unless they are wearing out. Nothing else waits for a change of keepers.

// NextKeepers returns the keepers for the map's next revision, or false if they should stay as they are.
func (s *Survey) NextKeepers() (next cluster.Keepers, changed bool) {
	next, due := s.dueKeepers()
	// Keepers that can't cover another reboot may still hold what the last one needs.
	mayErase := !s.statementsInUse() || s.All(s.mayStateAgain)
	return next, due && mayErase
}

// dueKeepers is NextKeepers, but for a wait until a reboot has ended.
func (s *Survey) dueKeepers() (next cluster.Keepers, due bool) {
	next, changed := s.Map.NextKeepers(s.Reports, s.Voters)
	return next, changed && (!s.statementsInUse() || s.keepersWearOut())
}

// statementsInUse reports whether a node is down, and some shard may have a voter that can't answer.
// Until a shard is placed, its followers may still count a voter that its owner has removed.
func (s *Survey) statementsInUse() bool {
	allVotersAnswer := func(shard int) bool {
		_, absent, known := s.splitVoters(shard)
		return known && s.Placed(shard) && len(absent) == 0
	}
	return s.Map.Keepers.InForce() && s.someNodeIsDown() && !s.All(allVotersAnswer)
}

// keepersWearOut reports whether a change can't wait until no statement is in use. That is so if they can't cover a reboot,
// or if two will never run again. One such is enough if a dead voter may hold the change back for long, and the rest have
// none to spare: beside a silent node, Map.NextKeepers changes only keepers that can still cover a reboot.
func (s *Survey) keepersWearOut() bool {
	spare := s.Spare()
	awaited := slices.ContainsFunc(s.Map.Present(0), func(n cluster.Node) bool { return !s.Answered(n.ID) && !spare[n.ID] })
	up, lost := 0, 0
	for _, k := range s.Map.Keepers.List {
		switch n, listed := s.Map.Node(k.Node); {
		case s.runs(k) && !(n.Draining && spare[n.ID]):
			up++
		case s.Answered(k.Node), awaited && (!listed || n.Gone):
			lost++
		}
	}
	all := len(s.Map.Keepers.List)
	return !cluster.OutlastAReboot(up, all) || lost > 1 || lost == 1 && awaited && !cluster.OutlastAReboot(up-1, all)
}

// mayStateAgain reports whether a shard has an owner and a majority that is in no doubt, and so can make new statements.
func (s *Survey) mayStateAgain(shard int) bool {
	voters, known := s.Voters(shard)
	return known && 2*s.Holders(shard) > len(voters)
}

// NeedsKeeper reports whether a node that runs must not be removed yet. That is so while it is about to be
// replaced as a keeper, and while fewer than half of the keepers would run without it.
func (s *Survey) NeedsKeeper(id cluster.NodeID) bool {
	keepers := s.Map.Keepers
	if !slices.ContainsFunc(keepers.List, func(k cluster.Keeper) bool { return k.Node == id && s.runs(k) }) {
		return false
	}
	_, due := s.dueKeepers()
	othersSuffice := keepers.List.Half(func(k cluster.Keeper) bool { return k.Node != id && s.runs(k) })
	return due || keepers.Changing || !othersSuffice
}

// Exposed counts the shards that would wait for a node that is down, if one of their machines rebooted now.
// It goes by the statements that the nodes report to have made and to hold, unless a change of keepers is about to erase those.
func (s *Survey) Exposed() (count int) {
	if !s.someNodeIsDown() {
		return 0
	}
	_, due := s.dueKeepers()
	for shard := range s.Shards {
		if _, absent, _ := s.splitVoters(shard); due && len(absent) > 0 || !s.outlastsAReboot(shard) {
			count++
		}
	}
	return count
}

// outlastsAReboot is for when some node is down. A replica then needs a statement for each voter that can't answer.
// For one that has lost its disk it would otherwise ask every node.
func (s *Survey) outlastsAReboot(shard int) bool {
	present, absent, known := s.splitVoters(shard)
	if !known || len(absent) > 0 && (len(s.Missing(shard)) > len(absent) || !s.Survives(shard)) {
		return false
	}
	for _, author := range present {
		for _, peer := range absent {
			if !slices.Contains(s.Reports[author].Stated[peer], uint32(shard)) || !s.isKept(author, peer) {
				return false
			}
		}
	}
	return true
}

// isKept reports whether enough keepers hold one node's statement about another.
func (s *Survey) isKept(author, peer cluster.NodeID) bool {
	keepers := s.Map.Keepers
	knowsKeepers := func(id cluster.NodeID) bool { return s.Reports[id].Revision >= keepers.Revision }
	return keepers.InForce() && knowsKeepers(author) && keepers.List.Most(func(k cluster.Keeper) bool {
		report := s.Reports[k.Node]
		holds := slices.Contains(report.Kept[author], peer) || s.Answered(peer) && slices.Contains(report.KeptPartly[author], peer)
		return s.runs(k) && knowsKeepers(k.Node) && holds
	})
}

func (s *Survey) runs(k cluster.Keeper) bool { return s.present(k.Node, k.Disk) }

// splitVoters tells those that have answered from their replicas' disks from the rest.
func (s *Survey) splitVoters(shard int) (present, absent []cluster.NodeID, known bool) {
	voters, known := s.Voters(shard)
	for i, disk := range s.Shards[shard].Disks {
		if s.present(voters[i], disk) {
			present = append(present, voters[i])
		} else {
			absent = append(absent, voters[i])
		}
	}
	return present, absent, known
}

func (s *Survey) someNodeIsDown() bool {
	return slices.ContainsFunc(s.Map.Nodes, func(n cluster.Node) bool { return !s.Answered(n.ID) })
}
